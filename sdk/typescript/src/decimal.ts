/** Prices, sizes and money are strings from end to end. These are the only sums that the SDK does on them. */

import Big from "big.js";

import type { Decimal } from "./api.js";

export const isZero = (value: Decimal): boolean => !/[1-9]/.test(value);

export const minus = (value: Decimal, parts: readonly Decimal[]): Decimal =>
  parts.reduce((rest, part) => rest.minus(part), new Big(value)).toFixed();
