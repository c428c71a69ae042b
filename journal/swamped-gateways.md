# Gateways that go silent

Two findings said that a gateway could leave a copy without a reply: `silent` in the audit, and `unanswered` after a
[lost region](separate-machines.md#a-lost-region-broke-unanswered). Neither record was kept.

## A copy with no deadline

In one run of the audit, six copies waited up to 5 s while replicas 0 and 6, primary 4 and worker 1.1 were paused. I did not see it
again in 12 such pauses of real processes, in 12 like them, nor in 400 simulated ones. In the simulator that fault often left a bare
quorum, which changed leader 17 or 18 times and still committed now and then. So which copies waited is not proven.

A gateway gave up on a copy when blocks stopped, or when commits dated after its arrival had passed it over. Both rest on what other
nodes say. While blocks came, these waited without limit:

- a copy past its deadline whose look-up got no answer;
- any copy, while the blocks bore times from before its arrival;
- a copy that had its ack;
- a mint whose proof waited to be checked.

Each now has a deadline by the gateway's own clock. The gateway's property test demands a first verdict within 2 s, with nodes that
hear nothing and a clock that stands among its faults. Before the change it failed on its fourth case.

Refusing new copies while the executor is a second behind would give a refusal in place of a doubt. But a gateway cannot tell that
from a venue whose clock stands still, which must go on trading.

## More clients than one core can serve

To reproduce it I pinned one gateway to a core, with busy loops that left it a thirtieth, and gave it 9,200 connections and 12,000
messages a second. That left 64,801 copies unanswered, and the examples were makers'.

A turn of the loop reads 96 quiet sockets, but only 32 KiB from those that one read did not empty. Turns took 400 ms, so the makers'
copies stayed in the kernel, where no deadline reached them. Replies to their earlier copies kept coming, so the connection never looked dead.
Quiet connections waited for tens of turns. Nothing made the load smaller.

| option | verdict |
|---|---|
| A lower limit on connections | The right number depends on the machine and on what clients send |
| Refuse newcomers at once while behind | If every gateway is behind, callers go round the list as fast as they are refused. A wait of 1 s bounds that. Not measured |
| **Put newcomers off, and close them after 1 s** | Chosen. The JSON port's handshakes ran on the threads that serve its clients, and now go through the same kind of door |
| **Send the newest quarter away while the wait stays over 500 ms** | Chosen |
| **End a connection whose input has waited 4 s** | Chosen, for heavy senders, whose queue is another |

The first version sent too many away. Goodbyes and closes shared the quiet queue, so the wait stayed high, and 7,000 clients hanging up
cost others their connections. Ending connections now have a small budget of their own, and a wait that is falling is left alone.

The 4 s were first counted in turns, against what the gateway's own kernel held. That left 12,869 copies unanswered: turns were long, and
the client's kernel holds more. With time counted, against 8 MiB, the run had none, though most keys still expired on so small a part of a core.

With an eighth of a core for each thread and 2,200 clients, a region was killed, and a quarter of its 12,000 connections tried that gateway.
One run each; the load generator's limit of 64 dials at a time was lifted, as it is no limit of real clients.

| cancel p99, ms | before | after |
|---|---|---|
| Its own binary clients | 447 | 156 |
| Its own WebSocket clients | 3,543 | 145 |
| Its own two makers | 1,283 | 630 |
| Those that moved, binary | 4,899 | 4,825 |

An earlier pair stopped and continued the whole process, on a busy machine, and before a turn's length counted as waiting. There the
WebSocket clients went from 1,969 to 425, but the binary ones from 319 to 541.

Those that moved gained nothing: a handshake costs about 0.25 ms, spread over key exchange, signing and system calls. About 0.4% of
their keys were missed either way.

## The thresholds

When its connections wait over 50 ms, a gateway slows new handshakes. When they wait over 500 ms, it closes a quarter of
them each second with `busy:`: those with no login, then holders' extra ones, then the newest.
