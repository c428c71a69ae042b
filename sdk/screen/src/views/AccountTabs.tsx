/** The account's positions, orders and past. A further view of the account is one more entry of `tabs`. */

import Big from "big.js";
import { type ReactNode, useState } from "react";

import type { Desk, Orders } from "../venue/account";
import type { Margin, Market } from "../venue/api";
import type { Live } from "../venue/live";
import { Fills, Ledger, OrderHistory } from "./History";
import { MessageList } from "./Messages";
import { CancelAll, OpenOrders } from "./OpenOrders";
import { Choice } from "./parts";
import { Positions } from "./Positions";

export interface AccountProps {
  desk: Desk;
  markets: Map<string, Market> | undefined;
  margin: Live<Margin>;
  orders: Live<Orders>;
  onChoose: (symbol: string) => void;
}

const counted = (name: string, count: number | undefined): string => (count ? `${name} (${count})` : name);

export function AccountTabs({
  desk,
  isOpening,
  ...rest
}: Omit<AccountProps, "desk"> & { desk: Desk | undefined; isOpening: boolean }) {
  const [chosen, setChosen] = useState("positions");
  const positions = rest.margin.value?.positions.filter((it) => !Big(it.size).eq(0)).length;
  const orders = rest.orders.value && rest.orders.value.orders.length + rest.orders.value.stops.length;
  const tabs: [string, string, (props: AccountProps) => ReactNode][] = [
    ["positions", counted("Positions", positions), Positions],
    ["orders", counted("Open orders", orders), OpenOrders],
    ["fills", "Fills", Fills],
    ["history", "Order history", OrderHistory],
    ["ledger", "Ledger", Ledger],
    ["messages", "Messages", MessageList],
  ];
  const View = tabs.find(([id]) => id === chosen)?.[2] ?? Positions;
  return (
    <section aria-label="Positions and orders" className="holdings">
      <div className="toolbar">
        <Choice
          label="List"
          className="tabs"
          options={tabs.map(([id, text]) => [id, text] as const)}
          value={chosen}
          onChange={setChosen}
        />
        {desk && <CancelAll desk={desk} />}
      </div>
      {desk ? (
        <View key={desk.account} desk={desk} {...rest} />
      ) : (
        <p className="note">
          {isOpening ? "Logging in…" : "Connect an account to see its positions and orders."}
        </p>
      )}
    </section>
  );
}
