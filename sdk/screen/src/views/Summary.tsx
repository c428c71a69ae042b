/** The account's money at a glance. */

import Big from "big.js";

import { ZERO } from "../trading/decimal";
import { money, percent, signed, tone, UNKNOWN } from "../trading/format";
import type { Margin } from "../venue/api";
import type { Live } from "../venue/live";
import { Figure, Fresh } from "./parts";

export function Summary({ margin }: { margin: Live<Margin> }) {
  const { value } = margin;
  const profit = value?.positions.reduce((sum, it) => sum.plus(it.open_profit), ZERO);
  const ratio =
    value && Big(value.equity).gt(0) ? Big(value.maintenance_margin).div(value.equity) : undefined;
  return (
    <section aria-label="Account" className="summary">
      <h2>Account</h2>
      <Fresh of={[margin]}>
        <dl>
          <Figure label="Equity">{money(profit?.plus(value?.balance ?? 0))}</Figure>
          <Figure label="Balance">{money(value?.balance)}</Figure>
          <Figure label="Unrealised profit" className={tone(profit)}>
            {signed(money(profit))}
          </Figure>
          <Figure label="Maintenance margin" hint="Of the cross positions.">
            {money(value?.maintenance_margin)}
          </Figure>
          <Figure
            label="Cross margin ratio"
            hint="Cross positions are liquidated at 100%."
            className={ratio?.gt(0.8) ? "bad" : "good"}
          >
            {ratio ? percent(ratio) : UNKNOWN}
          </Figure>
        </dl>
      </Fresh>
    </section>
  );
}
