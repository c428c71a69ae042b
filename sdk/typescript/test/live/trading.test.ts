import { readFile } from "node:fs/promises";

import { expect, test } from "vitest";

import { API_FILE, apiTypes } from "../../scripts/api-types.js";
import { type api, Client, LoginFailed, mintAgent, SigningKey, type Subscription } from "../../src/index.js";
import { optionsFromFolder } from "../../src/node.js";
import { connect, FOLDER, logIn, newMarket, newTrader, run } from "./venue.js";

const bid = (account: number, market: string, price = "99"): api.Order => ({
  account,
  market,
  side: "buy",
  size: "0.3",
  price,
});

/** The update of that block. */
async function upTo(feed: Subscription<api.Update>, block: number): Promise<api.Update | undefined> {
  for await (const { height, update } of feed)
    if (height >= block) return height === block ? update : undefined;
  return undefined;
}

test("the types are those of the API. If not, run `npm run generate`", async () => {
  expect(await readFile(API_FILE, "utf8")).toBe(await apiTypes(FOLDER));
});

test("a trade shows in queries and feeds", async () => {
  const client = await connect();
  const [[maker, account], [taker, theirs], market] = await Promise.all([
    newTrader(client),
    newTrader(client),
    newMarket(client),
  ]);
  const [book, trades, fills] = await Promise.all([
    client.public.subscribe({ type: "book", market }),
    client.public.subscribe({ type: "trades", market }),
    maker.subscribe({ type: "fills", account }),
  ]);
  expect((await book.next()).value?.update).toMatchObject({ type: "book_snapshot", book: { bids: [] } });

  const order = await maker.submit({ type: "place", order: bid(account, market, "99.9") });
  await order.outcome();
  const sold = await taker.execute({
    type: "place",
    order: { ...bid(theirs, market), side: "sell", size: "0.1" },
  });
  expect(sold).toMatchObject({ effect: { filled: "0.1", resting: "0" }, details: { average_price: "99.9" } });

  const trade = { price: "99.9", size: "0.1" };
  const [levels, ...others] = [
    await upTo(book, sold.height),
    await upTo(trades, sold.height),
    await upTo(fills, sold.height),
  ];
  expect(levels).toMatchObject({ type: "levels", levels: [{ price: "99.9", size: "0.2" }] });
  expect(others).toMatchObject([{ trades: [trade] }, { fills: [{ ...trade, side: "buy" }] }]);
  expect((await client.public.book(market)).bids).toEqual([{ price: "99.9", size: "0.2" }]);
  expect(await maker.openOrders(account)).toMatchObject([{ order: { key: order.key }, remaining: "0.2" }]);
  expect((await maker.account(account)).positions).toEqual([{ market, size: "0.1", cost: "9.99" }]);
  expect((await maker.margin(account)).positions).toMatchObject([{ market, size: "0.1" }]);
  expect(await maker.accounts()).toMatchObject([{ id: account }]);
  expect(await maker.fate(order.key)).toMatchObject({ type: "ran" });
  expect((await maker.markets()).get(market)?.spec.tick).toBe("0.1");
  expect((await maker.tickers()).get(market)?.mark).toBe("100");
  expect((await maker.header(sold.height)).height).toBeLessThanOrEqual(await client.height());
  expect((await maker.query({ type: "fill_history", account })).fill_history.rows).toMatchObject([trade]);
  const stop = {
    ...bid(account, market, "90"),
    side: "sell",
    trigger: { kind: "stop", price: "95" },
  } as const;
  await run(maker, { type: "place", order: stop }, "done");
  expect(await maker.stops(account)).toHaveLength(1);
});

test("money with more digits than a float holds stays exact, and a float is refused", async () => {
  const client = await connect();
  const [[trader, account], operator] = [await newTrader(client), await logIn(client, "operator")];
  await run(operator, { type: "deposit", account, amount: "98765432109.876543" }, "done");
  await run(trader, { type: "withdraw", account, amount: "0.000001" }, "done");
  expect((await trader.account(account)).balance).toBe("98766432109.876542");
  const withdrawal = trader.execute({ type: "withdraw", account, amount: 0.1 as never });
  await expect(withdrawal).rejects.toThrow("expected a decimal string");
});

