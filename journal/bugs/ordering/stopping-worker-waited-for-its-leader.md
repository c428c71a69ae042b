# A leader's worker that got SIGTERM stayed for 8 s, and then left under that leader

- **Found by:** an independent test of faults under load, by a model that had not written the code. It saw this once, as a primary became leader.
- **Cause:** A worker stays while its primary leads, and nobody told the primary. So it needed no race: any leader's worker that was stopped alone did it.
- **Fix:** A stopping worker says so with each heartbeat. Its primary then hands over, and goes last among successors.
- **Tests:** `story/draining.rs`, in the simulator.
