/** The account's positions, orders, past and agents. A further view of the account is one more entry of `tabs`. */

import Big from "big.js";
import { type ReactNode, useMemo, useState } from "react";
import type { api } from "tidewater-perps";

import { type Desk, grants as grantsSource, type Orders } from "../venue/account";
import type { Margin, Market } from "../venue/api";
import { type Live, useLive } from "../venue/live";
import type { Site } from "../venue/site";
import { Agents, agentsOf } from "./Agents";
import { Contained } from "./Contained";
import { Fills, Ledger, OrderHistory } from "./History";
import { MessageList } from "./Messages";
import { CancelAll, OpenOrders } from "./OpenOrders";
import { Choice } from "./parts";
import { Positions } from "./Positions";

export interface AccountProps {
  site: Site;
  desk: Desk;
  markets: Map<string, Market> | undefined;
  margin: Live<Margin>;
  orders: Live<Orders>;
  grants: Live<api.AnswerGrants>;
  onChoose: (symbol: string) => void;
}

const counted = (name: string, count: number | undefined): string => (count ? `${name} (${count})` : name);

export function AccountTabs({
  desk,
  isOpening,
  ...rest
}: Omit<AccountProps, "desk" | "grants"> & { desk: Desk | undefined; isOpening: boolean }) {
  const [chosen, setChosen] = useState("positions");
  const positions = rest.margin.value?.positions.filter((it) => !Big(it.size).eq(0)).length;
  const orders = rest.orders.value && rest.orders.value.orders.length + rest.orders.value.stops.length;
  const showsAgents = chosen === "agents";
  const grants = useLive(
    String(desk?.account),
    useMemo(() => desk && grantsSource(desk, showsAgents), [desk, showsAgents]),
  );
  const agents = desk && agentsOf(grants, desk)?.filter((it) => !it.supervisor);
  const breaches = agents?.filter((it) => it.breach).length;
  const agentsName = (
    <>
      {counted("Agents", agents?.length)} {!!breaches && <span className="bad">{breaches} breached</span>}
    </>
  );
  const tabs: [string, ReactNode, (props: AccountProps) => ReactNode][] = [
    ["positions", counted("Positions", positions), Positions],
    ["orders", counted("Open orders", orders), OpenOrders],
    ["fills", "Fills", Fills],
    ["history", "Order history", OrderHistory],
    ["ledger", "Ledger", Ledger],
    ["agents", agentsName, Agents],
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
        <Contained key={`${desk.account} ${chosen}`} name="This list">
          <View desk={desk} grants={grants} {...rest} />
        </Contained>
      ) : (
        <p className="note">
          {isOpening ? "Logging in…" : "Connect an account to see its positions and orders."}
        </p>
      )}
    </section>
  );
}
