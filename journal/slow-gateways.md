# One slow gateway

**Problem.** One gateway of eleven that stood still for 45 ms in every 55 cut the blocks from 40 to 18 a second, and the
median take went from 34 to 89 ms. Its worker waited up to 100 ms for it, anew in each block, and no metric named it.

These are blocks a second in a model of 900 gateways, where 40 is normal.

| rule | one limps | another every 2 s | all stall once a minute | one is flooded |
|---|---|---|---|---|
| As it was | 27 | 27 | 29 | 20 |
| Wait 8 ms at most. It passes over all of a sound gateway's burst | 35 | 35 | 36 | 34 |
| Drop those that keep trailing | 40 | 33 | 29 | 40 |
| One small allowance for the silent | 34 | 32 | 34 | 20 |
| **The last two** | 40 | 35 | 34 | 40 |

The model lacked three things.

- **A worker's only gateway has no median to trail.** It is held against the other workers' watermarks, but only if it
  says that it stalls, since the delay could as well be its replica's. A gateway that judged itself alone was not tried:
  on a crowded host all would withdraw. **That was not enough:** the simulator made 36 blocks where 41 are usual, with
  takes 2% slower. That is two in each period of the limp. Allowing for the time that word of the others takes to arrive
  changed nothing. A guess, not confirmed: that word comes later than the limper's own watermark.
- **A gateway that has failed over to another region always trails.** It says so, and is allowed the distance.
- **Two hiccups a second apart are no limp.** So a gateway is judged by how long it trailed in each of six slices.

A gateway with no sender keeps its watermark. Withdrawing it would be one more rule, and no help where all have clients.

**Measured** three times on 32 cores, with the rules together. `slow-gateway` limps for 10 s of its 18.

| time that the host took | `slow-gateway`: blocks a second, median gap | `signal-burst-shared`: `late` |
|---|---|---|
| Under 1%, twice | 37.6 and 37.8, 25.3 ms | 0 and 0 |
| 41% | 13.9, 67 ms | 310,254 |

How much of the last figure is due to these rules is not known. In those runs, the allowance for silence also applied to a
gateway that trailed only the other workers. It no longer does, since a long turn in a burst looks like a stall.

## The rule

Every seal waits for every gateway's watermark, so each worker bounds what one gateway can cost
the rest. A gateway *trails* once its watermark is `4 ms + 2 × interval` (8 ms by default) behind that of its worker's
median gateway. It gets more time if it has failed over to another region, or while the machines are full.

| a gateway that trails | is waited for |
|---|---|
| and speaks, as in a burst | For about 100 ms in each block |
| and is silent | Out of one allowance for the worker: 1% of the time, with 200 ms saved up |
| for over 4% of every 250 ms in 1.5 s | Not at all, until it has kept up for as long |

The last kind is *slow*. Its own clients' messages may be late, and its pongs send them elsewhere. `tidewater status`
names it, as do `tidewater_slow_gateway` at its worker and `tidewater_gateway_slow` at itself.

## A gateway that limps alone

The guess above was right. Blocks fell into step with the limp, so by reckoning the gateway trailed for about 20 ms in each period, and
word of the others' watermarks took as long to come. A watermark already says when it was reached. So the worker now compares the two times,
even after its gateway has caught up, and the guessed allowance for the way is gone. A clock that is wrong can add 24 ms at most.

In four seeds the simulator makes 41 or 42 blocks beside that limper, where it made 36 and 41 are usual. Takes are no slower.
