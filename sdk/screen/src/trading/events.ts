/** What the venue did to an account while the trader only watched, in words. */

import Big from "big.js";
import type { api } from "tidewater-perps";

import { ZERO } from "./decimal";
import { amount, money, words } from "./format";
import { nameOrder, type Report, reportOutcome } from "./reports";

export interface Event {
  title: string;
  report: Report;
}

/** The trader asked for these, and has been told already. */
const ASKED_FOR = ["replaced", "cancel_all", "cancelled"];

/** The price in the record is only its limit, so what it traded at is worked out from the `earlier` records of its block. */
function firing(
  { name, order, effect, waits_again }: api.RecordFired,
  earlier: api.Record[],
): Event | undefined {
  const hasFilled = effect.type === "placed" && Big(effect.filled).gt(0);
  if (waits_again && !hasFilled) return undefined;
  let [size, value] = [ZERO, ZERO];
  for (const it of earlier) {
    if (
      it.type !== "fill" ||
      it.fill.taker?.order?.sender !== name.sender ||
      it.fill.taker.order.key !== name.key
    )
      continue;
    [size, value] = [size.plus(it.fill.size), value.plus(Big(it.fill.size).times(it.fill.price))];
  }
  const details = size.gt(0) ? { average_price: value.div(size).toFixed() } : undefined;
  const report = reportOutcome({ height: 0, effect, details });
  const isResting = effect.type === "placed" && Big(effect.resting).gt(0);
  return {
    title: `Fired: ${nameOrder(order, isResting)}`,
    report: waits_again
      ? { tone: "bad", text: `${report.text} The rest did not fill, and is tried again.` }
      : report,
  };
}

function eventOf(
  record: api.Record,
  earlier: () => api.Record[],
  account: number,
  sender: number,
): Event | undefined {
  if (record.type === "fill") {
    const { market, price, size, taker_side, maker, taker } = record.fill;
    const deal = (isBuy: boolean) => `${isBuy ? "Bought" : "Sold"} ${amount(size)} at ${amount(price)}.`;
    if (maker?.account === account && maker.order?.sender === sender) {
      return {
        title: `Your order in ${market} traded`,
        report: { tone: "good", text: deal(taker_side === "sell") },
      };
    }
    const forced = [taker, maker].find((it) => it?.account === account && !it.order);
    const text = deal((forced === taker) === (taker_side === "buy"));
    return forced
      ? { title: `The venue closed a position in ${market}`, report: { tone: "bad", text } }
      : undefined;
  }
  if (record.type === "breach") {
    const { agent, loss, on_breach } = record.breach;
    const then = on_breach === "close" ? "The venue closes its positions." : "Its positions stay open.";
    const text = `The account lost ${money(loss)}. ${then}`;
    return { title: `Agent ${agent} reached its loss limit`, report: { tone: "bad", text } };
  }
  if (record.type === "fired" && record.name.sender === sender) return firing(record, earlier());
  if (record.type === "removed" && record.order.sender === sender && !ASKED_FOR.includes(record.cause.type)) {
    if (record.cause.type === "reduce_only") {
      const text = "The position no longer needs all of it.";
      return {
        title: `Your reduce-only order in ${record.market} was cut or ended`,
        report: { tone: "good", text },
      };
    }
    const text = `Cause: ${words(record.cause.type).toLowerCase()}.`;
    return { title: `The venue removed your order in ${record.market}`, report: { tone: "bad", text } };
  }
  return undefined;
}

/** Those that say the same become one, which says how many they were. */
function counted(events: Event[]): Event[] {
  const counts = new Map<string, [Event, number]>();
  for (const event of events) {
    const said = `${event.title} ${event.report.text}`;
    counts.set(said, [event, (counts.get(said)?.[1] ?? 0) + 1]);
  }
  return [...counts.values()].map(([{ title, report }, count]) => ({
    title,
    report: count > 1 ? { ...report, text: `${report.text.slice(0, -1)} (${count} times).` } : report,
  }));
}

/** Of this browser's orders, and of the account's positions. Its agents' orders may be thousands a second. */
export function eventsOf(records: api.Record[], account: number, sender: number): Event[] {
  const events: Event[] = [];
  const each = records.flatMap((it, at) => eventOf(it, () => records.slice(0, at), account, sender) ?? []);
  for (const event of counted(each)) {
    const last = events.at(-1);
    if (last?.title !== event.title) events.push(event);
    else if (last.report.text.length < 60)
      last.report = { ...last.report, text: `${last.report.text} ${event.report.text}` };
    else if (!last.report.text.endsWith("…")) last.report = { ...last.report, text: `${last.report.text} …` };
  }
  return events;
}
