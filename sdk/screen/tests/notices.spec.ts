/** What the page says of an order, a market or itself is true, and is gone once it is no longer. */

import { expect } from "@playwright/test";

import { test } from "./screen";

test("the form's figures and warnings", async ({ trading, venue, market }) => {
  await trading.fill("Market", "Buy", { Size: "-1" });
  await trading.submit();
  await expect.soft(trading.ticket).toContainText("The size must be above 0.");
  await expect.soft(trading.ticket.locator(".slider")).toHaveText("0%");

  await trading.place("Market", "Sell", { Size: "10" });
  await expect(await trading.rows("Positions")).toHaveCount(1);
  await trading.fill("Market", "Buy", { Size: "20" });
  await expect.soft(trading.figure("Margin")).toHaveText("50.00");

  await trading.place("Limit", "Sell", { Price: "100", Size: "5" });
  await expect(await trading.rows("Open orders")).toHaveCount(1);
  await trading.fill("Market", "Buy", { Size: "5" });
  await expect.soft(trading.ticket).toContainText("It would reach an order of this account's");
  await expect.soft(trading.figure("Average price")).toHaveText("100.010");

  await venue.execute("operator", { type: "cancel_all", account: 2, market });
  await trading.button("Cancel all").click();
  await expect(await trading.rows("Open orders")).toHaveCount(0);
  await trading.fill("Limit", "Sell", { Price: "97", Size: "10" });
  // A margin of 50, a loss of 30 against the mark, and a fee.
  await expect.soft(trading.figure("Cost")).toHaveText("80.10");
});

test("a Close is red only if some of the position is left", async ({ trading, venue, market }) => {
  const bid = (size: string) =>
    venue.execute("bob", { type: "place", order: { account: 1, market, side: "buy", size, price: "100" } });
  await trading.place("Market", "Buy", { Size: "5" });
  await expect(await trading.rows("Positions")).toHaveCount(1);
  await trading.button("TP/SL").click();
  await trading.field("Trigger price", trading.dialog).fill("95");
  await trading.button("Place").click();
  await expect(trading.dialog).toHaveCount(0);
  await venue.execute("operator", { type: "cancel_all", account: 2, market });

  await bid("2");
  await trading.button(`Close ${market}`).click();
  await expect(await trading.rows("Positions")).toContainText(["Long 3.0"]);
  await bid("3");
  await trading.button(`Close ${market}`).click();
  const messages = await trading.rows("Messages");
  await expect(messages).toHaveCount(5);
  await expect(messages.filter({ hasText: "Filled 3" })).toHaveCount(1);
  await expect(messages.locator(".bad")).toHaveText([/Filled 2.*The other 3 did not fill/]);
});

test("an order that is gone cannot be amended, and its removals are counted", async ({
  trading,
  venue,
  market,
}) => {
  for (const Price of ["99", "98", "97"]) await trading.place("Limit", "Buy", { Price, Size: "1" });
  const orders = await trading.rows("Open orders");
  await expect(orders).toHaveCount(3);
  await trading.button("Amend", orders.filter({ hasText: "99.00" })).click();
  await trading.field("Price", trading.dialog).fill("995");
  await trading.button("Amend", trading.dialog).click();
  await expect.soft(trading.dialog).toContainText("This order is no longer open.");
  await expect.soft(trading.button("Amend", trading.dialog)).toHaveCount(0);
  await trading.page.keyboard.press("Escape");

  await venue.run("operator", "halt", market);
  await trading.button(new RegExp(`^${market}`), trading.region("Market")).click();
  await expect.soft(trading.dialog.getByRole("row", { name: market })).toContainText("Halted");
  await trading.page.keyboard.press("Escape");
  await venue.run("operator", "delist", market);
  await expect.soft(await trading.rows("Messages")).toContainText(["Cause: delisted (2 times)."]);
  await expect.soft(trading.button("Delisted")).toBeDisabled();
  await expect.soft(trading.figure("Funding / countdown", trading.region("Market"))).toHaveText("–");
});

test("an outcome that is found after a reload says as much as any other", async ({
  ui,
  page,
  venue,
  trader,
  market,
}) => {
  let losesAnswers = false;
  await page.routeWebSocket(/v1\/ws/, (browser) => {
    browser.connectToServer().onMessage((text) => {
      const replies = JSON.parse(String(text)) as { type: string; answer?: { type: string } }[];
      const passed = replies.filter(
        (it) => !(losesAnswers && (it.type === "copy" || it.answer?.type === "fate")),
      );
      if (passed.length > 0) browser.send(JSON.stringify(passed));
    });
  });
  await ui.open(venue.screen, trader, market);
  losesAnswers = true;
  await ui.place("Stop", "Buy", { "Trigger price": "105", Size: "1" });
  await ui.fill("Limit", "Buy", { Price: "100.01", Size: "12" });
  await ui.field("Time in force").selectOption("IOC");
  await ui.submit();
  await expect.poll(() => trader.owner.stops(trader.account)).toHaveLength(1);
  await expect.poll(async () => (await trader.owner.account(trader.account)).positions).toHaveLength(1);
  await page.reload();
  losesAnswers = false;
  await expect(await ui.rows("Messages")).toContainText([
    /Filled 10 at 100\.01.*The other 2 did not fill/,
    "it waits for its trigger",
  ]);
});

test("a page that is opened in an outage opens its demo account afterwards", async ({ ui, page, venue }) => {
  await page.route("**/demo/authorise", (route) => route.fulfill({ status: 503, body: "no quorum" }), {
    times: 1,
  });
  await page.goto(venue.screen);
  await ui.awaitAccount(0);
});

test("the dialog that shows a command waits through an outage", async ({ ui, page, venue, trader }) => {
  let isDown = false;
  await page.clock.install();
  await page.routeWebSocket(/v1\/ws/, (browser) => (isDown ? browser.close() : browser.connectToServer()));
  await page.goto(`${venue.screen}/?account=${trader.account}`);
  await ui.button("Connect").click();
  await ui.choose("With a command");
  await ui.field("Account number", ui.dialog).fill(String(trader.account));
  await ui.field("Owner's number", ui.dialog).fill(String(trader.owner.id));
  const words = (await ui.field("Command", ui.dialog).inputValue()).split(" ").slice(1);
  isDown = true;
  // Each leap is longer than any patience.
  for (let leaps = 0; leaps < 4; leaps++) await page.clock.fastForward("05:00");
  isDown = false;
  await venue.run(...words, "--as", trader.name);
  await expect(ui.button(`Account ${trader.account}`)).toBeVisible();
});

test("a browser that forbids site data still shows the market", async ({ ui, page, venue }) => {
  await page.addInitScript(() => {
    for (const name of ["localStorage", "sessionStorage", "indexedDB"]) {
      Object.defineProperty(window, name, {
        get: () => {
          throw new DOMException("Access is denied", "SecurityError");
        },
      });
    }
  });
  await page.goto(venue.screen);
  await expect(page.getByRole("list", { name: "Asks" }).getByRole("listitem").first()).toContainText(/\d/);
  await expect(ui.notices).toContainText("Cannot open the account: Access is denied");
});
