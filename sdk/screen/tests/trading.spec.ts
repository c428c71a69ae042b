import { expect } from "@playwright/test";
import type { api } from "tidewater-perps";

import { test } from "./screen";

const bobs = (market: string, side: api.Side, size: string, price: string): api.Action => {
  return { type: "place", order: { account: 1, market, side, size, price } };
};

test("a newcomer opens the printed address and trades", async ({ ui, page, venue }) => {
  await page.goto(venue.screen);
  await ui.awaitAccount(0);
  await expect(ui.figure("Mark", ui.region("Market"))).toHaveText("50,000");
  await ui.place("Market", "Buy", { Size: "0.1" });
  await expect(ui.outcome).toContainText("Filled 0.1 at 50,005, fee 2.0002.");
  expect((await (await venue.login("alice")).account(0)).positions).toMatchObject([{ size: "0.1" }]);

  await ui.button("alice · Account 0").click();
  await ui.button("Trade as bob").click();
  await ui.awaitAccount(1);
  await expect(await ui.rows("Positions")).toHaveCount(0);
  await expect(await ui.rows("Messages")).toHaveCount(0);
  await expect(ui.outcome).toHaveCount(0);
});

test("a market's book, trades, chart and figures follow the venue", async ({ ui, page, venue, market }) => {
  await venue.execute("bob", bobs(market, "buy", "10", "100.01"));
  await page.goto(venue.screen);
  await ui.awaitAccount(0);
  await page.keyboard.press("/");
  await page.keyboard.type(market.toLowerCase());
  await page.keyboard.press("Enter");

  const [bar, trades, chart] = [
    ui.region("Market"),
    ui.region("Trades").getByRole("listitem"),
    ui.region("Chart"),
  ];
  const asks = page.getByRole("list", { name: "Asks" }).getByRole("listitem");
  await expect(trades).toHaveText([/^100\.0110\.0/]);
  await venue.execute("bob", bobs(market, "buy", "5", "100.02"));
  await expect(trades).toHaveText([/^100\.025\.0/, /^100\.0110\.0/]);
  await expect(asks).toHaveText(["100.0215.015.0", "100.0330.045.0", "100.0440.085.0", "100.0550.0135.0"]);
  await expect(chart).toContainText("C 100.02");
  await ui.choose("1d");
  await expect(chart).toContainText(/H 100\.02.*C 100\.02/);
  await expect(ui.figure("24h volume", bar)).toHaveText("1,500.20");
  await expect(ui.figure("Funding / countdown", bar)).toHaveText(/^-?0\.\d{4}% \d\d:\d\d$/);
  await venue.run("operator", "price", market, "100.5");
  await expect(ui.figure("Mark", bar)).toHaveText("100.50");

  await asks.nth(1).click();
  await expect(ui.field("Price")).toHaveValue("100.03");
  await page.reload();
  await expect(bar).toContainText(market);
});

test("an order is placed, filled in part, amended twice and cancelled", async ({
  trading,
  venue,
  trader,
  market,
}) => {
  const orders = await trading.rows("Open orders");
  await trading.place("Limit", "Buy", { Price: "100", Size: "5" });
  await expect(trading.outcome).toContainText("Placed: 5 is on the book.");
  await venue.execute("bob", bobs(market, "sell", "2", "100"));
  await expect(trading.outcome).toContainText("Bought 2 at 100.");
  await expect(orders).toHaveText([/LimitBuy100\.003\.0.*This browser/]);

  for (const price of ["99.5", "99.4"]) {
    await trading.button("Amend", orders).click();
    await expect(trading.field("Size", trading.dialog)).toHaveValue("5");
    await trading.field("Price", trading.dialog).fill(price);
    await trading.button("Amend", trading.dialog).click();
    await expect(orders).toContainText([`${price}03.0`]);
    await expect
      .poll(() => trader.owner.openOrders(trader.account))
      .toMatchObject([{ price, remaining: "3" }]);
  }
  await trading.button("Cancel", orders).click();
  await expect(trading.outcome).toContainText("Cancelled");
  await expect(orders).toHaveCount(0);
  await expect.poll(() => trader.owner.openOrders(trader.account)).toEqual([]);
});

