// Withdraws and follows the headers until its input ends, and then checks every fate against the balance. Each line
// that it prints is the gateway that it has settled at, for the caller to kill or freeze.

import assert from "node:assert/strict";

import Big from "big.js";
import { Client, Failure, FateUnknown } from "tidewater-perps";
import { optionsFromFolder, readKey } from "tidewater-perps/node";

const [AMOUNT, IN_FLIGHT, SETTLED_AFTER] = ["0.000001", 100, 500];

const [folder = ""] = process.argv.slice(2);
const client = await Client.connect({ ...(await optionsFromFolder(folder)), patienceMs: 60_000 });
const alice = await client.login(await readKey(`${folder}/secrets/alice.key`));
const before = await alice.account(0);
const headers = await alice.subscribe({ type: "headers" }, { from: before.height });
const input = process.stdin.resume();
const named = new Set<string>();
let [withdrawn, namedAt, lastHeight] = [0, 0, Infinity];

async function withdraw(): Promise<void> {
  while (!input.readableEnded) {
    const fate = await (await alice.submit({ type: "withdraw", account: 0, amount: AMOUNT })).fate;
    assert.ok(!(fate instanceof FateUnknown));
    if (!(fate instanceof Failure) && fate.effect.type === "done") withdrawn += 1;
    const state = client.state.value;
    if (state.type === "connected" && !named.has(state.gateway) && withdrawn >= namedAt + SETTLED_AFTER) {
      named.add(state.gateway);
      namedAt = withdrawn;
      console.log(state.gateway);
    }
  }
}

async function follow(): Promise<void> {
  let [expected, parent] = [before.height, ""];
  for await (const { height, update } of headers) {
    assert.deepEqual([height, update.header.parent], [expected++, parent || update.header.parent]);
    parent = update.header.hash;
    if (height >= lastHeight) return;
  }
  assert.fail("the feed ended");
}

const following = follow();
await Promise.all(Array.from({ length: IN_FLIGHT }, withdraw));
const after = await alice.account(0);
assert.equal(after.balance, new Big(AMOUNT).times(-withdrawn).plus(before.balance).toFixed());
lastHeight = after.height;
await following;
client.close();
