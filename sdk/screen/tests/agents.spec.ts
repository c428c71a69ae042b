/** An owner watches its agents, and changes what they may do. */

import { execFile } from "node:child_process";
import { readFile } from "node:fs/promises";
import { promisify } from "node:util";

import { expect, type Locator, type Page } from "@playwright/test";
import { type api, mintAgent, type Sender } from "tidewater-perps";
import { readKey } from "tidewater-perps/node";

import { type Screen, test } from "./screen";
import { BINARY, type Trader, type Venue } from "./venue";

async function newAgent(venue: Venue, { name, owner }: Trader, suffix = "agent"): Promise<Sender> {
  await venue.run("keygen", `${name}-${suffix}`);
  await venue.execute(name, await mintAgent(await readKey(venue.keyFile(`${name}-${suffix}`)), owner.id));
  return venue.login(`${name}-${suffix}`);
}

async function buy(agent: Sender, { account }: Trader, market: string, size: string): Promise<api.Effect> {
  const order = {
    account,
    market,
    side: "buy",
    size,
    time_in_force: "market",
    max_slippage_bps: 500,
  } as const;
  return (await agent.execute({ type: "place", order })).effect;
}

const grantOf = async ({ owner, account }: Trader, agent: Sender) =>
  (await owner.grants(account)).find((it) => it.agent === agent.id);

const cell = (row: Locator, title: string): Locator => row.locator(`td[data-title="${title}"]`);

const overflowing = (page: Page): Promise<number> =>
  page
    .locator("html, dialog, .scrolls:visible")
    .evaluateAll((all) => all.filter((it) => it.scrollWidth > it.clientWidth).length);

async function signAndPress(ui: Screen, keyFile: string, verb: string): Promise<void> {
  await expect(ui.dialog).toContainText("This needs the owner's key");
  await ui.giveKeyFile(keyFile);
  await ui.button(verb, ui.dialog).click();
}

/** Runs the dialog's command as it is shown, in a shell. */
async function runCommand(ui: Screen, venue: Venue, trader: Trader): Promise<void> {
  await ui.choose("With a command", ui.dialog);
  const line = `tidewater() { "$BINARY" "$@"; }; ${await ui.field("Command", ui.dialog).inputValue()} --as ${trader.name}`;
  const env = { ...process.env, BINARY, TIDEWATER_DIR: venue.dir };
  await promisify(execFile)("sh", ["-c", line], { env, cwd: venue.folder });
}

test("an agent is granted, watched, narrowed, breached, lifted and revoked", async ({
  trading: ui,
  page,
  venue,
  trader,
  market,
}) => {
  const [agent, rows] = [await newAgent(venue, trader), await ui.rows("Agents")];
  await expect(ui.region("Positions and orders")).toContainText("No agent can trade this account");
  await ui.button("Add an agent").click();
  await expect(ui.dialog).toContainText("With no loss limit, this agent can lose all");
  const fields = {
    "Agent's number": String(agent.id),
    "Loss in 24 hours": "10",
    "Total value": "3000",
    Markets: market,
  };
  for (const [name, value] of Object.entries(fields)) await ui.field(name, ui.dialog).fill(value);
  await ui.choose("Only freeze", ui.dialog);
  await expect(ui.dialog).toContainText("losses can go on");
  await ui.screenshot("add-agent");
  await signAndPress(ui, trader.keyFile, "Grant");
  await expect(cell(rows, "Terms")).toHaveText(`${market} · only freezes at a breach`);

  expect(await buy(agent, trader, market, "10")).toMatchObject({ filled: "10" });
  await expect(cell(rows, "Total value")).toHaveText("1,000.00 of 3,000.00");
  await expect(cell(rows, "Loss in 24 hours")).toHaveText("0.50 of 10.00");
  await ui.button(/^Bought 10 /, rows).click();
  await expect(ui.dialog).toContainText(`Bought 10 ${market} at 100.01`);
  await page.keyboard.press("Escape");

  await ui.button(`Limits: agent ${agent.id}`).click();
  await ui.field("Total value", ui.dialog).fill("1200");
  await signAndPress(ui, trader.keyFile, "Change the limits");
  await expect(cell(rows, "Total value")).toHaveText("1,000.00 of 1,200.00");
  expect(await buy(agent, trader, market, "3")).toMatchObject({ reason: "total_value" });

  await venue.execute("oracle", { type: "prices", prices: { [market]: "99" } });
  await expect(cell(rows, "State")).toContainText("Breached");
  await expect(ui.outcome).toContainText(`Agent ${agent.id} reached its loss limitThe account lost 10.50`);
  for (const width of [700, 1024, 1440]) {
    await page.setViewportSize({ width, height: 860 });
    expect(await overflowing(page), `at a width of ${width}`).toBe(0);
  }
  await ui.screenshot("agents");
  await page.reload();
  await ui.choose("Agents (1) 1 breached");
  await ui.button(`Lift breach: agent ${agent.id}`).click();
  await signAndPress(ui, trader.keyFile, "Lift the breach");
  await expect(cell(rows, "State")).toHaveText("Active");
  await expect(cell(rows, "Loss in 24 hours")).toHaveText("0.00 of 10.00");

  await ui.button(`Revoke: agent ${agent.id}`).click();
  await ui.choose("Close positions", ui.dialog);
  await ui.screenshot("revoke");
  await ui.button("Revoke and close").click();
  await expect(rows).toHaveCount(0);
  await expect(await ui.rows("Positions")).toHaveCount(0);
  expect(await buy(agent, trader, market, "1")).toMatchObject({ reason: "not_authorised" });
  const kept = await page.evaluate(() => JSON.stringify([localStorage, sessionStorage]));
  expect(kept).not.toContain((await readFile(trader.keyFile, "utf8")).trim());
});

