/** Figures as the screen writes them. */

import Big from "big.js";

import { decimalsOf } from "./decimal";

type Figure = Big | string | null | undefined;

export const UNKNOWN = "–";

function grouped(value: Figure, decimals?: number): string {
  if (value === null || value === undefined) return UNKNOWN;
  const rounded = decimals === undefined ? Big(value) : Big(value).round(decimals);
  const [whole = "", fraction] = rounded.toFixed(decimals).split(".");
  return whole.replace(/\B(?=(\d{3})+$)/g, ",") + (fraction ? `.${fraction}` : "");
}

/** A price or a size with the decimals of its `step`, or without one with all that it has. */
export const amount = (value: Figure, step?: string): string =>
  grouped(value, step === undefined ? undefined : decimalsOf(step));

/** An average lies between ticks, so it gets one more decimal, or ten digits if the tick is unknown. */
export const average = (value: Figure, tick?: string): string =>
  tick ? grouped(value, decimalsOf(tick) + 1) : grouped(value && Big(value).prec(10));

export const money = (value: Figure): string => grouped(value, 2);

/** As a fee or a line of the ledger needs, where a cent is too coarse. */
export const exactMoney = (value: string): string => grouped(value, Math.max(2, decimalsOf(value)));

export const signed = (text: string): string => (/^[^-].*[1-9]|^[1-9]/.test(text) ? `+${text}` : text);

export const percent = (ratio: Big, decimals = 2): string => `${grouped(ratio.times(100), decimals)}%`;

/** The class that colours a gain or a loss. */
export const tone = (value: Figure): string =>
  !value || Big(value).eq(0) ? "" : Big(value).gt(0) ? "buy" : "sell";

const CLOCK = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });
const CALENDAR = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "medium" });

export const time = (ms: number): string => CLOCK.format(ms);

export const dateAndTime = (ms: number): string => CALENDAR.format(ms);

/** With the date, unless that is today's. */
export const recentTime = (ms: number): string =>
  new Date(ms).toDateString() === new Date().toDateString() ? time(ms) : dateAndTime(ms);

/** Turns one of the API's words, such as `post_only`, into "Post only". */
export const words = (name: string): string =>
  name.charAt(0).toUpperCase() + name.slice(1).replaceAll("_", " ");
