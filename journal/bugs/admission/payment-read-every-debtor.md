# A lower capacity gave the executors more work

**Found by** the workload `peak-hour`, on a starved host.

**How it showed.** With a quarter of that workload, and the venue on two cores, the capacity fell to 6,000 a second. Payments then took
47% of the executors' time.

**Cause.** The lower the capacity, the longer a debt lasts, until every quiet holder has one. A payment comes every 50 ms at the
latest, and read each debtor several times.

**Fix.** A debt of up to four messages that has a second or more to run is parked in an ordered set. A payment counts all of those as
one, and reads only those that it may end. No result changes, so this needs no switch of the rules. Paying less often would have
needed one, and would have starved the classes that have few debtors. An index of all debts would cost every busy holder's message a search.

**Cost.** A parked holder's next message costs a removal and an insertion. In the same run those took 15% of the executors' time, which now falls with the load.
Larger debts are still read by each payment, since any payment may cut them.

**Tests:** `a_payment_reads_few_of_a_crowd_that_a_low_capacity_has_put_in_debt`, in which 99,978 were read, and `parking_changes_no_result`.
