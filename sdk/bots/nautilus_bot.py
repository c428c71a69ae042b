"""Runs NautilusTrader on a link's account: it buys BTC in a bracket, whose stop and target wait at the venue.

It uses the Rust `LiveNode`, since the Python `TradingNode` has no setting for the HTTP address.

tidewater link --json > link.json
python nautilus_bot.py link.json
"""

import json
import sys
from pathlib import Path
from typing import Any

from nautilus_trader.core import nautilus_pyo3 as nautilus

BTC = nautilus.InstrumentId.from_str("BTC-USD-PERP.HYPERLIQUID")


class OneBracket(nautilus.Strategy):
    has_entered = False

    def on_start(self) -> None:
        self.subscribe_quotes(BTC)

    def on_quote(self, quote: nautilus.QuoteTick) -> None:
        if self.has_entered:
            return
        self.has_entered = True
        instrument, ask = self.cache.instrument(BTC), float(quote.ask_price)
        stop, entry, target = (instrument.make_price(round(ask * it)) for it in (0.995, 1.002, 1.05))
        bracket = self.order_factory.bracket(
            BTC,
            nautilus.OrderSide.BUY,
            instrument.make_qty(0.01),
            entry_order_type=nautilus.OrderType.LIMIT,
            entry_price=entry,
            sl_trigger_price=stop,
            tp_price=target,
        )
        self.submit_order_list(bracket)

    def on_order_event(self, event: Any) -> None:
        print(self.cache.order(event.client_order_id).order_type, type(event).__name__, flush=True)


def node(link: dict[str, str]) -> nautilus.LiveNode:
    url, trader = link["plain_url"] or link["url"], nautilus.TraderId("TRADER-001")
    urls = {"base_url_http": url + "info", "base_url_ws": "ws" + url.removeprefix("http") + "ws"}
    client = nautilus.HyperliquidExecClientConfig(
        private_key=link["private_key"], base_url_exchange=url + "exchange", **urls
    )
    account = nautilus.HyperliquidExecFactoryConfig(trader, nautilus.AccountId("HYPERLIQUID-001"), client)
    builder = nautilus.LiveNode.builder("tidewater", trader, nautilus.Environment.LIVE)
    builder = builder.add_data_client(
        None, nautilus.HyperliquidDataClientFactory(), nautilus.HyperliquidDataClientConfig(**urls)
    )
    return builder.add_exec_client(None, nautilus.HyperliquidExecutionClientFactory(), account).build()


if __name__ == "__main__":
    live = node(json.loads(Path(sys.argv[1]).read_bytes()))
    live.add_strategy(OneBracket())
    live.run()