test("changing one limit keeps every other term, by the key file or by the command", async ({
  trading: ui,
  venue,
  trader,
  market,
}) => {
  // A shell must take this symbol as text.
  const symbol = "$(exit);'<b>";
  const units = { tick: "1", lot: "1", min_size: "1", first_price: "100", band_bps: 1000, max_leverage: 5 };
  await venue.execute("operator", {
    type: "list_market",
    spec: { symbol, ...units, maker_fee_ppm: 0, taker_fee_ppm: 0 },
  });
  const agent = await newAgent(venue, trader);
  const terms = {
    markets: [market, symbol],
    limits: { max_order_value: "100.5", max_position_value: "200", max_distance_bps: 0 },
    budget: { max_total_value: "300", max_loss: "50", on_breach: "freeze", max_slippage_bps: 29 },
    may_set_leverage: true,
  } satisfies Partial<api.ActionGrant>;
  const expires_ms = Date.now() + 3_600_123;
  await venue.execute(trader.name, {
    type: "grant",
    account: trader.account,
    agent: agent.id,
    expires_ms,
    ...terms,
  });
  await ui.page.reload();
  const rows = await ui.rows("Agents");
  await expect(cell(rows, "Terms")).toContainText(symbol);

  await ui.button(`Limits: agent ${agent.id}`).click();
  await ui.field("Loss in 24 hours", ui.dialog).fill("40");
  await signAndPress(ui, trader.keyFile, "Change the limits");
  await expect(cell(rows, "Loss in 24 hours")).toHaveText("0.00 of 40.00");
  await expect(ui.dialog).toHaveCount(0);
  expect(await grantOf(trader, agent)).toMatchObject({
    ...terms,
    expires_ms,
    budget: { ...terms.budget, max_loss: "40" },
  });

  await ui.button(`Limits: agent ${agent.id}`).click();
  await ui.field("Loss in 24 hours", ui.dialog).fill("30");
  await ui.dialog.getByText("More limits").click();
  await ui.screenshot("limits");
  await runCommand(ui, venue, trader);
  await expect(ui.dialog).toHaveCount(0);
  await expect(ui.region("Positions and orders")).toContainText(
    `Agent ${agent.id} has been given new limits`,
  );
  const changed = await grantOf(trader, agent);
  expect(changed).toMatchObject({ ...terms, budget: { ...terms.budget, max_loss: "30" } });
  expect(Math.abs((changed?.expires_ms ?? 0) - expires_ms)).toBeLessThan(300_000);
});

