/** A grant as a form, as a command, and in words. */

import type { api } from "tidewater-perps";

import type { FullGrant, Market } from "../venue/api";
import { BadField, readAmount, readBasisPoints } from "./draft";
import { amount, dateAndTime } from "./format";

const MICRO = "0.000001";
const NAMED_MARKETS = 4;

/** What the owner has typed. An empty limit is none. */
export interface GrantDraft {
  maxLoss: string;
  onBreach: api.OnBreach;
  /** In percent, as is `distance`. */
  slippage: string;
  totalValue: string;
  orderValue: string;
  positionValue: string;
  distance: string;
  markets: string;
  /** As a `datetime-local` input has it. */
  ends: string;
  maySetLeverage: boolean;
}

const inPercent = (bps: number | null | undefined): string =>
  typeof bps === "number" ? String(bps / 100) : "";

/** The venue takes an end that is later than any date which a browser can show. */
const showable = (ms: number): number => Math.min(ms, Date.UTC(9999, 0));

function asLocalTime(ms: number | null | undefined): string {
  if (!ms) return "";
  const date = new Date(showable(ms));
  return new Date(date.getTime() - date.getTimezoneOffset() * 60_000).toISOString().slice(0, 16);
}

export function draftOf(old: FullGrant | undefined): GrantDraft {
  return {
    maxLoss: old?.budget.max_loss ?? "",
    onBreach: old?.budget.on_breach ?? "close",
    slippage: inPercent(old?.budget.max_slippage_bps ?? 100),
    totalValue: old?.budget.max_total_value ?? "",
    orderValue: old?.limits.max_order_value ?? "",
    positionValue: old?.limits.max_position_value ?? "",
    distance: inPercent(old?.limits.max_distance_bps),
    markets: old?.markets.join(" ") ?? "",
    ends: asLocalTime(old?.expires_ms),
    maySetLeverage: old?.may_set_leverage ?? false,
  };
}

function readMarkets(typed: string, listed: Map<string, Market> | undefined): string[] {
  const find = (name: string) =>
    [...(listed?.keys() ?? [])].find((it) => it.toLowerCase() === name.toLowerCase());
  return (typed.match(/\S+/g) ?? []).map((name) => {
    const symbol = find(name) ?? find(name.replace(/,$/, ""));
    if (symbol === undefined) throw new BadField(`No market is called “${name}”.`);
    return symbol;
  });
}

/** The input shows only minutes, so an end that was not touched stays as it was. */
function readEnd(typed: string, oldMs: number | null | undefined, nowMs: number): number | undefined {
  if (typed === asLocalTime(oldMs)) return oldMs ?? undefined;
  if (typed === "") return undefined;
  const endMs = new Date(typed).getTime();
  if (!(endMs > nowMs)) throw new BadField("The grant's end must be in the future.");
  return endMs;
}

/** A grant replaces the last one, so this has every term, changed or not. */
export function readGrant(
  draft: GrantDraft,
  who: { account: number; agent: number; expires_ms?: number | null },
  listed: Map<string, Market> | undefined,
  nowMs: number,
): api.ActionGrant {
  const limit = (name: string, typed: string) => (typed.trim() ? readAmount(name, typed, MICRO) : undefined);
  const max_loss = limit("loss limit", draft.maxLoss);
  const max_total_value = limit("total value", draft.totalValue);
  const atBreach = max_loss && {
    on_breach: draft.onBreach,
    max_slippage_bps: readBasisPoints("slippage", draft.slippage, true),
  };
  return {
    type: "grant",
    account: who.account,
    agent: who.agent,
    markets: readMarkets(draft.markets, listed),
    expires_ms: readEnd(draft.ends, who.expires_ms, nowMs),
    limits: {
      max_order_value: limit("value of one order", draft.orderValue),
      max_position_value: limit("value of one position", draft.positionValue),
      max_distance_bps: draft.distance.trim() ? readBasisPoints("distance", draft.distance, true) : undefined,
    },
    budget: max_loss || max_total_value ? { max_loss, max_total_value, ...atBreach } : undefined,
    may_set_leverage: draft.maySetLeverage,
  };
}

/** A symbol can hold any character that a shell would act on. */
const quoted = (word: string): string =>
  /^\w[\w,.-]*$/.test(word) ? word : `'${word.replaceAll("'", `'\\''`)}'`;

export type OwnersAction = api.ActionGrant | api.ActionLiftBreach | api.ActionRevoke;

/** The command that does the same. */
export function commandFor(action: OwnersAction, nowMs: number): string {
  const start = `tidewater ${action.type.replace("_", "-")} ${action.agent} --account ${action.account}`;
  if (action.type !== "grant") return start;
  const { markets, expires_ms, limits, budget } = action;
  const flags = {
    ...budget,
    ...limits,
    markets: markets?.join(",") || undefined,
    expires_in: expires_ms && Math.max(1, Math.floor((expires_ms - nowMs) / 1000)),
  };
  const given = Object.entries(flags).flatMap(([name, value]) =>
    value === undefined || value === null ? [] : `--${name.replaceAll("_", "-")}=${quoted(String(value))}`,
  );
  return [start, ...given, ...(action.may_set_leverage ? ["--may-set-leverage"] : [])].join(" ");
}

export function nameMarkets(symbols: string[]): string {
  const more = symbols.length - NAMED_MARKETS;
  return symbols.slice(0, NAMED_MARKETS).join(", ") + (more > 0 ? ` and ${more} more` : "");
}

/** All of its terms but the budget's two limits. */
export function nameTerms({ markets, limits, budget, expires_ms, may_set_leverage }: FullGrant): string {
  const terms = [
    markets.length > 0 ? nameMarkets(markets) : "All markets",
    budget.on_breach && (budget.on_breach === "close" ? "closes at a breach" : "only freezes at a breach"),
    limits.max_order_value && `orders to ${amount(limits.max_order_value)}`,
    limits.max_position_value && `positions to ${amount(limits.max_position_value)}`,
    typeof limits.max_distance_bps === "number" &&
      `within ${inPercent(limits.max_distance_bps)}% of the mark`,
    may_set_leverage && "sets leverage",
    expires_ms && `until ${dateAndTime(showable(expires_ms))}`,
  ];
  return terms.filter(Boolean).join(" · ");
}
