/** The account's agents: their limits, how much of those is used, and their latest fills. */

import Big from "big.js";
import { type ReactNode, useMemo, useState } from "react";
import type { api } from "tidewater-perps";

import { amount, dateAndTime, exactMoney, money, recentTime, UNKNOWN } from "../trading/format";
import { draftOf, nameMarkets, nameTerms } from "../trading/grants";
import { type Desk, fills } from "../venue/account";
import type { FullGrant } from "../venue/api";
import { type Live, useLive } from "../venue/live";
import type { AccountProps } from "./AccountTabs";
import { GrantDialog, LiftDialog, RevokeDialog } from "./AgentDialogs";
import { Dialog, Fresh, Table } from "./parts";

const SHOWN_AGENTS = 100;
const SHOWN_FILLS = 20;

type Form = "fills" | "limits" | "lift" | "revoke";

function Use({ label, used, limit }: { label: string; used?: string | null; limit?: string | null }) {
  if (!limit) return <span className="doubt">No limit</span>;
  const share = Big(limit).gt(0)
    ? Big(used ?? 0)
        .div(limit)
        .toNumber()
    : 1;
  return (
    <>
      {money(used)} of {exactMoney(limit)}
      <meter aria-label={label} value={share} low={0.6} high={0.9} optimum={0} />
    </>
  );
}

function stateOf({ supervisor, breach, closing }: FullGrant): string {
  if (!breach) return supervisor ? "Supervisor" : "Active";
  return `Breached at ${recentTime(breach.time_ms)}${closing.length > 0 ? `, closing ${nameMarkets(closing)}` : ""}`;
}

const nameFill = (it: api.FillRow) => (
  <span className={it.side}>
    {it.side === "buy" ? "Bought" : "Sold"} {amount(it.size)} <bdi>{it.market}</bdi> at {amount(it.price)}
  </span>
);

const fillsOf = (page: Live<api.Page_FillRow>, agent: number): api.FillRow[] | undefined =>
  page.value?.rows.filter((it) => it.order?.sender === agent);

const noFills = ({ value }: Live<api.Page_FillRow>): string =>
  value?.more ? `None of the account's last ${value.rows.length}` : "None";

function FillsDialog(props: { agent: number; page: Live<api.Page_FillRow>; onClose: () => void }) {
  return (
    <Dialog title={`Latest fills of agent ${props.agent}`} className="wide" onClose={props.onClose}>
      <Fresh of={[props.page]} className="scrolls">
        <Table
          label="Latest fills"
          rows={fillsOf(props.page, props.agent)?.slice(0, SHOWN_FILLS)}
          keyOf={(it) => `${it.cursor} ${it.side}`}
          empty={noFills(props.page)}
          columns={[
            { title: "Time", cell: (it) => dateAndTime(it.time_ms), className: () => "dim" },
            { title: "Fill", cell: nameFill, className: () => "prose" },
            { title: "Fee", cell: (it) => exactMoney(it.fee) },
          ]}
        />
      </Fresh>
    </Dialog>
  );
}

/** Without this browser's own keys. Those in breach come first, and supervisors last. */
export function agentsOf(
  { value }: Live<api.AnswerGrants>,
  { trader, supervisor }: Desk,
): FullGrant[] | undefined {
  const rank = (it: FullGrant) => (it.breach ? 0 : it.supervisor ? 2 : 1);
  return value?.grants
    .filter((it) => it.agent !== trader.id && it.agent !== supervisor.id)
    .sort((one, other) => rank(one) - rank(other));
}

const termsOf = (it: FullGrant): string => JSON.stringify([draftOf(it), it.expires_ms, it.supervisor]);

