/** The forms that grant, change and end an agent's rights. */

import { type ReactNode, useState } from "react";

import { BadField, tryReading } from "../trading/draft";
import { dateAndTime, money } from "../trading/format";
import {
  commandFor,
  draftOf,
  type GrantDraft,
  nameMarkets,
  type OwnersAction,
  readGrant,
} from "../trading/grants";
import { readNumber } from "../venue/access";
import type { Desk } from "../venue/account";
import type { FullGrant, Market } from "../venue/api";
import { asOwner } from "../venue/keys";
import { send } from "../venue/messages";
import type { Site } from "../venue/site";
import { KEY_FILE_NOTE, WAYS } from "./AccessDialog";
import { Choice, Command, Field, SendDialog } from "./parts";

interface Props {
  site: Site;
  desk: Desk;
  onClose: () => void;
}

/** Sends what only the owner may: with its key file, or by showing the command for it. */
function OwnersDialog(
  props: Props & { title: string; verb: string; read: (nowMs: number) => OwnersAction; children: ReactNode },
) {
  const { site, desk, title } = props;
  const [way, setWay] = useState<(typeof WAYS)[number][0]>("file");
  const [file, setFile] = useState<File>();
  const [openedMs] = useState(() => Date.now());
  const demo = site.demoAccounts.find((it) => it.account === desk.account);
  const command = tryReading(() => commandFor(props.read(openedMs), openedMs));
  const submit = () => {
    const action = props.read(Date.now());
    if (!file) throw new BadField("Choose the owner's key file.");
    return asOwner(site, file, { chosen: desk.account }, (owner) => send(desk, title, action, owner));
  };
  return (
    <SendDialog
      title={title}
      verb={way === "file" ? props.verb : undefined}
      onSend={submit}
      onClose={props.onClose}
    >
      {props.children}
      <h3>This needs the owner&apos;s key</h3>
      <Choice
        label="Way"
        className="switch"
        options={WAYS}
        value={way}
        onChange={(way) => {
          setWay(way);
          setFile(undefined);
        }}
      />
      {way === "file" ? (
        <>
          <p className="dim">
            {KEY_FILE_NOTE} {demo && `It is secrets/${demo.name}.key in the venue's folder.`}
          </p>
          <input type="file" aria-label="Owner's key file" onChange={(it) => setFile(it.target.files?.[0])} />
        </>
      ) : command instanceof BadField ? (
        <p className="bad">{command.message}</p>
      ) : (
        <Command text={command} />
      )}
    </SendDialog>
  );
}

