"""Runs Hummingbot's `perpetual_market_making` on a link's account.

tidewater link --json > link.json
python hummingbot_bot.py link.json
"""

import asyncio
import json
import logging
import sys
from decimal import Decimal
from pathlib import Path

from hummingbot.connector.derivative.hyperliquid_perpetual import hyperliquid_perpetual_constants as constants
from hummingbot.connector.derivative.hyperliquid_perpetual import hyperliquid_perpetual_derivative as hyperliquid
from hummingbot.core.clock import Clock, ClockMode
from hummingbot.strategy.market_trading_pair_tuple import MarketTradingPairTuple
from hummingbot.strategy.perpetual_market_making import PerpetualMarketMakingStrategy

PAIR = "BTC-USD"


def connector(link: dict[str, str]) -> hyperliquid.HyperliquidPerpetualDerivative:
    # Hummingbot has no setting for the venue's address.
    url = (link["plain_url"] or link["url"]).rstrip("/")
    constants.PERPETUAL_BASE_URL = url
    constants.PERPETUAL_WS_URL = "ws" + url.removeprefix("http") + "/ws"
    return hyperliquid.HyperliquidPerpetualDerivative(
        hyperliquid_perpetual_address=link["address"],
        hyperliquid_perpetual_secret_key=link["private_key"],
        trading_pairs=[PAIR],
    )


async def make_a_market(link: dict[str, str]) -> None:
    venue, strategy = connector(link), PerpetualMarketMakingStrategy()
    strategy.init_params(
        market_info=MarketTradingPairTuple(venue, PAIR, *PAIR.split("-")),
        leverage=5,
        position_mode="One-way",
        order_amount=Decimal("0.01"),
        bid_spread=Decimal("0.002"),
        ask_spread=Decimal("0.002"),
        long_profit_taking_spread=Decimal("0.004"),
        short_profit_taking_spread=Decimal("0.004"),
        stop_loss_spread=Decimal("0.02"),
        stop_loss_slippage_buffer=Decimal("0.002"),
        time_between_stop_loss_orders=30,
    )
    with Clock(ClockMode.REALTIME) as clock:
        for part in (venue, strategy):
            clock.add_iterator(part)
        await clock.run()


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO)
    asyncio.run(make_a_market(json.loads(Path(sys.argv[1]).read_bytes())))
