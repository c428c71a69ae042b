/**
 * Values that follow the venue. Each says whether it is current. After any interruption its source starts afresh, so
 * nothing that the screen shows is pieced together across a gap.
 */

import { useEffect, useState } from "react";
import type { Reader, UpdateOf } from "tidewater-perps";

import type { Topic } from "./api";

/** However fast updates come, a view is drawn no more often than this. */
const FRAME_MS = 100;
const RETRY_MS = [200, 500, 1000, 2000];
/** A read that takes longer leaves its last answer out of date. */
const SLOW_MS = 2000;
/** However much happens on an account, each of its lists is read no more often than this. */
const REREAD_MS = 250;
/** And when nothing happens, this often. */
export const QUIET_MS = 5000;

export interface Live<T> {
  value: T | undefined;
  /** Why `value` may be out of date, if so. */
  trouble: string | undefined;
}

export interface Sink<T> {
  show: (value: T) => void;
  doubt: (why: string) => void;
  /** The source must end. */
  signal: AbortSignal;
}

/** It runs until its signal, and is started again if it fails. */
export type Source<T> = (sink: Sink<T>) => Promise<void>;

export const describe = (error: unknown): string => (error instanceof Error ? error.message : String(error));

/** For a view that cannot label this value as out of date. */
export const current = <T>(live: Live<T>): T | undefined =>
  live.trouble === undefined ? live.value : undefined;

export function sleep(ms: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const end = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", end);
      resolve();
    };
    const timer = setTimeout(end, signal?.aborted ? 0 : ms);
    signal?.addEventListener("abort", end);
  });
}

async function keepRunning<T>(source: Source<T>, { show, doubt, signal }: Sink<T>): Promise<void> {
  for (let failures = 0; !signal.aborted; await sleep(RETRY_MS[failures++] ?? SLOW_MS, signal)) {
    const run = new AbortController();
    const stop = () => run.abort();
    signal.addEventListener("abort", stop);
    await source({
      show: (value) => {
        if (run.signal.aborted) return;
        failures = 0;
        show(value);
      },
      doubt: (why) => {
        if (!run.signal.aborted) doubt(why);
      },
      signal: run.signal,
    }).then(
      () => doubt("the feed has ended"),
      (error: unknown) => doubt(describe(error)),
    );
    signal.removeEventListener("abort", stop);
    stop();
  }
}

/**
 * `subject` names what is shown, such as a market, and the last subject's value is never shown for the next. A new
 * `source` for the same subject leaves the old value, as out of date, until it has one of its own.
 */
export function useLive<T>(subject: string, source: Source<T> | undefined): Live<T> {
  const [state, setState] = useState<Live<T> & { subject: string; source: Source<T> }>();

  useEffect(() => {
    if (!source) return;
    const controller = new AbortController();
    let [drawnAt, timer]: [number, ReturnType<typeof setTimeout>?] = [-Infinity];
    let [value, trouble]: [T?, string?] = [];
    const draw = () => {
      [drawnAt, timer] = [performance.now(), undefined];
      if (controller.signal.aborted) return;
      setState((old) => ({
        subject,
        source,
        trouble,
        value: value ?? (old?.subject === subject ? old.value : undefined),
      }));
    };
    const change = (newValue?: T, newTrouble?: string) => {
      [value, trouble] = [newValue, newTrouble];
      timer ??= setTimeout(draw, Math.max(0, drawnAt + FRAME_MS - performance.now()));
    };
    void keepRunning(source, { show: change, doubt: (why) => change(value, why), signal: controller.signal });
    return () => controller.abort();
  }, [subject, source]);

  if (state?.subject !== subject) return { value: undefined, trouble: undefined };
  return state.source === source ? state : { value: state.value, trouble: "connecting" };
}

/** Gives each update to `take`, and fails if the feed is interrupted. `begin` runs beside it, with its first block. */
export async function follow<const T extends Topic>(
  reader: Reader,
  topic: T,
  signal: AbortSignal,
  take: (update: UpdateOf<T>) => void,
  begin?: (height: number) => Promise<void>,
): Promise<void> {
  const subscription = await reader.subscribe(topic);
  const close = () => subscription.close();
  if (signal.aborted) return close();
  signal.addEventListener("abort", close);
  subscription.state.subscribe((state) => state === "resuming" && close());
  const read = async () => {
    for await (const { update } of subscription) take(update);
    throw new Error("the feed was interrupted");
  };
  await Promise.all([begin?.(subscription.cursor ?? 0), read()]);
}

async function showAnswer<T>({ show, doubt }: Sink<T>, read: () => Promise<T>): Promise<T> {
  const slow = setTimeout(() => doubt("the venue is slow to answer"), SLOW_MS);
  const answer = await read().finally(() => clearTimeout(slow));
  show(answer);
  return answer;
}

export function polled<T>(everyMs: number, read: () => Promise<T>): Source<T> {
  return async (sink) => {
    for (; !sink.signal.aborted; await sleep(everyMs, sink.signal)) await showAnswer(sink, read);
  };
}

/** Reads again whenever something happens on the account. The list is always the venue's own, and never worked out here. */
export function rereadOnChange<T>(
  reader: Reader,
  account: number,
  read: () => Promise<T>,
  quietMs: (answer: T) => number = () => QUIET_MS,
): Source<T> {
  return (sink) => {
    let wake = new AbortController();
    const keepReading = async () => {
      while (!sink.signal.aborted) {
        wake = new AbortController();
        const answer = await showAnswer(sink, read);
        await Promise.all([sleep(REREAD_MS), sleep(quietMs(answer), wake.signal)]);
      }
    };
    const take = ({ records }: { records: unknown[] }) => records.length > 0 && wake.abort();
    return follow(reader, { type: "account", account }, sink.signal, take, keepReading);
  };
}
