/** Where an account's owner lets this browser trade, and where that is ended. */

import { useEffect, useRef, useState } from "react";

import { type Access, readNumber } from "../venue/access";
import {
  authoriseByOwner,
  awaitAuthority,
  codeFor,
  forgetKeys,
  hasGoodKeys,
  knownAccounts,
  newKeys,
} from "../venue/keys";
import { describe } from "../venue/live";
import type { Site } from "../venue/site";
import { Choice, Command, Dialog, Field } from "./parts";

export const WAYS = [
  ["file", "With the key file"],
  ["command", "With a command"],
] as const;
export const KEY_FILE_NOTE =
  "The owner's key is read once, inside this page, to sign one login. It is not stored, and is sent nowhere.";

interface WayProps {
  site: Site;
  account: string;
  /** The page is for this account, and has no keys that work for it. */
  wanted: number | undefined;
  onDone: (account: number) => void;
}

function ByFile({ site, account, wanted, onDone }: WayProps) {
  const [state, setState] = useState<{ isBusy?: boolean; trouble?: string }>({});
  const attempt = useRef<AbortController>(undefined);
  useEffect(() => () => attempt.current?.abort(), []);
  const authorise = async (file: File) => {
    if (account.trim() && readNumber(account) === undefined) throw new Error("An account is a whole number.");
    const { signal } = (attempt.current = new AbortController());
    const done = await authoriseByOwner(site, file, { chosen: readNumber(account), likely: wanted }, signal);
    if (!signal.aborted) onDone(done);
  };
  return (
    <>
      <p className="dim">{KEY_FILE_NOTE}</p>
      <label className="stack">
        Owner&apos;s key file
        <input
          type="file"
          disabled={state.isBusy}
          onChange={({ target }) => {
            const file = target.files?.[0];
            if (!file) return;
            setState({ isBusy: true });
            authorise(file)
              .catch((error: unknown) => setState({ trouble: describe(error) }))
              .finally(() => (target.value = ""));
          }}
        />
      </label>
      <p role="status" className={state.trouble && "bad"}>
        {state.isBusy ? "Authorising…" : state.trouble}
      </p>
    </>
  );
}

function ByCommand({ site, account: typed, onDone }: WayProps) {
  const [typedOwner, setTypedOwner] = useState("");
  const [state, setState] = useState<{ command?: string; trouble?: string }>({});
  const [account, owner] = [readNumber(typed), readNumber(typedOwner)];
  const [done, setDone] = useState<number>();

  useEffect(() => {
    if (account === undefined || owner === undefined) return;
    const controller = new AbortController();
    const show = (next: typeof state) => controller.signal.aborted || setState(next);
    const wait = async () => {
      if (await hasGoodKeys(site, account))
        throw new Error(`This browser can trade account ${account} already.`);
      const keys = await newKeys();
      show({ command: `tidewater authorise --account ${account} ${await codeFor(keys, owner)}` });
      await awaitAuthority(site, account, keys, controller.signal);
      setDone(account);
    };
    wait().catch((error: unknown) => show({ trouble: describe(error) }));
    return () => {
      controller.abort();
      setState({});
    };
  }, [site, account, owner]);
  useEffect(() => {
    if (done !== undefined) onDone(done);
  }, [done, onDone]);

  return (
    <>
      <p className="dim">
        The owner&apos;s key never enters the browser. <code>tidewater whoami</code> prints the owner&apos;s
        number.
      </p>
      <Field label="Owner's number" value={typedOwner} onChange={setTypedOwner} />
      {state.command && <Command text={state.command} />}
      <p role="status" className={state.trouble ? "bad" : "dim"}>
        {state.trouble ??
          (state.command
            ? "Waiting for the owner… Keep this open."
            : "Enter the account and the owner's number.")}
      </p>
    </>
  );
}

export function AccessDialog({ site, access, onClose }: { site: Site; access: Access; onClose: () => void }) {
  const [account, setAccount] = useState("");
  const [way, setWay] = useState<(typeof WAYS)[number][0]>("file");
  const { desk } = access;
  const [known, setKnown] = useState<number[]>([]);
  useEffect(() => void knownAccounts().then(setKnown, () => setKnown([])), []);
  const others = [
    ...site.demoAccounts,
    ...known
      .filter((it) => it !== access.account && !site.demoAccounts.some((demo) => demo.account === it))
      .map((it) => ({ account: it, name: `account ${it}` })),
  ];
  const choose = (account: number | undefined) => {
    access.choose(account);
    onClose();
  };
  const disconnect = async (account: number) => {
    await forgetKeys(account);
    choose(undefined);
  };
  const wanted = desk ? undefined : access.account;
  const Way = way === "file" ? ByFile : ByCommand;
  return (
    <Dialog title="Account" onClose={onClose}>
      <div className="stack">
        {others.length > 0 && (
          <div className="pair">
            {others.map((it) => (
              <button key={it.account} type="button" onClick={() => choose(it.account)}>
                Trade as {it.name}
              </button>
            ))}
          </div>
        )}
        <p>
          This browser trades with keys of its own, which cannot be exported. They can place and cancel
          orders, set leverage and revoke agents.{" "}
          <strong>Only the owner&apos;s own key can withdraw, transfer or grant.</strong>
        </p>
        {desk && (
          <p className="dim">
            On account {desk.account} they are senders {desk.trader.id} and {desk.supervisor.id}. The owner
            ends each with <code>tidewater revoke --retire</code>, which also cancels its orders.
            Disconnecting only deletes them here, and leaves your orders open.
          </p>
        )}
        {access.hasKeys && (
          <button
            type="button"
            onClick={() => access.account !== undefined && void disconnect(access.account)}
          >
            Disconnect
          </button>
        )}
        <h3>{desk ? "Authorise this browser for another account" : "Authorise this browser"}</h3>
        <Choice label="Way" className="switch" options={WAYS} value={way} onChange={setWay} />
        <Field
          label="Account number"
          value={account}
          placeholder={way === "file" ? "If the owner has several" : ""}
          onChange={setAccount}
        />
        <Way site={site} account={account} wanted={wanted} onDone={choose} />
      </div>
    </Dialog>
  );
}
