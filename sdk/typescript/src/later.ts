/** Tells what this release knows from what a later one adds. The compiler holds each table to the API's types. */

import type { Effect, Update, Verdict } from "./api.js";

function among<T extends { type: string }>(known: Record<T["type"], true>): (value: T) => boolean {
  const types = new Set(Object.keys(known));
  return (value) => types.has(value.type);
}

export const isKnownVerdict = among<Verdict>({
  ack: true,
  outcome: true,
  refused: true,
  in_doubt: true,
  expired: true,
  key_reused: true,
  too_old: true,
});

export const isKnownUpdate = among<Update>({
  header: true,
  block: true,
  book_snapshot: true,
  levels: true,
  trades: true,
  account: true,
  tickers: true,
  fills: true,
  margin: true,
});

export const isKnownEffect = among<Effect>({
  placed: true,
  cancelled: true,
  swept: true,
  registered: true,
  opened: true,
  listed: true,
  done: true,
  rejected: true,
  partly_priced: true,
  quoted: true,
});
