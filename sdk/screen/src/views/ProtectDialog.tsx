/** The form that protects a position. */

import Big from "big.js";
import { useState } from "react";

import { readAmount } from "../trading/draft";
import { amount } from "../trading/format";
import type { Desk } from "../venue/account";
import type { MarketSpec, PositionMargin, TriggerKind, WaitingStop } from "../venue/api";
import { protect, protecting } from "../venue/stops";
import { closingOrder } from "./dialogs";
import { Choice, Field, SendDialog } from "./parts";

export const triggersOf = (stops: WaitingStop[], spec: MarketSpec | undefined): string =>
  stops.map((it) => amount(it.order.trigger?.price, spec?.tick)).join(" and ");

export function ProtectDialog(props: {
  desk: Desk;
  spec: MarketSpec;
  position: PositionMargin;
  stops: WaitingStop[];
  onClose: () => void;
}) {
  const { desk, spec, position, stops } = props;
  const [typed, setTyped] = useState<string>();
  const [kind, setKind] = useState<TriggerKind>("stop");
  const present = protecting(stops, spec.symbol, kind);
  const shown = typed ?? present[0]?.order.trigger?.price ?? "";
  const side = Big(position.size).gt(0) ? "sell" : "buy";
  const partial = stops.filter(
    ({ order }) => order.market === spec.symbol && order.side === side && !order.trigger?.whole_position,
  );
  const submit = () => {
    const trigger = { kind, price: readAmount("trigger price", shown, spec.tick), whole_position: true };
    return protect(desk, { ...closingOrder(desk, spec, position), size: "0", trigger }, present);
  };
  return (
    <SendDialog
      title="Take profit or stop loss"
      verb={present.length > 0 ? "Replace" : "Place"}
      onSend={submit}
      onClose={props.onClose}
    >
      <Choice
        label="Trigger"
        className="switch"
        options={[
          ["stop", "Stop loss"],
          ["take_profit", "Take profit"],
        ]}
        value={kind}
        onChange={setKind}
      />
      <Field label="Trigger price" value={shown} onChange={setTyped} />
      <p className="dim">
        When the mark reaches it, all of your position in <bdi>{spec.symbol}</bdi> is closed at market. The
        mark is {amount(position.mark, spec.tick)}.
      </p>
      {present.length > 0 && <p>This replaces the one at {triggersOf(present, spec)}.</p>}
      {partial.length > 0 && (
        <p className="doubt">Your stops with a size of their own stay, at {triggersOf(partial, spec)}.</p>
      )}
    </SendDialog>
  );
}
