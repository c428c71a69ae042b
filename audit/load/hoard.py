"""Books so deep that a cancel-all and a dead-man switch clear them in slices."""

import asyncio

from audit.client.keys import created_ms, new_key
from audit.client.pool import Pool
from audit.client.wire import Value, variant
from audit.load.cast import DEPOSITS, PRICE, Cast, operate
from audit.load.flood import GET_FLAT

LARGE_SWEEP, CLEARED_PER_BLOCK = 256, 4096
AT_ONCE = 100


def _bid(account: int) -> Value:
    """So far below the price that only a liquidation is likely to meet it."""
    order = Value(
        account=account,
        market=0,
        side=variant("Buy"),
        time_in_force=variant("PostOnly"),
        reduce_only=False,
        self_trade=variant("CancelResting"),
        price=PRICE * 85 // 100,
        size=1,
    )
    return variant("Place", order)


async def _rest(pool: Pool, sender: int, account: int, count: int) -> None:
    while count > 0:
        bids = (pool.settle(sender, new_key(), _bid(account)) for _ in range(min(count, AT_ONCE)))
        outcomes = (v.outcome for v in await asyncio.gather(*bids) if v.kind == "Outcome")
        count -= sum(outcome.effect.kind == "Placed" for outcome in outcomes)


async def _open(pool: Pool, owner: int) -> int:
    opened = await operate(pool, variant("OpenAccount", owner=owner, deposit=DEPOSITS[0]))
    return int(opened.effect.account)


async def revoke_hoarder(pool: Pool, cast: Cast) -> None:
    """One record stands for all of an agent's orders, while a take reaches down to their price."""
    _, (agent,), (owner,) = cast.heavy
    account = await _open(pool, owner)
    grant = variant("Grant", account=account, agent=agent, markets=[], expires=None)
    await pool.perform(owner, grant)
    await _rest(pool, agent, account, LARGE_SWEEP + AT_ONCE)
    sale = _bid(0)
    sale.value.side, sale.value.time_in_force = variant("Sell"), variant("ImmediateOrCancel")
    sale.value.size = 1000
    revoke = variant("Revoke", account=account, agent=agent)
    await asyncio.gather(pool.perform(owner, revoke), pool.settle(cast.owners[0], new_key(), sale))


async def hoard(pool: Pool, cast: Cast) -> None:
    (hoarder, *agents), (other,), _ = cast.heavy
    deep, shallow = await _open(pool, hoarder), await _open(pool, other)

    await _rest(pool, other, shallow, 4 * LARGE_SWEEP + AT_ONCE)
    racing = [_bid(shallow)] * 10 + [GET_FLAT] + [_bid(shallow)] * 10
    await asyncio.gather(*(pool.settle(other, new_key(), action) for action in racing))

    for agent in agents:
        grant = variant("Grant", account=deep, agent=agent, markets=[], expires=None)
        await pool.perform(hoarder, grant)
        await _rest(pool, agent, deep, 1)
    await _rest(pool, hoarder, deep, CLEARED_PER_BLOCK + AT_ONCE)
    # The other holder's switch is due last, so firing by time alone would put it behind six.
    at = created_ms(new_key()) + 1000
    times = {hoarder: at} | dict.fromkeys(agents, at + 1) | {other: at + 2}
    await asyncio.gather(*(pool.perform(s, variant("DeadMan", at=t)) for s, t in times.items()))
    await asyncio.sleep(1.5)
