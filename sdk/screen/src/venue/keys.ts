/**
 * This browser's keys for an account, and how the account's owner authorises them. WebCrypto makes them so that no
 * script can read them, and IndexedDB keeps them for this origin alone.
 */

import { del, get, keys as places, set } from "idb-keyval";
import { type Client, mintAgent, Refused, type Sender, SigningKey, Unreachable } from "tidewater-perps";

import { type Desk, isRefusal } from "./account";
import type { Action } from "./api";
import { sleep } from "./live";
import { authoriseInDemo, connect, type DemoAccount, type Site } from "./site";

/** The trader's and the supervisor's. An agent can cancel only its own orders, so one key would not do. */
export type Keys = [SigningKey, SigningKey];

const LARGEST_KEY_FILE = 1024;

const placeOf = (account: number): string => `keys of account ${account}`;

export const newKeys = (): Promise<Keys> => Promise.all([SigningKey.generate(), SigningKey.generate()]);

export async function loadKeys(account: number): Promise<Keys | undefined> {
  const pairs = await get<[CryptoKeyPair, CryptoKeyPair]>(placeOf(account));
  return pairs && Promise.all([SigningKey.fromPair(pairs[0]), SigningKey.fromPair(pairs[1])]);
}

/** The accounts for which this browser has keys. */
export const knownAccounts = async (): Promise<number[]> =>
  (await places<string>()).map((place) => Number(place.replace(/\D/g, "")));

/** Every other tab has the keys in its memory, and must drop them too. */
const forgotten = new BroadcastChannel("forgotten keys");

export async function forgetKeys(account: number): Promise<void> {
  await del(placeOf(account));
  forgotten.postMessage(account);
}

export function onForgotten(account: number, signal: AbortSignal, drop: () => void): void {
  forgotten.addEventListener("message", ({ data }) => data === account && drop(), { signal });
}

export async function logIn(client: Client, account: number, keys: Keys): Promise<Desk> {
  return { account, trader: await client.login(keys[0]), supervisor: await client.login(keys[1]) };
}

/** On a connection of its own, which forgets every key that was used on it. */
async function briefly<T>(site: Site, work: (client: Client) => Promise<T>): Promise<T> {
  const client = connect(site, site.patienceMs);
  return work(client).finally(() => client.close());
}

export function areAuthorised(site: Site, account: number, keys: Keys): Promise<boolean> {
  return briefly(site, async (client) => {
    try {
      const { trader, supervisor } = await logIn(client, account, keys);
      await Promise.all([trader.account(account), supervisor.account(account)]);
      return true;
    } catch (error) {
      if (isRefusal(error)) return false;
      throw error;
    }
  });
}

/** New keys must not replace such ones: only the key that placed an order can amend it. */
export async function hasGoodKeys(site: Site, account: number): Promise<boolean> {
  const keys = await loadKeys(account);
  return keys !== undefined && areAuthorised(site, account, keys);
}

function ifUnreachable(error: unknown): false {
  if (error instanceof Unreachable) return false;
  throw error;
}

/** Keeps the keys once the venue takes them. It waits through any outage. */
export async function awaitAuthority(
  site: Site,
  account: number,
  keys: Keys,
  signal: AbortSignal,
): Promise<void> {
  for (
    let waitMs = 100;
    !(await areAuthorised(site, account, keys).catch(ifUnreachable));
    waitMs = Math.min(2 * waitMs, 2000)
  ) {
    await sleep(waitMs, signal);
    signal.throwIfAborted();
  }
  await set(placeOf(account), [keys[0].pair, keys[1].pair]);
}

/** For `tidewater authorise`. It holds no secret, and only this owner can use it. */
export async function codeFor(keys: Keys, owner: number): Promise<string> {
  const mints = await Promise.all(keys.map((key) => mintAgent(key, owner)));
  return mints.map((it) => it.public_key + it.proof).join("");
}

export async function authoriseByDemo(site: Site, { account, owner }: DemoAccount): Promise<void> {
  const keys = await newKeys();
  await authoriseInDemo(account, await codeFor(keys, owner));
  await awaitAuthority(site, account, keys, AbortSignal.timeout(20_000));
}

async function execute(owner: Sender, action: Action, hint = "") {
  const { effect } = await owner.execute(action);
  if (effect.type === "rejected") throw new Error(`The venue rejected that: ${effect.message}. ${hint}`);
  return effect;
}

async function mint(owner: Sender, key: SigningKey): Promise<number> {
  const effect = await execute(owner, await mintAgent(key, owner.id));
  if (effect.type !== "registered") throw new Error("The venue registered no key.");
  return effect.sender;
}

/**
 * The owner's secret signs one login, and is neither kept nor sent. Without a `chosen` account, this is for the `likely` one if
 * the key owns that, or else for its only one.
 */
export async function asOwner<T>(
  site: Site,
  keyFile: File,
  { chosen, likely }: { chosen: number | undefined; likely?: number },
  work: (owner: Sender, account: number) => Promise<T>,
): Promise<T> {
  const text = keyFile.size > LARGEST_KEY_FILE ? "" : (await keyFile.text()).trim();
  if (!/^[0-9a-f]{64}$/i.test(text)) throw new Error("That is not a key file, which holds 64 hex digits.");
  const ownersKey = await SigningKey.fromSeed(text);
  return briefly(site, async (client) => {
    const owner = await client.login(ownersKey);
    const owned = (await owner.accounts()).map((it) => it.id);
    if (owned.length === 0) throw new Error("That key owns no account.");
    const account = chosen ?? (owned.length === 1 ? owned[0] : owned.find((it) => it === likely));
    if (account === undefined)
      throw new Error(`Enter the account's number. That key owns: ${owned.join(", ")}.`);
    if (!owned.includes(account)) {
      throw new Error(`That key does not own account ${account}. It owns: ${owned.join(", ")}.`);
    }
    return work(owner, account);
  });
}

/** Before rules 7, every grant lets its agent set leverage, and none may say so. */
async function grantAll(owner: Sender, account: number, agent: number): Promise<void> {
  const plain = { type: "grant", account, agent } as const;
  await execute(owner, { ...plain, may_set_leverage: true }).catch((error: unknown) => {
    if (error instanceof Refused && error.problem.code === "invalid") return execute(owner, plain);
    throw error;
  });
}

/** `signal` stops it until the first grant. After that it ends its work, so that no grant is left with no keys. */
export function authoriseByOwner(
  site: Site,
  keyFile: File,
  which: Parameters<typeof asOwner>[2],
  signal: AbortSignal,
): Promise<number> {
  return asOwner(site, keyFile, which, async (owner, account) => {
    if (await hasGoodKeys(site, account)) return account;
    const keys = await newKeys();
    signal.throwIfAborted();
    const [trader, supervisor] = [await mint(owner, keys[0]), await mint(owner, keys[1])];
    signal.throwIfAborted();
    const hint = "An account has at most 16 supervisors: revoke those of browsers that you no longer use.";
    await execute(owner, { type: "grant_supervisor", account, agent: supervisor }, hint);
    await grantAll(owner, account, trader);
    await awaitAuthority(site, account, keys, AbortSignal.timeout(20_000));
    return account;
  });
}
