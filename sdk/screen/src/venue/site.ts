/** What the page's own server says: where the gateways are, and on `tidewater up` the demo's accounts. */

import { Client } from "tidewater-perps";

import { polled, type Source } from "./live";

export interface DemoAccount {
  name: string;
  account: number;
  owner: number;
}

interface Demo {
  accounts: DemoAccount[];
  story: string;
}

export interface Site {
  gateways: string[];
  /** Empty on a deployed venue. */
  demoAccounts: DemoAccount[];
}

async function ask(path: string, how?: RequestInit): Promise<Response> {
  const response = await fetch(path, { signal: AbortSignal.timeout(20_000), ...how });
  if (!response.ok) throw new Error((await response.text()) || `${path} gave ${response.status}`);
  return response;
}

const readDemo = async (): Promise<Demo> => (await (await ask("/demo")).json()) as Demo;

export async function loadSite(): Promise<Site> {
  const venue = (await (await ask("/screen/venue.json")).json()) as { gateways: string[]; demo: boolean };
  return {
    gateways: venue.gateways.map((it) => new URL(it, location.href).href),
    demoAccounts: venue.demo ? (await readDemo()).accounts : [],
  };
}

export const connect = (site: Site): Client => new Client({ gateways: site.gateways, preferred: 1 });

export const story: Source<string> = polled(1000, async () => (await readDemo()).story);

export async function authoriseInDemo(account: number, code: string): Promise<void> {
  const body = JSON.stringify({ account, code });
  await ask("/demo/authorise", { method: "POST", headers: { "content-type": "application/json" }, body });
}
