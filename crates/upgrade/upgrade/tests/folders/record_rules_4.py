"""Makes the `rules-4-` and `rules-5-` folders beside this file with releases 0.4.0 and 0.5.0. See README.md."""

import os
import subprocess
import sys
from pathlib import Path

from record import BOB, last_words, place, record, run, set_up
from record_rules_3 import RulesThree

from audit.client.wire import variant


class RulesFour(RulesThree):
    async def start(self, *flags: str, env: dict[str, str] | None = None) -> None:
        # A stall of a busy machine must be no outage.
        await super().start(*flags, env=os.environ | {"TIDEWATER_FRUGAL": "1", "TIDEWATER_OUTAGE_MS": "30000"})


class Unfinalized(RulesFour):
    """Release 0.4.0 makes it and stops. It then trades on 0.5.0, and is never finalized."""

    async def save(self, name: str) -> None:
        await super().save(name)
        self.binary = sys.argv[2]


async def stop_unfinalized(venue: Unfinalized) -> None:
    name = "rules-4-unfinalized"
    await venue.start()
    await set_up(venue)
    await venue.furnish()
    await venue.save(name)
    await venue.start()
    await venue.do(BOB, place(1, 2, "Buy", 18_900, 1, "PostOnly"))
    await venue.do(BOB, variant("CancelAll", account=None, market=2, agent=None))
    await last_words(venue)
    await venue.save(name)


async def stop_and_back_up(venue: RulesFour, prefix: str) -> None:
    await venue.start()
    await set_up(venue)
    await venue.furnish()
    await last_words(venue)
    await venue.save(f"{prefix}stopped")
    back_up = [venue.binary, "backup", "backup", "--node", "primary-0", "--dir", "."]
    subprocess.run(back_up, cwd=venue.folder, check=True)
    pack = ["tar", "-cSJf", str(Path(__file__).with_name(f"{prefix}backup.tar.xz")), "--owner=0", "--group=0"]
    subprocess.run([*pack, "-C", str(venue.folder), "backup"], check=True)


if __name__ == "__main__":
    run(RulesFour, lambda venue: record(venue, "rules-4-"))
    run(RulesFour, lambda venue: stop_and_back_up(venue, "rules-4-"))
    run(Unfinalized, stop_unfinalized)
    sys.argv[1] = sys.argv[2]
    run(RulesFour, lambda venue: stop_and_back_up(venue, "rules-5-"))
