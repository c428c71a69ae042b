import { expect, test } from "vitest";

import { type api, mintAgent, SigningKey } from "../../src/index.js";
import { connect, logIn, newMarket, newTrader, run } from "./venue.js";

test("a budget is read, breached, lifted and revoked", async () => {
  const client = await connect();
  const [[owner, account], [maker, theirs], market, key] = await Promise.all([
    newTrader(client),
    newTrader(client),
    newMarket(client),
    SigningKey.generate(),
  ]);
  await run(owner, await mintAgent(key, owner.id), "registered");
  const trader = await client.login(key);
  const agent = trader.id;
  const order = (account: number, side: api.Side, size: string, price: string): api.Action => ({
    type: "place",
    order: { account, market, side, size, price },
  });
  const quote = async (side: api.Side, price: string) => {
    await run(maker, { type: "cancel_all" }, "swept");
    await run(maker, order(theirs, side, "100", price), "placed");
  };
  const buy = async (size: string, price: string) => {
    await quote("sell", price);
    return (await trader.execute(order(account, "buy", size, price))).effect;
  };
  const recordAfter = async (cause: () => Promise<unknown>, type: api.Record["type"]) => {
    const feed = await owner.subscribe({ type: "account", account });
    await cause();
    for await (const { update } of feed) for (const it of update.records) if (it.type === type) return it;
    return undefined;
  };

  const budget = { max_total_value: "2000", max_loss: "10", on_breach: "freeze" } as const;
  await run(owner, { type: "grant", account, agent, budget }, "done");
  expect(await buy("10", "100")).toMatchObject({ filled: "10" });
  expect(await buy("11", "100")).toMatchObject({ reason: "total_value" });
  const grants = await owner.grants(account);
  expect(grants).toMatchObject([{ agent, budget, total_value: "1000", loss: "0", breach: null }]);
  expect(await trader.ownGrants()).toEqual(grants);

  const oracle = await logIn(client, "oracle");
  const fall = () => run(oracle, { type: "prices", prices: { [market]: "99" } }, "done");
  expect(await recordAfter(fall, "breach")).toMatchObject({ breach: { agent, loss: "10" } });
  expect(await buy("1", "99")).toMatchObject({ reason: "loss_limit" });
  await run(owner, { type: "lift_breach", account, agent }, "done");
  expect(await buy("1", "99")).toMatchObject({ filled: "1" });

  await quote("buy", "99");
  const dismiss = () => run(owner, { type: "revoke", account, agent, close: {} }, "swept");
  expect(await recordAfter(dismiss, "closed")).toMatchObject({ agent, market, filled: "11", left: "0" });
  expect(await trader.ownGrants()).toEqual([]);
  for (const it of (await trader.usage()).classes) expect(it.left_per_s).toBeGreaterThan(0);
});
