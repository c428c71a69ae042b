"""Traders with stops and isolated margin, in two markets of their own whose prices jump."""

import asyncio
from dataclasses import dataclass, field
from random import Random
from typing import Any

from audit.client.keys import ORACLE, Signer, created_ms, new_key
from audit.client.pool import RETRY_S, Pool
from audit.client.wire import Value, variant
from audit.load.cast import PRICE, Cast, operate
from audit.load.readers import FIRST, Reader
from audit.load.traffic import Message, Play, Traffic

MARKETS = range(2, 4)
DEPOSITS = [10**13] * 2 + [3 * 10**9] * 7 + [4 * 10**8] * 2
"""The first two accounts make the markets. The last two are thin, and never isolate. The one
before those trades only in the final crash."""
STOPS_PATIENCE_S, STOPS_PATIENCE_BLOCKS = 5, 200
"""More than the scanner waits for a stop."""


@dataclass
class Troupe(Cast):
    makers: list[int] = field(default_factory=list)
    cross: list[int] = field(default_factory=list)
    victim: int = 0


async def onboard(pool: Pool, random: Random) -> Troupe:
    troupe = Troupe()
    for market in MARKETS:
        steps = {"tick_micros": 10_000, "lot_micros": 1_000_000, "min_size": 1, "band_bps": 2000}
        terms = {"max_leverage": 20, "maker_fee_ppm": 100, "taker_fee_ppm": 400, "price": PRICE}
        await operate(pool, variant("ListMarket", Value(symbol=f"M{market}", **steps, **terms)))
    await pool.perform(ORACLE, variant("Prices", [(market, PRICE) for market in MARKETS]))
    for deposit in [*DEPOSITS, None]:
        troupe.signers.append(signer := Signer(random.randbytes(32)))
        joined = await operate(pool, variant("Onboard", public_key=signer.public_key, weight=1))
        if deposit:
            opening = variant("OpenAccount", owner=joined.effect.sender, deposit=deposit)
            troupe.owners[(await operate(pool, opening)).effect.account] = joined.effect.sender
        else:
            troupe.agents.append(joined.effect.sender)
    troupe.makers, troupe.cross = list(troupe.owners)[:2], list(troupe.owners)[-2:]
    troupe.victim = list(troupe.owners)[-3]
    return troupe


def _side(sign: int) -> Value:
    return variant("Buy" if sign > 0 else "Sell")


def _changed(order: Value, time_in_force: str, **changes: Any) -> Value:
    return Value(**vars(order) | changes | {"time_in_force": variant(time_in_force)})


