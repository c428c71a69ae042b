# Independent reviews

There have been four. [Left as it is](#left-as-it-is) lists what is open after all of them.

## The first review

A read of the code by a model that had written none of it: ordering, workers and the log against the fault
model; one cancel and one order from socket to outcome; what the code assumes of the kernel and of its
libraries; and its design. The checker, the simulator, the load generator and the inside of admission
were not read. Nothing was timed.

It found no way to lose an acknowledged message, fork the chain, run a key twice, refuse a copy that may
run, or call a key that ran "never ran". That is the result of reading, and proves less than the
simulator does.

### Fixed

| finding | what was done | test |
|---|---|---|
| Anyone could write to any account's feed: a rejected grant or revocation was indexed by the account that it named. The outside audit saw this too | Feeds go by the account that the engine records | `a_stranger_cannot_write_to_an_accounts_feed` |
| An agent's feed repeated blocks when its grant was checked again at a node that lagged | The blocks are read again only to watch for a revocation | `a_grant_checked_at_a_node_that_is_behind_repeats_nothing` |
| An agent beyond an account's first 1,000 was refused its feed | An account's view always has the asker's own grant | `an_agent_sees_its_own_grant_however_many_come_before_it` |
| Any sender could read every holder's weight | Only its own, unless it is the operator | The engine's reference model, and the CLI test |
| Copies past their deadline meet no admission and wait for slow look-ups. One client could fill half a gateway's table with them, and every busy connection would then be refused | At most 1,024 for a holder, and they are not asked about again while the answer is on its way | `keys_past_their_deadline_cannot_fill_the_gateway` |
| The 65th waiting copy of a key was `Invalid`. The Python SDK takes that, for a key that ran, as proof of other content | Every limit on waiting copies gives `Unavailable` | `only_so_many_copies_of_one_key_may_wait` |
| No client could reach an archive follower's keys (found by the outside audit) | A key that is too old at the executor is looked up at the follower | `a_key_that_the_executor_has_forgotten_is_looked_up_at_the_follower` |
| A WebSocket was closed with input unread. TCP then resets, and a client that was still sending lost its goodbye and its cursors | It is read to its end first | `a_client_that_is_still_sending_gets_its_goodbye` |
| The cluster file and certificates were never synced, nor the folders of keys. A power cut soon after `init` or `up` could leave synced data that no node could start on | One module writes them all, and syncs files and folders | None for the power cut |
| After a failed sync Linux keeps the pages and calls them clean, so a restart would read back log records that are not on the disk | The pages are dropped before the node stops | None: it needs a failing device |
| The duplicate filter hashed bytes that clients choose, with no seed | Seeded by the incarnation | None |
| Hiding a fill's other party, and syncing a new data folder, were each written twice. Four dependencies were unused | Written once; removed | |

The tests of the gateway and the WebSocket were seen to fail before their fixes.

Seven more were fixed later. [logins.md](logins.md) has callers that never log in, relayed challenges and
minting without proof, and [feeds-and-queries.md](feeds-and-queries.md) fairness between holders. Both ports
now end with `close_notify`, an oversized WebSocket message gets its goodbye, and latency is a histogram.

### Design

No source file was over 400 lines. A search for repeated code found 56 pairs of places. Of the first 40,
most only share a shape, and the rest are test fixtures, lists of fields, and the JSON types that mirror
the wire types so that the two can change apart. A search by name found no unused public function. The
hand-written parts that a library might replace were kept: the engine's hash index never pauses to grow,
the TLS stream serves a loop with no async runtime, and the log runs on a disk that the simulator can crash.

## The second review

Another model that had written none of the code read what changed after `395980d`: the recovery rules, held
orders, bans and retries, hedges, the shadow executor, logins, the log, and the changes to tests, workloads, the
checker and the load generator. It ran unit tests and the simulator, and timed nothing. It found no way to break a
safety promise. It also passed the rule that let a primary vote before its executor had replayed, which a long sweep then
showed to be wrong ([recovery.md](recovery.md)). These looked the most likely faults, and hold:

| suspicion | why it holds |
|---|---|
| A good replica takes back a vote, since a restarted worker has reported only some lanes | The first receipts on a link cover every lane, and a worker that has sent none is not judged |
| A held order outlives a revocation or a cancel-all in its block | Every way off the book releases it, and it then meets all checks again |
| A book's snapshot shows a held order that no update ever removes | A block lists every level that was touched, changed or not |
| Dropping idle rows changes a replica's blocks | Sweeps sort their stakes, and the heaps' ranks are unique |
| A ban refuses a copy that is within its share, or one that may run | It counts from when its cause was sent and ends before the floor test could pass. A copy in doubt is never refused |
| Removing a short segment leaves a gap that reads as damage | A restart walks back from the newest segment, and treats what lies beyond a gap as spare |

### Fixed

| finding | what was done | test |
|---|---|---|
| Four formats changed their layout and kept version 1 | See the next table | `a_log_of_another_version_is_refused_and_kept` |
| A mint with a bad proof built its own refusal, and was missing from the gateway's counts | One function refuses arriving copies | `a_key_is_minted_only_with_its_own_consent_to_that_minter` |
| One file of 473 lines held both sides of the gateway. A record's tag was defined twice | Split by side; defined once | |
| The limits on readers in `docs/storage.md` were still by gateway | Rewritten | |

A search for repeated code found seven new pairs, which only share a shape.

| format | changed after `395980d` | version |
|---|---|---|
| Log | A primary's records list lanes taken on trust. A mint in a batch has a proof | 2, raised by this review |
| History table | Effects name their market, and mints have a proof | 2, raised by this review |
| Bench history | The same | 2, raised by this review |
| Links between nodes | New messages, and new fields | 2, raised by this review |
| The engine's state in a snapshot | Effects, and the state hash | 2, raised with the change |
| The snapshot file around it, the cluster file, the host list, the bench roster | No | 1 |
| The client protocol | Logins, mints and effects | Still 1. Nothing was released, and an older client cannot log in, so it misreads nothing |

### Changes to tests

The rule is that no fault test is loosened, and that a wrong test is replaced only by one as strict. No standard,
fault or cheat workload changed.

| change | verdict |
|---|---|
| `9d55369`: a copy counts as admitted if a look-up found that it ran | Right. It is stricter on shares and on the 110% bound. It eases the 90% bound, but only by messages that did run |
| `c31d3db`: the soak cancels more and places less | Accepted. The soak has no faults, and keeps its seed, rate and length. Its load is somewhat lighter, so its figures do not compare with those of `calm`. Later undone: the lighter mix is now `soak-balanced.toml` |
| `e5b6894`: the simulator restarts a primary when six wait for a destroyed seventh | Less is demanded, rightly. Starting unasked was unsafe, as the model check and a planted bug show, and the promises allow waiting. It acts only after healing, on a status that asks for it |
| `e5b6894`: three more ambushes | Stricter, but it changes what old seeds do, so only a new sweep shows that their failures are gone |
| `5c0b098`: old keys are sent again only after a block from after the leap | Right. The checker took the intended expiry for a fault. The run must now also make that block |
| `b71f34d`: gateways must shed half of a flood, not four fifths | Loosened, to mend fairness. They shed 65%, so the bound is now three fifths |
| `288fb5d`: the planted bug `seal-without-marks` also halves a timer | Loosened, since the tests no longer caught the bug alone. The patch is restored, and 54 more mild seeds catch it |
| `075e010`: an account rests 100,000 orders, not a million | A lower limit of the product, tested as exactly as before |
| `e21ed20`: a mark waits 50 ms for unread input, not 20 | A changed constant, pinned as exactly as before |
| `172510e`: not every follower falls back on an executor | A changed design. The bound on streams stands |
| `6fe7da8`: the audit lets a book's snapshot show held orders | Wider there, but it now also checks the book after every update |
| The rest | They follow new types and messages, or add cases |

The load generator does not flatter latency, which still counts from due times. Reading for longer delays its own sends,
and that is charged to the venue. It now takes a feed's height as a block that it has seen, which eases the client's count of
`late` for subscribers, and is what the promise says.

## The third review

A third model read what changed from `5301777` to `6bf3b06`: elections for a starved worker, deadlines for copies, swamped
gateways, full workers, timers, paced sweeps, the engine's speed-ups and reserved cores. It ran the simulator, the planted
bugs and a few tests on real processes, and timed nothing. It found no way to break a safety promise. It passed a
candidate that gave up, won after all and stepped down at once, which the audit then found (`1f1c466`). These hold:

| suspicion | why it holds |
|---|---|
| Starvation elects a second leader | It only makes a replica say sooner that it is leaderless. Promises and votes are counted as before |
| A deadline refuses a copy that may run | One that a worker has, or had, ends in doubt |
| A ration refuses a copy within its share | It opens when the ban would have ended, and then passes more than the share |
| A made-up sender or account indexes past the new rosters, and stops every executor | Each sweep checks both first |
| Timers that wait differ after a snapshot | They are due by the last seal's time, which a restore sets again, and the turns are in the state |
| A disk's or a signature's thread inherits a reserved core | All are started before the first wait, at which the busy thread moves |
| Bytes are lost as a connection passes from the door to the API | rustls keeps what is partial or unsent, and the plaintext goes along |

### Fixed

| finding | what was done | test |
|---|---|---|
| A node aborted at its first log line that met a full disk or a closed pipe. The logging library reports that with `eprintln!`, which panics | The line is dropped | `a_node_outlives_a_log_that_cannot_be_written` |
| On a closed pipe some commands panicked, `up` with its whole venue. The others exited 0 at once: `status` with nodes down, and `place` before it knew the order's fate | Only `watch` ends. Clippy now refuses the macros that panic | `output_that_nobody_reads_changes_no_exit_code`, `a_message_is_seen_through_although_its_output_cannot_be_written` |
| At a pace of about 40 ms or more, a leader could never hand over | It always may for two paces after a seal | `at_every_pace_a_leader_has_a_turn_in_which_it_may_leave`, on the arithmetic alone |
| The planted bug `receipt-before-sync` went in by line number, and so into the wrong place | The same bug, tied to its line | `each_hunk_of_a_planted_bug_fits_in_exactly_one_place` |
| The tests' seeds no longer caught `rejoin-without-batches` or `seal-without-marks`. Both had been caught by luck | The patches are unchanged. The witness checks each claim to have caught up, and half of the mild seeds end with a slight lag | They now fail 38 of 100 seeds, and 28 of 72 mild ones where it was 10 of 360. All 17 bugs are caught, and seeds 0 to 5,999 pass, on `9df6783` |
| The links changed twice under version 3, and the manual said 2 | Version 4 | |

The tests of the first, second and fourth rows were seen to fail before their fixes. A search for repeated code found eight
new pairs, which only share a shape, and a search by name no unused public function. No source file has over 450 lines.

| format | changed after `5301777` | version | since |
|---|---|---|---|
| Log, history table, bench history | No | 2 | `08bb4d8` |
| The engine's state in a snapshot | Two turns, and each grant's holder | 3 | `73041ef` |
| The snapshot file around it | No | 1 | `d44bac5` |
| Cluster file and host list | No | 1 | `210eaef` |
| Bench roster | No | 1 | `040085b` |
| Links between nodes | Lateness, rations, starvation and hoards | 4 | `2a044dd` |
| The client protocol | No | 1 | `a7d74ba` |

### Changes to tests

No workload, and nothing in `crates/check`, changed.

| change | verdict |
|---|---|
| `fca910b`: two tests replace `from_strangers_that_hold_every_place_of_the_api` | Loosened. No logged-in HTTP connection met a full house, and the handshake's timeout passed for giving way. The old test is back, with strangers that finish their handshakes, and the door's test no longer waits |
| `1e84b85`: the tests of hedges start a storm with eight holders, not one | A changed rule, pinned at seven and at eight. The other figures are as they were |
| `39944fa`: mild seeds go on to strike several workers | Stricter. The first fault is drawn as before, and what the later ones excuse begins after its run has ended |
| `84299ef`: the gateway's property test | Stricter: three more kinds of step, and a deadline |
| `73041ef`: the reference model's order of timers, and the pinned state hash | A changed rule, with a new version. The model has no budget, so only `timers.rs` tests timers that wait |
| `8ee4a83`: scripted clients prefer the first gateway | It keeps what they tested. A new test has the new default |
| `fae3e95`: the audit lets switches wait once a block has removed 4,096 orders for them | Eased only as the manual says, and their orders may not trade meanwhile. The rest is stricter: 2 s of silence, not 3, and new faults and checks |
| `b6a502b`: the bench's reader waits up to 15 s for a block from a gateway whose height rises | No verdict rests on that wait. The record must still be whole |
| `7e6ee30`, `c7e352b` and the rest | They follow new types, or add cases |

## The fourth review

A fourth model read what changed from `6bf3b06` to `5d20df5`: cancel batches in a primary's log, votes on four others' votes, the
reprieve before pruning, long answers of anchors, the pacer's floor and logins. It only read, and ran no test. It found two remote ways
for a good replica to lose a batch that it had vouched for. These hold:

| suspicion | why it holds |
|---|---|
| A vote survives a power cut, and the batches before it do not | They come first in the same log. A restart stops at the first bad record, and a segment that ends short counts as damage |
| Trimming the log drops batches that a kept vote rests on | It keeps all from the base's record on. Only the base's own batches lie before that, and snapshots cover them |
| A logged batch lies behind a gap, and can never go back to the worker | Each batch in the gap has four holders of its own, so the lane mends from the bottom |
| A good replica takes back a vote after a power cut | It is asked only for what the anchor added beyond the worker's receipt, which is what it logged. The first finding is the exception |
| A lane that ends takes its logged batches along | They go only once the base is past the lane's end, by the same test as at the worker |
| Votes on others' votes vouch for each other, and nobody holds the batch | The first four cannot rest on four votes. An anchor of the current term fixes the chain before it |
| A vote is counted after its disk was replaced and called good | The anchor that readmits the replica comes after the one voted for, so it has fetched those batches |
| The reprieve stops pruning, or lets it go too far | It only lowers the limit, and a timer raises it whatever the laggard does |
| A link's second connection reorders something that matters | Shown batches, receipts and returned batches all use the first. A late answer of the same term repeats anchors, and one of another is ignored |
| A backup misses cancels that only the primary has | The backup holds the primary's folder |
| A login is answered twice after a change of executor | The first answer removes it |

### Findings

| finding | sequence |
|---|---|
| A start recalls only a lane's 64 highest logged batches. That is enough only if the worker's disk never went back | Three replicas log batches 101 to 200 for anchors that are then dropped. Their workers lose their disks, and catch up to 100. They log 101 to 164 again, a fourth votes, and the power fails before the workers sync. Each recalls 137 to 200, so one bad disk loses 101 to 136 |
| A primary takes any committed anchor that starts an answer, and does not follow on, for the sender's base. This dates from `353021b` | It asks for what follows an uncommitted anchor. The request is delayed into the next term, and its promise drops the anchors that it had not voted for. The answer starts at that index, now committed. It skips there and drops batches that no snapshot covers |
| A request for anchors is repeated after about half a second in one region, and an answer can now be 8 MiB | On a link too slow for that, copies of the answer queue up. Below about 20 Mbit/s they pass the link's limit of 64 MiB before the first arrives, and the link closes |
| No unit test or planted bug aims at votes on four others' votes | The model check has no batches, so only the simulator's ordinary seeds cover the rule |
| The manual said that a quiet cancel waits for one sync, and that a worker gets back all that it lost | Neither is always so. Rewritten |

`8df20b4` fixes the first two, and eases the third. A start now recalls every logged batch, an answer names its sender's base, and a request to the same replica is
repeated ever less often. The first two have unit tests, and the third has none. The planted bug `second-with-one` covers the fourth. These fixes, and
that of `4448ec0`, came after the review, and another model read them. It found no hole, and a loosened assertion in the test of recall, which is exact again.

A search for repeated code found no new pair. No source file that changed has over 470 lines.

| format | changed after `6bf3b06` | version | since |
|---|---|---|---|
| Log | A primary's records can hold batches | 3 | `bf5bfd7`; the records came in `7bf1063` |
| Links between nodes | Shown and returned batches, and the base in an answer | 6 | `8df20b4` |
| History table, bench history | No | 2 | `08bb4d8` |
| The engine's state in a snapshot | No | 3 | `73041ef` |
| The snapshot file around it | No | 1 | `d44bac5` |
| Cluster file and host list | No | 1 | `210eaef` |
| Bench roster | No | 1 | `040085b` |
| The client protocol | No | 1 | `a7d74ba` |

### Changes to tests

No workload, and nothing in `crates/check`, changed.

| change | verdict |
|---|---|
| `dfba94d`: the simulator's clients see a new block before they probe | Right. It no longer fails on a key that a permitted leap of the clock has expired. It demands a block at each gateway as well, within the same time |
| `42b8885`: an ambush on cancels that only primaries have | Stricter. The others are drawn a fourteenth less often, and old seeds do something else |
| `12e0be5`: a second ambush, on the cold start | Stricter. The first must still heal and be probed before it, and the checker sees both |
| `vote-without-batches` and `vote-before-catch-up` are fitted to the source | The same bugs. Two more are planted |
| `ba0c74b`: the audit plants a halt just before its order | Right. A real resume could undo the plant. No check changed |
| `95f351e`: the log's error names version 3 | As exact as before |
| The rest | They follow new types, or add cases |

## Left as it is

- **A few messages can be late on `global`, and three cut workers can stall it.** It is [a known issue](../docs/known-issues.md#in-faults).
- **Long answers about anchors can still pile up on a link of about 20 Mbit/s** while the venue is stopped, since each stale copy prompts a new request. The link
  then closes and opens again. Each connection makes progress, down to about 4 Mbit/s. This is arithmetic, and was not tried.
- **A lender can take over ten seconds to offer a snapshot from a very slow disk**, and a full disk's error names its file twice.
- **Heavy cancels are held back only in a short burst.** The pacer's floor follows what was named, so a load that the executors
  cannot carry reaches them within seconds, and quiet cancels then queue there until admission has cut it.
- **The venue's clock never goes back.** Three wrong clocks can no longer put it ahead, but four can, and it then
  stands still until true time catches up. A leap that mends most clocks is also ignored while one in reach
  keeps the old time. [ordering.md](../docs/recovery.md#the-clock) has the rules.
- **Eight holders that retry early can make others' cancels wait between continents.** A worker then holds every key that is
  over 10 ms old, for the next 10 s. A sender that is far away, or has a slow clock, so waits once for up to the
  longest one-way delay, and may be filled meanwhile.
- **Revocations in one block add up**, and so do cancel-alls of under 1,024 orders. Only larger cancel-alls are paced. See [bounded-sweeps.md](bounded-sweeps.md).
- **A retry of a key that ran can be throttled** during its sender's ban or ration, if the key is no older than the one that began
  the ban. Only a worker could tell, and the ban is there to spare it. A later retry gets the outcome.
- **Senders that share a connection share its place in the queue.** One that is throttled puts the others last. TCP delivers
  their bytes in one order, so the gateway cannot read one without the other.
- **Newcomers can be kept out of a gateway.** Strangers that begin handshakes and never finish them hold the door's 2,048 places
  for 2 s each, so a few thousand sockets make a caller wait longer than the SDKs do. And a holder whose connections keep the quiet
  wait between 50 and 500 ms stops all handshakes, and is not sent away. Clients that are in go on trading. Both were found by
  reading, and not tried.
- **A large cancel-all that removes nothing is paced as if it did**, and can hold everyone's orders back for eight paces in each 100 ms.
