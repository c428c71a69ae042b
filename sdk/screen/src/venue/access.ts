/** Which account the page is for, and whether this browser may trade it. */

import { useEffect, useMemo, useState } from "react";
import type { Client } from "tidewater-perps";

import { type Desk, desk as deskSource } from "./account";
import { areAuthorised, authoriseByDemo, type Keys, loadKeys } from "./keys";
import { describe, polled, useLive } from "./live";
import { type Cursor, events, lookUpDoubts } from "./messages";
import type { Site } from "./site";

const LAST_ACCOUNT = "account";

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
  return asked ?? readNumber(localStorage.getItem(LAST_ACCOUNT)) ?? demoAccounts[0]?.account;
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
    if (choice.account === undefined) return localStorage.removeItem(LAST_ACCOUNT);
    let isWanted = true;
    findKeys(site, choice.account).then(
      (keys) => {
        if (keys) localStorage.setItem(LAST_ACCOUNT, String(choice.account));
        if (isWanted) setFound({ choice, keys });
      },
      (error: unknown) =>
        isWanted && setFound({ choice, trouble: `Cannot open the account: ${describe(error)}` }),
    );
    return () => void (isWanted = false);
  }, [site, choice]);

  const { keys, trouble } = found?.choice === choice ? found : {};
  const source = useMemo(
    () => (client && keys && account !== undefined ? deskSource(client, account, keys) : undefined),
    [client, keys, account],
  );
  const { value } = useLive(keys?.[0].publicKey ?? "", source);
  const desk = value === "refused" ? undefined : value;
  useLive(
    "",
    useMemo(() => desk && polled(1000, () => lookUpDoubts(desk)), [desk]),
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
