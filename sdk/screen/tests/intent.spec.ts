/** No key, click or second tab places an order, or opens an account, that the trader did not mean. */

import { EventEmitter, once } from "node:events";

import { expect } from "@playwright/test";
import type { api } from "tidewater-perps";

import { test } from "./screen";

test("Disconnect ends every tab", async ({ trading, page, context, trader }) => {
  const other = await context.newPage();
  await other.goto(page.url());
  await trading.button(`Account ${trader.account}`, other).click();
  await trading.button("Disconnect", other).click();
  await expect(trading.button("Connect to trade")).toBeVisible();
});

test("Enter ticks Reduce only, and sends nothing", async ({ trading }) => {
  await trading.fill("Limit", "Buy", { Price: "99", Size: "1" });
  await trading.field("Reduce only").press("Enter");
  await expect(trading.field("Reduce only")).toBeChecked();
  await expect(trading.field("Size")).toHaveValue("1");
});

test("a click on the book fills the stop's field that had the cursor", async ({ trading, page }) => {
  await trading.fill("Stop", "Buy", { "Trigger price": "1" });
  const asks = page.getByRole("list", { name: "Asks" });
  await asks.getByText("100.01").click();
  await expect(trading.field("Trigger price")).toHaveValue("100.01");
  await expect(trading.field("Price")).toHaveValue("");
  await trading.field("Price").focus();
  await asks.getByText("100.02").click();
  await expect(trading.field("Price")).toHaveValue("100.02");
});

test("Enter opens the market whose symbol was typed", async ({ ui, page, venue, trader }) => {
  const model = (await trader.owner.markets()).get("SOL-PERP")?.spec;
  for (const symbol of ["WIF-PERP", "IF-PERP"])
    await venue.execute("operator", { type: "list_market", spec: { ...model, symbol } as api.MarketSpec });
  await page.goto(`${venue.screen}/?account=${trader.account}`);
  await ui.button(/^BTC-PERP/).click();
  await ui.field("Search", ui.dialog).fill("if-perp");
  await ui.field("Search", ui.dialog).press("Enter");
  await expect(page).toHaveTitle("IF-PERP · Tidewater");
});

test("a stop for part of a position closes no more, though it fires as it is amended", async ({
  ui,
  page,
  venue,
  trader,
  market,
}) => {
  let fired: Promise<void> | undefined;
  const fire = async () => {
    await venue.execute("oracle", { type: "prices", prices: { [market]: "99.8" } });
    await expect.poll(() => trader.owner.openOrders(trader.account)).toMatchObject([{ remaining: "6" }]);
  };
  await page.routeWebSocket(/v1\/ws/, (browser) => {
    const gateway = browser.connectToServer();
    browser.onMessage((text) => {
      if (/"type":"(cancel|replace)"/.test(String(text)))
        void (fired ??= fire()).then(() => gateway.send(text));
      else gateway.send(text);
    });
  });
  await ui.open(venue.screen, trader, market);
  await ui.place("Market", "Buy", { Size: "40" });
  await expect(await ui.rows("Positions")).toHaveCount(1);
  await ui.field("Reduce only").check();
  await ui.place("Stop", "Sell", { "Trigger price": "99.8", Price: "99.99", Size: "16" });
  await ui.button("Amend", await ui.rows("Open orders")).click();
  await ui.field("Trigger price", ui.dialog).fill("99.5");
  await ui.button("Amend", ui.dialog).click();
  await expect(ui.dialog).toContainText("The stop had just fired and filled 10.");
  expect(await trader.owner.stops(trader.account)).toEqual([]);
});

test("a blank number connects the account that the page is for, and no good keys are replaced", async ({
  ui,
  page,
  venue,
  trader,
  market,
}) => {
  const { account } = (await venue.execute(trader.name, { type: "add_account" })) as api.EffectOpened;
  const grants = async (account: number) => (await trader.owner.account(account)).grants.length;
  await ui.open(venue.screen, trader, market);
  await ui.open(venue.screen, { ...trader, account }, market);

  await ui.button(`Account ${account}`).click();
  await ui.giveKeyFile(trader.keyFile);
  await expect(ui.dialog).toContainText(
    `Enter the account's number. That key owns: ${trader.account}, ${account}.`,
  );
  await ui.field("Account number", ui.dialog).fill(String(trader.account));
  await ui.giveKeyFile(trader.keyFile);
  await ui.awaitAccount(trader.account);
  expect([await grants(trader.account), await grants(account)]).toEqual([2, 2]);
  await expect(page.getByRole("dialog")).toHaveCount(0);
});

test("Escape stops a login by key file", async ({ ui, page, venue, trader }) => {
  const steps = new EventEmitter();
  const step = (name: string) => once(steps, name);
  const [asked, released, closed] = [step("asked"), step("released"), step("closed")];
  await page.routeWebSocket(/v1\/ws/, (browser) => {
    const gateway = browser.connectToServer();
    browser.onMessage((text) => {
      if (!String(text).includes('"type":"accounts"')) return gateway.send(text);
      browser.onClose(() => steps.emit("closed"));
      steps.emit("asked");
      void released.then(() => gateway.send(text));
    });
  });
  await page.goto(`${venue.screen}/?account=${trader.account}`);
  await ui.button("Connect").click();
  await ui.giveKeyFile(trader.keyFile);
  await asked;
  await page.keyboard.press("Escape");
  await expect(ui.dialog).toHaveCount(0);
  steps.emit("released");
  // The page ends the owner's connection once it has done all that it will.
  await closed;
  expect((await trader.owner.account(trader.account)).grants).toEqual([]);
  await expect(ui.button("Connect")).toBeVisible();
});
