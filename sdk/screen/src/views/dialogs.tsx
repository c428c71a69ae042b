/** The small forms that change a position or an order. */

import Big from "big.js";
import { useState } from "react";

import { BadField, readAmount } from "../trading/draft";
import { amount, money, words } from "../trading/format";
import { nameOrder } from "../trading/reports";
import type { Desk } from "../venue/account";
import type { MarketSpec, Order, PositionMargin } from "../venue/api";
import { send } from "../venue/messages";
import { amendStop } from "../venue/stops";
import { Choice, Field, SendDialog } from "./parts";

/** How far from the mark a position may be closed. */
const EXIT_SLIPPAGE_BPS = 500;

interface Props {
  desk: Desk;
  spec: MarketSpec;
  onClose: () => void;
}

export function closingOrder({ account }: Desk, spec: MarketSpec, position: PositionMargin): Order {
  return {
    account,
    market: spec.symbol,
    side: Big(position.size).gt(0) ? "sell" : "buy",
    size: Big(position.size).abs().toFixed(),
    time_in_force: "market",
    max_slippage_bps: Math.min(EXIT_SLIPPAGE_BPS, spec.band_bps),
    reduce_only: true,
  };
}

export function LeverageDialog(props: Props & { leverage: number; isIsolated: boolean }) {
  const { desk, spec } = props;
  const [typed, setTyped] = useState(String(props.leverage));
  const [mode, setMode] = useState(props.isIsolated ? "isolated" : "cross");
  const submit = () => {
    const leverage = Number(readAmount("leverage", typed, "1"));
    if (leverage > spec.max_leverage)
      throw new BadField(`The leverage must be at most ${spec.max_leverage}.`);
    const choice = { account: desk.account, market: spec.symbol, leverage, isolated: mode === "isolated" };
    return send(desk, `Set ${spec.symbol} to ${leverage}× ${mode}`, { type: "set_leverage", ...choice });
  };
  return (
    <SendDialog title="Margin mode and leverage" verb="Confirm" onSend={submit} onClose={props.onClose}>
      <Choice
        label="Margin mode"
        className="switch"
        options={[
          ["cross", "Cross"],
          ["isolated", "Isolated"],
        ]}
        value={mode}
        onChange={setMode}
      />
      <p className="dim">
        {mode === "cross"
          ? "All cross positions share the account's balance, and a liquidation can take all of it."
          : "The position has margin of its own, and can lose only that."}{" "}
        The mode can change only while you have no position or order in this market.
      </p>
      <Field label="Leverage" value={typed} unit="×" onChange={setTyped} />
      <input
        type="range"
        aria-label="Slide"
        min={1}
        max={spec.max_leverage}
        value={Number(typed) || 1}
        onChange={(it) => setTyped(it.target.value)}
      />
    </SendDialog>
  );
}

export function MarginDialog({ desk, spec, position, onClose }: Props & { position: PositionMargin }) {
  const [typed, setTyped] = useState("");
  const [way, setWay] = useState("add");
  const submit = () => {
    const sum = readAmount("sum", typed, "0.000001");
    const move = { account: desk.account, market: spec.symbol, amount: way === "add" ? sum : `-${sum}` };
    return send(desk, `${words(way)} ${amount(sum)} of margin, ${spec.symbol}`, {
      type: "move_margin",
      ...move,
    });
  };
  return (
    <SendDialog title="Isolated margin" verb="Confirm" onSend={submit} onClose={onClose}>
      <Choice
        label="Direction"
        className="switch"
        options={[
          ["add", "Add"],
          ["remove", "Remove"],
        ]}
        value={way}
        onChange={setWay}
      />
      <p className="dim">The position has {money(position.isolated_margin)}.</p>
      <Field label="Sum" value={typed} onChange={setTyped} />
    </SendDialog>
  );
}

/** `old` is an open order as it was placed, or a stop that waits. */
export function AmendDialog({
  desk,
  spec,
  name,
  old,
  isGone,
  onClose,
}: Props & { name: string; old: Order; isGone: boolean | undefined }) {
  const [price, setPrice] = useState(old.price ?? "");
  const [size, setSize] = useState(old.size);
  const [trigger, setTrigger] = useState(old.trigger?.price ?? "");
  const hasSize = !old.trigger?.whole_position;
  const submit = () => {
    const order: Order = {
      ...old,
      deadline_ms: undefined,
      price: old.price && readAmount("price", price, spec.tick),
      size: hasSize ? readAmount("size", size, spec.lot) : old.size,
      trigger: old.trigger && { ...old.trigger, price: readAmount("trigger price", trigger, spec.tick) },
    };
    if (old.trigger) return amendStop(desk, name, old, order);
    return send(desk, `Amend to: ${nameOrder(order)}`, { type: "amend", old: name, order });
  };
  return (
    <SendDialog title="Amend" verb={isGone ? undefined : "Amend"} onSend={submit} onClose={onClose}>
      <p>{nameOrder(old)}</p>
      {isGone && <p className="doubt">This order is no longer open.</p>}
      {old.trigger && <Field label="Trigger price" value={trigger} onChange={setTrigger} />}
      {old.price && <Field label="Price" value={price} onChange={setPrice} />}
      {hasSize && <Field label="Size" value={size} onChange={setSize} />}
      {!(old.trigger && old.reduce_only) && (
        <p className="dim">
          {!old.trigger && "The size includes all that has filled. "}If the new order is rejected, the old one
          is still cancelled.
        </p>
      )}
    </SendDialog>
  );
}
