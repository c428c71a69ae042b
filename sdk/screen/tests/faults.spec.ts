/** Nothing old looks live, no order runs twice, and the page is true again afterwards. */

import { mkdir, readFile, rm, writeFile } from "node:fs/promises";

import { expect, type Page } from "@playwright/test";

import { type Screen, test } from "./screen";

/** Stands between the page and its gateways. */
async function intercept(page: Page) {
  const wire = { losesOrders: false, losesAnswers: false, spoilsPrices: false, keys: new Set<string>() };
  await page.routeWebSocket(/v1\/ws/, (browser) => {
    const gateway = browser.connectToServer();
    browser.onMessage((text) => {
      const requests = [JSON.parse(String(text))].flat() as {
        type: string;
        key: string;
        action?: { type: string };
      }[];
      const orders = requests.filter((it) => it.action?.type === "place");
      for (const { key } of orders) wire.keys.add(key);
      const passed = requests.filter((it) => !(wire.losesOrders && orders.includes(it)));
      if (passed.length > 0)
        gateway.send(JSON.stringify(passed).replace(/"price":"\d+/, wire.spoilsPrices ? "$&.123" : "$&"));
    });
    gateway.onMessage((text) => {
      const replies = [JSON.parse(String(text))].flat() as { type: string; answer?: { type: string } }[];
      const passed = replies.filter(
        (it) => !(wire.losesAnswers && (it.type === "copy" || it.answer?.type === "fate")),
      );
      if (passed.length > 0) browser.send(JSON.stringify(passed));
    });
  });
  return wire;
}

async function expectNothingLive(ui: Screen): Promise<void> {
  await expect(ui.notices).toContainText("All that you see is out of date.");
  await expect(ui.page.getByRole("status", { name: "Connection" })).toHaveText("Not live");
  await expect(ui.page.locator(".fresh:not([data-stale])")).toHaveCount(0);
  await expect(ui.region("Order book").locator(".fresh")).toHaveAttribute("data-stale", "Out of date");
}

test("an order whose answer is lost is in doubt, also after a reload, and runs once", async ({
  ui,
  page,
  venue,
  trader,
  market,
}) => {
  const wire = await intercept(page);
  await ui.open(venue.screen, trader, market);
  wire.losesAnswers = true;
  await ui.place("Market", "Buy", { Size: "1" });
  await expect(ui.outcome).toContainText("In doubt: it may have run.");
  await page.reload();
  await expect(ui.outcome).toContainText("In doubt: it may have run.");
  await ui.screenshot("in-doubt");
  wire.losesAnswers = false;
  await expect(await ui.rows("Messages")).toContainText(["Filled 1"]);
  expect(wire.keys.size).toBe(1);
  expect((await trader.owner.account(trader.account)).positions).toMatchObject([{ size: "1" }]);
});

test("an invalid order whose refusal is lost does not stay in doubt", async ({
  ui,
  page,
  venue,
  trader,
  market,
}) => {
  const wire = await intercept(page);
  await ui.open(venue.screen, trader, market);
  wire.spoilsPrices = wire.losesAnswers = true;
  await ui.place("Limit", "Buy", { Price: "99", Size: "1" });
  await expect(ui.outcome).toContainText("In doubt");
  wire.losesAnswers = false;
  await expect(await ui.rows("Messages")).toContainText([/It did not run|never will run/]);
  await ui.place("Limit", "Buy", { Price: "99", Size: "1" });
  await expect((await ui.rows("Messages")).first()).toContainText(/Refused: .*99\.123.*It did not run\./);
});

test("a reload in an outage does not look like a logout", async ({ trading, venue, trader, page }) => {
  await venue.signal(/^gateway/, "SIGSTOP");
  try {
    await page.reload();
    await expect(trading.button("Logging in…")).toBeVisible();
    await expect(trading.button(/^Connect/)).toHaveCount(0);
  } finally {
    await venue.signal(/^gateway/, "SIGCONT");
  }
  await trading.awaitAccount(trader.account);
});

test("a page that reaches no gateway says what may be wrong", async ({ ui, page, venue }) => {
  await page.routeWebSocket(/v1\/ws/, (socket) => socket.close());
  await page.goto(`${venue.screen}/?account=999`);
  await expect(ui.notices).toContainText(
    "The venue may be down, or this browser may not trust its certificate.",
  );
});

test("an order that never arrives ends as expired", async ({ ui, page, venue, trader, market }) => {
  const wire = await intercept(page);
  await ui.open(venue.screen, trader, market);
  wire.losesOrders = true;
  await ui.place("Limit", "Buy", { Price: "99", Size: "1" });
  await expect(await ui.rows("Messages")).toContainText(["Expired: it did not reach the venue in time"]);
  expect(await trader.owner.openOrders(trader.account)).toEqual([]);
});

test("frozen gateways, and then a venue that makes no blocks, never look live", async ({
  trading,
  venue,
  trader,
}) => {
  for (const nodes of [/^gateway/, /^primary/]) {
    await trading.fill("Limit", "Buy", { Price: "99", Size: "1" });
    await venue.signal(nodes, "SIGSTOP");
    try {
      // An answer that was on its way may keep the page live, or make it so again, for 3 s.
      await trading.page.waitForTimeout(3000);
      await expectNothingLive(trading);
      await trading.screenshot("stale");
      await trading.field("Size").press("Enter");
      await expect(trading.ticket).toContainText("The page is not live, so it places no order.");
      // That outlasts the replacement of its client.
      const wasLive = await trading.page
        .locator(".connection.good")
        .waitFor({ timeout: 12_000 })
        .then(
          () => true,
          () => false,
        );
      expect(wasLive).toBe(false);
    } finally {
      await venue.signal(nodes, "SIGCONT");
    }
    await trading.awaitLive();
  }
  // On a slow machine the freeze lasts long enough to be an outage, whose reopening would reject the next test's take.
  await venue.run("operator", "reopen");
  expect(await trader.owner.openOrders(trader.account)).toEqual([]);
});

test("it carries on at the last gateway", async ({ trading, venue, trader, market }) => {
  await venue.signal(/^gateway-[0-5]$/, "SIGKILL");
  await venue.execute(trader.name, {
    type: "place",
    order: { account: trader.account, market, side: "buy", size: "1", price: "98" },
  });
  await expect(await trading.rows("Open orders")).toContainText(["98.00"]);
  await trading.place("Market", "Buy", { Size: "2" });
  await expect(await trading.rows("Positions")).toContainText(["Long 2.0"]);
  await venue.down();
  await venue.up();
});

test("it is true again after a restart, a restore, and a new venue at its address", async ({
  ui,
  page,
  venue,
}) => {
  await page.goto(venue.screen);
  await ui.awaitAccount(0);
  const orders = await ui.rows("Open orders");
  const expectBids = async (...prices: string[]) => {
    await expect(orders).toHaveText(prices.map((it) => new RegExp(it)));
    await ui.awaitLive();
  };
  const bid = (Price: string) => ui.place("Limit", "Buy", { Price, Size: "0.01" });
  await bid("49001");
  await expectBids("49,001");

  await venue.down();
  await expectNothingLive(ui);
  await venue.run("backup", "saved");
  await venue.up();
  await bid("49002");
  await expectBids("49,001", "49,002");

  await venue.down();
  await venue.run("restore", "saved");
  await venue.up();
  await expectBids("49,001");
  await bid("49003");
  await expectBids("49,001", "49,003");

  await venue.down();
  const port = new URL(venue.screen).port;
  const token = await readFile(`${venue.dir}/screen-token`);
  await rm(venue.dir, { recursive: true });
  await mkdir(venue.dir);
  await writeFile(`${venue.dir}/screen-port`, port);
  await writeFile(`${venue.dir}/screen-token`, token);
  await venue.up();
  await expect(ui.notices).toContainText("no longer takes this browser's keys");
  await ui.button("Connect").click();
  await ui.button("Trade as alice").click();
  await ui.awaitAccount(0);
  await bid("49004");
  await expect(await ui.rows("Open orders")).toHaveText([/49,004/]);
});