/** For a new agent, unless there is an `old` grant. */
export function GrantDialog({
  old,
  others,
  markets,
  ...props
}: Props & { old?: FullGrant; others?: FullGrant[]; markets: Map<string, Market> | undefined }) {
  const [typedAgent, setTypedAgent] = useState("");
  const [draft, setDraft] = useState(() => draftOf(old));
  const change = (changes: Partial<GrantDraft>) => setDraft({ ...draft, ...changes });
  const field = (
    label: string,
    name: Exclude<keyof GrantDraft, "onBreach" | "maySetLeverage">,
    unit?: string,
  ) => (
    <Field
      label={label}
      value={draft[name]}
      placeholder="No limit"
      unit={unit}
      onChange={(it) => change({ [name]: it })}
    />
  );
  const read = (nowMs: number) => {
    const agent = old?.agent ?? readNumber(typedAgent);
    if (agent === undefined) throw new BadField("Enter the agent's number.");
    if (others?.some((it) => it.agent === agent)) throw new BadField(`Agent ${agent} has a grant already.`);
    return readGrant(
      draft,
      { account: props.desk.account, agent, expires_ms: old?.expires_ms },
      markets,
      nowMs,
    );
  };
  const title = old ? `Limits of agent ${old.agent}` : "Add an agent";
  return (
    <OwnersDialog {...props} title={title} verb={old ? "Change the limits" : "Grant"} read={read}>
      {!old && (
        <>
          <Field label="Agent's number" value={typedAgent} onChange={setTypedAgent} />
          <p className="dim">
            <code>tidewater mint-agent</code> prints it, and so does the agent&apos;s{" "}
            <code>tidewater whoami</code>.
          </p>
        </>
      )}
      {field("Loss in 24 hours", "maxLoss")}
      {draft.maxLoss.trim() ? (
        <>
          <Choice
            label="At a breach"
            className="switch"
            options={[
              ["close", "Close positions"],
              ["freeze", "Only freeze"],
            ]}
            value={draft.onBreach}
            onChange={(onBreach) => change({ onBreach })}
          />
          <p className={draft.onBreach === "close" ? "dim" : "doubt"}>
            The loss is the whole account&apos;s, from its highest equity, whoever traded. At the limit the
            agent can open nothing more,{" "}
            {draft.onBreach === "close"
              ? "and the venue closes the positions in its markets. A jump in price can overshoot the limit."
              : "but positions stay open, so losses can go on."}
          </p>
        </>
      ) : (
        <p className="doubt">With no loss limit, this agent can lose all that the account holds.</p>
      )}
      <Field
        label="Total value"
        value={draft.totalValue}
        placeholder={draft.maxLoss.trim() ? "Up to 100 × that loss" : "No limit"}
        onChange={(totalValue) => change({ totalValue })}
      />
      <Field
        label="Markets"
        isText
        value={draft.markets}
        placeholder="All"
        onChange={(markets) => change({ markets })}
      />
      <details>
        <summary>More limits</summary>
        <div className="stack">
          {field("One order's value", "orderValue")}
          {field("One position's value", "positionValue")}
          {field("Distance from the mark", "distance", "%")}
          {draft.maxLoss.trim() && (
            <Field
              label="Slippage of closing"
              value={draft.slippage}
              unit="%"
              onChange={(slippage) => change({ slippage })}
            />
          )}
          <label className="field">
            <span className="dim">Ends</span>
            <input
              type="datetime-local"
              value={draft.ends}
              onChange={(it) => change({ ends: it.target.value })}
            />
          </label>
          <label>
            <input
              type="checkbox"
              checked={draft.maySetLeverage}
              onChange={(it) => change({ maySetLeverage: it.target.checked })}
            />{" "}
            It may change leverage and margin mode
          </label>
        </div>
      </details>
    </OwnersDialog>
  );
}

export function LiftDialog({ grant: { account, agent, breach }, ...props }: Props & { grant: FullGrant }) {
  const read = () => ({ type: "lift_breach", account, agent }) as const;
  return (
    <OwnersDialog {...props} title={`Lift the breach of agent ${agent}`} verb="Lift the breach" read={read}>
      {breach ? (
        <p>
          On {dateAndTime(breach.time_ms)} the account had lost {money(breach.loss)}, and the limit was{" "}
          {money(breach.max_loss)}. Once this is lifted the count starts from nothing, so the agent can lose
          its whole limit again.
        </p>
      ) : (
        <p className="good">It has been lifted.</p>
      )}
    </OwnersDialog>
  );
}

export function RevokeDialog({ grant, ...props }: Props & { grant: FullGrant }) {
  const [{ account, agent }, { desk }] = [grant, props];
  const [way, setWay] = useState("keep");
  if (grant.supervisor) {
    const read = () => ({ type: "revoke", account, agent }) as const;
    return (
      <OwnersDialog {...props} title={`Revoke supervisor ${agent}`} verb="Revoke" read={read}>
        <p>
          It will no longer read this account or act on it. If it belongs to a browser, that browser is shut
          out. If that computer is lost, end both of its keys with <code>tidewater revoke --retire</code>.
        </p>
      </OwnersDialog>
    );
  }
  const [title, close] = [`Revoke agent ${agent}`, way === "close" ? {} : undefined];
  const submit = () => send(desk, title, { type: "revoke", account, agent, close }, desk.supervisor);
  return (
    <SendDialog
      title={title}
      verb={close ? "Revoke and close" : "Revoke"}
      onSend={submit}
      onClose={props.onClose}
    >
      <p>The agent can no longer trade, and its orders and stops are cancelled at once.</p>
      <Choice
        label="Positions"
        className="switch"
        options={[
          ["keep", "Keep positions"],
          ["close", "Close positions"],
        ]}
        value={way}
        onChange={setWay}
      />
      {close ? (
        <p className="dim">
          The venue closes the account&apos;s positions in{" "}
          <bdi>{nameMarkets(grant.markets) || "all markets"}</bdi>, whoever opened them, within 1% of the
          mark.
        </p>
      ) : (
        <p className="doubt">
          Positions stay open, without the agent&apos;s stops, and no loss limit guards them.
        </p>
      )}
      <p className="dim">This needs no owner&apos;s key, but granting again does.</p>
    </SendDialog>
  );
}
