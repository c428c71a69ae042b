# After a short cut had healed, the venue waited for TCP's backed-off timers

- **Found by:** an independent test of ordering and recovery, by a model that had not written it.
- **How it showed:** All packets between regions were dropped for 1.7 s. No outcome came for 1.5 s more.
- **Cause:** Each socket doubled its wait after each retransmission, until its link was dropped at 5 s.
  Links then return one by one. That also fits blocks which resumed and stopped again, with three replicas on old disks:
  the simulator shows it when the fourth's links return at different times, and never when they return together.
- **Fix:** Links limit that wait to 1 s, the least that Linux allows.
- **Cost:** None. Kernels before 6.15 have no such option, and behave as before. Dialling a second link beside a silent
  one would serve those too, and is not built.
- **Tests:** `a_link_that_is_cut_is_tried_every_second_wherever_the_kernel_allows`.
