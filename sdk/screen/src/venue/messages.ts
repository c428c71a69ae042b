/** All that this tab has sent, and what became of it. One whose fate is unknown is looked up, also after a reload. */

import { useSyncExternalStore } from "react";
import { type api, QueryFailed, type Sender } from "tidewater-perps";

import { type Event, eventsOf } from "../trading/events";
import { type Report, reportFate, reportState, UNKNOWN_FATE } from "../trading/reports";
import type { Desk } from "./account";
import type { Action } from "./api";
import { describe, type Source } from "./live";
import { recall, remember } from "./storage";

const STORED = "messages in doubt";
const KEPT = 100;

export interface Message {
  id: string;
  account: number;
  sender: number;
  /** What was asked, in words. */
  title: string;
  action?: Action;
  key?: string;
  sentMs: number;
  changedMs: number;
  report: Report;
  /** The client that sent it is still at work on it. */
  isSending: boolean;
}

const stored = JSON.parse(recall("sessionStorage", STORED) ?? "[]") as Message[];
let messages = stored.map((it): Message => ({ ...it, report: UNKNOWN_FATE, isSending: false }));
const listeners = new Set<() => void>();

export const isOpen = ({ report }: Message): boolean => report.tone === "waiting" || report.tone === "doubt";

function publish(next: Message[]): void {
  messages = next.filter((it, place) => place < KEPT || isOpen(it));
  remember("sessionStorage", STORED, JSON.stringify(messages.filter((it) => it.key && isOpen(it))));
  listeners.forEach((listener) => listener());
}

function change(id: string, changes: Partial<Message>): void {
  publish(messages.map((it) => (it.id === id ? { ...it, ...changes, changedMs: Date.now() } : it)));
}

function subscribe(listener: () => void): () => void {
  listeners.add(listener);
  return () => listeners.delete(listener);
}

/** Newest first. */
export const useMessages = (): Message[] => useSyncExternalStore(subscribe, () => messages);

export const isSending = (): boolean => messages.some((it) => it.isSending);

/** Sends the action under one key, however often it has to be tried. The answer is its last report. */
export async function send(desk: Desk, title: string, action: Action, by = desk.trader): Promise<Report> {
  const [id, sentMs] = [crypto.randomUUID(), Date.now()];
  let report = reportState({ type: "sending" });
  const message = {
    id,
    account: desk.account,
    sender: by.id,
    title,
    action,
    sentMs,
    changedMs: sentMs,
    report,
  };
  publish([{ ...message, isSending: true }, ...messages]);
  try {
    // A throttled cancel is still wanted later. Whether an order is, the trader must decide.
    const pending = await by.submit(action, { retryThrottled: action.type.startsWith("cancel") });
    const stop = pending.state.subscribe((state) =>
      change(id, { key: pending.key, report: reportState(state) }),
    );
    await pending.fate;
    stop();
    report = reportState(pending.state.value, action);
  } catch (error) {
    report = { tone: "bad", text: `Not sent: ${describe(error)}.` };
  }
  change(id, { report, isSending: false });
  return report;
}

/** The first block whose events have not been told. It outlasts the page's connections, so that a break skips none. */
export interface Cursor {
  next?: number;
}

const GAP: Event = {
  title: "Messages may be missing",
  report: {
    tone: "bad",
    text: "The venue cannot say what happened while this page was away. Look under Fills.",
  },
};

/** Adds what the venue does unasked, such as a liquidation. */
export function events({ account, trader }: Desk, cursor: Cursor): Source<never> {
  const tell = (event: Event) => {
    const times = { sentMs: Date.now(), changedMs: Date.now() };
    publish([
      { account, sender: trader.id, ...times, ...event, isSending: false, id: crypto.randomUUID() },
      ...messages,
    ]);
  };
  return async ({ signal }) => {
    try {
      const subscription = await trader.subscribe({ type: "account", account }, { from: cursor.next });
      cursor.next ??= subscription.cursor;
      if (signal.aborted) return subscription.close();
      signal.addEventListener("abort", () => subscription.close());
      for await (const { height, update } of subscription) {
        cursor.next = height + 1;
        eventsOf(update.records, account, trader.id).forEach(tell);
      }
    } catch (error) {
      if (error instanceof QueryFailed && ["too_old", "epoch_ended"].includes(error.problem.code)) {
        cursor.next = undefined;
        tell(GAP);
      }
      throw error;
    }
  };
}

const FORGOTTEN: api.Fate = { type: "too_old" };

function ifEpochEnded(error: unknown): api.Fate {
  if (error instanceof QueryFailed && error.problem.code === "epoch_ended") return FORGOTTEN;
  throw error;
}

const doubtsOf = (account: number): Message[] =>
  messages.filter((it) => it.account === account && isOpen(it) && !it.isSending);

async function findOut(asker: Sender, key: string): Promise<api.Fate> {
  const fate = await asker.fate(key).catch(ifEpochEnded);
  if (fate.type !== "ran" || fate.outcome.effect.type === "done") return fate;
  // The outcome stands without its figures.
  return { ...fate, outcome: { ...fate.outcome, details: await asker.details(key).catch(() => undefined) } };
}

export async function lookUpDoubts({ account, trader, supervisor }: Desk): Promise<void> {
  for (const { id, key, sender, action } of doubtsOf(account)) {
    const asker = [trader, supervisor].find((it) => it.id === sender);
    // Only the key that sent a message can ask for its fate, and only in the same epoch.
    const report = reportFate(asker && key ? await findOut(asker, key) : FORGOTTEN, action);
    if (report) change(id, { report });
  }
}

/** The venue no longer takes the keys that could ask. */
export function giveUpDoubts(account: number): void {
  for (const { id } of doubtsOf(account)) change(id, { report: reportFate(FORGOTTEN) });
}
