/** What `package.test.ts` runs in a browser. */

import { Client, mintAgent, SigningKey } from "tidewater-perps";

const [ACCOUNT, PRICE] = [1, "48765"];

const done = <T>(request: IDBRequest<T>): Promise<T> =>
  new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));

async function keys(): Promise<IDBObjectStore> {
  const opening = indexedDB.open("test");
  opening.onupgradeneeded = () => opening.result.createObjectStore("keys");
  return (await done(opening)).transaction("keys", "readwrite").objectStore("keys");
}

export async function authorise(gateways: string[], secret: string): Promise<void> {
  const [client, key] = [await Client.connect({ gateways }), await SigningKey.generate()];
  await done((await keys()).put(key.pair, "agent"));
  const owner = await client.login(await SigningKey.fromSeed(secret));
  await owner.execute(await mintAgent(key, owner.id));
  await owner.execute({ type: "grant", account: ACCOUNT, agent: (await client.login(key)).id });
  // A grant counts from the next block.
  await owner.account(ACCOUNT);
  client.close();
}

export async function trade(gateways: string[]): Promise<object> {
  const key = await SigningKey.fromPair((await done((await keys()).get("agent"))) as CryptoKeyPair);
  const client = await Client.connect({ gateways });
  const agent = await client.login(key);
  const book = await client.public.subscribe({ type: "book", market: "BTC-PERP" });
  await book.next();
  const order = await agent.submit({
    type: "place",
    order: { account: ACCOUNT, market: "BTC-PERP", side: "buy", size: "0.002", price: PRICE },
  });
  const states: string[] = [];
  order.state.subscribe(({ type }) => (type === "sending" || type === "ran") && states.push(type));
  const placed = (await order.outcome()).effect;
  let shown: unknown[] = [];
  for await (const { update } of book) {
    if (update.type === "levels") shown = update.levels.filter((it) => it.price === PRICE);
    if (shown.length > 0) break;
  }
  const cancelled = (await agent.execute({ type: "cancel", order: order.key })).effect;
  client.close();
  return { canExport: key.pair.privateKey.extractable, states, placed, shown, cancelled };
}
