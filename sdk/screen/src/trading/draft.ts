/** Turns what a trader has typed into an order, or names the field that is wrong. */

import Big from "big.js";
import type { MarketSpec, Order, Side, TimeInForce, TriggerKind } from "../venue/api";

export interface Draft {
  kind: "market" | "limit" | "stop";
  side: Side;
  size: string;
  /** A stop may leave it empty, and is then a market order. */
  price: string;
  trigger: string;
  triggerKind: TriggerKind;
  timeInForce: TimeInForce;
  /** In percent. */
  slippage: string;
  reduceOnly: boolean;
}

/** Its message is for the trader. */
export class BadField extends Error {}

/** A comma is refused, since some write a thousand as 1,000 and others one. */
export function readAmount(name: string, typed: string, step: string): string {
  const text = typed.trim();
  if (text === "") throw new BadField(`Enter a ${name}.`);
  if (/^[-−]/.test(text)) throw new BadField(`The ${name} must be above 0.`);
  if (!/^(\d{1,20}\.?\d{0,20}|\.\d{1,20})$/.test(text)) {
    throw new BadField(`The ${name} must be a number, with a point before any decimals and no commas.`);
  }
  const value = Big(text);
  if (value.eq(0)) throw new BadField(`The ${name} must be above 0.`);
  if (!value.mod(step).eq(0)) throw new BadField(`The ${name} must be a multiple of ${step}.`);
  return value.toFixed();
}

/** From a percentage. */
export function readBasisPoints(name: string, typed: string, mayBeZero = false): number {
  if (mayBeZero && /^0+(\.0*)?$/.test(typed.trim())) return 0;
  const percent = Big(readAmount(name, typed, "0.01"));
  if (percent.gt(100)) throw new BadField(`The ${name} must be at most 100%.`);
  return percent.times(100).toNumber();
}

export function readOrder(draft: Draft, spec: MarketSpec, account: number): Order {
  const order: Order = {
    account,
    market: spec.symbol,
    side: draft.side,
    size: "0",
    reduce_only: draft.reduceOnly,
  };
  if (draft.kind === "stop") {
    order.trigger = { kind: draft.triggerKind, price: readAmount("trigger price", draft.trigger, spec.tick) };
  }
  if (draft.kind === "market" || (draft.kind === "stop" && draft.price.trim() === "")) {
    order.time_in_force = "market";
    order.max_slippage_bps = readBasisPoints("slippage", draft.slippage);
  } else {
    order.time_in_force = draft.kind === "limit" ? draft.timeInForce : "good_till_cancelled";
    order.price = readAmount("price", draft.price, spec.tick);
  }
  order.size = readAmount("size", draft.size, spec.lot);
  if (!draft.reduceOnly && Big(order.size).lt(spec.min_size)) {
    throw new BadField(`The size must be at least ${spec.min_size}.`);
  }
  return order;
}

/** Gives the result, or else the mistake that `read` found. */
export function tryReading<T>(read: () => T): T | BadField {
  try {
    return read();
  } catch (error) {
    if (error instanceof BadField) return error;
    throw error;
  }
}
