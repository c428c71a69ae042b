/** What the client needs to know of an action. */

import type { Action, ActionAmend, ActionPlace, ActionReplace, Class, Key, OrderName } from "./api.js";
import { canonical } from "./clock.js";
import { isZero } from "./decimal.js";
import { toJson } from "./json.js";

export type Placement = ActionPlace | ActionReplace | ActionAmend;

const NEVER_RESTS = ["immediate_or_cancel", "ioc", "fill_or_kill", "fok", "market"];

export const isPlacement = (action: Action): action is Placement =>
  action.type === "place" || action.type === "replace" || action.type === "amend";

const isObject = (value: unknown): value is Record<string, unknown> =>
  typeof value === "object" && value !== null;
const isList = (value: unknown): boolean => Array.isArray(value) && value.every(isObject);

/** Throws unless it has the parts that the client reads. The gateway judges the rest. */
export function checkShape(action: unknown): void {
  if (!isObject(action)) throw new TypeError('an action is an object such as { type: "cancel_all" }');
  const { type, order, orders, ladder, prices } = action;
  const need = (isThere: boolean, what: string): void => {
    if (!isThere) throw new TypeError(`a \`${String(type)}\` needs ${what}`);
  };
  if (isPlacement(action as Action)) need(isObject(order), "an object as its `order`");
  else if (type === "cancel_many") need(isList(orders), "`orders`, a list of { sender, key }");
  else if (type === "prices") need(isObject(prices), "an object as its `prices`");
  else if (type === "quote") {
    need(
      isObject(ladder) && isList(ladder.bids) && isList(ladder.asks),
      "a `ladder` with lists of `bids` and `asks`",
    );
  }
}

/** The gateway takes other spellings than the types do. */
const timeInForce = ({ order }: Placement): string =>
  order.time_in_force?.toLowerCase().replaceAll("-", "_") ?? "";

/** The budget that an action draws on. The oracle's and the operator's draw on none. */
export function trafficClass(action: Action): Class | undefined {
  switch (action.type) {
    case "cancel":
    case "cancel_many":
    case "cancel_label":
    case "fence_label":
      return "cancel";
    case "quote":
      return [action.ladder.bids, action.ladder.asks].some((side) => side.some((it) => !isZero(it.size)))
        ? "make"
        : "cancel";
    case "place":
    case "replace":
    case "amend":
      return !action.order.trigger && ["post_only", "alo"].includes(timeInForce(action)) ? "make" : "take";
    case "revoke":
    case "retire_key":
    case "cancel_all":
    case "dead_man":
    case "protect":
    case "set_signer":
      return "exit";
    case "set_leverage":
    case "move_margin":
    case "grant":
    case "lift_breach":
    case "close_positions":
    case "grant_supervisor":
    case "prevent_self_trades":
    case "mint_agent":
    case "withdraw":
    case "add_account":
    case "transfer":
      return "take";
    default:
      return undefined;
  }
}

/** Such a message waits for room however long that takes, and gets a new key if its own has grown old. */
export function isNeverTooLate(action: Action): boolean {
  const kind = trafficClass(action);
  if (kind === undefined) return action.type !== "prices";
  return kind === "cancel" || ["cancel_all", "revoke", "retire_key"].includes(action.type);
}

/** Whether it may leave something that a dead-man switch removes. */
export function mayRest(action: Action): boolean {
  if (!isPlacement(action)) return trafficClass(action) === "make";
  return action.order.trigger ? !action.order.reduce_only : !NEVER_RESTS.includes(timeInForce(action));
}

const spelt = (key: Key): Key => canonical(key) ?? key;

export const replaced = (action: Action): Key | undefined =>
  action.type === "replace" || action.type === "amend" ? spelt(action.old) : undefined;

/** The orders that the sender's `action` cancels by name. An owner may name its agent's. */
export function cancelled(sender: number, action: Action): OrderName[] {
  if (action.type === "cancel_many") return action.orders.map((it) => ({ ...it, key: spelt(it.key) }));
  return action.type === "cancel" ? [{ sender, key: spelt(action.order) }] : [];
}

/** The sender's own orders that are gone once `action` has run. */
export function removed(sender: number, action: Action): Key[] | "all" {
  if (action.type === "cancel_all")
    return (action.account ?? action.market ?? action.agent ?? null) === null ? "all" : [];
  const old = action.type === "cancel" ? spelt(action.order) : replaced(action);
  return old
    ? [old]
    : cancelled(sender, action)
        .filter((it) => it.sender === sender)
        .map((it) => it.key);
}

/** As it would be sent, so that no later change to `action` counts. */
export const snapshot = <A extends Action>(action: A): A => JSON.parse(toJson(action)) as A;