export function Agents({ site, desk, markets, grants: live }: AccountProps) {
  const page = useLive(
    String(desk.account),
    useMemo(() => fills(desk), [desk]),
  );
  const [isAdding, setAdding] = useState(false);
  const [open, setOpen] = useState<{ form: Form | "changed"; grant: FullGrant }>();
  const rows = agentsOf(live, desk);
  // A grant replaces the last one. So a form that stayed open would bring back a revoked agent, or wider limits.
  const chosen = rows?.find((it) => it.agent === open?.grant.agent);
  if (open && rows && !chosen) setOpen(undefined);
  if (chosen && open?.form === "limits" && termsOf(chosen) !== termsOf(open.grant))
    setOpen({ ...open, form: "changed" });

  const actions = (it: FullGrant) => {
    const button = (form: Form, text: string) => (
      <button
        type="button"
        aria-label={`${text}: agent ${it.agent}`}
        onClick={() => setOpen({ form, grant: it })}
      >
        {text}
      </button>
    );
    return (
      <>
        {it.breach && button("lift", "Lift breach")}
        {!it.supervisor && button("limits", "Limits")}
        {button("revoke", "Revoke")}
      </>
    );
  };
  const lastFill = (grant: FullGrant) => {
    const last = fillsOf(page, grant.agent)?.[0];
    if (!last) return <span className="dim">{page.value ? noFills(page) : UNKNOWN}</span>;
    return (
      <button
        type="button"
        className="link"
        title="Show more"
        onClick={() => setOpen({ form: "fills", grant })}
      >
        {nameFill(last)} <span className="dim">{recentTime(last.time_ms)}</span>
      </button>
    );
  };
  const ofTrader = (cell: (it: FullGrant) => ReactNode) => (it: FullGrant) =>
    it.supervisor ? UNKNOWN : cell(it);
  // An outcome can come after its form has gone, and must not close the next.
  const shared = {
    site,
    desk,
    onClose: () => setOpen((now) => (now?.grant === open?.grant ? undefined : now)),
  };
  return (
    <>
      <div className="lead">
        <p className="dim">
          This browser can revoke an agent. Adding one, changing limits and lifting a breach need the
          owner&apos;s key.
        </p>
        <button type="button" onClick={() => setAdding(true)}>
          Add an agent
        </button>
      </div>
      {open?.form === "changed" && (
        <p role="status" className="note">
          Agent {open.grant.agent} has been given new limits, so its form was closed.
        </p>
      )}
      {!rows && live.trouble && <p className="note bad">The agents cannot be read: {live.trouble}.</p>}
      <Fresh of={[live, page]} className="scrolls agents">
        <Table
          label="Agents"
          rows={rows?.slice(0, SHOWN_AGENTS)}
          keyOf={(it) => String(it.agent)}
          empty="No agent can trade this account"
          note={
            (live.value?.more === true || (rows?.length ?? 0) > SHOWN_AGENTS) &&
            "The account has more agents than these."
          }
          columns={[
            { title: "Agent", cell: (it) => it.agent },
            {
              title: "State",
              cell: stateOf,
              className: (it) => (it.breach ? "bad" : it.supervisor ? "dim" : "good"),
            },
            {
              title: "Loss in 24 hours",
              cell: ofTrader((it) => <Use label="Loss" used={it.loss} limit={it.budget.max_loss} />),
            },
            {
              title: "Total value",
              cell: ofTrader((it) => (
                <Use label="Total value" used={it.total_value} limit={it.budget.max_total_value} />
              )),
            },
            {
              title: "Terms",
              cell: (it) => <bdi>{it.supervisor ? "Cancels, closes and revokes" : nameTerms(it)}</bdi>,
              className: () => "prose",
            },
            { title: "Latest fill", cell: ofTrader(lastFill), className: () => "prose" },
            { title: "Actions", cell: actions, className: () => "actions" },
          ]}
        />
      </Fresh>
      {isAdding && (
        <GrantDialog
          {...shared}
          markets={markets}
          others={live.value?.grants}
          onClose={() => setAdding(false)}
        />
      )}
      {chosen && open?.form === "limits" && <GrantDialog {...shared} markets={markets} old={chosen} />}
      {chosen && open?.form === "lift" && <LiftDialog {...shared} grant={chosen} />}
      {chosen && open?.form === "revoke" && <RevokeDialog {...shared} grant={chosen} />}
      {chosen && open?.form === "fills" && (
        <FillsDialog agent={chosen.agent} page={page} onClose={shared.onClose} />
      )}
    </>
  );
}
