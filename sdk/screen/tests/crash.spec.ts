import { expect } from "@playwright/test";

import { test } from "./screen";

test.use({ flags: ["--scenario", "crash"] });

test("cancels win, and the account on the screen is liquidated", async ({ ui, page, venue }) => {
  await page.goto(venue.screen);
  await expect(ui.button(/^carol/)).toBeVisible();
  await expect(await ui.rows("Positions")).toContainText(["Long 1.000"]);
  await expect(ui.notices).toContainText(/cancelled 24 quotes.*sent 100 orders.*: 0 of those orders filled/);
  await expect(ui.notices).toContainText(/closed by liquidation at an average of .* in fees and penalties/);
  await ui.screenshot("crash");
  await expect((await ui.rows("Messages")).first()).toContainText(
    /The venue closed a position in BTC-PERP.*Sold/,
  );
  await expect((await ui.rows("Fills")).first()).toContainText(/Sell.*Liquidation/);
  expect(venue.said).toContain("closed by liquidation");
});
