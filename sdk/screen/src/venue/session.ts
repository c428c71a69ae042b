/** The page's connection, and whether what it shows is the venue's present. */

import { useEffect, useState } from "react";
import type { Client } from "tidewater-perps";

import type { Status } from "./api";
import { sleep } from "./live";
import { isSending } from "./messages";
import { connect, type Site } from "./site";

export const CONNECTING = "Connecting.";

const PULSE_MS = 1000;
/** Without a new block for this long, nothing is shown as live. */
const SILENCE_MS = 3000;
/** The client calls a gateway stalled for one late answer, at which the page must not flicker. */
const STALL_MS = 1000;
/**
 * A client never reads a block older than one that it has seen, so it would wait for ever at a venue that has been
 * restored or begun again. One that has been out of touch for this long is replaced.
 */
const RENEWAL_MS = 8000;

export interface Session {
  client: Client | undefined;
  status: Status | undefined;
  /** Why the page is not live, if so. */
  trouble: string | undefined;
}

function troubleOf(client: Client, hasPulse: boolean): string | undefined {
  if (client.state.value.type === "connecting") {
    return "No gateway is serving. The venue may be down, or this browser may not trust its certificate.";
  }
  return hasPulse ? undefined : "The gateway shows no new blocks.";
}

export function useSession(site: Site): Session {
  const [session, setSession] = useState<Session>({
    client: undefined,
    status: undefined,
    trouble: CONNECTING,
  });

  useEffect(() => {
    const controller = new AbortController();
    let status: Status | undefined;
    let pulseAt = -Infinity;
    let loadsUntil = performance.now() + SILENCE_MS;

    const takePulse = async (client: Client, signal: AbortSignal) => {
      // The first two come close together, so that the page is soon live.
      for (let waitMs = 100; !signal.aborted; await sleep(waitMs, signal), waitMs = PULSE_MS) {
        const newest = await client.public.status().catch(() => status);
        if (status && newest?.height !== status.height) pulseAt = performance.now();
        status = newest;
      }
    };
    const runUntilLost = async (client: Client) => {
      const lost = new AbortController();
      void takePulse(client, lost.signal);
      let [liveAt, wellAt] = [performance.now(), -Infinity];
      while (!controller.signal.aborted && (performance.now() < liveAt + RENEWAL_MS || isSending())) {
        if (client.state.value.type === "connected") wellAt = performance.now();
        let trouble = troubleOf(
          client,
          performance.now() < Math.min(pulseAt + SILENCE_MS, wellAt + STALL_MS),
        );
        if (!trouble) loadsUntil = -Infinity;
        else if (performance.now() < loadsUntil) trouble = CONNECTING;
        // A hidden tab's timers are slowed, which is no fault of the client's.
        if (!trouble || document.hidden) liveAt = performance.now();
        const next = { client, status, trouble };
        setSession((old) =>
          old.client === client && old.status === next.status && old.trouble === trouble ? old : next,
        );
        await sleep(100);
      }
      lost.abort();
      client.close();
    };
    void (async () => {
      while (!controller.signal.aborted) await runUntilLost(connect(site));
    })();
    return () => controller.abort();
  }, [site]);

  return session;
}
