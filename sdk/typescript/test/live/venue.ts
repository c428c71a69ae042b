/** These tests need a still venue, whose folder is `$TIDEWATER_DIR`. */

import { onTestFinished } from "vitest";

import { type api, Client, type Sender, type Signer, SigningKey } from "../../src/index.js";
import { optionsFromFolder, readKey } from "../../src/node.js";

export const FOLDER = process.env.TIDEWATER_DIR ?? "tidewater-data";

export async function connect(): Promise<Client> {
  const client = await Client.connect({ ...(await optionsFromFolder(FOLDER)), patienceMs: 60_000 });
  onTestFinished(() => client.close());
  return client;
}

export const logIn = async (client: Client, name: string): Promise<Sender> =>
  client.login(await readKey(`${FOLDER}/secrets/${name}.key`));

/** Sends a message whose effect must be of that type. */
export async function run<T extends api.Effect["type"]>(
  sender: Sender,
  action: api.Action,
  type: T,
): Promise<Extract<api.Effect, { type: T }>> {
  const { effect } = await sender.execute(action);
  if (effect.type !== type) throw new Error(`${action.type} gave ${JSON.stringify(effect)}`);
  return effect as Extract<api.Effect, { type: T }>;
}

export async function newTrader(client: Client, given?: Signer): Promise<[Sender, number]> {
  const [operator, key] = [await logIn(client, "operator"), given ?? (await SigningKey.generate())];
  const { sender } = await run(
    operator,
    { type: "onboard", public_key: key.publicKey, weight: 1 },
    "registered",
  );
  const { account } = await run(
    operator,
    { type: "open_account", owner: sender, deposit: "1000000" },
    "opened",
  );
  return [await client.login(key), account];
}

/** A market of the test's own, whose mark is 100. */
export async function newMarket(client: Client): Promise<string> {
  const symbol = `T${crypto.randomUUID().slice(0, 8).toUpperCase()}`;
  const units = { tick: "0.1", lot: "0.01", min_size: "0.01", first_price: "100" };
  const spec = { symbol, ...units, band_bps: 1000, max_leverage: 20, maker_fee_ppm: 0, taker_fee_ppm: 0 };
  await run(await logIn(client, "operator"), { type: "list_market", spec }, "listed");
  await run(await logIn(client, "oracle"), { type: "prices", prices: { [symbol]: "100" } }, "done");
  return symbol;
}
