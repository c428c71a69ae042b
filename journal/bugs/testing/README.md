# Bugs: the checkers and the simulator

| what went wrong | entry |
|---|---|
| On a loaded machine the long audit breaks service promises | [audit-on-a-loaded-machine](audit-on-a-loaded-machine.md) |
| The audit took every gap of over 1 s for an outage | [audit-called-slowness-an-outage](audit-called-slowness-an-outage.md) |
| The audit passed any transfer of up to a tick a lot between the two sides of a forced fill | [audit-passes-forced-fees](audit-passes-forced-fees.md) |
| The audit called a take out of turn whose stamp was later than its commit | [audit-trusted-a-stamp-past-its-commit](audit-trusted-a-stamp-past-its-commit.md) |
| On slow links, seals ignored a sound worker for longer than a fault excuses | [probation-outlasted-the-excuse](probation-outlasted-the-excuse.md) |
| After a restart, `stalled` excused the election and the wait for workers | [stalled-excused-the-election](stalled-excused-the-election.md) |
| Starting venues stalled the machine that tested them | [venues-stalled-their-host](venues-stalled-their-host.md) |
| Tests' retries hid outages and reopenings that had no cause | [retries-hid-outages](retries-hid-outages.md) |
| Tests raced each other, the venue and the hour | [tests-raced](tests-raced.md) |
| The audit guessed what the venue had called an outage | [audit-guessed-outages](audit-guessed-outages.md) |
| A benchmark's fault struck seconds after the time that it recorded | [fault-struck-late](fault-struck-late.md) |
| CI had lost real disks, new cases and the check of the ambushes | [ci-lost-coverage](ci-lost-coverage.md) |
| Nine tests failed a right venue on a starved machine | [tests-on-a-starved-machine](tests-on-a-starved-machine.md) |
| The audit under load failed right venues, and could miss stops that never fired | [audit-under-load-needed-luck](audit-under-load-needed-luck.md) |
| The checker let each copy of one key use share | [twin-was-admitted-twice](twin-was-admitted-twice.md) |
| The checker did not judge a holder that sends large messages seldom | [seldom-sender-starved-unseen](seldom-sender-starved-unseen.md) |
| `bench` counted blocks from a height that it had seen before a cold start | [late-counted-from-before-a-cold-start](late-counted-from-before-a-cold-start.md) |
| The tests of a change of workers and of a live upgrade failed a right venue | [tests-of-changes-raced](tests-of-changes-raced.md) |
| The audit let most liquidations pass over a stop | [audit-passed-over-stops](audit-passed-over-stops.md) |
| The search for money took three deals for one | [watcher-joined-three-deals](watcher-joined-three-deals.md) |
| `stalled` gave a cold start time that the contract does not | [stalled-excused-a-cold-start](stalled-excused-a-cold-start.md) |
| The reference model closed a bankrupt account that should wait | [model-missed-a-rebound](model-missed-a-rebound.md) |
| A test of the command line failed when `status` met an election | [status-met-an-election](status-met-an-election.md) |
| The reference model fired a stop that still waited for its share | [model-forgot-a-debt](model-forgot-a-debt.md) |
| A fault returned before it was in force | [harm-returned-early](harm-returned-early.md) |
