# On a starved host leaders kept handing over, and none lowered the capacity

**Found by** a quarter of `peak-hour` on three busy cores, and then the simulator.

**How it showed.** 59 terms began in 20 s. In the simulator a term lasted 60 ms, and no block lowered the capacity for 4 s.

**Cause.** A leader whose worker is stuck hands over at once. With all workers late, the successor's was stuck a moment later. Each leader
waits 200 ms before it lowers the capacity, and none lasted that long.

**Fix.** While four replicas have a handicap, only a leader that is stopping hands over at once. A backlog of over 0.5 s at the workers needs
no wait, since it takes longer than that to build up.

**Cost.** If four replicas have each lost a worker, a handover to one of the other three takes about 450 ms.

**Tests:** `starved::leaders_do_not_keep_handing_over_while_all_workers_take_long_turns`, in which 106 terms began in 4 s, and
`very_late_workers_get_a_figure_from_a_leader_that_does_not_last`.
