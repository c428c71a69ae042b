"""Markets other than the first. A listing is for good, so these run after all other tests."""

import asyncio
import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import ccxt
import ccxt.pro
import pytest
from hyperliquid.exchange import Exchange
from venue import ALO, GTC, IOC, Link, bid, status, tidewater


def listed(base: str, price: str, tick: str, lot: str) -> str:
    symbol = f"{base}-PERP"
    tidewater("operator", "list-market", symbol, price, "--tick", tick, "--lot", lot)
    tidewater("operator", "price", symbol, price)
    return symbol


def client(link: Link) -> ccxt.hyperliquid:
    venue = ccxt.hyperliquid(link.ccxt_settings())
    # A gateway's list of markets may be a moment old.
    time.sleep(0.2)
    venue.load_markets()
    return venue


def test_a_fine_tick_keeps_its_unit_and_no_limit_is_rounded(link: Link) -> None:
    name, venue = listed("PEPE", "0.00001251", "0.00000001", "1000"), client(link)
    with pytest.raises(ccxt.ExchangeError, match="rounds prices of PEPE"):
        venue.create_order("PEPE/USDC:USDC", "limit", "buy", 1_000_000, 0.00001251)
    exchange = link.sdk(link.key)
    for price in (0.000012, 0.00001251):
        tidewater("operator", "price", name, "0.00001251")
        assert "resting" in status(exchange.order("PEPE", True, 1_000_000, price, ALO))
    assert link.open_prices() == ["0.000012", "0.00001251"]
    assert "0.00001251" in link.as_owner("orders", "--account", link.account)


@pytest.mark.xfail(strict=True, raises=ccxt.ExchangeError, reason="known issue: ccxt never sends the price that was meant")
def test_known_issue_ccxt_rests_an_order_at_a_fine_tick(link: Link) -> None:
    name, venue = listed("SHIB", "0.00001251", "0.00000001", "1000"), client(link)
    tidewater("operator", "price", name, "0.00001251")
    venue.create_order("SHIB/USDC:USDC", "limit", "buy", 1_000_000, 0.00001251, {"postOnly": True})
    assert link.open_prices() == ["0.00001251"]


def test_ccxt_takes_in_a_market_with_a_fine_tick_and_never_beyond_its_limit(link: Link, other: Link) -> None:
    name, venue = listed("FLOKI", "0.00001251", "0.00000001", "1000"), client(link)
    exchange = other.sdk(other.key)
    tidewater("operator", "price", name, "0.00001251")
    assert "resting" in status(exchange.order("FLOKI", False, 1_000_000, 0.00001299, ALO))
    with pytest.raises(ccxt.InvalidOrder, match="could not immediately match"):
        venue.create_order("FLOKI/USDC:USDC", "limit", "buy", 1_000_000, 0.00001251, {"timeInForce": "Ioc"})
    tidewater("operator", "price", name, "0.00001251")
    refusal = status(link.sdk(link.key).market_open("FLOKI", True, 1_000_000, 0.00001251, 0.001))["error"]
    assert "could not immediately match" in refusal
    assert venue.create_order("FLOKI/USDC:USDC", "market", "buy", 1_000_000, 0.00001299)["average"] == 0.00001299


def quoted(link: Link, other: Link, market: tuple[str, str, str, str], ask: float) -> Exchange:
    """The link's SDK, in a new market in which a million are offered at `ask`."""
    name = listed(*market)
    time.sleep(0.2)
    maker, taker = other.sdk(other.key), link.sdk(link.key)
    tidewater("operator", "price", name, market[1])
    assert "resting" in status(maker.order(market[0], False, 1_000_000, ask, ALO))
    return taker


def test_the_sdk_closes_and_takes_at_a_round_limit_with_a_fine_tick(link: Link, other: Link) -> None:
    exchange = quoted(link, other, ("WOJAK", "0.00001275", "0.00000001", "1000"), 0.000013)
    assert "filled" in status(exchange.order("WOJAK", True, 1_000_000, 0.000013, IOC))
    tidewater("operator", "price", "WOJAK-PERP", "0.00001275")
    assert "resting" in status(other.sdk(other.key).order("WOJAK", True, 1_000_000, 0.0000122, ALO))
    assert "error" in status(exchange.market_close("WOJAK", px=0.0000124, slippage=0.001))
    assert "filled" in status(exchange.market_close("WOJAK", px=0.0000124))


