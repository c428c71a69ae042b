/** What the ticket says before an order is what the venue reports after it. */

import { expect } from "@playwright/test";
import Big from "big.js";

import { type Screen, test } from "./screen";
import type { Trader } from "./venue";

async function holdings({ owner, account }: Trader, market: string) {
  const margin = await owner.margin(account);
  const position = margin.positions.find((it) => it.market === market);
  return {
    available: Big(margin.equity).minus(margin.initial_margin),
    size: Big(position?.size ?? 0),
    position,
  };
}

const read = async (ui: Screen, name: string): Promise<string> =>
  (await ui.figure(name).innerText()).replaceAll(",", "");

/** Fills the ticket in once the screen shows all that the venue has, and returns what it foretells. */
async function foretell(ui: Screen, trader: Trader, market: string, ...order: Parameters<Screen["fill"]>) {
  const [before, book] = [await holdings(trader, market), await trader.owner.book(market)];
  await ui.fill(...order);
  await expect.poll(() => read(ui, "Available")).toBe(before.available.toFixed(2));
  for (const [name, levels] of [
    ["Bids", book.bids],
    ["Asks", book.asks],
  ] as const) {
    const sizes = ui.page.getByRole("list", { name }).locator("span:nth-of-type(2)");
    await expect(sizes).toHaveText(levels.map((it) => Big(it.size).toFixed(1)));
  }
  return { before, cost: await read(ui, "Cost"), liquidation: await read(ui, "Liquidation price") };
}

async function expectLiquidationAt(
  foretold: string,
  trader: Trader,
  market: string,
  size: Big,
): Promise<void> {
  await expect.poll(async () => (await holdings(trader, market)).size.toFixed()).toBe(size.toFixed());
  const price = (await holdings(trader, market)).position?.liquidation_price;
  expect(foretold).toBe(price ? Big(price).toFixed(2) : "None");
}

/** A trade that frees margin has no cost to compare. */
async function trade(ui: Screen, trader: Trader, market: string, size: number, { opens = true } = {}) {
  const side = size > 0 ? "Buy" : "Sell";
  const { before, cost, liquidation } = await foretell(ui, trader, market, "Market", side, {
    Size: String(Math.abs(size)),
  });
  await ui.submit();
  await expectLiquidationAt(liquidation, trader, market, before.size.plus(size));
  if (opens) expect(cost).toBe(before.available.minus((await holdings(trader, market)).available).toFixed(2));
}

for (const [mode, leverage] of [
  ["Cross", 20],
  ["Cross", 7],
  ["Isolated", 20],
  ["Isolated", 6],
] as const) {
  test(`${mode} at ${leverage}: opening, adding, reducing and reversing`, async ({
    trading,
    trader,
    market,
  }) => {
    await trading.setLeverage(leverage, mode);
    await trade(trading, trader, market, 5);
    await trade(trading, trader, market, 40);
    await trade(trading, trader, market, -12.3, { opens: false });
    await trade(trading, trader, market, -50, { opens: false });
    await trade(trading, trader, market, -7);
  });
}

test("beside another position, with tiers and the holder's own fees", async ({
  ui,
  venue,
  trader,
  market,
}) => {
  const rates = { maker_fee_ppm: 0, taker_fee_ppm: 150 };
  await venue.execute("operator", { type: "set_fees", holder: trader.owner.id, rates });
  await venue.execute("operator", { type: "set_tiers", market, tiers: [{ above: "30", max_leverage: 8 }] });
  await venue.execute(trader.name, {
    type: "place",
    order: { account: trader.account, market: venue.newMarket(), side: "sell", size: "50", price: "99" },
  });
  await ui.open(venue.screen, trader, market);
  await trade(ui, trader, market, 25);
  await trade(ui, trader, market, 15);
});

for (const mode of ["Cross", "Isolated"] as const) {
  test(`${mode}: an order that rests, and fills when the mark comes to it`, async ({
    trading,
    venue,
    trader,
    market,
  }) => {
    await trading.setLeverage(10, mode);
    await venue.execute("maker", { type: "cancel_all", account: 2, market });
    const { before, liquidation } = await foretell(trading, trader, market, "Limit", "Buy", {
      Price: "99.2",
      Size: "60",
    });
    const margin = await read(trading, "Margin");
    await trading.submit();
    const held = async () => before.available.minus((await holdings(trader, market)).available).toFixed(2);
    await expect.poll(held).toBe(margin);
    await venue.run("operator", "price", market, "99.2");
    await venue.execute("bob", {
      type: "place",
      order: { account: 1, market, side: "sell", size: "60", price: "99.2" },
    });
    await expectLiquidationAt(liquidation, trader, market, Big(60));
  });
}

for (const [mode, held] of [
  ["Cross", 0],
  ["Cross", -30],
  ["Isolated", -30],
] as const) {
  test(`${mode}, holding ${held}: the venue takes the slider's largest size, and not a lot more`, async ({
    trading,
    trader,
    market,
  }) => {
    await trading.setLeverage(8, mode);
    if (held) await trade(trading, trader, market, held);
    await foretell(trading, trader, market, "Limit", "Buy", { Price: "99" });
    await trading.field("Percent of the largest size").fill("100");
    const largest = await trading.field("Size").inputValue();
    await trading.place("Limit", "Buy", { Price: "99", Size: Big(largest).plus("0.1").toFixed() });
    await expect(trading.outcome).toContainText("too little margin");
    await trading.place("Limit", "Buy", { Price: "99", Size: largest });
    await expect(trading.outcome).toContainText(`Placed: ${largest}`);
  });
}

test("margin moves to an isolated position", async ({ trading, trader, market }) => {
  await trading.setLeverage(10, "Isolated");
  await trade(trading, trader, market, 10);
  await trading.button("Margin").click();
  await trading.field("Sum", trading.dialog).fill("50");
  await trading.button("Confirm").click();
  await expect(await trading.rows("Positions")).toContainText(["150.10"]);
  await trade(trading, trader, market, 10);
});
