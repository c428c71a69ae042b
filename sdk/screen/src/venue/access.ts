/** Which account the page is for, and whether this browser may trade it. */

import { useEffect, useMemo, useState } from "react";
import type { Client } from "tidewater-perps";

import { type Desk, desk as deskSource } from "./account";
import { areAuthorised, authoriseByDemo, type Keys, loadKeys, onForgotten } from "./keys";
import { describe, polled, sleep, useLive } from "./live";
import { type Cursor, events, giveUpDoubts, lookUpDoubts } from "./messages";
import type { Site } from "./site";
import { recall, remember } from "./storage";

const LAST_ACCOUNT = "account";
const RETRY_MS = 2000;

export interface Access {
  account: number | undefined;
  desk: Desk | undefined;
  /** The browser has keys for the account, whether or not they still work. */
  hasKeys: boolean;
  /** It has yet to learn whether it may trade the account. */
  isOpening: boolean;
  trouble: string | undefined;
  /** Also reads the account's keys again. */
  choose: (account: number | undefined) => void;
}

export const readNumber = (text: string | null): number | undefined =>
  text && /^\d{1,9}$/.test(text.trim()) ? Number(text) : undefined;

function firstAccount({ demoAccounts }: Site): number | undefined {
  const asked = readNumber(new URLSearchParams(location.search).get("account"));
  return asked ?? readNumber(recall("localStorage", LAST_ACCOUNT)) ?? demoAccounts[0]?.account;
}

/** A demo's owner authorises any browser that has no keys that work. */
async function findKeys(site: Site, account: number): Promise<Keys | undefined> {
  const [keys, demo] = [await loadKeys(account), site.demoAccounts.find((it) => it.account === account)];
  if (!demo || (keys && (await areAuthorised(site, account, keys).catch(() => true)))) return keys;
  await authoriseByDemo(site, demo);
  return loadKeys(account);
}

export function useAccess(site: Site, client: Client | undefined): Access {
  const [choice, setChoice] = useState(() => ({ account: firstAccount(site) }));
  const [found, setFound] = useState<{ choice: object; keys?: Keys; trouble?: string }>();
  const { account } = choice;

  useEffect(() => {
    const { account } = choice;
    if (account === undefined) return remember("localStorage", LAST_ACCOUNT);
    const left = new AbortController();
    const show = (it: { keys?: Keys; trouble?: string }) =>
      left.signal.aborted || setFound({ choice, ...it });
    const open = async () => {
      // The venue may be out of reach just now.
      for (; !left.signal.aborted; await sleep(RETRY_MS, left.signal)) {
        try {
          const keys = await findKeys(site, account);
          if (keys) remember("localStorage", LAST_ACCOUNT, String(account));
          return show({ keys });
        } catch (error) {
          show({ trouble: `Cannot open the account: ${describe(error)}` });
        }
      }
    };
    void open();
    onForgotten(account, left.signal, () => setChoice({ account: undefined }));
    return () => left.abort();
  }, [site, choice]);

  const { keys, trouble } = found?.choice === choice ? found : {};
  const source = useMemo(
    () => (client && keys && account !== undefined ? deskSource(client, account, keys) : undefined),
    [client, keys, account],
  );
  const { value } = useLive(keys?.[0].publicKey ?? "", source);
  const desk = value === "refused" ? undefined : value;
  const refused = value === "refused" ? account : undefined;
  useLive(
    "",
    useMemo(() => {
      if (refused !== undefined) return polled(1000, () => Promise.resolve(giveUpDoubts(refused)));
      return desk && polled(1000, () => lookUpDoubts(desk));
    }, [desk, refused]),
  );

  const cursor = useMemo<Cursor | undefined>(() => keys && {}, [keys]);
  useLive(
    "",
    useMemo(() => desk && cursor && events(desk, cursor), [desk, cursor]),
  );

  const refusal = `The venue no longer takes this browser's keys for account ${String(account)}. Connect again.`;
  return {
    account,
    desk,
    hasKeys: keys !== undefined,
    isOpening: account !== undefined && (found?.choice !== choice || (keys !== undefined && !value)),
    trouble: value === "refused" ? refusal : trouble,
    choose: (account) => setChoice({ account }),
  };
}
