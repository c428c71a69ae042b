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
  patience_ms: number;
}

export interface Site {
  gateways: string[];
  /** Empty on a deployed venue. */
  demoAccounts: DemoAccount[];
  /** How long a step of an authorisation may take, if the server says. */
  patienceMs: number | undefined;
}

async function ask(path: string, how?: RequestInit): Promise<Response> {
  const response = await fetch(path, { signal: AbortSignal.timeout(20_000), ...how });
  if (!response.ok) throw new Error((await response.text()) || `${path} gave ${response.status}`);
  return response;
}

const readDemo = async (): Promise<Demo> => (await (await ask("/demo")).json()) as Demo;

export async function loadSite(): Promise<Site> {
  const venue = (await (await ask("/screen/venue.json")).json()) as { gateways: string[]; demo: boolean };
  const demo = venue.demo ? await readDemo() : undefined;
  return {
    gateways: venue.gateways.map((it) => new URL(it, location.href).href),
    demoAccounts: demo?.accounts ?? [],
    patienceMs: demo?.patience_ms,
  };
}

export const connect = (site: Site, patienceMs?: number): Client =>
  new Client({ gateways: site.gateways, preferred: 1, patienceMs });

export const story: Source<string> = polled(1000, async () => (await readDemo()).story);

export async function authoriseInDemo(account: number, code: string): Promise<void> {
  // The address that `tidewater up` prints has a token as its path.
  const body = JSON.stringify({ account, code, token: location.pathname.split("/")[1] });
  // The server limits each of its steps, and names the one that fails.
  await ask("/demo/authorise", {
    method: "POST",
    headers: { "content-type": "application/json" },
    body,
    signal: null,
  });
}
