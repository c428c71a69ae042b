/** All orders and stops on the account, whoever placed them. */

import { useState } from "react";
import type { api } from "tidewater-perps";

import { amount, UNKNOWN, words } from "../trading/format";
import { nameOrder } from "../trading/reports";
import { asPlaced, type Desk, type Orders } from "../venue/account";
import type { OpenOrder, Order } from "../venue/api";
import { describe } from "../venue/live";
import { send } from "../venue/messages";
import type { AccountProps } from "./AccountTabs";
import { AmendDialog } from "./dialogs";
import { Fresh, SendButton, Table } from "./parts";

const SHOWN_ORDERS = 100;

interface Row {
  name: api.OrderName;
  /** With the size that is left. */
  order: Order;
  /** Unless it is a stop. */
  open?: OpenOrder;
}

/** This browser's come first, so that a busy agent's do not hide them. */
function rowsOf({ orders, stops }: Orders, { account, trader }: Desk): Row[] {
  const resting = orders.map((open) => {
    const { market, side, price, remaining, reduce_only, label } = open;
    return {
      name: open.order,
      order: { account, market, side, price, size: remaining, reduce_only, label },
      open,
    };
  });
  const isOwn = (it: Row) => Number(it.name.sender === trader.id);
  return [...resting, ...stops].sort((one, other) => isOwn(other) - isOwn(one));
}

function cancel(desk: Desk, { name, order }: Row) {
  const title = `Cancel: ${nameOrder(order)}`;
  return name.sender === desk.trader.id
    ? send(desk, title, { type: "cancel", order: name.key })
    : send(desk, title, { type: "cancel_many", orders: [name] }, desk.supervisor);
}

export function CancelAll({ desk }: { desk: Desk }) {
  const cancelAll = () =>
    send(desk, "Cancel all orders", { type: "cancel_all", account: desk.account }, desk.supervisor);
  return <SendButton onSend={cancelAll}>Cancel all</SendButton>;
}

export function OpenOrders({ desk, markets, orders, onChoose }: AccountProps) {
  const [amended, setAmended] = useState<Row>();
  const [trouble, setTrouble] = useState<string>();
  const rows = orders.value && rowsOf(orders.value, desk);
  const specOf = (it: Row) => markets?.get(it.order.market)?.spec;
  const spec = amended && specOf(amended);

  const amend = async (row: Row) => {
    setTrouble(undefined);
    try {
      // A stop that has fired rests as a plain order.
      setAmended(
        row.open ? { ...row, order: { ...(await asPlaced(desk, row.open)), trigger: undefined } } : row,
      );
    } catch (error) {
      setTrouble(describe(error));
    }
  };
  const actions = (it: Row) => (
    <>
      <SendButton onSend={() => cancel(desk, it)}>Cancel</SendButton>
      {it.name.sender === desk.trader.id && <SendButton onSend={() => amend(it)}>Amend</SendButton>}
    </>
  );
  const typeOf = ({ order }: Row) =>
    (order.trigger ? words(order.trigger.kind) : "Limit") + (order.reduce_only ? ", reduce only" : "");
  return (
    <>
      {trouble && <p className="note bad">{trouble}</p>}
      <Fresh of={[orders]} className="scrolls">
        <Table
          label="Open orders"
          rows={rows?.slice(0, SHOWN_ORDERS)}
          keyOf={(it) => `${it.name.sender} ${it.name.key} ${typeOf(it)}`}
          empty="No open orders"
          note={
            (orders.value?.more === true || (rows?.length ?? 0) > SHOWN_ORDERS) &&
            "The account has more orders than these."
          }
          columns={[
            {
              title: "Market",
              cell: (it) => (
                <button type="button" className="link" onClick={() => onChoose(it.order.market)}>
                  <bdi>{it.order.market}</bdi>
                </button>
              ),
            },
            { title: "Type", cell: typeOf },
            { title: "Side", cell: (it) => words(it.order.side), className: (it) => it.order.side },
            {
              title: "Price",
              cell: (it) => (it.order.price ? amount(it.order.price, specOf(it)?.tick) : "Market"),
            },
            {
              title: "Size left",
              cell: (it) =>
                it.order.trigger?.whole_position ? "Whole position" : amount(it.order.size, specOf(it)?.lot),
            },
            { title: "Trigger", cell: (it) => amount(it.order.trigger?.price, specOf(it)?.tick) },
            { title: "Label", cell: (it) => <bdi>{it.order.label ?? UNKNOWN}</bdi> },
            {
              title: "Placed by",
              cell: (it) => (it.name.sender === desk.trader.id ? "This browser" : `Sender ${it.name.sender}`),
            },
            { title: "Actions", cell: actions, className: () => "actions" },
          ]}
        />
      </Fresh>
      {amended && spec && (
        <AmendDialog
          desk={desk}
          spec={spec}
          name={amended.name.key}
          old={amended.order}
          isGone={!orders.value?.more && rows?.every((it) => it.name.key !== amended.name.key)}
          onClose={() => setAmended(undefined)}
        />
      )}
    </>
  );
}
