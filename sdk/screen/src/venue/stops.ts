/** Changes to stops. A stop can fire at any moment, so each begins with a fresh read. */

import Big from "big.js";
import type { api } from "tidewater-perps";

import { positionIn } from "../trading/estimate";
import { amount } from "../trading/format";
import { nameOrder, type Report } from "../trading/reports";
import type { Desk } from "./account";
import type { Order, TriggerKind, WaitingStop } from "./api";
import { send } from "./messages";

/** Those that close the whole of a position. */
export function protecting(
  stops: WaitingStop[],
  market: string,
  kind: TriggerKind | undefined,
): WaitingStop[] {
  return stops.filter(
    ({ order }) => order.market === market && order.trigger?.whole_position && order.trigger.kind === kind,
  );
}

const isSame = (one: api.OrderName, other: api.OrderName): boolean =>
  one.sender === other.sender && one.key === other.key;

/**
 * Makes `order` the position's only stop of its kind, in the place of this browser's and those that the trader was `shown`. They
 * end only once it stands, so the position is never without one.
 */
export async function protect(desk: Desk, order: Order, shown: WaitingStop[]): Promise<Report> {
  const present = protecting(await desk.trader.stops(desk.account), order.market, order.trigger?.kind);
  const isOwn = (it: WaitingStop) => it.name.sender === desk.trader.id;
  const old = present.find(isOwn);
  const action = old
    ? ({ type: "replace", old: old.name.key, order } as const)
    : ({ type: "place", order } as const);
  const placed = await send(desk, nameOrder(order), action);
  const others = present.filter(
    (it) => it !== old && (isOwn(it) || shown.some(({ name }) => isSame(name, it.name))),
  );
  if (placed.tone !== "good" || others.length === 0) return placed;
  const orders = others.map((it) => it.name);
  return send(
    desk,
    `Cancel the old stop in ${order.market}`,
    { type: "cancel_many", orders },
    desk.supervisor,
  );
}

/** Changes a stop of this browser's, which was `old` when the trader saw it. A replacement would forget what it has filled. */
export async function amendStop(desk: Desk, key: string, old: Order, order: Order): Promise<Report> {
  const name = { sender: desk.trader.id, key };
  const now = (await desk.trader.stops(desk.account)).find((it) => isSame(it.name, name));
  if (now?.order.size !== old.size) {
    throw new Error("This stop has fired or ended since you opened this form, so nothing was changed.");
  }
  const title = `Amend to: ${nameOrder(order)}`;
  if (await closesAll(desk, order)) return send(desk, title, { type: "replace", old: key, order });

  const cancelled = await send(desk, `Cancel to amend: ${nameOrder(old)}`, { type: "cancel", order: key });
  if (cancelled.effect?.type !== "cancelled") return cancelled;
  const filled = Big(old.size).minus(cancelled.effect.size);
  if (filled.gt(0)) {
    throw new Error(
      `The stop had just fired and filled ${amount(filled)}. Its rest is cancelled, and nothing was placed.`,
    );
  }
  const placed = await send(desk, title, { type: "place", order });
  if (placed.tone === "bad" && old.reduce_only) {
    await send(desk, `Put back: ${nameOrder(old)}`, {
      type: "place",
      order: { ...old, deadline_ms: undefined },
    });
  }
  return placed;
}

/** Such a stop cannot trade too much, whatever its predecessor has filled. */
async function closesAll({ trader, account }: Desk, order: Order): Promise<boolean> {
  if (!order.reduce_only || order.trigger?.whole_position) return Boolean(order.reduce_only);
  const held = positionIn(await trader.margin(account), order.market)?.size ?? 0;
  return Big(held).abs().lte(order.size);
}
