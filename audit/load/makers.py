"""Plays of market makers and their owners: ladders, amendments, queues, and others' cancels."""

import asyncio
from random import Random

from audit.client.keys import OPERATOR, created_ms, new_key
from audit.client.pool import Pool
from audit.client.wire import Value, variant
from audit.history import Name
from audit.load.cast import MARKETS, Cast
from audit.load.traffic import Message, Play, Traffic


def placement(order: Value, after: Value | None = None, deadline: int | None = None) -> Value:
    return variant("PlaceWith", Value(order=order, after=after, deadline=deadline))


class Makers(Traffic):
    def __init__(self, pool: Pool, outsiders: Pool, cast: Cast, random: Random) -> None:
        super().__init__(pool, cast, random)
        self._outsiders = outsiders
        """Connections on which no trader has logged in."""
        self.queued: list[Name] = []
        """Orders that raced for a place, whose stamps are worth asking for."""

    def _weights(self) -> dict[Play, float]:
        return super()._weights() | {
            self._ladders: 6,
            self._amend_chain: 6,
            self._cancel_for_agent: 8,
            self._fast_clock: 2,
            self._hurry: 6,
            self._queue: 4,
            self._cancel_and_list: 4,
            self._reopen: 0.1,
        }

    async def _ladders(self) -> None:
        sender, account = self._trader()
        market, pick = self._random.choice(MARKETS), self._random.choice

        def side(sign: int) -> list[tuple[int, int]]:
            slots = range(self._random.randint(0, 3))
            return [
                (self._mark + sign * (10 * n + pick([5, 5, 6])), pick([0, 3, 5])) for n in slots
            ]

        def ladder() -> Message:
            quotes = {"bids": side(-1), "asks": side(1), "cancels_only": False}
            action = variant("Quote", Value(account=account, market=market, **quotes))
            return sender, new_key(), action

        await self._race([ladder() for _ in range(3)])

    async def _amend_chain(self) -> None:
        """Links keep the side and move little. Some go where they are refused."""
        sender, account = self._trader()
        order = self._order(account, self._random.choice(["PostOnly", "GoodTillCancelled"]))
        chain = [(sender, new_key(), variant("Place", order))]
        for _ in range(4):
            price = order.price + self._random.choice([0, 0, 1])
            order = Value(**vars(order) | {"price": price, "size": self._random.randint(1, 12)})
            after = variant(self._random.choice(["Amend", "Amend", "Replace"]), chain[-1][1])
            chain.append((sender, new_key(), placement(order, after)))
        if self._random.random() < 0.3:
            await self._race(chain)
            return
        for link in chain:
            if self._random.random() < 0.1:
                await self._outsiders.submit(*link)
            else:
                await self._send(link, self._random.random() * 0.1)

    async def _cancel_for_agent(self) -> None:
        account, owner = self._random.choice(list(self._cast.owners.items()))
        agent, pick = self._random.choice(self._cast.agents), self._random.choice
        orders = [self._place(agent, account, pick([None, "PostOnly"])) for _ in range(2)]
        names = [Value(sender=agent, key=key) for _, key, _ in orders]
        action = pick(
            [
                variant("Cancel", order=names[0].key),
                variant("CancelMany", orders=names),
                variant("CancelAll", account=account, market=None, agent=agent),
            ]
        )
        by = pick([owner, owner, agent, OPERATOR, self._cast.stranger])
        if self._random.random() < 0.5:
            await self._race(orders)
            orders = []
        await self._race([*orders, (by, new_key(), action)])

    async def _fast_clock(self) -> None:
        """The cancel-all is sent after the order's answer, and yet has the smaller key."""
        sender, account = self._trader()
        _, _, action = self._place(sender, account, "PostOnly")
        await self._send((sender, new_key(-800), action))
        scope = variant("CancelAll", account=account, market=action.value.market, agent=None)
        await self._send((sender, new_key(), scope))

    async def _hurry(self) -> None:
        sender, account = self._trader()
        key = new_key()
        deadline = created_ms(key) + self._random.randint(-20, 150)
        await self._race([(sender, key, placement(self._order(account), deadline=deadline))])

    async def _queue(self) -> None:
        """Orders at one price, a few milliseconds apart, and then takes that race for them."""
        first = self._order(0)
        terms = vars(first) | {"reduce_only": False, "price": self._mark, "size": 2}

        async def send(account: int, kinds: list[str], **changes: Value | int) -> None:
            await asyncio.sleep(self._random.random() * 0.02)
            kind = variant(self._random.choice(kinds))
            order = Value(**terms | {"account": account, "time_in_force": kind} | changes)
            self.queued.append(name := (self._cast.owners[account], new_key()))
            copies = range(self._random.choice([1, 1, 2]))
            await asyncio.gather(
                *(self._pool.submit(*name, variant("Place", order)) for _ in copies)
            )

        await asyncio.gather(*(send(n % 3, ["PostOnly", "GoodTillCancelled"]) for n in range(4)))
        other = variant("Sell" if first.side.kind == "Buy" else "Buy")
        await asyncio.gather(*(send(n, ["ImmediateOrCancel"], side=other, size=6) for n in (3, 4)))

    async def _cancel_and_list(self) -> None:
        account, owner = self._random.choice(list(self._cast.owners.items()))
        gateway = (await self._pool.pick()).gateway
        _, key, _ = order = self._place(owner, account, "PostOnly")
        await self._send(order)
        await self._pool.submit(owner, new_key(), variant("Cancel", order=key), gateway)
        await self._pool.query(owner, variant("OpenOrders", account=account, after=None), gateway)

    async def _reopen(self) -> None:
        control = variant("Control", variant("Reopen", in_ms=self._random.choice([0, 0, 300])))
        await self._send((OPERATOR, new_key(), variant("Operate", control)))
