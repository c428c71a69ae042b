"""Plays with an owner's own accounts, with labels, and with orders that cost more."""

import asyncio

from audit.client.keys import new_key
from audit.client.wire import Value, variant
from audit.load.makers import Makers, placement
from audit.load.traffic import Message, Play

TOP_UP = 3 * 10**8


def _transfer(sender: int, source: int, target: int, amount: int) -> Message:
    transfer = Value(**{"from": source}, to=target, amount=amount)
    return sender, new_key(), variant("Transfer", transfer)


class Owners(Makers):
    def _weights(self) -> dict[Play, float]:
        return super()._weights() | {
            self._empty_an_account: 4,
            self._transfer_for_another: 2,
            self._cancel_by_label: 6,
            self._meet_many: 1,
            self._read_after_revocation: 1,
        }

    async def _empty_an_account(self) -> None:
        """Asks for about all of its free margin, twice over, while its orders ask for the same."""
        rich, thin = self._random.choice(self._cast.pairs)
        owner = self._cast.owners[rich]
        await self._send(_transfer(owner, rich, thin, TOP_UP))
        answer = await self._pool.query(owner, variant("Account", account=thin))
        if not answer or answer.kind != "Account":
            return
        free = answer.value.equity - answer.value.initial_margin
        amount = free + self._random.choice([0, 1, -(10**7), -(10**8)])
        withdrawal = owner, new_key(), variant("Withdraw", account=thin, amount=amount)
        transfer = _transfer(owner, thin, rich, amount)
        orders = [self._place(owner, thin) for _ in range(2)]
        await self._race([transfer, transfer, withdrawal, *orders])
        await self._audit()

    async def _transfer_for_another(self) -> None:
        sender, account = self._trader()
        accounts = [account, self._trader()[1]]
        source, target = self._random.choice([accounts, accounts[::-1], *self._cast.pairs])
        await self._send(_transfer(sender, source, target, self._random.choice([1, 1, 0, -1])))
        await self._pool.query(sender, variant("Accounts", after=None))

    async def _cancel_by_label(self) -> None:
        sender, account = self._trader()
        label = f"label {self._random.randrange(20)}"

        def labelled() -> Message:
            order = Value(placement=placement(self._order(account)).value, label=label)
            return sender, new_key(), variant("PlaceLabelled", order)

        await self._send(first := labelled())
        replace = placement(self._order(account), variant("Replace", first[1]))
        before = [(sender, new_key(), replace), labelled()]
        await self._race(
            [*before, (sender, new_key(), variant("CancelLabelled", label)), labelled()]
        )

    async def _meet_many(self) -> None:
        ask = self._order(2, "PostOnly")
        ask.side, ask.price, ask.size, ask.reduce_only = variant("Sell"), self._mark + 40, 1, False
        asks = ((self._cast.owners[2], new_key(), variant("Place", ask)) for _ in range(8))
        await asyncio.gather(*map(self._send, asks))
        terms = {"account": 3, "side": variant("Buy"), "size": 60}
        bid = Value(**vars(ask) | terms | {"time_in_force": variant("ImmediateOrCancel")})
        await self._send((self._cast.owners[3], new_key(), variant("Place", bid)))

    async def _read_after_revocation(self) -> None:
        account, owner = self._random.choice(list(self._cast.owners.items()))
        agent, gateway = self._random.choice(self._cast.agents), (await self._pool.pick()).gateway
        grant = variant("Grant", account=account, agent=agent, markets=[], expires=None)
        for action in (grant, variant("Revoke", account=account, agent=agent), None):
            if action:
                await self._pool.submit(owner, new_key(), action, gateway)
            else:
                await self._pool.submit(*self._place(agent, account), gateway)
            await self._pool.query(agent, variant("Account", account=account), gateway)