test("it cancels the owner's orders too, one or all, and keeps the focus", async ({
  trading,
  venue,
  trader,
  market,
  page,
}) => {
  const bid = (price: string) =>
    venue.execute(trader.name, {
      type: "place",
      order: { account: trader.account, market, side: "buy", size: "1", price },
    });
  const orders = await trading.rows("Open orders");
  await bid("99");
  await trading.button("Cancel", orders).focus();
  await bid("98");
  await expect(orders).toHaveCount(2);
  await expect(trading.button("Amend")).toHaveCount(0);
  await page.keyboard.press("Enter");
  await expect(orders).toContainText(["98.00"]);

  await trading.place("Limit", "Buy", { Price: "97", Size: "1" });
  await trading.place("Stop", "Sell", { "Trigger price": "95", Size: "1" });
  await expect(orders).toHaveCount(3);
  await trading.button("Cancel all").click();
  await expect(trading.outcome).toContainText("Cancelled 3 orders.");
  await expect(orders).toHaveCount(0);
  await expect.poll(() => trader.owner.stops(trader.account)).toEqual([]);
});

test("a position shows its profit, closes in one click, and leaves fills and a ledger", async ({
  trading,
  venue,
  trader,
  market,
}) => {
  await trading.place("Market", "Sell", { Size: "10" });
  await venue.run("operator", "price", market, "99.9");
  const positions = await trading.rows("Positions");
  await expect(positions).toContainText(["Short 10.0999.0099.99099.90+0.90 (+1.80%)"]);
  await trading.button(`Close ${market}`).dblclick();
  await expect(positions).toHaveCount(0);
  await expect(await trading.rows("Messages")).toContainText(["Filled 10 at 100.01", "Filled 10 at 99.99"]);
  await expect(await trading.rows("Messages")).toHaveCount(2);
  await expect(await trading.rows("Fills")).toContainText([
    "Buy100.0110.01,000.10Taker0.40004-0.20",
    "Sell99.99",
  ]);
  await expect(await trading.rows("Order history")).toContainText(["Filled", "Filled"]);
  const { balance } = await trader.owner.account(trader.account);
  await expect(await trading.rows("Ledger")).toContainText([
    `-0.60004${balance}`,
    "-0.39996",
    "Deposit+1,000.00",
  ]);
});

test("stops are placed, amended and cancelled, and fire", async ({ trading, venue, market }) => {
  await trading.place("Stop", "Buy", { "Trigger price": "100.4", Price: "100.5", Size: "3" });
  await expect(trading.outcome).toContainText("it waits for its trigger");
  const orders = await trading.rows("Open orders");
  await trading.button("Amend", orders).click();
  await trading.field("Trigger price", trading.dialog).fill("100.2");
  await trading.button("Amend", trading.dialog).click();
  await expect(orders).toContainText(["StopBuy100.503.0100.20"]);
  await venue.run("operator", "price", market, "100.2");
  await expect(trading.outcome).toContainText(/Fired.*Filled 3/);

  await expect(await trading.rows("Positions")).toContainText(["Long 3.0"]);
  await trading.button("TP/SL").click();
  await trading.field("Trigger price", trading.dialog).fill("101");
  await trading.button("Place").click();
  await expect(trading.dialog).toContainText("Rejected: the mark has already reached the stop's trigger.");
  await trading.choose("Take profit", trading.dialog);
  await trading.button("Place").click();
  await expect(await trading.rows("Open orders")).toContainText([
    "Take profit, reduce onlySellMarketWhole position101.00",
  ]);
  await trading.button("Amend", orders).click();
  await trading.field("Trigger price", trading.dialog).fill("102");
  await trading.button("Amend", trading.dialog).click();
  await expect(orders).toContainText(["Whole position102.00"]);
  await trading.button("Cancel", orders).click();
  await expect(orders).toHaveCount(0);
});

