# Changing a running venue with one command

## The problem

In a trial by a new operator, replacing the authority of a venue on 12 hosts took 36 copies of folders and 63 restarts. Any other change meant copying
`cluster.toml` to every host, and nothing said when that was complete.

## Choices

All were made by reasoning, and only the chosen ones were built.

| question | chosen | the others, and why not |
|---|---|---|
| How do files travel? | From the operator to one node of each host, on its admin port | Through the replicated log: keys would be in every archive, and gateways do not run the log. SSH: a second set of credentials, and nothing could check the files with the node's own code |
| Who may send them? | Whoever can sign with the authority's key, as for `finalize` | A client certificate with a special name. Then the check would hang on TLS, and the admin address also speaks plain HTTP |
| What stops a replay? | A random ticket from the node, good for one delivery and 60 s | A counter on the host's disk goes back with the disk, and two copies of the operator's folder would disagree on it. A time needs the clocks that a broken venue may lack |
| How do keys stay secret with `open_admin`, whose only port is plain? | That port also takes TLS, told by the first byte | A new port changes the cluster file, which 0.5.0 must read. Certifying the old keys again would keep them, and they leak with the operator's folder |
| How is a certificate replaced together with its key? | The key's file holds both keys meanwhile, and a node picks the one that fits | Two renames leave a moment at which a crash bricks the host, which then cannot be reached. A folder behind a link changes the layout that copying by hand and 0.5.0 use |
| How does a node learn of them? | It watches the files, as it does the cluster file | Straight from the request. Then copying by hand would be a second path, and so would the host's other processes |
| What does `apply` remember? | Nothing. It sends every host everything, and asks the nodes what they use | A record of progress, which is wrong after any copy by hand |

A machine that is replaced gets nothing. The connection names the node's present generation, so the holder of a leaked key cannot be sent the next one.

## The guards

`init` and `apply` share one module for the edit's checks. That was not enough: `init` judges an edit when it writes it, and the files may be handed out hours
later, after a replica has died. So `apply` also asks which live machines the file would shut out, from the `members_revision` that each node exports,
and puts them to the same `Clearance` as `--ok-to-stop`. The step of the authority is likewise inferred from the nodes' digests, and not only from the flag.

Reading `Epochs::follow_plan` showed one more way to stop trading. A gateway follows a planned epoch by the file alone, so a forced start that was planned and
forgotten would have gone out with the next unrelated change. `apply` refuses while the folder holds one.

## Closing a dropped authority's links

TLS checks a certificate once, so at `drop` every link in the venue still rests on the old authority. Closing them all at once would be a cut of the whole
network. Each node checks its links again in a random order over 3 s, and `apply` takes the replicas' hosts in turn. The price is that a thief keeps
a link for up to 3 s more. Renewing links at `switch` would have closed each one twice, once for each end.

Clients' connections are left alone. A login signs the certificate that its connection showed, so a gateway still accepts the hash of its previous one.

## What it gives the authority's key

That key could already make any node's certificate. Now it can also replace a host's cluster file and authorities. So the manual says to replace a leaked
authority by hand.

## What was seen

Nine loopback hosts, 500 messages a second, on a machine that others kept overloaded. Latencies say little there, so the question was whether any message failed.

| run | what happened in it | messages | refused or unanswered | late | longest gap between blocks |
|---|---|---|---|---|---|
| 1, with syncs of 84 ms | `switch`, `drop` | 45,038 | 0 | 390 | 634 ms. There were such gaps before the first step too |
| 2, with syncs of 7 ms and 8% stolen | `switch`, `drop`, and then the three replicas of region 0 moved | 65,019 | 0 | 0 | 176 ms |

`switch` took 24 s and 2 s, and `drop` 37 s and 29 s. In each run nodes closed 151 links, and none restarted.

One wrong guess: with no restart to ask for, I first dropped new certificates from what `init` reports. An old test showed that `init` then said
"No node has changed" after it had made a new authority from nothing.