test("a mistake or another's key is named, and grants nothing", async ({ trading: ui, venue, trader }) => {
  const agent = await newAgent(venue, trader);
  await ui.rows("Agents");
  await ui.button("Add an agent").click();
  for (const [name, value, file, trouble] of [
    ["Agent's number", "", undefined, "Enter the agent's number."],
    ["Agent's number", String(agent.id), undefined, "Choose the owner's key file."],
    ["Loss in 24 hours", "1,000", trader.keyFile, "no commas"],
    ["Loss in 24 hours", "10", venue.keyFile("bob"), `That key does not own account ${trader.account}.`],
    ["Markets", "NOPE", trader.keyFile, "No market is called “NOPE”."],
  ] as const) {
    await ui.field(name, ui.dialog).fill(value);
    if (file) await ui.giveKeyFile(file);
    await ui.button("Grant", ui.dialog).click();
    await expect(ui.dialog.getByRole("status")).toContainText(trouble);
  }
  expect(await grantOf(trader, agent)).toBeUndefined();
});

test("only the owner revokes a supervisor, and a form closes when its agent goes", async ({
  trading: ui,
  venue,
  trader,
}) => {
  const [desk, rows] = [await newAgent(venue, trader, "desk"), await ui.rows("Agents")];
  await venue.execute(trader.name, { type: "grant_supervisor", account: trader.account, agent: desk.id });
  await expect(cell(rows, "State")).toHaveText("Supervisor");
  await ui.button(`Revoke: agent ${desk.id}`).click();
  await expect(ui.dialog).toContainText("This needs the owner's key");
  await runCommand(ui, venue, trader);
  await expect(ui.dialog).toHaveCount(0);
  await expect(rows).toHaveCount(0);
});

async function tabTo(page: Page, target: Locator): Promise<void> {
  await expect(target).toBeAttached();
  for (let presses = 0; !(await target.evaluate((it) => it === document.activeElement)); presses++) {
    expect(presses, "presses of Tab").toBeLessThan(100);
    await page.keyboard.press("Tab");
  }
}

test.describe("on a phone's width", () => {
  test.use({ viewport: { width: 360, height: 740 } });

  test("an agent is granted and revoked by keyboard alone", async ({
    trading: ui,
    page,
    venue,
    trader,
    market,
  }) => {
    const [agent, { keyboard }] = [await newAgent(venue, trader), page];
    await tabTo(page, page.getByRole("radio", { name: "Positions" }));
    while (!(await page.getByRole("radio", { name: "Agents" }).isChecked()))
      await keyboard.press("ArrowRight");
    await tabTo(page, ui.button("Add an agent"));
    await keyboard.press("Enter");
    await expect(ui.field("Agent's number", ui.dialog)).toBeFocused();
    await keyboard.type(String(agent.id));
    await keyboard.press("Tab");
    await keyboard.type("25");
    await tabTo(page, page.getByLabel("Owner's key file"));
    const chooser = page.waitForEvent("filechooser");
    await keyboard.press("Space");
    await (await chooser).setFiles(trader.keyFile);
    expect(await overflowing(page)).toBe(0);
    await ui.screenshot("phone-add-agent");
    await tabTo(page, ui.button("Grant"));
    await keyboard.press("Enter");
    await expect(ui.button("Add an agent")).toBeFocused();
    expect(await grantOf(trader, agent)).toMatchObject({ budget: { max_loss: "25", on_breach: "close" } });

    await buy(agent, trader, market, "2");
    await tabTo(page, ui.button(/^Bought 2 /));
    expect(await overflowing(page)).toBe(0);
    await ui.screenshot("phone-agents");
    await keyboard.press("Enter");
    await expect(ui.dialog).toContainText("Bought 2");
    expect(await overflowing(page)).toBe(0);
    await keyboard.press("Escape");
    await tabTo(page, ui.button(`Revoke: agent ${agent.id}`));
    await keyboard.press("Enter");
    await tabTo(page, ui.button("Revoke", ui.dialog));
    await keyboard.press("Enter");
    await expect(ui.outcome).toContainText(`Revoke agent ${agent.id}Revoked.`);
    expect(await grantOf(trader, agent)).toBeUndefined();
    expect((await trader.owner.account(trader.account)).positions).toMatchObject([{ size: "2" }]);
  });
});
