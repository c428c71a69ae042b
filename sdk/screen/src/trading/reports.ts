/** Orders, and what becomes of them, in words. */

import Big from "big.js";
import { type api, Expired, type MessageState, Refused } from "tidewater-perps";

import type { Action, BalanceCause, Order, Outcome, Problem } from "../venue/api";
import { amount, average, exactMoney, money, words } from "./format";

export interface Report {
  tone: "waiting" | "doubt" | "good" | "bad";
  text: string;
  /** Of a message that has run. */
  effect?: api.Effect;
}

export const UNKNOWN_FATE: Report = {
  tone: "doubt",
  text: "In doubt: it may have run. Do not send it again. This page is finding out.",
};

const good = (text: string): Report => ({ tone: "good", text });
const bad = (text: string): Report => ({ tone: "bad", text });

const WHEN_TO_RETRY: Partial<Record<api.Rejection, string>> = {
  reopening: "Try again once it has reopened, within a minute. A post-only order can rest now.",
  halted: "Try again once the market has resumed.",
  stopped: "Try again once trading has resumed.",
  stale_oracle: "Try again once it has a price.",
  late: "You can send it again now.",
  overloaded: "Try again in a second, or with a smaller size.",
};

export function nameOrder(order: Order, showsPrice = true): string {
  const size = order.trigger?.whole_position ? "all of the position in" : amount(order.size);
  const price = order.price ? ` at ${amount(order.price)}` : " at market";
  const trigger = order.trigger
    ? `, ${words(order.trigger.kind).toLowerCase()} ${amount(order.trigger.price)}`
    : "";
  return `${words(order.side)} ${size} ${order.market}${showsPrice ? price : ""}${trigger}`;
}

export function nameCause(cause: BalanceCause): string {
  if (cause.type === "transfer") return `Transfer, account ${cause.other}`;
  return "market" in cause ? `${words(cause.type)}, ${cause.market}` : words(cause.type);
}

function reportRejection(effect: api.EffectRejected, details: api.Details): Report {
  const hints = [
    details.margin_lacking && `It lacks ${money(details.margin_lacking)}.`,
    details.highest_price && `The highest price allowed was ${amount(details.highest_price)}.`,
    details.lowest_price && `The lowest price allowed was ${amount(details.lowest_price)}.`,
    WHEN_TO_RETRY[effect.reason],
  ];
  return bad([`Rejected: ${effect.message}.`, ...hints].filter(Boolean).join(" "));
}

function reportPlaced({ filled, resting }: api.EffectPlaced, details: api.Details, action?: Action): Report {
  const [hasFilled, isResting] = [Big(filled).gt(0), Big(resting).gt(0)];
  if (!hasFilled && !isResting) {
    if (action?.type === "amend") return good("Ended: that much had filled already.");
    return bad("Nothing filled, and nothing rests: the book had no match within its limit.");
  }
  const price = details.average_price ? ` at ${average(details.average_price)}` : "";
  const fee = details.fee ? `, fee ${exactMoney(details.fee)}` : "";
  const dropped = action?.type === "place" ? Big(action.order.size).minus(filled).minus(resting) : Big(0);
  const parts = [
    hasFilled && `Filled ${amount(filled)}${price}${fee}.`,
    isResting && `Placed: ${amount(resting)} is on the book.`,
    dropped.gt(0) && `The other ${amount(dropped)} did not fill.`,
  ];
  // Part of a position that was to be closed may be left.
  const isShort = dropped.gt(0) && action?.type === "place" && action.order.reduce_only;
  return (isShort ? bad : good)(parts.filter(Boolean).join(" "));
}

function reportSwept({ orders }: api.EffectSwept, action?: Action): Report {
  const cancelled = `Cancelled ${orders} ${orders === 1 ? "order" : "orders"}.`;
  if (action?.type !== "revoke") return good(orders === 0 ? "No order was left to cancel." : cancelled);
  return good(
    `Revoked. ${cancelled}${action.close ? " The venue closes the positions as the book allows." : ""}`,
  );
}

export function reportOutcome({ effect, details }: Outcome, action?: Action): Report {
  switch (effect.type) {
    case "rejected":
      return reportRejection(effect, details ?? {});
    case "placed":
      return reportPlaced(effect, details ?? {}, action);
    case "cancelled":
      return good("Cancelled.");
    case "swept":
      return reportSwept(effect, action);
    default:
      return good(
        action?.type === "place" || action?.type === "replace"
          ? "Placed: it waits for its trigger."
          : action
            ? "Done."
            : "It has run.",
      );
  }
}

function nameProblem({ code, message, throttle }: Problem): string {
  if (!throttle) return code === "busy" ? `The venue is busy: ${message}.` : `Refused: ${message}.`;
  return `Throttled: your share is ${throttle.rate_per_s} such messages a second.`;
}

const waitOf = ({ throttle }: Problem): string =>
  `${Math.max(1, Math.ceil((throttle?.retry_after_ms ?? 0) / 1000))} s`;

const EXPIRED = bad(
  "Expired: it did not reach the venue in time, and never will run. You can send it again now.",
);

export function reportState(state: MessageState, action?: Action): Report {
  switch (state.type) {
    case "sending":
    case "acked":
      return { tone: "waiting", text: "Sending…" };
    case "retrying":
      return {
        tone: "waiting",
        text: `${nameProblem(state.problem)} It has not run. Trying again within ${waitOf(state.problem)}…`,
      };
    case "in_doubt":
      return UNKNOWN_FATE;
    case "ran":
      return { ...reportOutcome(state.outcome, action), effect: state.outcome.effect };
    case "failed": {
      if (state.failure instanceof Expired) return EXPIRED;
      if (!(state.failure instanceof Refused))
        return state.failure.name === "FateUnknown" ? UNKNOWN_FATE : bad(state.failure.message);
      const { problem } = state.failure;
      const isPassing = ["throttled", "busy", "unavailable"].includes(problem.code);
      return bad(
        `${nameProblem(problem)} It did not run.${isPassing ? ` Try again in ${waitOf(problem)}.` : ""}`,
      );
    }
  }
}

/** `undefined` while it may still run. */
export function reportFate(fate: api.Fate, action?: Action): Report | undefined {
  if (fate.type === "ran") return reportOutcome(fate.outcome, action);
  if (fate.type === "too_old")
    return bad("This page cannot find out. Look in the order history to see whether it ran.");
  return fate.type === "never_ran" ? EXPIRED : undefined;
}