def test_a_request_runs_once_whatever_is_sent_unsigned_beside_it(link: Link, other: Link) -> None:
    exchange = quoted(link, other, ("BRETT", "0.00001275", "0.00000001", "1000"), 0.0000128)
    for price, tif, outcome in [("0.000014", IOC, "filled"), ("0.000012", GTC, "resting")]:
        action = bid(1, tif)
        action["orders"][0] |= {"a": exchange.info.name_to_asset("BRETT"), "p": price, "s": "100000"}
        request = link.signed(action)
        first = status(link.post(request | {"vaultAddress": None}).json())
        assert outcome in first and status(link.post(request, 1).json()) == first
    assert [it["sz"] for it in link.info.user_fills(link.address)] == ["100000"]


def test_ccxts_first_order_over_a_socket_keeps_its_limit_at_a_fine_tick(link: Link, other: Link) -> None:
    async def buy() -> None:
        async with ccxt.pro.hyperliquid(link.ccxt_settings()) as venue:
            await venue.create_order_ws("POPCAT/USDC:USDC", "limit", "buy", 1_000_000, 0.00001251)

    quoted(link, other, ("POPCAT", "0.00001251", "0.00000001", "1000"), 0.00001299)
    with pytest.raises(ccxt.ExchangeError, match="rounds prices of POPCAT"):
        asyncio.run(buy())


def test_an_edit_of_ccxts_keeps_its_limit_at_a_fine_tick(link: Link, other: Link) -> None:
    exchange = quoted(link, other, ("MEW", "0.00001251", "0.00000001", "1000"), 0.0000135)
    oid, venue = status(exchange.order("MEW", True, 1_000_000, 0.0000124, GTC))["resting"]["oid"], client(link)
    tidewater("operator", "price", "MEW-PERP", "0.00001251")
    with pytest.raises(ccxt.ExchangeError, match="rounds prices of MEW"):
        venue.edit_order(str(oid), "MEW/USDC:USDC", "limit", "buy", 1_000_000, 0.00001251)
    assert link.open_prices() == []
    tidewater("operator", "price", "MEW-PERP", "0.00001251")
    oid = status(exchange.order("MEW", True, 1_000_000, 0.0000124, GTC))["resting"]["oid"]
    assert "resting" in status(exchange.modify_order(oid, "MEW", True, 1_000_000, 0.000012, GTC))
    assert link.open_prices() == ["0.000012"]


def test_the_first_copy_of_a_request_decides_how_its_price_is_read(link: Link, other: Link) -> None:
    exchange = quoted(link, other, ("NEIRO", "0.00001275", "0.00000001", "1000"), 0.0000128)
    for price, tif, refusal in [("0.000013", IOC, "taken as 0.0000125"), ("0.000012", GTC, "ccxt rounds")]:
        tidewater("operator", "price", "NEIRO-PERP", "0.00001275")
        action = bid(1, tif)
        action["orders"][0] |= {"a": exchange.info.name_to_asset("NEIRO"), "p": price, "s": "100000"}
        request = link.signed(action)
        first = status(link.post(request).json())
        assert refusal in first["error"] and status(link.post(request | {"vaultAddress": None}, 1).json()) == first
    assert (link.info.user_fills(link.address), link.open_prices()) == ([], [])


def test_the_sdk_keeps_its_slippage_where_it_cannot_reach_the_tick(link: Link, other: Link) -> None:
    exchange = quoted(link, other, ("MOG", "0.000001251", "0.000000001", "1000"), 0.00000126)
    assert "taken as 0.000001255" in status(exchange.market_open("MOG", True, 1_000_000, 0.000001251, 0.005))["error"]
    assert "filled" in status(exchange.market_open("MOG", True, 1_000_000, 0.000001251))


@pytest.mark.xfail(strict=True, raises=KeyError, reason="known issue: a limit that was meant looks like a rounded one")
def test_known_issue_the_sdk_takes_at_its_limit_where_it_cannot_reach_the_tick(link: Link, other: Link) -> None:
    exchange = quoted(link, other, ("REKT", "0.000001251", "0.000000001", "1000"), 0.00000126)
    assert status(exchange.order("REKT", True, 1_000_000, 0.00000126, IOC))["filled"]


