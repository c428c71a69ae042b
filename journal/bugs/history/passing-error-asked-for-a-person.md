# Three seconds of EIO made nodes exit with 78

- **Found by:** an independent test of full and failing disks, by a model that had not written the code.
- **How it showed:** Eight nodes of four replicas were never restarted, and nobody could cancel.
- **Cause:** Every failure of a start's checks counted as their verdict, also one to list a folder or to read a certificate.
- **Fix:** A check that could not read exits with 1, and names the path.
- **Cost:** A missing certificate now exits with 1, as a missing cluster file does.
- **Test:** `a_node_whose_files_the_system_will_not_read_may_be_started_again`.
