/** A stop that is changed does not trade beside its successor, and one that fires says what it did. */

import { expect } from "@playwright/test";

import { test } from "./screen";

test("changing a position's stop leaves one, whoever placed the old", async ({
  trading,
  venue,
  trader,
  market,
}) => {
  const triggers = async () =>
    (await trader.owner.stops(trader.account)).map((it) => it.order.trigger?.price);
  await trading.place("Market", "Sell", { Size: "10" });
  const positions = await trading.rows("Positions");
  await expect(positions).toHaveCount(1);
  const trigger = { kind: "stop", price: "102", whole_position: true } as const;
  const terms = {
    side: "buy",
    size: "0",
    time_in_force: "market",
    max_slippage_bps: 500,
    reduce_only: true,
  } as const;
  await venue.execute(trader.name, {
    type: "place",
    order: { account: trader.account, market, ...terms, trigger },
  });

  for (const [old, price] of [
    ["102", "105"],
    ["105", "106"],
  ] as const) {
    await trading.button("TP/SL").click();
    await expect(trading.field("Trigger price", trading.dialog)).toHaveValue(old);
    await trading.field("Trigger price", trading.dialog).fill(price);
    await trading.button("Replace").click();
    await expect(trading.dialog).toHaveCount(0);
    expect(await triggers()).toEqual([price]);
    await expect(positions).toContainText([`/ ${price}.00`]);
  }
});

test("a stop that fires while it is being amended trades no more than its size", async ({
  trading,
  venue,
  trader,
  market,
}) => {
  await trading.place("Stop", "Buy", { "Trigger price": "100.2", Price: "100.01", Size: "16" });
  await trading.button("Amend", await trading.rows("Open orders")).click();
  await trading.field("Trigger price", trading.dialog).fill("100.6");
  await venue.run("operator", "price", market, "100.2");
  await expect.poll(() => trader.owner.openOrders(trader.account)).toMatchObject([{ remaining: "6" }]);
  await trading.button("Amend", trading.dialog).click();
  await expect(trading.dialog).toContainText("This stop has fired or ended since you opened this form");
  expect(await trader.owner.stops(trader.account)).toEqual([]);
});

test("nor does one that fires between the page's last look and its message", async ({
  ui,
  page,
  venue,
  trader,
  market,
}) => {
  await page.routeWebSocket(/v1\/ws/, (browser) => {
    const gateway = browser.connectToServer();
    let passed = Promise.resolve();
    browser.onMessage((text) => {
      const requests = [JSON.parse(String(text))].flat() as { action?: { type: string } }[];
      const endsIt = requests.some((it) => ["cancel", "replace"].includes(it.action?.type ?? ""));
      if (endsIt) passed = fired ??= fire();
      void (endsIt ? passed.then(() => gateway.send(text)) : gateway.send(text));
    });
  });
  let fired: Promise<void> | undefined;
  const fire = async () => {
    await venue.execute("oracle", { type: "prices", prices: { [market]: "100.2" } });
    await expect.poll(() => trader.owner.openOrders(trader.account)).toMatchObject([{ remaining: "6" }]);
  };
  await ui.open(venue.screen, trader, market);
  await ui.place("Stop", "Buy", { "Trigger price": "100.2", Price: "100.01", Size: "16" });
  await ui.button("Amend", await ui.rows("Open orders")).click();
  await ui.field("Trigger price", ui.dialog).fill("100.6");
  await ui.button("Amend", ui.dialog).click();
  await expect(ui.dialog).toContainText("The stop had just fired and filled 10.");
  expect(await trader.owner.stops(trader.account)).toEqual([]);
});

test("a market stop that has fired shows the price of its fills", async ({ trading, venue, market }) => {
  await trading.place("Market", "Buy", { Size: "20" });
  await expect(await trading.rows("Positions")).toHaveCount(1);
  await trading.button("TP/SL").click();
  await trading.field("Trigger price", trading.dialog).fill("99.9");
  await trading.button("Place").click();
  await expect(trading.dialog).toHaveCount(0);
  await venue.run("operator", "price", market, "99.9");
  const fired = (await trading.rows("Messages")).filter({ hasText: "Fired" });
  await expect(fired).toContainText([`${market}, stop 99.9Filled 20 at 99.985.`]);
});
