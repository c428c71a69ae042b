# Running the tests in minutes

## The problem

A full run took 24 minutes. 105 tests of real processes took 21 of them, on 1.5 cores: four mutexes let one venue run at a
time, and `cargo test` runs its 91 programs one after another. Three tests installed from PyPI or npm, and two ran linters.

## What was done

| change | why |
|---|---|
| nextest, with three cores for each venue | It runs all programs' tests side by side, and on two cores still one venue at a time. Venues begin first, since they mostly wait |
| One semaphore in place of four mutexes | So that plain `cargo test` also runs venues side by side, and does not start 32 at once |
| `scripts/install-clients` and `scripts/lint` | A test does no install. Each environment is made again only if its list of packages changed |
| A quick tier, by leaving out | A list of what is in would go stale. It leaves out processes, the model check and the simulator's scripted stories |

The first run, on 18 of 32 cores that builds were also using, took 372 s for the same 1,393 tests.

## Not done, and what went wrong

- **Fewer seeds.** The simulator is about half of the processor time, and the quick tier could have been had by cutting
  seeds. No test was dropped or shortened.
- **One Python environment for all clients.** ccxt pins libraries that the SDK leaves open, so a shared one would test
  the SDK against ccxt's choices.
- **Ten venues need an idle machine.** At a load of 300, from other builds, a test that must open 8,192 connections within
  a login's timeout failed. Nothing in it asserts a time, but the product's timers run on the real clock.

## Figures

On 32 cores with some other load, `.ci/run` took 11.4 minutes from an empty `target/`: 1.1 for clippy, 2.9 to build, and
6.4 for 1,548 tests. The quick tier's 1,348 tests took 58 s. Running side by side showed one race in the tests themselves:
`chromedriver --port=0` takes a port that is free for IPv6 and may not be for IPv4. Two cores have not been tried.
