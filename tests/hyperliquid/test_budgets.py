"""A link with a budget, traded through ccxt. Each test has a market of its own, whose mark only the test moves."""

import json
from decimal import Decimal as D
from typing import Any

import ccxt
import pytest
from patience import settle, until
from test_markets import listed
from venue import GTC, Link, status, tidewater

MAX_LOSS, MAX_TOTAL_VALUE = D(25), D(1_000)
TAKER_FEE, SLIPPAGE = D("0.0004"), D("0.01")


class Trial:
    def __init__(self, link: Link, other: Link, coin: str) -> None:
        self.link, self.coin, self.symbol = link, coin, f"{coin}/USDC:USDC"
        self.market = listed(coin, "100", "0.01", "0.01")
        budget = ("--max-loss", MAX_LOSS, "--max-total-value", MAX_TOTAL_VALUE)
        link.as_owner("grant", link.sender, "--account", link.account, *budget)
        self.venue, self.maker = ccxt.hyperliquid(link.ccxt_settings()), other.sdk(other.key)
        tidewater("operator", "price", self.market, 100)

    def offer(self, is_buy: bool, price: D) -> None:
        assert "resting" in status(self.maker.order(self.coin, is_buy, 400, float(price), GTC))
        settle()

    def trade(self, side: str, size: float) -> None:
        self.venue.create_order(self.symbol, "market", side, size, 100)

    def read(self, command: str) -> Any:
        return json.loads(self.link.as_owner(command, "--account", self.link.account, "--json"))

    def lost_once_closed(self) -> D:
        until(lambda: not self.read("account")["account"]["positions"])
        assert self.read("grants")["grants"][0]["breach"]["agent"] == self.link.sender
        return 100_000 - D(self.read("account")["account"]["equity"])


def test_a_loop_of_buying_and_selling_is_stopped_within_the_bound(link: Link, other: Link) -> None:
    trial = Trial(link, other, "LOOP")
    trial.offer(False, D("100.10"))
    trial.offer(True, D("99.90"))
    with pytest.raises(ccxt.ExchangeError, match="worth more than the agent's grant allows"):
        trial.trade("buy", 10.01)
    with pytest.raises(ccxt.ExchangeError, match="has lost as much as the agent's grant allows"):
        for side in ["buy", "sell"] * 40:
            trial.trade(side, 10)
    one_lot = D("0.01") * (D("0.10") + 101 * TAKER_FEE)
    assert MAX_LOSS <= trial.lost_once_closed() <= MAX_LOSS + one_lot + MAX_TOTAL_VALUE * (SLIPPAGE + TAKER_FEE)

    link.as_owner("lift-breach", link.sender, "--account", link.account)
    trial.trade("buy", 1)


def test_a_position_that_is_held_through_a_slow_slide_is_closed_within_the_bound(link: Link, other: Link) -> None:
    trial, step = Trial(link, other, "SLIDE"), D("0.20")
    trial.offer(False, D(100))
    trial.trade("buy", 10)
    # It is within 1% of the mark only once the loss has reached the limit.
    trial.offer(True, D(97))
    mark = D(100)
    while not trial.read("grants")["grants"][0]["breach"]:
        mark -= step
        assert mark > 97
        tidewater("operator", "price", trial.market, mark)
    assert MAX_LOSS <= trial.lost_once_closed() <= MAX_LOSS + 10 * step + 10 * mark * (SLIPPAGE + TAKER_FEE)
    [closing, _] = sorted(trial.venue.fetch_my_trades(trial.symbol), key=lambda it: it["price"])
    assert (closing["side"], closing["amount"], closing["price"]) == ("sell", 10, 97)
