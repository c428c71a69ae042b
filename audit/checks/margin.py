"""A transfer or a withdrawal leaves the account its initial margin, open orders included."""

from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator

from audit.checks.money import Books
from audit.checks.replay import Replay
from audit.client.keys import created_ms
from audit.client.wire import Value
from audit.history import History, Name

PRICE_MEMORY_MS = 1100
"""The mark may move to any price that has stood within so long, by the blocks or by the keys."""


class _Margins(Replay):
    def __init__(self, history: History) -> None:
        self._money = Books()
        self._audits = sorted((it for _, it in history.answers("Audit")), key=lambda it: it.height)
        self._times = {height: block.header.time for height, block in history.blocks.items()}
        self._prices = [
            (self._times[height], dict(record.entry.action.value), created_ms(record.entry.key))
            for height, record in history.records("Ran")
            if record.entry.action.kind == "Prices"
        ]
        super().__init__(history)

    def _follow(self, record: Value) -> None:
        self._money.follow(record)
        super()._follow(record)

    def _ran(self, name: Name, action: Value, effect: Value) -> None:
        super()._ran(name, action, effect)
        if action.kind in ("Transfer", "Withdraw") and effect.kind != "Rejected":
            terms = vars(action.value if action.kind == "Transfer" else action)
            account = terms["from" if action.kind == "Transfer" else "account"]
            if terms["amount"] <= 0 or self._money.ledgers[account] < 0:
                self._object("margin", name, f"took {terms['amount']}, which was not there")
            elif (free := self._most_free(account)) < 0:
                self._object("margin", name, f"left account {account} short by {-free}")

    def _remembered_since(self, time: int) -> int:
        """A price that was made under a second before a later one counts as having run with it."""
        end = bisect_left(self._prices, time + 1, key=lambda price: price[0])
        lately = self._prices[bisect_left(self._prices, time - 12_000, key=lambda it: it[0]) : end]
        newest = max((made for _, _, made in lately), default=0)
        kept = (ran - 100 for ran, _, made in lately if made > newest - 1000)
        return min([time - PRICE_MEMORY_MS, *kept])

    def _marks(self, market: int) -> set[int]:
        """It is that of an audit on either side of this block, or a price that has stood since."""
        place = bisect_left(self._audits, self._height, key=lambda audit: audit.height)
        around = self._audits[max(place - 1, 0) : place + 1]
        since = self._remembered_since(self._times.get(around[0].height, 0)) if place else 0
        first, last = (
            bisect_left(self._prices, time, key=lambda price: price[0])
            for time in (since, self._times[self._height] + 1)
        )
        prices = self._prices[max(first - 1, 0) : last]
        return {it.markets[market].mark for it in around} | {it[market] for _, it, _ in prices}

    def _most_free(self, account: int) -> int:
        open_lots: Counter[tuple[int, str]] = Counter()
        for resting in self._book.values():
            open_lots[resting.market, resting.side] += resting.size * (resting.account == account)
        free = self._money.cash[account]
        for market in self._audits[-1].markets:
            lots, spec = self._money.lots[account, market.id], market.spec
            worst = max(
                abs(lots + open_lots[market.id, "Buy"]), abs(lots - open_lots[market.id, "Sell"])
            )
            values = (
                m * spec.tick_micros * spec.lot_micros // 10**6 for m in self._marks(market.id)
            )
            free += max(lots * value - worst * -(-value // spec.max_leverage) for value in values)
        return free


def margin(history: History) -> Iterator[str]:
    return _Margins(history).broken("margin") if any(history.answers("Audit")) else iter(())
