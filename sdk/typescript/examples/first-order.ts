// Places an order and cancels it, on the venue that `tidewater up` runs.

import { Client } from "tidewater-perps";
import { optionsFromFolder, readKey } from "tidewater-perps/node";

const folder = process.env.TIDEWATER_DIR ?? "tidewater-data";
const client = await Client.connect(await optionsFromFolder(folder));
try {
  const alice = await client.login(await readKey(`${folder}/secrets/alice.key`));
  const order = await alice.submit({
    type: "place",
    order: { account: 0, market: "BTC-PERP", side: "buy", size: "0.1", price: "49000" },
  });
  console.log((await order.outcome()).effect);
  console.log((await alice.execute({ type: "cancel", order: order.key })).effect);
} finally {
  client.close();
}
