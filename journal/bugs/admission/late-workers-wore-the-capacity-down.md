# Workers on a busy host took the capacity down tenfold

**Found by** an independent test of admission, by a model that had not written it.

**How it showed.** With workers stopped for 50 ms in every 55, the capacity fell from 1,000,000 to 100,000 in 5 s. Waits
stayed the same.

**Cause.** Under a backlog, what gets done was taken for the speed. Late workers pass all that is admitted, so that was only
the last figure.

**Fix.** For workers' sake the figure first falls to half, for 0.8 s. It falls further only if their backlog grows or they do
not pass that much. A backlog that stands still stops counting, and the figure goes back. I also tried halving again whenever
the cut had lowered the backlog from its peak. It changed no result, and one noisy peak would set it off.

**Cost.** Full workers get a cut of over half up to 0.8 s later, unless their backlog passes 1 s. Workers may stay a quarter
later than they are at half the load.

**Tests:** `late_workers_keep_the_capacity_that_they_carry` and `late_workers_that_then_become_full_are_relieved`.

**A second cause.** On a badly overloaded host the capacity still fell under 180,000. Each brief backlog of the executors ended the trial, and the
next began at half of the last. Now only a standing backlog of theirs interrupts it, and it goes on afterwards
(`late_workers_keep_their_capacity_though_executors_stall_now_and_then`). A new leader also began with no backlog, and so raised a lower
figure to 100,000 (`a_new_leader_does_not_raise_the_figure_*`).

**A third cause.** On a loaded host the original script still failed in three runs of seven. The two whose logs I read had changes of leader, and with forced changes it failed
twice in two. A new leader knew of no rate that the workers had carried, so its trial was at 0, and the figure fell as before the fix. It now takes the figure that it finds for that of
its first trial. Halving that would have worn the figure down at each change. So full workers get their next cut up to 0.8 s later after a change of leader, unless their backlog
passes 1 s (`late_workers_keep_their_capacity_though_leaders_change`, `a_new_leader_still_relieves_workers_whose_backlog_grows`).
