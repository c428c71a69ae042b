"""Makes the `rules-4-` and `rules-5-` folders beside this file with releases 0.4.0 and 0.5.0. See README.md."""

import os
import subprocess
import sys
from pathlib import Path

from record import ALICE, BOB, last_words, order, place, record, run, set_up
from record_rules_3 import RulesThree

from audit.client.keys import OPERATOR, ORACLE, Signer
from audit.client.wire import Value, variant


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


async def leave_unnoted(venue: RulesFour) -> None:
    """Alice gets a fired stop that rests at 99.5, a plain reduce-only order, and a payment with an odd reference."""
    await venue.start()
    await venue.login(Signer(bytes.fromhex((venue.folder / "secrets/oracle.key").read_text())))
    terms = {"min_size": 1, "band_bps": 1_000, "max_leverage": 10, "maker_fee_ppm": 0, "taker_fee_ppm": 0}
    spec = Value(symbol="M", tick_micros=10_000, lot_micros=1_000_000, price=10_000, **terms)
    market = (await venue.do(OPERATOR, variant("Operate", variant("ListMarket", spec)))).market
    await venue.do(BOB, place(1, market, "Sell", 10_000, 10, "PostOnly"))
    await venue.do(ALICE, place(0, market, "Buy", 10_000, 10, "ImmediateOrCancel"))
    exit_, plain = (order(0, market, "Sell", price, 5, "GoodTillCancelled") for price in (9_950, 10_100))
    exit_.reduce_only = plain.reduce_only = True
    trigger = Value(kind=variant("Stop"), price=9_960, entry=None, pair=None, whole_position=False)
    stop = Value(order=exit_, trigger=trigger, replaces=None, deadline=None, label=None, expires=None)
    await venue.do(ALICE, variant("PlaceStop", stop))
    await venue.do(ALICE, variant("Place", plain))
    await venue.do(ORACLE, variant("Prices", [(market, 9_920)]))
    credit = variant("Credit", account=0, amount=100_000_000, reference="wire\u200b42")
    await venue.do(OPERATOR, variant("Operate", variant("Admin", credit)))
    await venue.save("rules-4-unnoted")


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
    run(RulesFour, leave_unnoted)
    run(Unfinalized, stop_unfinalized)
    sys.argv[1] = sys.argv[2]
    run(RulesFour, lambda venue: stop_and_back_up(venue, "rules-5-"))
