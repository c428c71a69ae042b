# `status` advised moving the data of a worker that had long followed its primary

- **Found by:** an independent test of the operator's tools on real processes, by a model that had not written them.
- **How it showed:** While a forced start waited for `set-clock`, each survivor said that its worker was in the old epoch.
- **Cause:** The advice was written at a greeting, and kept until the node was ready.
- **Fix:** A node keeps each replica's last greeting, and compares when it is asked. It says nothing of a peer that it is linked with,
  since two that enter an epoch together do not greet again. A second test on real processes showed that.
- **Cost:** None.
- **Test:** `a_peer_is_called_a_stranger_only_by_its_last_greeting_and_the_present_epoch`.
