"""Runs freqtrade on a link's account: it buys BTC with isolated margin, and keeps its stop at the venue.

tidewater link --json > link.json
python freqtrade_bot.py link.json
"""

import json
import sys
from pathlib import Path
from typing import Any, ClassVar

from freqtrade.main import main as freqtrade
from freqtrade.strategy import IStrategy
from pandas import DataFrame


class BuyWithStop(IStrategy):
    timeframe = "1m"
    process_only_new_candles = False
    stoploss = -0.02  # Of the margin, which is 0.5% of the price.
    minimal_roi: ClassVar = {}
    order_types: ClassVar = {"entry": "market", "exit": "market", "stoploss": "limit", "stoploss_on_exchange": True}

    def leverage(self, **_: Any) -> float:
        return 4

    def populate_indicators(self, dataframe: DataFrame, metadata: dict[str, Any]) -> DataFrame:
        return dataframe

    def populate_entry_trend(self, dataframe: DataFrame, metadata: dict[str, Any]) -> DataFrame:
        dataframe["enter_long"] = 1
        return dataframe

    def populate_exit_trend(self, dataframe: DataFrame, metadata: dict[str, Any]) -> DataFrame:
        return dataframe


def exchange(link: dict[str, str]) -> dict[str, Any]:
    """All that differs from a configuration for Hyperliquid."""
    url = (link["plain_url"] or link["url"]).rstrip("/")
    socket = "ws" + url.removeprefix("http") + "/ws"
    return {
        "name": "hyperliquid",
        "walletAddress": link["address"],
        "privateKey": link["private_key"],
        "ccxt_config": {"urls": {"api": {"public": url, "private": url, "ws": {"public": socket}}}},
    }


if __name__ == "__main__":
    across_the_spread = {"price_side": "other", "use_order_book": True}
    config = {
        "exchange": exchange(json.loads(Path(sys.argv[1]).read_bytes())) | {"pair_whitelist": ["BTC/USDC:USDC"]},
        "pairlists": [{"method": "StaticPairList"}],
        "trading_mode": "futures",
        "margin_mode": "isolated",
        "stake_currency": "USDC",
        "stake_amount": 250,
        "max_open_trades": 1,
        "entry_pricing": across_the_spread,
        "exit_pricing": across_the_spread,
        "dry_run": False,
        "initial_state": "running",
    }
    path = Path("tidewater-freqtrade.json")
    path.touch(mode=0o600)
    path.write_text(json.dumps(config, indent=2))
    strategy = ["--strategy", BuyWithStop.__name__, "--strategy-path", str(Path(__file__).parent)]
    freqtrade(["trade", "--config", str(path), "--userdir", ".", *strategy])
