# A gateway went on showing a deleted public certificate, and never read a key that `chown` had made readable

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** The certificate was still shown after both its files had been removed. The second was found by reading.

**Cause.** Only the files' dates of modification were watched, and every failure to read kept what had been read before.

**Fix.** The gateway watches when each file last changed in any way. With both gone it shows the venue's own certificate.

**Cost.** A renewal that removes both files before it writes the new ones shows the venue's own for up to a second more.

**Test.** `a_public_certificate_follows_its_files_whatever_their_dates`, in `tests/clients/public_certificate.rs`.
