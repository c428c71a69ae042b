"""Traders. Each play is a few messages that race each other through different gateways."""

import asyncio
from collections.abc import Callable, Coroutine
from random import Random

from audit.client.keys import DEADLINE_MS, OPERATOR, ORACLE, created_ms, new_key
from audit.client.pool import Pool
from audit.client.wire import Value, variant
from audit.load.cast import MARKETS, PRICE, Cast
from audit.load.readers import glance

Message = tuple[int, bytes, Value]
Play = Callable[[], Coroutine[None, None, None]]
TAKING = ["GoodTillCancelled", "ImmediateOrCancel", "FillOrKill", "Market"]


class Traffic:
    def __init__(self, pool: Pool, cast: Cast, random: Random) -> None:
        self._pool, self._cast, self._random = pool, cast, random
        self._mark = PRICE
        self.sent: list[Message] = []
        self.plays: set[asyncio.Task[None]] = set()

    def _weights(self) -> dict[Play, float]:
        return {
            self._quote: 20,
            self._take: 20,
            self._overtake: 10,
            self._flash: 10,
            self._replace_chain: 8,
            self._cancel_all: 2,
            self._delegate: 3,
            self._retry: 10,
            self._reuse: 5,
            self._near_deadline: 5,
            self._repeat_old: 5,
            self._look_up: 10,
            self._move_money: 2,
            self._dead_man: 1,
            self._price: 3,
            self._halt: 0.3,
        }

    async def run(self, plays_per_s: float) -> None:
        weights = self._weights()
        while True:
            (play,) = self._random.choices(list(weights), list(weights.values()))
            self.plays.add(task := asyncio.create_task(play()))
            task.add_done_callback(self._finish)
            await asyncio.sleep(self._random.expovariate(plays_per_s))

    def _finish(self, play: asyncio.Task[None]) -> None:
        # A play that failed stays, so that whoever waits for the plays gets its error.
        if play.cancelled() or not play.exception():
            self.plays.remove(play)

    def _trader(self) -> tuple[int, int]:
        account, owner = self._random.choice(list(self._cast.owners.items()))
        is_agent = self._random.random() < 0.3
        return (self._random.choice(self._cast.agents) if is_agent else owner), account

    def _order(self, account: int, time_in_force: str | None = None) -> Value:
        pick = self._random.choice
        time_in_force = time_in_force or pick(["PostOnly", pick(TAKING)])
        side, sign = pick([("Buy", 1), ("Sell", -1)])
        reach = self._random.randint(-30, 0 if time_in_force == "PostOnly" else 60)
        return Value(
            account=account,
            market=pick(MARKETS),
            side=variant(side),
            time_in_force=variant(time_in_force),
            reduce_only=self._random.random() < 0.05,
            self_trade=variant(pick(["CancelResting", "CancelIncoming", "CancelBoth"])),
            price=50 if time_in_force == "Market" else self._mark + sign * reach,
            size=self._random.randint(1, 12),
        )

    def _place(self, sender: int, account: int, time_in_force: str | None = None) -> Message:
        return sender, new_key(), variant("Place", self._order(account, time_in_force))

    async def _send(self, message: Message, after_s: float = 0) -> None:
        """Half of the clients retry until they know. The others send one copy."""
        await asyncio.sleep(after_s)
        self.sent.append(message)
        if self._random.random() < 0.5:
            await self._pool.settle(*message)
        else:
            await self._pool.submit(*message)

    async def _race(self, messages: list[Message]) -> None:
        spread_s = self._random.choice([0, 0.02, 0.3])
        await asyncio.gather(*(self._send(m, self._random.random() * spread_s) for m in messages))

    async def _quote(self) -> None:
        sender, key, _ = order = self._place(*self._trader(), "PostOnly")
        await self._send(order)
        await asyncio.sleep(self._random.random())
        await self._send((sender, new_key(), variant("Cancel", order=key)))

    async def _take(self) -> None:
        await self._send(self._place(*self._trader(), self._random.choice(TAKING)))

    async def _overtake(self) -> None:
        sender, key, _ = order = self._place(*self._trader())
        await self._race([order, (sender, new_key(), variant("Cancel", order=key))])

    async def _flash(self) -> None:
        """A quote that may be cancelled in its own block, while a reader joins its book."""
        sender, key, action = order = self._place(*self._trader(), "PostOnly")
        cancel = sender, new_key(), variant("Cancel", order=key)

        async def read() -> None:
            await asyncio.sleep(self._random.uniform(0.01, 0.08))
            await asyncio.gather(
                glance(self._pool, sender, action.value.market), self._send(cancel)
            )

        await asyncio.gather(self._send(order), read())

    async def _replace_chain(self) -> None:
        sender, account = self._trader()
        chain = [self._place(sender, account)]
        for _ in range(3):
            replace = variant("Replace", old=chain[-1][1], order=self._order(account))
            chain.append((sender, new_key(), replace))
        await self._race(chain)

    async def _cancel_all(self) -> None:
        sender, account = self._trader()
        owner, pick = self._cast.owners[account], self._random.choice
        by, on, agent = pick(
            [(sender, None, None), (sender, account, None), (owner, account, sender)]
        )
        scope = variant("CancelAll", account=on, market=pick([None, *MARKETS]), agent=agent)
        before = [self._place(sender, account) for _ in range(3)]
        await self._race([*before, (by, new_key(), scope), self._place(sender, account)])

    async def _delegate(self) -> None:
        account, owner = self._random.choice(list(self._cast.owners.items()))
        agent = self._random.choice(self._cast.agents)
        markets = self._random.choice([[], [], [self._random.choice(MARKETS)]])
        soon = created_ms(new_key()) + self._random.randint(0, 3000)
        expires = self._random.choice([None, None, soon])
        grant = variant("Grant", account=account, agent=agent, markets=markets, expires=expires)
        revoke = variant("Revoke", account=account, agent=agent)
        steps = self._random.choice([[grant], [revoke], [grant, revoke], [revoke, grant]])
        orders = [self._place(agent, account) for _ in range(4)]
        await self._race([(owner, new_key(), step) for step in steps] + orders)

    async def _retry(self) -> None:
        await self._race([self._place(*self._trader())] * 4)

    async def _reuse(self) -> None:
        sender, account = self._trader()
        _, key, _ = first = self._place(sender, account)
        other = self._random.choice(
            [variant("Place", self._order(account)), variant("Cancel", order=new_key(5))]
        )
        await self._race([first, (sender, key, other), first])

    async def _near_deadline(self) -> None:
        """Copies and look-ups of a key that is about to expire, or is from the future."""
        sender, _, action = self._place(*self._trader())
        if self._random.random() < 0.1:
            await self._pool.submit(sender, new_key(-self._random.randint(500, 3000)), action)
            return
        key = new_key(DEADLINE_MS - self._random.randint(-20, 150))

        async def ask() -> None:
            for _ in range(5):
                await self._pool.query(sender, variant("Fate", key=key))
                await asyncio.sleep(0.03)

        await asyncio.gather(self._race([(sender, key, action)] * 3), ask())

    async def _repeat_old(self) -> None:
        if self.sent:
            sender, key, action = self._random.choice(self.sent)
            other = variant("Cancel", order=new_key(60_000))
            await self._pool.submit(sender, key, self._random.choice([action, action, other]))

    async def _look_up(self) -> None:
        if self.sent:
            sender, key, _ = self._random.choice(self.sent[-self._random.choice([50, 10**6]) :])
            by_operator = OPERATOR, variant("Admin", variant("Fate", sender=sender, key=key))
            by_sender = sender, variant("Fate", key=key)
            await self._pool.query(*self._random.choice([by_sender, by_sender, by_operator]))

    async def _move_money(self) -> None:
        sender, account = self._trader()
        amount = self._random.randint(1, 10**8)
        deposit = variant("Operate", variant("Deposit", account=account, amount=amount))
        withdraw = variant("Withdraw", account=account, amount=amount // 3 + 1)
        await self._race([(OPERATOR, new_key(), deposit), (sender, new_key(), withdraw)] * 2)
        await self._audit()

    async def _audit(self) -> None:
        await self._pool.query(OPERATOR, variant("Audit"))

    async def _dead_man(self) -> None:
        key = new_key()
        at = self._random.choice([None, created_ms(key), created_ms(key) + 500])
        await self._send((self._trader()[0], key, variant("DeadMan", at=at)))

    async def _halt(self) -> None:
        market = self._random.choice(MARKETS)
        await self._send((OPERATOR, new_key(), variant("Operate", variant("Halt", market=market))))
        await asyncio.sleep(0.1)
        # If it is superseded, the play that did that resumes the market.
        resume = variant("Operate", variant("Resume", market=market))
        while (await self._pool.settle(OPERATOR, new_key(), resume)).kind == "Expired":
            pass

    async def _price(self) -> None:
        if self._random.random() < 0.15:
            self._mark = PRICE + self._random.randint(-500, 500)
        await self.repeat_prices()

    async def repeat_prices(self) -> None:
        prices = variant("Prices", [(market, self._mark) for market in MARKETS])
        await self._send((ORACLE, new_key(), prices))
