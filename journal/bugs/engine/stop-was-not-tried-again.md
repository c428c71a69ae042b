# A stop that could not finish was not tried again

- **Who found it:** an independent test of the engine, by a model that had not written it.
- **How it showed:** A stop-limit whose limit was cut by margin or a grant lapsed unfilled, or rested above a falling
  market. A market stop that had sold 4 of 10 kept the rest once the mark went back a tick. A whole position of over
  2^32 lots was closed only in part.
- **Cause:** Only a cut in size by a grant made a stop-limit wait again. And after its pause a stop was armed anew,
  though its entry and its pair had gone.
- **Fix:** A stop that cannot place all that it asks for takes what it can and waits again. Once it has fired it is due
  after each pause, and after a halt.
- **Cost:** Rules 5. A stop whose limit is cut no longer rests meanwhile.
- **Test:** The engine's `fixes/orders/held_back_stop_waits.rs`, `fixes/orders/fired_stop_finishes.rs`.
