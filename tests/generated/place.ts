// Bob takes alice's ask, and then bids and cancels, with nothing but the generated types.

import assert from "node:assert/strict";
import { createHash, createPrivateKey, createPublicKey, sign } from "node:crypto";
import { readFileSync } from "node:fs";
import createClient from "openapi-fetch";
import { risingKeys } from "./keys.js";
import type { components, paths } from "./venue.js";

const [gateway, folder] = process.argv.slice(2);
const venue = createClient<paths>({ baseUrl: `https://${gateway}` });
const seed = readFileSync(`${folder}/secrets/bob.key`, "utf8").trim();
const pkcs8 = Buffer.from(`302e020100300506032b657004220420${seed}`, "hex");
const secret = createPrivateKey({ key: pkcs8, format: "der", type: "pkcs8" });

const { challenge, time_ms } = (await venue.POST("/v1/challenge")).data!;
const host = createHash("sha256").update(`host:${gateway.split(":")[0]}`).digest();
const message = Buffer.concat([Buffer.from("tidewater login v1"), Buffer.from(challenge, "hex"), host]);
const public_key = createPublicKey(secret).export({ format: "der", type: "spki" }).subarray(-32).toString("hex");
const signature = sign(null, message, secret).toString("hex");
const { token } = (await venue.POST("/v1/login", { body: { public_key, challenge, signature } })).data!;

const nextKey = risingKeys(time_ms);
const send = (action: components["schemas"]["Action"], key = nextKey()) =>
  venue.POST("/v1/actions", { headers: { authorization: `Bearer ${token}` }, body: { key, action } });
const bid = (size: string, price: string) =>
  ({ type: "place", order: { account: 1, market: "BTC-PERP", side: "buy", size, price } }) as const;

const { data } = await send(bid("0.003", "50010"));
assert(data?.type === "outcome" && data.outcome.effect.type === "placed", JSON.stringify(data));
assert.deepEqual([data.outcome.effect.filled, data.outcome.details?.average_price], ["0.003", "50005"]);

// A cancel-all stops the orders that it overtakes, since their keys are smaller.
// Their connections are opened first, since on a busy machine that can take as long as a key lives.
await Promise.all(Array.from({ length: 20 }, () => venue.POST("/v1/challenge")));
const overtaken = Array.from({ length: 20 }, nextKey);
await send({ type: "cancel_all" });
for (const { data, error } of await Promise.all(overtaken.map(key => send(bid("0.001", "49000"), key)))) {
  assert(data?.type === "outcome" && data.outcome.effect.type === "rejected", JSON.stringify(data ?? error));
  assert.equal(data.outcome.effect.reason, "cancelled_first");
}
