/** Prices, sizes and money are strings from end to end. The SDK does no sums on them. */

import type { Decimal } from "./api.js";

export const isZero = (value: Decimal): boolean => !/[1-9]/.test(value);
