// Bob takes alice's ask, with nothing but the generated types.

import assert from "node:assert/strict";
import { createHash, createPrivateKey, createPublicKey, randomUUID, sign } from "node:crypto";
import { readFileSync } from "node:fs";
import createClient from "openapi-fetch";
import type { paths } from "./venue.js";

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

const time = time_ms.toString(16).padStart(12, "0");
const { data } = await venue.POST("/v1/actions", {
  headers: { authorization: `Bearer ${token}` },
  body: {
    key: `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`,
    action: { type: "place", order: { account: 1, market: "BTC-PERP", side: "buy", size: "0.003", price: "50010" } },
  },
});
assert(data?.type === "outcome" && data.outcome.effect.type === "placed", JSON.stringify(data));
assert.deepEqual([data.outcome.effect.filled, data.outcome.details?.average_price], ["0.003", "50005"]);
