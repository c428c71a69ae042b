"""Each `Audit` that the operator read, against the sum of all records up to its height."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from copy import deepcopy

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


class SettledValues:
    """What a lot of one market may be settled at, if funding has left that between two ticks."""

    def __init__(self, spec: Value) -> None:
        self._tick = spec.tick_micros * spec.lot_micros // 10**6 * 10**9
        self.prices: set[int] = set()
        self._lots: Counter[int] = Counter()
        self._values: set[int] = set()
        """In billionths: a price from before the last rate, plus that rate's payment."""

    def fund(self, price: int, rate_ppb: int) -> None:
        owed = price * self._tick // 10**9 * rate_ppb
        self._values = {mark * self._tick + owed for mark in self.prices | {price}}

    def trade(self, fill: Value) -> None:
        """Open interest grows only in a settled market, whose value is then a whole price."""
        lots, grown = fill.size if fill.taker_side.kind == "Buy" else -fill.size, 0
        for account, bought in ((fill.taker.account, lots), (fill.maker.account, -lots)):
            grown += max(self._lots[account] + bought, 0) - max(self._lots[account], 0)
            self._lots[account] += bought
        if grown > 0:
            self._values = set()

    def before_rounding(self, fill: Value) -> Iterator[Value]:
        """The fill less a unit of fee, if that side gains it by rounding up at such a value."""
        lots = fill.size if fill.taker_side.kind == "Buy" else -fill.size
        for value in self._values if fill.maker.fee + fill.taker.fee == 1 else ():
            gains = {}
            for side, party, bought in (("taker", fill.taker, lots), ("maker", fill.maker, -lots)):
                held = self._lots[party.account]
                before, after = (-(-it * value // 10**9) for it in (held, held + bought))
                gains[side] = after - before - bought * fill.price * self._tick // 10**9 - party.fee
            for side, gain in gains.items():
                if gain >= 0 and sum(gains.values()) == 0:
                    planned = deepcopy(fill)
                    getattr(planned, side).fee -= 1
                    yield planned

    def explain(self, fill: Value) -> bool:
        """Whether the loser gives back under a tick a lot, or gets what such a value leaves."""
        each, odd = divmod(fill.taker.fee, fill.size)
        if fill.maker.fee == -fill.taker.fee and not odd and 0 < each * 10**9 < self._tick:
            return True
        sold = 1 if fill.taker_side.kind == "Sell" else -1
        rests = (sold * (value - fill.price * self._tick) for value in self._values)
        paid = fill.maker.fee * 10**9, -fill.taker.fee * 10**9
        return any(
            0 < rest < self._tick and all(abs(amount - fill.size * rest) < 10**9 for amount in paid)
            for rest in rests
        )


def fees(history: History) -> Iterator[str]:
    specs = {
        record.effect.market: record.entry.action.value.value
        for _, record in history.records("Ran")
        if record.effect.kind == "Listed"
    }
    settled = {market: SettledValues(spec) for market, spec in specs.items()}
    upgrade = history.times("previous release") and history.times("finalized")
    old_until_ms = 1000 * max(upgrade, default=0)
    for height, block in history.blocks.items():
        for place, record in enumerate(block.records):
            if record.kind == "Ran" and record.effect.kind == "Listed":
                settled[record.effect.market].prices.add(specs[record.effect.market].price)
            elif record.kind == "Ran" and record.entry.action.kind == "Prices":
                for market, price in record.entry.action.value:
                    if market in settled:
                        settled[market].prices.add(price)
            elif record.kind == "FundingRate":
                settled[record.market].fund(record.price, record.rate_ppb)
            elif record.kind == "Fill":
                fill, values = record.value, settled[record.value.market]
                is_forced, wrongs = _deleverages(block.records[place + 1 :][:1]), []
                for it in (fill, *values.before_rounding(fill)):
                    wrong = _wrong_fees(it, specs[fill.market], block.header.time < old_until_ms)
                    wrongs.append([] if is_forced and values.explain(it) else list(wrong))
                if all(wrongs):
                    yield from (f"in block {height}, {how}" for how in wrongs[0])
                values.trade(fill)


def _deleverages(following: list[Value]) -> bool:
    kinds = [vars(it.value.cause).get("its_kind") for it in following if it.kind == "Balance"]
    return any(kind and kind.kind == "Deleveraging" for kind in kinds)


def _wrong_fees(fill: Value, spec: Value, may_be_rules_4: bool) -> Iterator[str]:
    """Under rules 4 a liquidation's maker paid its fee."""
    value = fill.size * fill.price * spec.tick_micros * spec.lot_micros // 10**6
    for party, ppm in ((fill.maker, spec.maker_fee_ppm), (fill.taker, spec.taker_fee_ppm)):
        usual = -(-value * ppm // 10**6)
        due = usual if fill.taker.order else 0
        if party.fee != due and not (may_be_rules_4 and party.order and party.fee == usual):
            yield f"account {party.account} paid {party.fee}, not {due}"
