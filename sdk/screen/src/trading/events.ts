/** What the venue did to an account while the trader only watched, in words. */

import type { api } from "tidewater-perps";

import { amount, money, words } from "./format";
import { nameOrder, type Report, reportOutcome } from "./reports";

export interface Event {
  title: string;
  report: Report;
}

/** The trader asked for these, and has been told already. */
const ASKED_FOR = ["replaced", "cancel_all", "cancelled"];

function eventOf(record: api.Record, account: number, sender: number): Event | undefined {
  if (record.type === "fill") {
    const { market, price, size, taker_side, maker, taker } = record.fill;
    const deal = (isBuy: boolean) => `${isBuy ? "Bought" : "Sold"} ${amount(size)} at ${amount(price)}.`;
    if (maker?.account === account && maker.order?.sender === sender) {
      return {
        title: `Your order in ${market} filled`,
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
  if (record.type === "fired" && record.name.sender === sender && !record.waits_again) {
    return {
      title: `Fired: ${nameOrder(record.order)}`,
      report: reportOutcome({ height: 0, effect: record.effect }),
    };
  }
  if (record.type === "removed" && record.order.sender === sender && !ASKED_FOR.includes(record.cause.type)) {
    const text = `Cause: ${words(record.cause.type).toLowerCase()}.`;
    return { title: `The venue removed your order in ${record.market}`, report: { tone: "bad", text } };
  }
  return undefined;
}

/** Of this browser's orders, and of the account's positions. Its agents' orders may be thousands a second. */
export function eventsOf(records: api.Record[], account: number, sender: number): Event[] {
  const events: Event[] = [];
  for (const event of records.flatMap((it) => eventOf(it, account, sender) ?? [])) {
    const last = events.at(-1);
    if (last?.title !== event.title) events.push(event);
    else if (last.report.text.length < 60)
      last.report = { ...last.report, text: `${last.report.text} ${event.report.text}` };
    else if (!last.report.text.endsWith("…")) last.report = { ...last.report, text: `${last.report.text} …` };
  }
  return events;
}
