/** Exact sums. A JavaScript number is used only to draw. */

import Big from "big.js";

export const ZERO = Big(0);

export const larger = (one: Big, other: Big): Big => (one.gt(other) ? one : other);

export const smaller = (one: Big, other: Big): Big => (one.lt(other) ? one : other);

export const toStep = (value: Big, step: string, mode: Big.RoundingMode): Big =>
  value.div(step).round(0, mode).times(step);

export const decimalsOf = (step: string): number => Big(step).toFixed().split(".")[1]?.length ?? 0;
