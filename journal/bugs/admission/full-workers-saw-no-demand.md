# Workers that were full saw no demand, and throttled nothing

**Found by** a quarter of `peak-hour` on three busy cores, and then the simulator, with workers that take time to read.

**How it showed.** The capacity fell to 1,000 a second, nothing was throttled, and nothing ran for 15 s.

**Cause.** A worker that had not run for 100 ms took that for a pause. It made a new forecast before it read its input, from windows that the
pause had emptied. Once its turns took 200 ms, every forecast showed no demand, so gateways got no rations and the turns grew longer.
The leader also gave its figure up whenever their lateness dipped, since nobody was throttled yet.

**Fix.** A long wait that follows another at once is no pause. The worker keeps its forecast, makes the next after it has read its input, and
measures demand over the whole turn. A figure stays for as long as workers are late.

**Cost.** A worker that is paused twice in a row judges one turn by an old forecast.

It was feared that one long pause would now lower the capacity at once. In the simulator it does not, even if all seven workers are paused for 2 s:
one late turn counts for little, and a lane that stands still is no backlog. `one_pause_of_workers_lowers_no_capacity` holds that.

**Tests:** `workers_whose_every_turn_is_as_long_as_a_pause_*`, in which all of four times the capacity passed, and
`late_workers_keep_their_figure_until_they_have_had_time_to_throttle`.
