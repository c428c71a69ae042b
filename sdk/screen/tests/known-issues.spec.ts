/** The screen's open bugs, which docs/known-issues.md describes. Each check is expected to fail. */

import { expect } from "@playwright/test";

import { test } from "./screen";

test("known_issue_a_frozen_account_says_so", async ({ trading, page, venue, trader }) => {
  await venue.run("operator", "freeze", String(trader.account));
  await page.reload();
  await trading.awaitAccount(trader.account);
  const said = await page.locator("body").innerText();
  expect(() => expect(said, "nothing says so").toMatch(/frozen/i)).toThrow("nothing says so");
});