test("a wrong field, a rejection and a throttle are named", async ({ trading, venue, trader }) => {
  for (const [Price, Size, mistake] of [
    ["0", "1", "The price must be above 0."],
    ["99.123", "1", "The price must be a multiple of 0.01."],
    ["99", "x", "The size must be a number"],
    ["99", "1,000", "no commas"],
    ["99", "-1", "The size must be above 0."],
  ] as const) {
    await trading.place("Limit", "Buy", { Price, Size });
    await expect(trading.ticket).toContainText(mistake);
  }
  await expect(await trading.rows("Messages")).toHaveCount(0);
  await trading.place("Limit", "Buy", { Price: " 99", Size: "1 " });
  await expect(trading.outcome).toContainText("Placed");

  await trading.fill("Limit", "Buy", { Price: "99", Size: "1000" });
  await expect(trading.ticket).toContainText("Your margin covers a size of about");
  await trading.submit();
  await expect(trading.outcome).toContainText(
    "Rejected: the account has too little margin. It lacks 4,044.60.",
  );
  await trading.place("Limit", "Buy", { Price: "120", Size: "1" });
  await expect(trading.outcome).toContainText("The highest price allowed was 110.");

  await venue.run("operator", "restrict", trader.name, "1");
  await expect(async () => {
    await trading.place("Limit", "Buy", { Price: "98", Size: "0.1" });
    expect((await (await trading.rows("Messages")).allInnerTexts()).join()).toMatch(
      /Throttled.*It did not run\. Try again in \d+ s\./,
    );
  }).toPass({ intervals: [0] });
});

test("Enter places one order, however it is pressed, and keys rise", async ({ trading, trader, page }) => {
  await trading.fill("Limit", "Buy", { Price: "99", Size: "1" });
  await trading.pressWhileLive(async () => {
    for (let repeats = 0; repeats < 7; repeats++) await page.keyboard.down("Enter");
    await page.keyboard.up("Enter");
  });
  await page.keyboard.press("Enter");
  await expect(trading.ticket).toContainText("Enter a size.");

  await trading.field("Size").fill("2");
  await trading.pressWhileLive(() =>
    trading.ticket.locator("form").evaluate((form: HTMLFormElement) => {
      form.requestSubmit();
      form.requestSubmit();
    }),
  );
  // Nor does Enter in another form place what the ticket holds.
  await trading.field("Size").fill("3");
  await trading.button(/Account \d+$/).click();
  await trading.field("Account number", trading.dialog).press("Enter");
  await page.keyboard.press("Escape");

  await expect(await trading.rows("Messages")).toHaveText([/Placed: 2/, /Placed: 1/]);
  // The venue lists them by key.
  await expect
    .poll(() => trader.owner.openOrders(trader.account))
    .toMatchObject([{ remaining: "1" }, { remaining: "2" }]);
});

test("the keyboard alone opens and closes a position", async ({ trading, page, market }) => {
  const tabTo = async (target: ReturnType<typeof trading.field>) => {
    for (let presses = 0; !(await target.evaluate((it) => it === document.activeElement)); presses++) {
      expect(presses).toBeLessThan(60);
      await page.keyboard.press("Tab");
    }
  };
  await tabTo(page.getByRole("radio", { name: "Limit" }));
  for (const key of ["ArrowLeft", "Tab", "ArrowRight", "Tab", "2"]) await page.keyboard.press(key);
  await trading.pressWhileLive(() => page.keyboard.press("Enter"));
  await expect(trading.outcome).toContainText(`Sell 2 ${market} at marketFilled 2`);
  await tabTo(trading.button(`Close ${market}`));
  await page.keyboard.press("Enter");
  await expect(trading.region("Positions and orders")).toContainText("No positions");
});

test("it fits a phone", async ({ trading, page, market }) => {
  await page.setViewportSize({ width: 320, height: 700 });
  const overflow = () => page.evaluate(() => document.documentElement.scrollWidth - innerWidth);
  await trading.place("Market", "Buy", { Size: "2" });
  await trading.place("Limit", "Buy", { Price: "99", Size: "1" });
  for (const pane of ["Order book", "Trades", "Chart"]) {
    await trading.choose(pane);
    await expect(trading.region(pane)).toBeVisible();
    expect(await overflow()).toBe(0);
  }
  for (const list of ["Open orders", "Fills", "Order history", "Ledger", "Messages", "Positions"]) {
    await expect(await trading.rows(list)).not.toHaveCount(0);
    expect(
      await trading
        .region("Positions and orders")
        .locator(".scrolls")
        .evaluate((it) => it.scrollWidth - it.clientWidth),
    ).toBe(0);
  }
  await trading.screenshot("phone");
  await trading.button(`Close ${market}`).click();
  await expect(await trading.rows("Positions")).toHaveCount(0);
});

test("a closed market says so", async ({ trading, venue, market, page }) => {
  for (const [command, notice] of [
    ["reduce-only", "Reduce-only"],
    ["halt", "Halted"],
    ["delist", "Delisted"],
  ] as const) {
    await venue.run("operator", command, market);
    await expect(trading.notices).toContainText(notice);
  }
  await page.goto(`${venue.screen}/?market=NONE`);
  await expect(trading.notices).toContainText("No market is called “NONE”.");
});

