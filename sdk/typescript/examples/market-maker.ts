// Quotes both sides of one market around its mark, leaning against its position.
//
//     npx tsx market-maker.ts --as alice --account 0 --market BTC-PERP
//
// It prints a line for each fill, and stops at Ctrl-C. If it dies instead, the venue cancels its quotes.

import { setTimeout } from "node:timers/promises";
import { parseArgs } from "node:util";

import Big from "big.js";
import { Client, Failure, Unreachable } from "tidewater-perps";
import { optionsFromFolder, readKey } from "tidewater-perps/node";

const HALF_SPREAD_TICKS = 5;
const QUOTE_EVERY_MS = 100;

const { values } = parseArgs({
  options: {
    dir: { type: "string", default: process.env.TIDEWATER_DIR ?? "tidewater-data" },
    as: { type: "string", default: "alice" },
    account: { type: "string", default: "0" },
    market: { type: "string", default: "BTC-PERP" },
  },
});
const [account, market] = [Number(values.account), values.market.toUpperCase()];
const stop = new AbortController();
process.once("SIGINT", () => stop.abort());

// A maker wants the nearest gateways, which here are the first two.
const client = await Client.connect({ ...(await optionsFromFolder(values.dir)), preferred: 2 });
const maker = await client.login(await readKey(`${values.dir}/secrets/${values.as}.key`));
const spec = (await maker.markets()).get(market)?.spec;
if (!spec) throw new Error(`there is no market ${market}`);
const { positions, height } = await maker.account(account);
let position = new Big(positions.find((it) => it.market === market)?.size ?? 0);

async function followFills(): Promise<void> {
  // The feed takes up where the query left off, so every fill is counted once.
  for await (const { update } of await maker.subscribe({ type: "fills", account }, { from: height + 1 })) {
    for (const fill of update.fills.filter((it) => it.market === market)) {
      position = fill.side === "buy" ? position.plus(fill.size) : position.minus(fill.size);
      console.log(`filled ${fill.size} at ${fill.price}: position ${position.toFixed()}`);
    }
  }
}

async function quote(tick: string, size: string): Promise<void> {
  const lean = Math.max(
    -HALF_SPREAD_TICKS,
    Math.min(HALF_SPREAD_TICKS, position.div(size).round().toNumber()),
  );
  for (const { mark } of (await maker.query({ type: "tickers", market })).tickers) {
    const at = (ticks: number) => [
      {
        price: new Big(tick)
          .times(ticks - lean)
          .plus(mark)
          .toFixed(),
        size,
      },
    ];
    await maker.execute({
      type: "quote",
      ladder: { account, market, bids: at(-HALF_SPREAD_TICKS), asks: at(HALF_SPREAD_TICKS) },
    });
  }
}

const following = followFills();
await maker.cancelOnDisconnect(15_000);
while (!stop.signal.aborted) {
  await quote(spec.tick, spec.min_size).catch((error: unknown) => {
    // An outage costs rounds, and no more.
    if (!(error instanceof Failure || error instanceof Unreachable)) throw error;
  });
  await setTimeout(QUOTE_EVERY_MS);
}
// If the cancel-all fails, this throws, and the switch stays armed.
await maker.execute({ type: "cancel_all", market });
await maker.keepOnDisconnect();
client.close();
await following;
