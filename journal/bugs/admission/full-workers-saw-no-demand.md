# Workers that were full saw no demand, and throttled nothing

**Found by** a quarter of `peak-hour` on three busy cores, and then the simulator, with workers that take time to read.

**How it showed.** The capacity fell to 1,000 a second, nothing was throttled, and nothing ran for 15 s.

**Cause.** A worker that had not run for 100 ms took that for a pause. It made a new forecast before it read its input, from windows that the
pause had emptied. Once its turns took 200 ms, every forecast showed no demand, so gateways got no rations and the turns grew longer.
The leader also gave its figure up whenever their lateness dipped, since nobody was throttled yet.

**Fix.** A long wait that follows another at once is no pause. The worker keeps its forecast, makes the next after it has read its input, and
measures demand over the whole turn. A figure stays for as long as workers are late.

**Cost.** A worker that is paused twice in a row judges one turn by an old forecast.

**Tests:** `workers_whose_every_turn_is_as_long_as_a_pause_*`, in which all of four times the capacity passed, and
`late_workers_keep_their_figure_until_they_have_had_time_to_throttle`.