test("every page of a long list is read", async () => {
  const client = await connect();
  const [[trader, account], market] = [await newTrader(client), await newMarket(client)];
  const fates = await trader.executeAll(
    Array(2500).fill({ type: "place", order: { ...bid(account, market), time_in_force: "post_only" } }),
  );
  const placed = fates.filter((it) => "effect" in it && it.effect.type === "placed");
  const { more } = await trader.query({ type: "open_orders", account });
  expect([more, (await trader.openOrders(account)).length]).toEqual([true, placed.length]);
});

test("a chain of replaces is cancelled whole, and another client can send that cancel again", async () => {
  const [client, key] = [await connect(), await SigningKey.generate()];
  const [[trader, account], market] = [await newTrader(client, key), await newMarket(client)];
  let newest = await trader.submit({ type: "place", order: bid(account, market) });
  for (let link = 0; link < 5; link++) {
    newest = await trader.submit({ type: "replace", old: newest.key, order: bid(account, market) });
  }
  const cancel = await trader.submit({ type: "cancel", order: newest.key });
  const outcome = await cancel.outcome();
  expect([outcome.effect.type, await newest.fate]).toMatchObject([
    "cancelled",
    { effect: { type: "rejected" } },
  ]);
  expect(await trader.openOrders(account)).toEqual([]);
  const other = await (await connect()).login(key);
  expect(await other.execute({ type: "cancel", order: newest.key }, { key: cancel.key })).toEqual(outcome);
  await expect(other.execute({ type: "cancel_all" }, { key: newest.key })).rejects.toMatchObject({
    name: "KeyReused",
  });
});

test("an agent's orders go when its client does, unless it has asked to keep them", async () => {
  const client = await connect();
  const [[owner, account], market] = [await newTrader(client), await newMarket(client)];
  const keys = [];
  for (const keeps of [true, false]) {
    const [key, own] = [await SigningKey.generate(), await connect()];
    const { sender } = await run(owner, await mintAgent(key, owner.id), "registered");
    await run(owner, { type: "grant", account, agent: sender }, "done");
    await owner.account(account);
    const agent = await own.login(key);
    await agent.cancelOnDisconnect(14_000);
    const order = await agent.submit({ type: "place", order: bid(account, market) });
    expect(await order.outcome()).toMatchObject({ effect: { resting: "0.3" } });
    keys.push(order.key);
    if (keeps) await agent.keepOnDisconnect();
    own.close();
  }
  const open = async () => (await owner.openOrders(account)).map((it) => it.order.key);
  await expect.poll(open, { timeout: 60_000 }).toEqual([keys[0]]);
});

test("mistakes get errors that name their cause, and spoil no other call", async () => {
  const client = await connect();
  const alice = await logIn(client, "alice");
  await expect(client.login(await SigningKey.generate())).rejects.toThrow(LoginFailed);
  await expect(alice.book("NONE-PERP")).rejects.toThrow("NONE-PERP");
  await expect(alice.account(1)).rejects.toMatchObject({ problem: { code: "forbidden" } });
  await expect(alice.execute({ type: "plaice" } as never)).rejects.toThrow("plaice");
  await expect(alice.submit({ type: "cancel_all" }, { key: "1" })).rejects.toThrow("not a UUID");
  const feed = await alice.subscribe({ type: "book", market: "NONE-PERP" });
  await expect(feed.next()).rejects.toThrow("NONE-PERP");
  expect(client.state.value.type).not.toBe("connecting");
});

test("a gateway of another authority is not trusted", async () => {
  const options = { ...(await optionsFromFolder(FOLDER)), ca: undefined, patienceMs: 3000 };
  await expect(Client.connect(options)).rejects.toThrow("certificate");
});
