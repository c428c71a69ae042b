"""The markets, holders and accounts of a run."""

from dataclasses import dataclass, field
from random import Random

from audit.client.keys import OPERATOR, ORACLE, Signer
from audit.client.pool import Pool
from audit.client.wire import Value, variant

MARKETS = range(2)
PRICE = 10_000
DEPOSITS = [10**13] * 5 + [2 * 10**8] * 3
"""The last accounts are thin, so that moves of the oracle liquidate them."""
HEAVY_WEIGHTS = [1, 1, 2]


@dataclass
class Cast:
    signers: list[Signer] = field(default_factory=list)
    owners: dict[int, int] = field(default_factory=dict)
    """By account."""
    pairs: list[tuple[int, int]] = field(default_factory=list)
    """A rich account, and a thin one of the same owner."""
    agents: list[int] = field(default_factory=list)
    heavy: list[list[int]] = field(default_factory=list)
    """The senders of each holder that floods."""
    stranger: int = 0
    """Is never granted anything."""


async def operate(pool: Pool, operation: Value) -> Value:
    return await pool.perform(OPERATOR, variant("Operate", operation))


async def onboard(pool: Pool, random: Random) -> Cast:
    cast = Cast()

    async def holder(weight: int = 1) -> int:
        cast.signers.append(signer := Signer(random.randbytes(32)))
        onboarding = variant("Onboard", public_key=signer.public_key, weight=weight)
        return int((await operate(pool, onboarding)).effect.sender)

    for market in MARKETS:
        spec = Value(
            symbol=f"M{market}",
            tick_micros=10_000,
            lot_micros=1_000_000,
            min_size=1,
            band_bps=2000,
            max_leverage=20,
            maker_fee_ppm=(170, -30)[market],
            taker_fee_ppm=530,
            price=PRICE,
        )
        await operate(pool, variant("ListMarket", spec))
    await pool.perform(ORACLE, variant("Prices", [(market, PRICE) for market in MARKETS]))
    for deposit in DEPOSITS:
        owner = await holder()
        opened = await operate(pool, variant("OpenAccount", owner=owner, deposit=deposit))
        cast.owners[opened.effect.account] = owner
    cast.agents = [await holder(), await holder()]
    cast.heavy = [[await holder(weight)] for weight in HEAVY_WEIGHTS]
    cast.stranger = await holder()
    return cast


async def add_accounts(pool: Pool, cast: Cast) -> None:
    """Two rich owners open an account more, which only transfers will fund."""
    for account in (0, 1):
        added = await pool.perform(cast.owners[account], variant("AddAccount"))
        cast.owners[added.effect.account] = cast.owners[account]
        cast.pairs.append((account, added.effect.account))


async def mint(pool: Pool, cast: Cast, random: Random) -> None:
    """Gives an owner an agent, and one heavy holder many keys, which must win it nothing."""
    for holder, senders in [(cast.owners[0], cast.agents)] + [
        (cast.heavy[0][0], cast.heavy[0])
    ] * 5:
        signer = Signer(random.randbytes(32))
        action = variant("MintAgent", public_key=signer.public_key, proof=signer.consent(holder))
        minted = await pool.perform(holder, action)
        cast.signers.append(signer)
        senders.append(minted.effect.sender)
