/** The newest of the account's fills, orders and ledger lines. */

import Big from "big.js";
import { useMemo } from "react";
import type { api } from "tidewater-perps";

import { amount, dateAndTime, exactMoney, money, signed, tone, UNKNOWN, words } from "../trading/format";
import { nameCause, nameOrder } from "../trading/reports";
import { type Desk, fills, history, ledger } from "../venue/account";
import { type Source, useLive } from "../venue/live";
import type { AccountProps } from "./AccountTabs";
import { type Column, Fresh, Table } from "./parts";

function Past<T extends { cursor: string; time_ms: number }>(props: {
  label: string;
  desk: Desk;
  source: (desk: Desk) => Source<{ rows: T[]; more: boolean; incomplete: boolean }>;
  columns: Column<T>[];
}) {
  const { desk, source } = props;
  const live = useLive(
    String(desk.account),
    useMemo(() => source(desk), [source, desk]),
  );
  const { rows, more, incomplete } = live.value ?? {};
  return (
    <Fresh of={[live]} className="scrolls">
      <Table
        label={props.label}
        // An account that trades with its owner's other accounts, or is deleveraged, may have two rows at one cursor.
        rows={rows?.map((row, place) => ({ ...row, place }))}
        keyOf={(it) => String(it.place)}
        empty="Nothing yet"
        note={more ? "These are the newest rows." : incomplete && "The venue has not kept all older rows."}
        columns={[
          { title: "Time", cell: (it) => dateAndTime(it.time_ms), className: () => "dim" },
          ...props.columns,
        ]}
      />
    </Fresh>
  );
}

export function Fills({ desk, markets }: AccountProps) {
  const specOf = (it: api.FillRow) => markets?.get(it.market)?.spec;
  const roleOf = (it: api.FillRow) =>
    it.kind !== "trade" && !it.order ? words(it.kind) : it.maker ? "Maker" : "Taker";
  const columns: Column<api.FillRow>[] = [
    { title: "Market", cell: (it) => <bdi>{it.market}</bdi> },
    { title: "Side", cell: (it) => words(it.side), className: (it) => it.side },
    { title: "Price", cell: (it) => amount(it.price, specOf(it)?.tick) },
    { title: "Size", cell: (it) => amount(it.size, specOf(it)?.lot) },
    { title: "Value", cell: (it) => money(Big(it.price).times(it.size)) },
    { title: "As", cell: roleOf, className: (it) => (it.order ? "" : "doubt") },
    { title: "Fee", cell: (it) => exactMoney(it.fee) },
    { title: "Realised profit", cell: (it) => signed(money(it.profit)), className: (it) => tone(it.profit) },
  ];
  return <Past label="Fills" desk={desk} source={fills} columns={columns} />;
}

function nameState(status: api.OrderState): string {
  if (status.type === "rejected") return `Rejected: ${words(status.reason).toLowerCase()}`;
  return status.type === "removed"
    ? `Removed: ${words(status.cause.type).toLowerCase()}`
    : words(status.type);
}

export function OrderHistory({ desk }: AccountProps) {
  const columns: Column<api.OrderRow>[] = [
    {
      title: "Order",
      cell: (it) => (it.order ? nameOrder(it.order) : UNKNOWN),
      className: (it) => it.order?.side ?? "",
    },
    { title: "Filled", cell: (it) => amount(it.filled) },
    { title: "Status", cell: (it) => nameState(it.status) },
    { title: "Label", cell: (it) => <bdi>{it.order?.label ?? UNKNOWN}</bdi> },
  ];
  return <Past label="Order history" desk={desk} source={history} columns={columns} />;
}

export function Ledger({ desk }: AccountProps) {
  const columns: Column<api.LedgerRow>[] = [
    { title: "Cause", cell: (it) => nameCause(it.cause) },
    { title: "Amount", cell: (it) => signed(exactMoney(it.amount)), className: (it) => tone(it.amount) },
    { title: "Balance", cell: (it) => exactMoney(it.balance) },
  ];
  return <Past label="Ledger" desk={desk} source={ledger} columns={columns} />;
}
