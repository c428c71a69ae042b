# Bugs: ordering and logs

| what went wrong | entry |
|---|---|
| Three stray machines and one empty replica made a trading venue set all its data aside | [abandoned-history-took-over](abandoned-history-took-over.md) |
| A slow link was taken for a failed peer, and got more traffic | [slow-links-got-more-traffic](slow-links-got-more-traffic.md) |
| Machines of an abandoned forced start traded beside the venue | [strays-took-in-an-empty-replica](strays-took-in-an-empty-replica.md) |
| An empty replica did not find an epoch that 0.5.0 had forced | [empty-replica-missed-an-unplanned-epoch](empty-replica-missed-an-unplanned-epoch.md) |
| A forced start went on without a survivor's unmounted disk | [survivor-started-without-its-disk](survivor-started-without-its-disk.md) |
| After a restore that undid `finalize`, one absent host stopped every gateway | [absent-host-stopped-a-restored-venue](absent-host-stopped-a-restored-venue.md) |
| After a restore to 0.4.0 itself, an absent host still stopped every gateway | [absent-host-stopped-released-gateways](absent-host-stopped-released-gateways.md) |
| Six replicas waited for a seventh that had a bad sector, and it waited for them | [bad-sector-in-the-seventh](bad-sector-in-the-seventh.md) |
| A bad sector in a log stopped its node at each start | [bad-sector-stopped-each-start](bad-sector-stopped-each-start.md) |
| With four left, one bad sector stopped the venue until a person came | [bad-sector-with-four-left](bad-sector-with-four-left.md) |
| A certificate could be that of another message with the same key | [certificate-of-a-reused-key](certificate-of-a-reused-key.md) |
| Clients of a region that was cut off one way often waited for over 250 ms | [clients-left-a-half-cut-region-late](clients-left-a-half-cut-region-late.md) |
| `fault-kill-all` breaks `stalled`, since loading and replaying take about a second | [cold-start-takes-a-second](cold-start-takes-a-second.md) |
| A cold or forced start could undo committed trades | [cold-start-forks](../../cold-start-forks.md) |
| A cold start waited for a snapshot that only a seal would bring | [cold-start-waits-for-a-seal](cold-start-waits-for-a-seal.md) |
| A cold start waited for two workers, and did not say so | [cold-start-waits-for-two-workers](cold-start-waits-for-two-workers.md) |
| A worker that read a damaged batch exited with 78, so systemd never restarted it | [damaged-batch-exits-78](damaged-batch-exits-78.md) |
| A leader that hears nobody, and limps, was not replaced | [deaf-leader-that-limps](deaf-leader-that-limps.md) |
| On slow disks, a term's first anchor could be stored without its four promises | [first-anchor-lacked-its-promises](first-anchor-lacked-its-promises.md) |
| At a long pace, a copy's first verdict came after the promised 2 s | [first-verdict-late-at-a-long-pace](first-verdict-late-at-a-long-pace.md) |
| A forced start never started if the survivors lacked one committed batch | [forced-start-lacks-a-batch](forced-start-lacks-a-batch.md) |
| A forced start with four intact disks undid a confirmed cancel | [forced-start-left-a-survivor-out](forced-start-left-a-survivor-out.md) |
| Four stray machines made the venue set all its data aside | [four-strays-took-over](four-strays-took-over.md) |
| Gateways never followed a restore that undid a start on fast clocks | [gateways-kept-a-misdated-epoch](gateways-kept-a-misdated-epoch.md) |
| A change of workers dealt holders to a shard that could certify nothing | [holders-dealt-to-workers-apart](holders-dealt-to-workers-apart.md) |
| One flipped bit in one primary's log made all seven replicas drop committed batches | [hole-in-a-log](hole-in-a-log.md) |
| On slow disks, a vote for a dead leader's anchor cost a second election | [late-vote-outranked-the-successor](late-vote-outranked-the-successor.md) |
| A survivor that had missed an epoch forced a start without one that had not | [later-survivor-was-not-awaited](later-survivor-was-not-awaited.md) |
| A leader struck out two replicas that only it could not hear, and four linked ones then elected nobody | [leader-struck-whom-others-heard](leader-struck-whom-others-heard.md) |
| A worker that restarted with under 8 MB free exited | [log-needed-room-for-spares](log-needed-room-for-spares.md) |
| After a power cut with late workers, messages that ran had no certificate | [no-certificate-after-late-workers](no-certificate-after-late-workers.md) |
| A take that had waited, and whose key was ahead of the clock, had no certificate | [no-certificate-for-a-take-that-waited](no-certificate-for-a-take-that-waited.md) |
| With a region lost, one dead worker stopped every shard | [one-dead-worker-stopped-every-shard](one-dead-worker-stopped-every-shard.md) |
| After a partition, a cold start waited five times as long as the partition had lasted | [outage-stretched-the-timers](outage-stretched-the-timers.md) |
| Read errors that passed made all seven replicas delete their logs | [passing-read-errors-deleted-every-log](passing-read-errors-deleted-every-log.md) |
| A second forced start skipped a survivor, and lost a confirmed deposit | [restart-forgot-a-survivor](restart-forgot-a-survivor.md) |
| The checker and the manual gave restarted primaries 750 ms that the contract does not | [restart-had-750-ms-more](restart-had-750-ms-more.md) |
| A restart hid that a log was empty or damaged, and the venue then undid a confirmed deposit | [restart-hid-an-empty-disk](restart-hid-an-empty-disk.md) |
| After a cold start, retries were turned away for batches that would never be committed | [retry-waited-for-a-lost-batch](retry-waited-for-a-lost-batch.md) |
| One slow clock in a forced start shut the absent replicas out | [slow-clock-misdated-an-epoch](slow-clock-misdated-an-epoch.md) |
| On slow disks, syncs that nobody needed still made a few gaps longer than four | [slow-disks-still-stalled](slow-disks-still-stalled.md) |
| Links that slowed down and delivered in lumps cost the leader its term, and blocks stopped for over 5 s | [slow-links-deposed-the-leader](slow-links-deposed-the-leader.md) |
| A gateway stayed with the workers of a region that slowed by degrees | [slow-region-kept](slow-region-kept.md) |
| On slow disks, a segment that was begun too early made messages late | [segment-begun-before-its-file](segment-begun-before-its-file.md) |
| A forced start by four intact disks undid the last commit, if a snapshot had just been taken | [snapshot-dropped-later-votes](snapshot-dropped-later-votes.md) |
| After a power cut, executors answered from before outcomes that they had given | [stale-answers-after-a-power-cut](stale-answers-after-a-power-cut.md) |
| After a short cut had healed, the venue waited for TCP's backed-off timers | [stall-after-a-cut-healed](stall-after-a-cut-healed.md) |
| After its disks had hung once, a quiet venue stayed stopped for half as long again | [stopped-after-disks-hung](stopped-after-disks-hung.md) |
| A leader's worker that got SIGTERM stayed for 8 s, and then left under that leader | [stopping-worker-waited-for-its-leader](stopping-worker-waited-for-its-leader.md) |
| While the venue's clock was steered, a take could be stamped later than the watermark behind it, and ran a block late | [take-stamped-past-its-watermark](take-stamped-past-its-watermark.md) |
| With every disk slow, killing the leader left a gap of more than four syncs | [takeover-on-slow-disks](takeover-on-slow-disks.md) |
| Two restarts at once among the last four stopped the venue until six were in reach | [two-of-the-last-four-restarted](two-of-the-last-four-restarted.md) |
| Two struck replicas that returned together left five sound ones without a leader for good | [two-returned-and-none-rejoined](two-returned-and-none-rejoined.md) |
| After an outage that ended in two steps, four sound replicas elected nobody for 8.5 s | [two-slow-commits-prevented-an-election](two-slow-commits-prevented-an-election.md) |
| A node whose log could not be read did not say which file, or what to do | [unreadable-log-was-not-named](unreadable-log-was-not-named.md) |
| After a change of executor, a gateway's watermark left before clients could see the block | [watermark-before-the-header](watermark-before-the-header.md) |
| Workers' own disks were not watched | [workers-disks-not-watched](workers-disks-not-watched.md) |
| On slow disks, a takeover met a block that was needlessly long | [uneven-blocks-on-slow-disks](uneven-blocks-on-slow-disks.md) |
| Workers waited 100 ms for the last batches of a region that was cut off | [last-batches-of-a-lost-region](last-batches-of-a-lost-region.md) |
| Six replicas waited for the seventh, if one had a bad sector and another an empty disk | [bad-sector-beside-an-empty-disk](bad-sector-beside-an-empty-disk.md) |
| A lost packet outlasted a seal's patience | [lost-packet-outlasted-the-seal](lost-packet-outlasted-the-seal.md) |
| On a starved host leaders kept handing over, and none lowered the capacity | [leaders-kept-handing-over](leaders-kept-handing-over.md) |
| A stopped venue followed four strays that traded on 0.4.0 | [four-undated-strays-took-over](four-undated-strays-took-over.md) |
| Blocks stopped for 360 ms when all of a leader's disks hung | [hung-leader-named-no-successor](hung-leader-named-no-successor.md) |
| A primary that stood in for its worker waited again after each commit | [stand-in-waited-after-each-commit](stand-in-waited-after-each-commit.md) |
| A mistaken `--lost` emptied the last replicas before any epoch had begun | [mistaken-plan-emptied-the-survivors](mistaken-plan-emptied-the-survivors.md) |
| A new machine followed a start that 0.5.0 had forced, even one that was given up | [new-machine-followed-an-abandoned-start](new-machine-followed-an-abandoned-start.md) |
| The manual's cure for a stalled forced start undid confirmed withdrawals | [same-survivors-undid-confirmed-withdrawals](same-survivors-undid-confirmed-withdrawals.md) |
| A forced start that waited for the operator went ahead when the replica that was ahead restarted | [a-start-that-waited-went-ahead](a-start-that-waited-went-ahead.md) |
| Lost replicas gave their data up though the survivor lacked the seal of a confirmed fill | [a-lacking-seal-was-called-covered](a-lacking-seal-was-called-covered.md) |
| Lost replicas gave their data up though the survivor lacked blocks with no message | [a-lacking-later-seal-was-called-covered](a-lacking-later-seal-was-called-covered.md) |
| Executors that were behind made gaps of 300 ms between blocks | [executors-that-were-behind-stalled-blocks](executors-that-were-behind-stalled-blocks.md) |
| A short block in a large burst made its cancels late | [a-short-block-made-a-burst-late](a-short-block-made-a-burst-late.md) |
