# The peak on separate machines

## The question

On one machine, seven replicas and the load share the cores and one disk, so a failure of `peak-hour` there may be the machine's. Only separate machines can answer these:

1. Does `peak-hour` exit 0 with packets of 1,500 bytes, a store and readers, and through a lost region?
2. Where does the time of `big-burst` and `peak-hour` go now, beside release 0.6.0 and the floor in turn?
3. Does a route that grows by 15 ms still hold cancels for seconds, as it did in 0.6.0?

The smallest cluster that answers them has the main workload's shape: seven replicas, 14 gateways, 14 load machines, a conductor, a store and a machine for the check.
