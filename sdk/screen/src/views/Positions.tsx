import Big from "big.js";
import { useState } from "react";

import { amount, average, money, percent, signed, tone, UNKNOWN } from "../trading/format";
import type { PositionMargin } from "../venue/api";
import { send } from "../venue/messages";
import { protecting } from "../venue/stops";
import type { AccountProps } from "./AccountTabs";
import { closingOrder, MarginDialog } from "./dialogs";
import { Fresh, HaltedBadge, SendButton, Table } from "./parts";
import { ProtectDialog, triggersOf } from "./ProtectDialog";

const marginOf = (it: PositionMargin): Big => Big(it.isolated_margin ?? it.initial_margin);

function profitOf(it: PositionMargin): string {
  const share = marginOf(it).gt(0) ? ` (${signed(percent(Big(it.open_profit).div(marginOf(it))))})` : "";
  return signed(money(it.open_profit)) + share;
}

export function Positions({ desk, markets, margin, orders, onChoose }: AccountProps) {
  const [open, setOpen] = useState<{ Form: typeof ProtectDialog; market: string }>();
  const specOf = (it: PositionMargin) => markets?.get(it.market)?.spec;
  const rows = margin.value?.positions.filter((it) => !Big(it.size).eq(0));
  const edited = rows?.find((it) => it.market === open?.market);
  const editedSpec = edited && specOf(edited);
  if (open && !edited) setOpen(undefined);

  const stops = orders.value?.stops ?? [];
  const protectionOf = (it: PositionMargin) =>
    (["take_profit", "stop"] as const)
      .map((kind) => triggersOf(protecting(stops, it.market, kind), specOf(it)) || UNKNOWN)
      .join(" / ");
  const actions = (it: PositionMargin) => {
    const spec = specOf(it);
    if (!spec) return undefined;
    const close = () =>
      send(desk, `Close ${it.market}`, { type: "place", order: closingOrder(desk, spec, it) });
    return (
      <>
        <SendButton label={`Close ${it.market}`} onSend={close}>
          Close
        </SendButton>
        <button type="button" onClick={() => setOpen({ Form: ProtectDialog, market: it.market })}>
          TP/SL
        </button>
        {it.isolated_margin && (
          <button type="button" onClick={() => setOpen({ Form: MarginDialog, market: it.market })}>
            Margin
          </button>
        )}
      </>
    );
  };
  return (
    <>
      <Fresh of={[margin, orders]} className="scrolls">
        <Table
          label="Positions"
          rows={rows}
          keyOf={(it) => it.market}
          empty="No positions"
          columns={[
            {
              title: "Market",
              cell: (it) => (
                <button type="button" className="link" onClick={() => onChoose(it.market)}>
                  <bdi>{it.market}</bdi>{" "}
                  <span className="badge">
                    {it.leverage}× {it.isolated_margin ? "isolated" : "cross"}
                  </span>
                  <HaltedBadge market={it.market} />
                </button>
              ),
            },
            {
              title: "Size",
              cell: (it) =>
                `${Big(it.size).gt(0) ? "Long" : "Short"} ${amount(Big(it.size).abs(), specOf(it)?.lot)}`,
              className: (it) => tone(it.size),
            },
            { title: "Value", cell: (it) => money(Big(it.size).abs().times(it.mark)) },
            { title: "Entry price", cell: (it) => average(it.entry_price, specOf(it)?.tick) },
            { title: "Mark", cell: (it) => amount(it.mark, specOf(it)?.tick) },
            { title: "Profit", cell: profitOf, className: (it) => tone(it.open_profit) },
            {
              title: "Liquidation price",
              cell: (it) => (it.liquidation_price ? amount(it.liquidation_price, specOf(it)?.tick) : "None"),
              className: () => "doubt",
            },
            { title: "Margin", cell: (it) => money(marginOf(it)) },
            { title: "TP / SL", cell: protectionOf },
            { title: "Actions", cell: actions, className: () => "actions" },
          ]}
        />
      </Fresh>
      {open && edited && editedSpec && (
        <open.Form
          desk={desk}
          spec={editedSpec}
          position={edited}
          stops={stops}
          onClose={() => setOpen(undefined)}
        />
      )}
    </>
  );
}
