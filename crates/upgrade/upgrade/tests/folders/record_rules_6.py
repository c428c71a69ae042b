"""Makes the `rules-6-` folders beside this file with the binary of release 0.6.0. See README.md."""

import asyncio
import subprocess
import time
from pathlib import Path

from record import ALICE, BOB, HOUR_MS, record, run
from record_rules_4 import RulesFour, stop_and_back_up

from audit.client.wire import Value, variant


class RulesSix(RulesFour):
    async def furnish(self) -> None:
        """Gives one of alice's clients a switch of its own, which is far from due."""
        await super().furnish()
        # The liquidation closes her third position. Her account must not change once it has been read.
        while await self.positions() > 2:
            await asyncio.sleep(0.5)
        at = int(time.time() * 1000) + 1_000_000 * HOUR_MS
        await self.do(ALICE, variant("ClientDeadMan", Value(client=7, at=at)))

    async def positions(self) -> int:
        reply = await self.call("Query", asker=ALICE, query=variant("Account", account=0))
        self.given = [line for line in self.given if not line.startswith("02")]  # Only the last queries are kept.
        return len(reply.answer.value.positions)

    async def connect(self) -> None:
        # A folder that was made long ago waits for this.
        self.command("operator", "set-clock")
        await super().connect()

    def command(self, *words: str) -> None:
        subprocess.run([self.binary, *words, "--dir", "."], cwd=self.folder, check=True)


async def recall_and_plan(venue: RulesSix) -> None:
    """Finalizes `rules-4-unnoted`, which recalls its payment and its stop, and then only plans a forced start."""
    archive = Path(__file__).with_name("rules-4-unnoted.tar.xz")
    subprocess.run(["tar", "-xmf", archive, "-C", venue.folder], check=True)
    await venue.start()
    venue.command("finalize")
    await venue.do(BOB, variant("CancelAll", account=None, market=None, agent=None))
    venue.up.terminate()
    venue.up.wait()
    venue.command("force-start", "--lost", "4,5,6")
    await venue.save("rules-6-planned")


if __name__ == "__main__":
    run(RulesSix, recall_and_plan)
    run(RulesSix, lambda venue: record(venue, "rules-6-"))
    run(RulesSix, lambda venue: stop_and_back_up(venue, "rules-6-"))