class Speculators(Traffic):
    _cast: Troupe
    _is_crashing = False

    def _weights(self) -> dict[Play, float]:
        return {
            self._make: 25,
            self._bracket: 10,
            self._protect: 10,
            self._enter_on_a_stop: 6,
            self._end_a_stop: 8,
            self._choose_leverage: 5,
            self._move_margin: 4,
            self._sweep_dust: 0.4,
            self._grant: 2,
            self._view: 10,
            self._page: 5,
            self._repeat_old: 3,
            self._look_up: 3,
        }

    async def move_prices(self) -> None:
        while True:
            await asyncio.sleep(self._random.choice([0.3, 2, 3, 4]))
            if self._is_crashing:
                return
            reach = self._random.choice([100, 100, 350, 800])
            toward = 1 if self._random.randint(-1000, 1000) > self._mark - PRICE else -1
            self._mark += toward * self._random.randint(reach // 2, reach)

    async def repeat_prices(self) -> None:
        prices = variant("Prices", [(market, self._mark) for market in MARKETS])
        await self._pool.submit(ORACLE, new_key(), prices)

    def _trader(self) -> tuple[int, int]:
        account = self._random.choice(
            [it for it in self._cast.owners if it not in (*self._cast.makers, self._cast.victim)]
        )
        is_agent = self._random.random() < 0.2
        return (self._cast.agents[0] if is_agent else self._cast.owners[account]), account

    def _order(self, account: int, time_in_force: str | None = None) -> Value:
        order = super()._order(account, time_in_force)
        order.market, order.reduce_only = self._random.choice(MARKETS), False
        return order

    def _stop(
        self, sender: int, order: Value, replaces: bytes | None = None, **ties: Any
    ) -> Message:
        pick, key = self._random.choice, new_key()
        kind = ties.pop("kind", pick(["Stop", "Stop", "TakeProfit"]))
        falls = (order.side.kind == "Sell") == (kind == "Stop")
        price = self._mark + (-1 if falls else 1) * self._random.randint(-10, pick([80, 400]))
        untied = {"entry": None, "pair": None, "whole_position": False}
        trigger = Value(kind=variant(kind), price=price, **untied | ties)
        time_in_force = pick(["Market", "Market", "ImmediateOrCancel", "GoodTillCancelled"])
        limit = pick([20, 500]) if time_in_force == "Market" else price + pick([-150, 0, 150])
        size = 0 if trigger.whole_position else order.size
        expires = pick([None, None, created_ms(key) + self._random.randint(100, 6000)])
        terms = {"replaces": replaces, "deadline": None, "label": None, "expires": expires}
        order = _changed(order, time_in_force, price=limit, size=size)
        return sender, key, variant("PlaceStop", Value(order=order, trigger=trigger, **terms))

    async def _make(self) -> None:
        account = self._random.choice(self._cast.makers)
        sender, key, action = quote = self._place(self._cast.owners[account], account, "PostOnly")
        action.value.size *= 4
        await self._send(quote)
        await asyncio.sleep(2 * self._random.random())
        await self._pool.settle(sender, new_key(), variant("Cancel", order=key))

    async def _bracket(self) -> None:
        """An entry, its stop and its take-profit, in any order."""
        sender, account = self._trader()
        kind = self._random.choice(["GoodTillCancelled", "ImmediateOrCancel"])
        _, key, action = entry = self._place(sender, account, kind)
        side = _side(-1 if action.value.side.kind == "Buy" else 1)
        exit_ = _changed(action.value, kind, side=side, reduce_only=True)
        loss = self._stop(sender, exit_, kind="Stop", entry=key)
        profit = self._stop(sender, exit_, kind="TakeProfit", entry=key, pair=loss[1])
        await self._race([entry, loss, profit])

    async def _positions(self, account: int) -> list[Value]:
        owner = self._cast.owners[account]
        answer = await self._pool.query(owner, variant("Margin", account=account))
        held = answer.value.positions if answer and answer.kind == "Margin" else []
        return [position for position in held if position.size]

    async def _protect(self) -> None:
        sender, account = self._trader()
        for it in await self._positions(account):
            terms = {"market": it.market, "side": _side(-it.size), "reduce_only": True}
            order = _changed(self._order(account), "Market", **terms)
            await self._send(self._stop(sender, order, whole_position=self._random.random() < 0.3))

    async def _enter_on_a_stop(self) -> None:
        sender, account = self._trader()
        await self._race([self._stop(sender, self._order(account))] * 2)

    async def _end_a_stop(self) -> None:
        sender, account = self._trader()
        _, key, action = stop = self._stop(sender, self._order(account))
        if self._random.random() < 0.6:
            await self._send(stop)
            await asyncio.sleep(2 * self._random.random())
        owner, (agent,) = self._cast.owners[account], self._cast.agents
        ways = [
            (sender, new_key(), variant("Cancel", order=key)),
            (owner, new_key(), variant("CancelMany", orders=[Value(sender=sender, key=key)])),
            self._stop(sender, action.value.order, replaces=key),
            (sender, new_key(), variant("CancelAll", account=None, market=None, agent=None)),
            (owner, new_key(), variant("Revoke", account=account, agent=agent)),
        ]
        await self._race([stop, *self._random.choices(ways, [4, 2, 3, 3, 1])])

    async def _choose_leverage(self) -> None:
        sender, account = self._trader()
        isolated = account not in self._cast.cross and self._random.random() < 0.9
        await self._send(self._leverage(sender, account, self._random.choice(MARKETS), isolated))

    def _leverage(self, sender: int, account: int, market: int, isolated: bool) -> Message:
        leverage = self._random.choice([5, 20, 20])
        choice = Value(account=account, market=market, leverage=leverage, isolated=isolated)
        return sender, new_key(), variant("SetLeverage", choice)

    async def run(self, plays_per_s: float) -> None:
        for account in self._cast.owners.keys() - {*self._cast.makers, *self._cast.cross}:
            choice = self._leverage(self._cast.owners[account], account, MARKETS[account % 2], True)
            await self._pool.settle(*choice)
        feeds = [
            Reader(self._pool, owner, variant(topic, account)).run()
            for account, owner in list(self._cast.owners.items())[1:4]
            for topic in ("Fills", "Margin")
        ]
        await asyncio.gather(super().run(plays_per_s), self.move_prices(), *feeds)

    async def crash(self) -> None:
        """Fires a stop and liquidates an isolated position, which chance may not have done."""
        self._is_crashing, account = True, self._cast.victim
        owner = self._cast.owners[account]
        terms = {"market": MARKETS[0], "side": _side(1), "size": 2, "price": self._mark + 200}
        buy = _changed(self._order(account), "ImmediateOrCancel", **terms)
        choice = Value(account=account, market=buy.market, leverage=20, isolated=True)
        await self._pool.perform(owner, variant("SetLeverage", choice))
        while not await self._positions(account):
            await self._pool.settle(owner, new_key(), variant("Place", buy))
        _, _, stop = self._stop(owner, buy, kind="TakeProfit")
        stop.value.trigger.price, stop.value.expires = self._mark * 85 // 100, None
        stop.value.order = _changed(buy, "ImmediateOrCancel", price=self._mark * 75 // 100)
        await self._pool.perform(owner, stop)
        self._mark = self._mark * 84 // 100
        await asyncio.sleep(STOPS_PATIENCE_S)
        last = await self._height() + STOPS_PATIENCE_BLOCKS
        while await self._height() < last or await self._positions(account):
            await asyncio.sleep(RETRY_S)

    async def _height(self) -> int:
        while True:
            newest = await self._pool.query(ORACLE, variant("Header", height=None))
            if newest and newest.kind == "Header":
                return int(newest.value.height)
            await asyncio.sleep(RETRY_S)

    async def _move_margin(self) -> None:
        sender, account = self._trader()
        amount = self._random.randint(-3 * 10**7, 3 * 10**7)
        move = Value(account=account, market=self._random.choice(MARKETS), amount=amount)
        await self._race([(sender, new_key(), variant("MoveMargin", move))] * 2)

    async def _grant(self) -> None:
        _, account = self._trader()
        terms = {"account": account, "agent": self._cast.agents[0], "markets": [], "expires": None}
        await self._send((self._cast.owners[account], new_key(), variant("Grant", **terms)))

    async def _sweep_dust(self) -> None:
        """One maker closes against many small orders of the other's."""
        taker, maker = self._random.sample(self._cast.makers, 2)
        for it in (await self._positions(taker))[:1]:
            terms = {"market": it.market, "side": _side(it.size), "price": self._mark, "size": 1}
            dust = _changed(self._order(maker), "PostOnly", **terms)
            keys = [new_key() for _ in range(20)]
            await self._race([(self._cast.owners[maker], k, variant("Place", dust)) for k in keys])
            terms = {"account": taker, "side": _side(-it.size), "size": 20, "reduce_only": True}
            close = variant("Place", _changed(dust, "ImmediateOrCancel", **terms))
            await self._send((self._cast.owners[taker], new_key(), close))

    async def _view(self) -> None:
        _, account = self._trader()
        query = variant("Stops", account=account, after=None)
        await self._pool.query(self._cast.owners[account], query)

    async def _page(self) -> None:
        """From any height, so that it may come from the store, the disk or the newest block."""
        account, owner = self._random.choice(list(self._cast.owners.items()))
        newest = await self._pool.query(owner, variant("Header", height=None))
        if newest and newest.kind == "Header":
            back = self._random.randrange(self._random.choice([50, newest.value.height]))
            after = Value(height=max(1, newest.value.height - back), place=0)
            terms = {
                "account": account,
                "span": Value(**vars(FIRST) | {"after": after, "limit": 50}),
            }
            kind = self._random.choice(["Fills", "Ledger"])
            await self._pool.query(
                owner, variant("Past", variant(kind, lines=variant("All"), **terms))
            )
