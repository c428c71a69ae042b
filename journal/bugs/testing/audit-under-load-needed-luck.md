# The audit under load failed right venues, and could miss stops that never fired

- **Found by:** its own last run on 0.4.0, and two runs on rules 5.
- **How it showed:** One run missed the plant "stops do not fire", and called a right reopening wrong. Another had no liquidation, so it
  missed a second plant and failed for what never happened. An upgrade from 0.4.0 broke `fees` 13 times.
- **Cause:** A stop counted as due only while the mark stayed past its trigger. The generator's prices are known for 1.8 s at a time, and the
  check waits 2 s and 100 blocks. Liquidations were left to chance. The executors' figures for outages were read only by the short audit.
  `fees` knew only rules 5.
- **Fix:** A stop that has been due for eight blocks stays due while its market trades, and so does one that has fired in part. Each scene ends
  with a crash that fires a stop and liquidates a position. Both audits read the executors' figures. Until `finalize`, a venue that began on
  an earlier release may charge a liquidation's maker.
- **Cost:** About 10 s a scene.
- **Test:** The plants. In one record of a loaded machine, the check finds 13 of 60 stops that were made not to fire, where it found 4.
