import { dialler } from "./socket-node.js";
import type { Dial } from "./socket.js";

/** Where a client connects, and how long it keeps trying. */
export interface Options {
  /**
   * Each gateway's JSON API, as `host:port` or as the URL before `/v1`. One without TLS
   * (`http://` or `ws://`) must be on this machine.
   */
  gateways: readonly string[];
  /** In Node, the text of the venue's `ca.pem`. Without it, the usual authorities are trusted. */
  ca?: string;
  /** How long connecting, a login, a query, or a look-up after a key's deadline may take. By default 10 s. */
  patienceMs?: number;
  /** For how long after the call a message is sent. Shorten it for orders that are worthless when late. By default 10 s. */
  retryForMs?: number;
  /** A gateway that answers nothing, or shows no new block, for this long is left. By default 2 s. */
  silenceMs?: number;
  /** Messages of one class that may be without a fate. Submitting more waits. By default 4,096. */
  window?: number;
  /**
   * This many gateways are tried first, in the order given. The others follow in an order that each client
   * draws for itself, so that a lost gateway's clients do not all land on the next. By default 0.
   */
  preferred?: number;
  /** The region of each gateway, by its entry in `gateways`. A second gateway is sought in another region. */
  regions?: Readonly<Record<string, number | string>>;
  /** Opens a WebSocket. Set it to go through a proxy, or on a runtime that is neither Node nor a browser. */
  dial?: Dial;
}

export type Settings = Required<Omit<Options, "ca">>;

const NAMES = [
  "gateways",
  "ca",
  "patienceMs",
  "retryForMs",
  "silenceMs",
  "window",
  "preferred",
  "regions",
  "dial",
];
const LOOPBACK = /^(localhost|127(\.\d+){3}|\[::1\])$/;

export function socketUrl(gateway: string): URL {
  const text = gateway.includes("://") ? gateway.replace(/^http/, "ws") : `wss://${gateway}`;
  const url = URL.canParse(text) ? new URL(text) : undefined;
  if (!url || !/^wss?:$/.test(url.protocol) || url.href !== url.origin + url.pathname) {
    throw new TypeError(`${JSON.stringify(gateway)} is not a gateway's address, such as "127.0.0.1:7400"`);
  }
  if (url.protocol === "ws:" && !LOOPBACK.test(url.hostname)) {
    throw new TypeError(`${gateway} is not on this machine, so it needs TLS`);
  }
  return new URL(`${url.href.replace(/\/$/, "")}/v1/ws?batch=true`);
}

export function settingsOf(options: Options): Settings {
  const unknown = Object.keys(options).find((name) => !NAMES.includes(name));
  if (unknown) throw new TypeError(`there is no option \`${unknown}\`: there are ${NAMES.join(", ")}`);
  const { gateways, patienceMs = 10_000, retryForMs = 10_000, silenceMs = 2_000, window = 4096 } = options;
  const { preferred = 0, regions = {}, dial = dialler(options.ca) } = options;
  if (!Array.isArray(options.gateways) || gateways.length === 0) {
    throw new TypeError('`gateways` must be a list such as ["127.0.0.1:7400"]');
  }
  gateways.forEach(socketUrl);
  for (const [name, value, least] of [
    ["patienceMs", patienceMs, 1],
    ["retryForMs", retryForMs, 0],
    ["silenceMs", silenceMs, 1],
    ["window", window, 1],
    ["preferred", preferred, 0],
  ] as const) {
    if (!Number.isInteger(value) || value < least) {
      throw new RangeError(`\`${name}\` must be a whole number of at least ${least}`);
    }
  }
  return { gateways: [...gateways], patienceMs, retryForMs, silenceMs, window, preferred, regions, dial };
}