@pytest.mark.xfail(strict=True, raises=ccxt.InvalidOrder, reason="known issue: ccxt cuts a market order's limit to 6 decimals")
def test_known_issue_a_market_order_of_ccxts_fills_within_its_slippage_at_a_fine_tick(link: Link, other: Link) -> None:
    quoted(link, other, ("TURBO", "0.00001275", "0.00000001", "1000"), 0.0000128)
    venue = client(link)
    tidewater("operator", "price", "TURBO-PERP", "0.00001275")
    assert venue.create_order("TURBO/USDC:USDC", "market", "buy", 1_000_000, 0.00001275)["average"] == 0.0000128


def test_ccxt_keeps_the_limit_and_sees_the_order_whatever_the_tick_and_symbol(link: Link) -> None:
    for market, symbol, size, price in [
        (("kBONK", "0.01251", "0.00001", "1"), "KBONK/USDC:USDC", 1_000, 0.01251),
        (("EUR/USD", "1.1", "0.0001", "1"), "EUR-USD/USDC:USDC", 100, 1.0999),
    ]:
        name, venue = listed(*market), client(link)
        tidewater("operator", "price", name, market[1])
        venue.create_order(symbol, "limit", "buy", size, price, {"postOnly": True})
        assert [(it["amount"], it["price"]) for it in venue.fetch_open_orders(symbol)] == [(size, price)]


def test_a_delisted_market_is_not_active(link: Link) -> None:
    tidewater("operator", "delist", listed("OLD", "10", "1", "1"))
    markets = client(link).markets
    assert [markets[f"{it}/USDC:USDC"]["active"] for it in ("BTC", "OLD")] == [True, False]


def holding(link: Link, other: Link, size: int) -> tuple[str, str]:
    """A new market's coin and symbol, of which the link has bought so much at 1,000."""
    coin = "C" + secrets.token_hex(3).upper()
    symbol = listed(coin, "1000", "1", "1")
    time.sleep(0.2)
    link.exchange, other.exchange = link.sdk(link.key), other.sdk(other.key)
    tidewater("operator", "price", symbol, 1_000)
    assert "resting" in status(other.exchange.order(coin, False, size, 1_000, GTC))
    assert "filled" in status(link.exchange.order(coin, True, size, 1_000, IOC))
    return coin, symbol


def test_an_account_is_shown_at_one_mark(link: Link, other: Link) -> None:
    _, symbol = holding(link, other, 1)
    with ThreadPoolExecutor() as pool:
        moving = pool.submit(lambda: [tidewater("operator", "price", symbol, 1_000 + at % 2) for at in range(60)])
        while not moving.done():
            summary = {name: Decimal(it) for name, it in link.info.user_state(link.address)["marginSummary"].items()}
            assert summary["accountValue"] == summary["totalRawUsd"] + summary["totalNtlPos"]
        moving.result()


def test_a_liquidation_is_foretold_marked_and_paid_for(link: Link, other: Link) -> None:
    tidewater("operator", "deposit", other.account, 1_000_000, "--reference", other.owner)
    coin, symbol = holding(link, other, 1_900)
    assert "resting" in status(other.exchange.order(coin, True, 1_900, 965, GTC))
    # The equity is 99,240 at 1,000, and the margin 2.5%: they meet at 972.07.
    assert link.info.user_state(link.address)["assetPositions"][0]["position"]["liquidationPx"] == "973"

    while True:
        tidewater("operator", "price", symbol, 972)
        before, state = link.info.user_fills(link.address), link.info.user_state(link.address)
        if not state["assetPositions"] and link.info.user_fills(link.address) == before:
            break
    by_fills = 100_000 + sum(Decimal(it["closedPnl"]) - Decimal(it["fee"]) for it in before)
    # An hour's funding may fall in between, which is far less than the penalty.
    assert abs(by_fills - Decimal(state["marginSummary"]["accountValue"])) < 1_000
    assert Decimal(before[0]["fee"]) > 10_000 and client(link).fetch_my_liquidations()
