// The TypeScript SDK's rows of `cargo bench --bench clients`, which prepares the venue and runs this. Each line is a
// name, a number and its unit, separated by tabs.

import { type api, Client, Failure } from "tidewater-perps";
import { optionsFromFolder, readKey } from "tidewater-perps/node";

const CANCELS = 1_000_000;
const MARK = 50_000;

const [folder = "", firstBlock, lastBlock] = process.argv.slice(2);
const client = await Client.connect(await optionsFromFolder(folder));
const alice = await client.login(await readKey(`${folder}/secrets/alice.key`));

async function latency(
  name: string,
  repeats: number,
  work: (round: number) => Promise<unknown>,
): Promise<void> {
  const timesMs = [];
  for (let round = 0; round < repeats; round++) {
    const began = performance.now();
    await work(round);
    timesMs.push(performance.now() - began);
  }
  console.log([name, timesMs.sort((one, other) => one - other)[repeats >> 1], "ms"].join("\t"));
}

function* cancels(batch: number): Generator<api.Action> {
  const name = () => ({ sender: alice.id, key: client.freshKey() });
  for (let made = 0; made < CANCELS; made += batch) {
    yield batch === 1
      ? { type: "cancel", order: client.freshKey() }
      : { type: "cancel_many", orders: Array.from({ length: batch }, name) };
  }
}

await latency("one cancel", 200, () => alice.execute({ type: "cancel", order: client.freshKey() }));
const bob = await client.login(await readKey(`${folder}/secrets/bob.key`));
for (const length of [1, 32]) {
  await latency(`a mass quote of ${2 * length} orders`, 200, async (round) => {
    const side = (way: number) =>
      Array.from({ length }, (_, slot) => ({
        price: String(MARK + way * (600 + slot + (round % 2) * 100)),
        size: "0.001",
      }));
    const { effect } = await bob.execute({
      type: "quote",
      ladder: { account: 1, market: "BTC-PERP", bids: side(-1), asks: side(1) },
    });
    if (effect.type !== "quoted") throw new Error(JSON.stringify(effect));
  });
}
for (const batch of [1, 200]) {
  const began = performance.now();
  const failure = (await alice.executeAll(cancels(batch))).find((it) => it instanceof Failure);
  if (failure) throw failure;
  const perS = (CANCELS * 1000) / (performance.now() - began);
  console.log([`a million cancels, ${batch} to a message`, perS, "/s"].join("\t"));
}
await latency("book, 1 level", 500, () => alice.book("BTC-PERP", 1));
await latency("book, 1,000 levels", 100, () => alice.book("BTC-PERP", 500));
await latency("150 markets", 100, () => alice.markets());
await latency("20,000 open orders", 5, () => alice.openOrders(0));
await latency("feed of 20,000 orders", 5, async () => {
  for await (const { height } of await alice.subscribe(
    { type: "account", account: 0 },
    { from: Number(firstBlock) },
  )) {
    if (height >= Number(lastBlock)) break;
  }
});
client.close();
