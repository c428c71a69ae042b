# Testing on links that lose packets or carry only so much

## The problem

Every published figure came from perfect links. With 1% of packets lost and a TCP that takes loss for congestion, the signal burst
collapsed on real processes, and no test could show it: the simulator's links carried any amount at once, and `bench` adds the
distance inside each node, where TCP cannot see it.

## The simulator

| option | why not, or what it gave |
|---|---|
| Work out each message's arrival when it is sent, from a rate and a random hold-up | Not built. A node's connections share its rate, so a later urgent message would have to move earlier bulk ones |
| Packets for every link | Not built. It would move every seed, and costs two events a packet |
| **Packets only on a path that is lossy or capped; byte counts on all** | Perfect runs draw exactly as before. The two rare seeds that the tests pin still failed in the same way |

A connection has a window, sends a lost packet again after three later ones or a timeout, and delivers in order. *Reno* halves its
window at any loss. *Tolerant* stands for BBR: only a queue of over 5 ms, or a drop at a full one, shrinks it. A capped node has one
first-come queue of 20 ms each way. Acknowledgements are never lost and take no room, nothing is paced, and a receiver never closes
its window, so a paused process still acknowledges.

How well it matches:

| | simulator | real kernel, through `scripts/lossy.py` |
|---|---|---|
| One Reno connection, 1% loss, 16 ms | Between 0.8 and 1.4 MB/s, as a test holds it | 1.05 MB/s |
| `calm-then-burst` on clean links, between replicas | 26 MB/s | 43 MB/s with headers and acknowledgements |
| The same at 100 Mbit/s, before any fix | 2.0 times the traffic; quiet cancels' p99 416 ms | 3.8 times; 1,206 ms in the burst, while other programs used 16 cores |

So the simulator collapses in the same way, and less badly: its machines take no time, and its orders are few.

My first disk served whole writes in turn. One write of the archive then stopped every sync for 1.4 s, which no real device does. It
now serves pieces of 256 KiB. Its files still have segments of 64 KiB, so a sync takes more requests than a real one.

A third of the storms now also cap links and disks and lose up to half of the packets. Up to 1% is no fault, so other seeds run with
that throughout, and are judged as strictly as without.

## Real processes

The kernel that this was written on has no `netem`, and nftables cannot queue there. So iptables hands packets to a small C program,
which delays, drops and paces them. Python only prepares and judges: the burst is some hundred thousand packets a second.

| need | how |
|---|---|
| Whose packet is it? | A preloaded library dials TCP from an address that names both nodes, and marks each datagram socket. So unconnected datagrams are caught too |
| A socket must not overrule `tcp` | The route locks the congestion control. A socket that had chosen BBR got Reno, at both ends |
| A cap for each node | The same queue as the simulator's. A cap of 20 Mbit/s delivered 19.0 |
| The run really had the loss | Each kind of link must be seen, and must have lost its share within five standard deviations. No packet may exceed 1,500 bytes, and netfilter must have dropped none of its own |

A network namespace may use only the congestion controls that the machine allows, which here leaves CUBIC out.
