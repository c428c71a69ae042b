/** What a phone, a translator, a fault in one panel or a break in the connection must not do. */

import { expect, type WebSocketRoute } from "@playwright/test";

import { test } from "./screen";

test("a tap on a message does not reach what lies under it", async ({ trading, page }) => {
  await page.setViewportSize({ width: 390, height: 700 });
  await trading.fill("Limit", "Buy", { Price: "120", Size: "1" });
  await page.evaluate(() => {
    const observer = new MutationObserver(() => {
      const toast = document.querySelector(".toast");
      if (!toast) return;
      const { left, top, width, height } = toast.getBoundingClientRect();
      const tapped = document.elementFromPoint(left + width / 2, top + height / 2);
      document.body.dataset.tapped = toast.contains(tapped) ? "the message" : "the page";
      observer.disconnect();
    });
    observer.observe(document.body, { childList: true, subtree: true });
  });
  await trading.submit();
  await expect(page.locator("body")).toHaveAttribute("data-tapped", "the message");
});

test("no word of the page may be translated", async ({ trading, page }) => {
  await expect(trading.button(/^Buy /, trading.ticket)).toBeVisible();
  const open = () =>
    [...document.querySelectorAll<HTMLElement>("body *")].filter((it) => it.translate).length;
  expect(await page.evaluate(open)).toBe(0);
});

test("a reduce-only stop with nothing to reduce can be typed in an isolated market", async ({ trading }) => {
  await trading.setLeverage(5, "Isolated");
  await trading.fill("Stop", "Sell", { "Trigger price": "95", Size: "1" });
  await trading.ticket.getByLabel("Reduce only").check();
  await expect(trading.figure("Order value")).toHaveText("0.00");
});

test("a panel that fails leaves the means to cancel", async ({ ui, page, venue, trader, market }) => {
  await page.addInitScript(() => {
    ResizeObserver.prototype.observe = () => {
      throw new Error("no size");
    };
  });
  await ui.open(venue.screen, trader, market);
  await expect(page.getByRole("alert")).toContainText("The chart has stopped: no size.");
  await ui.place("Limit", "Buy", { Price: "99", Size: "1" });
  await expect(await ui.rows("Open orders")).toHaveCount(1);
  await ui.button("Cancel all").click();
  await expect.poll(() => trader.owner.openOrders(trader.account)).toEqual([]);
});

test("a fill during a break in the connection is told once", async ({ ui, page, venue, trader, market }) => {
  const [wire, sockets] = [{ isCut: false }, [] as WebSocketRoute[]];
  await page.routeWebSocket(/v1\/ws/, async (browser) => {
    if (wire.isCut) return browser.close();
    browser.connectToServer();
    sockets.push(browser);
  });
  await ui.open(venue.screen, trader, market);
  await ui.place("Limit", "Buy", { Price: "100", Size: "7" });
  const messages = await ui.rows("Messages");
  await expect(messages).toContainText(["Placed: 7 is on the book"]);

  wire.isCut = true;
  await Promise.all(sockets.map((it) => it.close()));
  await expect(page.getByRole("status", { name: "Connection" })).toHaveText("Not live");
  await venue.execute("bob", {
    type: "place",
    order: { account: 1, market, side: "sell", size: "3", price: "100" },
  });
  wire.isCut = false;
  await ui.awaitLive();
  await venue.execute("bob", {
    type: "place",
    order: { account: 1, market, side: "sell", size: "4", price: "100" },
  });
  await expect(messages).toContainText(["Bought 4 at 100.", "Bought 3 at 100.", "Placed: 7"]);
  await expect(messages).toHaveCount(3);
});
