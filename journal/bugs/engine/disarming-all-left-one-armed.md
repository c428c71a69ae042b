# "Disarm every switch" was answered `Done`, and left one armed

- **Who found it:** An independent test of the engine through the binary protocol, by a model that had not written it.
- **How it showed:** A program's successor, on a host whose clock was 0.6 s behind, sent a `DeadMan` with no time. It got `Done`, and the old switch later removed its orders.
- **Cause:** The message spares switches that greater keys have set, and did not say so. It also spared those whose keys a wrong clock had dated far ahead, which overtake nothing elsewhere.
- **Fix:** Under rules 7 it is `Superseded` if any switch stays armed, and keys from a wrong clock no longer spare one. It still disarms the older switches, since
  clients of 0.6.0 rely on that at `finalize`. To disarm the newer ones too would let a delayed message end a living client's protection.
- **Tests:** `a_plain_message_disarms_all_that_was_set_before_it`, under rules 6 and 7, and `a_plain_message_that_is_done_has_left_no_switch_armed`.
- **Cost:** None.
