/** The screen as a trader uses it, and the fixtures of its tests. */

import { test as base, expect, type Locator, type Page } from "@playwright/test";

import { type Trader, Venue } from "./venue";

export class Screen {
  constructor(readonly page: Page) {}

  region = (name: string): Locator => this.page.getByRole("region", { name, exact: true });
  button = (name: string | RegExp, within: Locator | Page = this.page): Locator =>
    within.getByRole("button", { name, exact: true });
  field = (name: string, within = this.ticket): Locator => within.getByLabel(name, { exact: true });

  get ticket(): Locator {
    return this.region("Order");
  }

  /** It is disabled while the page is not live. */
  get submitButton(): Locator {
    return this.button(/^(Buy|Sell) /, this.ticket);
  }

  get dialog(): Locator {
    return this.page.getByRole("dialog");
  }

  get notices(): Locator {
    return this.page.getByRole("status", { name: "Notices" });
  }

  /** The newest message, and what became of it. */
  get outcome(): Locator {
    return this.page.getByRole("log").locator(".toast").first();
  }

  figure(name: string, within = this.ticket): Locator {
    return within.locator(`dt:text-is("${name}") + dd`);
  }

  async choose(name: string | RegExp, within: Locator | Page = this.page): Promise<void> {
    await within.getByRole("radio", { name, exact: true }).check();
  }

  /** Opens one of the account's lists. */
  async rows(list: string): Promise<Locator> {
    await this.choose(new RegExp(`^${list}`), this.region("Positions and orders"));
    return this.page.getByRole("table", { name: list }).locator("tbody tr");
  }

  async awaitLive(): Promise<void> {
    const isLive = async () =>
      (await this.page.locator(".connection.good").count()) === 1 &&
      (await this.page.locator("[data-stale]").count()) === 0;
    await expect.poll(isLive).toBe(true);
  }

  async awaitAccount(account: number): Promise<void> {
    await expect(this.button(new RegExp(`Account ${account}$`))).toBeVisible();
    await this.awaitLive();
  }

  async giveKeyFile(keyFile: string): Promise<void> {
    await this.page.getByLabel("Owner's key file").setInputFiles(keyFile);
  }

  async open(address: string, trader: Trader, market: string): Promise<void> {
    await this.page.goto(`${address}/?${new URLSearchParams({ market, account: String(trader.account) })}`);
    await this.button("Connect").click();
    await this.giveKeyFile(trader.keyFile);
    await this.awaitAccount(trader.account);
  }

  async fill(
    kind: "Market" | "Limit" | "Stop",
    side: "Buy" | "Sell",
    fields: Record<string, string>,
  ): Promise<void> {
    await this.choose(kind, this.ticket.getByRole("radiogroup", { name: "Type" }));
    await this.choose(new RegExp(`^${side}`), this.ticket);
    for (const [name, value] of Object.entries(fields)) await this.field(name).fill(value);
  }

  /**
   * Makes `press` reach a live page. If the machine stalls just before it, the page rightly says that it is not live and
   * sends nothing, so a trader presses once it is.
   */
  async pressWhileLive(press: () => Promise<void>): Promise<void> {
    let presses = 0;
    do {
      expect(++presses, "presses of a page that looked live").toBeLessThanOrEqual(3);
      await expect(this.submitButton).toBeEnabled();
      await press();
    } while (
      /The page is not live, so it places no order|Nothing was sent/.test(await this.ticket.innerText())
    );
  }

  submit(): Promise<void> {
    return this.pressWhileLive(() => this.submitButton.click());
  }

  async place(...order: Parameters<Screen["fill"]>): Promise<void> {
    await this.fill(...order);
    await this.submit();
  }

  async setLeverage(leverage: number, mode: "Cross" | "Isolated"): Promise<void> {
    await this.button(/^\d+×$/, this.ticket).click();
    await this.choose(mode, this.dialog);
    await this.field("Leverage", this.dialog).fill(String(leverage));
    await this.button("Confirm").click();
    await expect(this.ticket).toContainText(`${mode}${leverage}×`);
  }

  async screenshot(name: string): Promise<void> {
    const folder = process.env.TIDEWATER_SCREENSHOTS;
    if (folder) await this.page.screenshot({ path: `${folder}/screen-${name}.png`, fullPage: true });
  }
}

interface Fixtures {
  keepsEvidence: undefined;
  ui: Screen;
  /** With 1,000 in its account. */
  trader: Trader;
  market: string;
  /** The screen, live in `market`, and authorised by `trader`. */
  trading: Screen;
}

export const test = base.extend<Fixtures, { flags: string[]; venue: Venue }>({
  flags: [["--still"], { option: true, scope: "worker" }],
  venue: [
    async ({ flags }, use) => {
      const venue = await Venue.start(flags);
      await use(venue);
      await (venue.isKept ? venue.down() : venue.remove());
    },
    { scope: "worker", timeout: 300_000 },
  ],
  keepsEvidence: [
    async ({ venue }, use, info) => {
      await use(undefined);
      if (info.status === info.expectedStatus) return;
      venue.isKept = true;
      await info.attach("The venue's folder, and what `up` printed", { body: `${venue.dir}\n${venue.said}` });
    },
    { auto: true },
  ],
  ui: async ({ page }, use) => {
    const faults: string[] = [];
    page.on("pageerror", (error) => faults.push(String(error.stack)));
    page.on("console", (it) => /Content.Security.Policy/.test(it.text()) && faults.push(it.text()));
    await use(new Screen(page));
    expect(faults).toEqual([]);
  },
  trader: async ({ venue }, use) => use(await venue.newTrader()),
  market: async ({ venue }, use) => use(venue.newMarket()),
  trading: async ({ ui, venue, trader, market }, use) => {
    await ui.open(venue.screen, trader, market);
    await use(ui);
  },
});
