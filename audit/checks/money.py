"""Each `Audit` that the operator read, against the sum of all records up to its height."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from audit.client.wire import Value
from audit.history import History


class Books:
    def __init__(self) -> None:
        self.paid_in = self.fees = 0
        self.cash: Counter[int] = Counter()
        """By account: its balance, less what its positions cost."""
        self.lots: Counter[tuple[int, int]] = Counter()
        self._tick_values: dict[int, int] = {}
        self.ledgers: Counter[int] = Counter()
        """By account: the sum of its changes of balance."""
        self._funding: dict[int, int] = {}
        """By market: what a long lot owes at the last rate, in billionths."""

    def follow(self, record: Value) -> None:
        if record.kind == "Fill":
            fill = record.value
            lots = fill.size if fill.taker_side.kind == "Buy" else -fill.size
            for party, bought in ((fill.taker, lots), (fill.maker, -lots)):
                self.lots[party.account, fill.market] += bought
                self.cash[party.account] -= bought * fill.price * self._tick_values[fill.market]
                self.cash[party.account] -= party.fee
                self.fees += party.fee
        elif record.kind == "FundingRate":
            value = record.price * self._tick_values[record.market]
            self._funding[record.market] = value * record.rate_ppb
        elif record.kind == "Balance":
            account, cause = record.value.account, record.value.cause
            self.ledgers[account] += record.value.amount
            if cause.kind == "Funding":
                received = -self.lots[account, cause.market] * self._funding[cause.market] // 10**9
                self.cash[account] += received
                self.fees -= received
        elif record.kind == "Insurance":
            self.cash[record.account] += record.amount
        elif record.kind == "Ran" and record.effect.kind != "Rejected":
            action = record.entry.action
            self._ran(action.value if action.kind == "Operate" else action, record.effect)

    def _ran(self, action: Value, effect: Value) -> None:
        if action.kind == "ListMarket":
            spec = action.value
            self._tick_values[effect.market] = spec.tick_micros * spec.lot_micros // 10**6
        elif action.kind == "FundInsurance":
            self.paid_in += action.amount
        elif action.kind == "OpenAccount":
            self._pay(effect.account, action.deposit)
        elif action.kind == "Transfer":
            self.cash[vars(action.value)["from"]] -= action.value.amount
            self.cash[action.value.to] += action.value.amount
        elif action.kind in ("Deposit", "Withdraw"):
            self._pay(action.account, action.amount * (1 if action.kind == "Deposit" else -1))

    def _pay(self, account: int, amount: int) -> None:
        self.paid_in += amount
        self.cash[account] += amount

    def compare(self, audit: Value) -> Iterator[str]:
        total = audit.fees + audit.insurance
        net_lots: Counter[int] = Counter()
        for account, (balance, positions) in enumerate(audit.accounts):
            cash = balance - sum(position.cost for position in positions)
            held = {position.market: position.size for position in positions if position.size}
            due = {m: lots for (a, m), lots in self.lots.items() if a == account and lots}
            if (cash, held) != (self.cash[account], due):
                yield f"account {account} has {cash, held}, not {self.cash[account], due}"
            if balance != self.ledgers[account]:
                yield f"account {account} has {balance}, and a ledger of {self.ledgers[account]}"
            total += cash
            net_lots.update(held)
        # With longs equal to shorts, the marks drop out of the sum of open profit.
        if any(net_lots.values()):
            yield f"longs and shorts differ by {dict(net_lots)}"
        if (total, audit.fees) != (self.paid_in, self.fees):
            yield f"the total and the fees are {total, audit.fees}, not {self.paid_in, self.fees}"


def money(history: History) -> Iterator[str]:
    audits = defaultdict(list)
    drained_s = min(history.times("drained"), default=float("inf"))
    for query, audit in history.answers("Audit"):
        audits[audit.height].append(audit)
        if query.request.at_s > drained_s:
            yield from _negative_equity(audit)
    books = Books()
    for height, block in history.blocks.items():
        for record in block.records:
            books.follow(record)
        for audit in audits[height]:
            yield from (f"at block {height}, {how}" for how in books.compare(audit))


def ledger(history: History) -> Iterator[str]:
    balances: Counter[int] = Counter()
    withdrawals = 0
    for height, block in history.blocks.items():
        for place, record in enumerate(block.records):
            if record.kind == "Balance":
                change = record.value
                balances[change.account] += change.amount
                withdrawals += change.cause.kind == "Withdrawal"
                number = vars(change.cause).get("number", withdrawals)
                if (change.balance, number) != (balances[change.account], withdrawals):
                    yield f"in block {height}, {change} does not follow from those before it"
            elif record.kind == "Fill":
                changes = [r.value for r in block.records[place + 1 :][:2] if r.kind == "Balance"]
                booked = [(c.account, vars(c.cause).get("profit", 0) - c.amount) for c in changes]
                if booked != [(p.account, p.fee) for p in (record.value.maker, record.value.taker)]:
                    yield f"in block {height}, {record.value} is followed by {changes}"


def _negative_equity(audit: Value) -> Iterator[str]:
    lot_values = {
        market.id: market.mark * market.spec.tick_micros * market.spec.lot_micros // 10**6
        for market in audit.markets
    }
    for account, (balance, positions) in enumerate(audit.accounts):
        equity = balance + sum(it.size * lot_values[it.market] - it.cost for it in positions)
        if equity < 0:
            yield f"after the drain, at block {audit.height}, account {account} has {equity}"


def fees(history: History) -> Iterator[str]:
    specs = {
        record.effect.market: record.entry.action.value.value
        for _, record in history.records("Ran")
        if record.effect.kind == "Listed"
    }
    funding: Counter[int] = Counter()
    for height, block in history.blocks.items():
        for place, record in enumerate(block.records):
            if record.kind == "FundingRate":
                funding[record.market] = (
                    record.price * _tick(specs[record.market]) * record.rate_ppb
                )
            elif record.kind == "Fill":
                fill, spec = record.value, specs[record.value.market]
                following = block.records[place + 1 :][:1]
                if not _ends_between_ticks(fill, following, funding[fill.market], _tick(spec)):
                    yield from (f"in block {height}, {how}" for how in _wrong_fees(fill, spec))


def _tick(spec: Value) -> int:
    return int(spec.tick_micros * spec.lot_micros // 10**6)


def _ends_between_ticks(fill: Value, following: list[Value], funding: int, tick: int) -> bool:
    """Whether it deleverages at a price plus `funding`, which is in billionths for a long lot.

    The winner then pays the loser what is left of that after whole ticks.
    """
    kinds = [vars(it.value.cause).get("its_kind") for it in following if it.kind == "Balance"]
    is_deleveraging = any(kind and kind.kind == "Deleveraging" for kind in kinds)
    sold = 1 if fill.taker_side.kind == "Sell" else -1
    due = fill.size * (sold * funding % (tick * 10**9))
    paid = fill.maker.fee, -fill.taker.fee
    return is_deleveraging and all(abs(amount * 10**9 - due) < 10**9 for amount in paid)


def _wrong_fees(fill: Value, spec: Value) -> Iterator[str]:
    value = fill.size * fill.price * spec.tick_micros * spec.lot_micros // 10**6
    for party, ppm in ((fill.maker, spec.maker_fee_ppm), (fill.taker, spec.taker_fee_ppm)):
        # A liquidation pays no fee, and so no rebate.
        rate = ppm if fill.taker.order else max(ppm, 0)
        due = -(-value * rate // 10**6) if party.order else 0
        if party.fee != due:
            yield f"account {party.account} paid {party.fee}, not {due}"
