/** An outcome's details come with its first copy only. These fetch them for any other. */

import type { Details, Outcome } from "./api.js";
import { isZero } from "./decimal.js";

const EXPLAINED = ["margin", "price_band", "overloaded"];

/** Whether it has numbers that did not come with it. */
export function lacksDetails({ effect, details }: Outcome, mayBeRetry: boolean): boolean {
  if (details) return false;
  // An order that did nothing may have been cut. Most were not, and their first copy would know.
  if (effect.type === "placed") return !isZero(effect.filled) || (mayBeRetry && isZero(effect.resting));
  return effect.type === "rejected" ? EXPLAINED.includes(effect.reason) : effect.type === "partly_priced";
}

/** Only the message itself names a symbol that is not listed. `priced` is its symbols, in order. */
export function explain(outcome: Outcome, details: Details, priced: readonly string[] = []): void {
  outcome.details = details;
  for (const refused of details.refused_prices ?? []) refused.market ??= priced[refused.place];
  if (outcome.effect.type === "partly_priced") outcome.effect.market ??= details.refused_prices?.[0]?.market;
}