test("symbols and labels stay text", async ({ ui, venue, trader, page }) => {
  const [market, label] = ["<img/src=x>&amp;'\"", "<b onclick=alert(1)>x</b>"];
  const spec = { ...(await trader.owner.markets()).get("SOL-PERP")?.spec, symbol: market } as api.MarketSpec;
  await venue.execute("operator", { type: "list_market", spec });
  await venue.run("operator", "price", market, "200");
  const order: api.Order = { account: trader.account, market, side: "buy", size: "1", price: "199", label };
  await venue.execute(trader.name, { type: "place", order });
  await ui.open(venue.screen, trader, market);
  await expect(await ui.rows("Open orders")).toContainText([`${market}LimitBuy199.001.0–${label}`]);
  await ui.button("Cancel").click();
  await expect(ui.outcome).toContainText(market);
  await expect(page).toHaveTitle(`${market} · Tidewater`);
  await expect(page.locator("img[src=x], b")).toHaveCount(0);
});

test("a flood of trades and orders leaves the page small and true", async ({
  trading,
  venue,
  trader,
  market,
  page,
}) => {
  const order = (side: api.Side, price: string): api.Action => {
    return {
      type: "place",
      order: { account: trader.account, market, side, size: "0.1", price, time_in_force: "post_only" },
    };
  };
  const orders = await trading.rows("Open orders");
  await trader.owner.executeAll(Array.from({ length: 1500 }, () => order("buy", "100")));
  await expect(trading.region("Positions and orders")).toContainText(
    "The account has more orders than these.",
  );
  await expect(orders).toHaveCount(100);
  const count = (await trader.owner.openOrders(trader.account)).length;
  await (
    await venue.login("bob")
  ).executeAll(Array.from({ length: count }, () => bobs(market, "sell", "0.1", "100")));
  await expect(orders).toHaveCount(0);
  await expect(trading.figure("Position")).toHaveText((count / 10).toFixed(1));
  await expect(trading.region("Trades").getByRole("listitem")).toHaveCount(60);
  expect(await page.locator("*").count()).toBeLessThan(1000);
});

test("a tiny price keeps its digits", async ({ ui, venue, trader }) => {
  const [market, price] = ["TINY-PERP", "0.000012"];
  const sol = (await trader.owner.markets()).get("SOL-PERP")?.spec as api.MarketSpec;
  const spec = {
    ...sol,
    symbol: market,
    tick: "0.000001",
    lot: "1000",
    min_size: "1000",
    first_price: price,
  };
  await venue.execute("operator", { type: "list_market", spec });
  await venue.run("operator", "price", market, price);
  await venue.execute("bob", bobs(market, "sell", "1000000", price));
  await ui.open(venue.screen, trader, market);
  await ui.place("Market", "Buy", { Size: "1000000" });
  await expect(await ui.rows("Messages")).toContainText(["Filled 1,000,000 at 0.000012,"]);
});

test("a position follows the mark sooner than the margin topic does", async ({
  trading,
  venue,
  trader,
  market,
}) => {
  await trading.place("Market", "Buy", { Size: "1" });
  const mark = (await trading.rows("Positions")).locator("[data-title=Mark]");
  const heights: number[] = [];
  for (let step = 10; step < 20; step++) {
    await venue.run("operator", "price", market, `100.${step}`);
    await expect(mark).toHaveText(`100.${step}`);
    heights.push((await trader.owner.header()).height);
  }
  // By that topic, each step takes about 64 blocks.
  const steps = heights.slice(1).map((height, place) => height - (heights[place] ?? 0));
  expect(Math.min(...steps)).toBeLessThan(40);
});

test("on a tablet and a laptop, nothing hides the cost or a position's buttons", async ({
  trading,
  page,
  market,
}) => {
  for (const width of [768, 1024, 1280]) {
    await page.setViewportSize({ width, height: 740 });
    await trading.place("Market", "Buy", { Size: "1" });
    await expect(trading.outcome).toBeVisible();
    await expect(trading.figure("Cost")).toBeInViewport({ ratio: 1 });
    await page.locator("footer").scrollIntoViewIfNeeded();
    await expect(trading.button(`Close ${market}`)).toBeInViewport({ ratio: 1 });
    await trading.screenshot(`width-${width}`);
  }
});
