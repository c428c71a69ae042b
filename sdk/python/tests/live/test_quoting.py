from collections.abc import Awaitable, Callable
from decimal import Decimal

from tidewater import Amend, CancelMany, Order, Place, Protect, Quote, Sender, outcomes
from tidewater.actions import Ladder, OrderName, Protection, Slot

MARKET, ACCOUNT, SIZE = "BTC-PERP", 1, Decimal("0.002")


async def test_a_maker_quotes_amends_and_cancels_many(login: Callable[[str], Awaitable[Sender]]) -> None:
    maker = await login("bob")
    protected = await maker.execute(Protect(Protection(Decimal(10**9), 1000)))
    assert protected.effect == outcomes.Done()
    ladder = Ladder(ACCOUNT, MARKET, [Slot(Decimal(40_000 - n), SIZE) for n in range(3)], [])
    assert (await maker.execute(Quote(ladder))).effect == outcomes.Quoted([0, 1, 2], [])
    assert (await maker.execute(Quote(Ladder(ACCOUNT, MARKET, [], [])))).effect == outcomes.Quoted([], [])

    late = await maker.execute(Place(Order(ACCOUNT, MARKET, "buy", SIZE, Decimal(40_000), deadline_ms=1)))
    assert isinstance(late.effect, outcomes.Rejected)
    assert late.effect.reason == "late"

    placed = await maker.submit(Place(Order(ACCOUNT, MARKET, "buy", 2 * SIZE, Decimal(40_000))))
    await placed
    amended = await maker.submit(Amend(placed.key, Order(ACCOUNT, MARKET, "buy", SIZE, Decimal(40_000))))
    assert (await amended).effect == outcomes.Placed(MARKET, Decimal(0), SIZE)
    names = [OrderName(maker.id, pending.key) for pending in (placed, amended)]
    assert (await maker.execute(CancelMany(names))).effect == outcomes.Swept(1)
