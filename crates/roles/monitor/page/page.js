// All that comes from the venue is added as text nodes, never as markup.
import { Chart, compact } from "./chart.js";

const SLOWEST_MS = 1000;
/** Figures that are older than this say so. The server itself waits 1 s for a silent node. */
const FRESH_MS = 3000;
const MOST_NAMED = 12;
const byId = (id) => document.getElementById(id);
const loadChart = new Chart(byId("load-chart"), { admitted: "#2b8ae2", throttled: "#e5533d" });
const latencyChart = new Chart(byId("latency-chart"), {
  "cancel p50": "#1fa873",
  "cancel p99": "#2b8ae2",
  "order p99": "#b07be0",
});

function element(tag, children, className = "") {
  const node = Object.assign(document.createElement(tag), { className });
  node.append(...[children].flat().map((child) => child ?? "–"));
  return node;
}

const judged = (text, good) => element("span", text, good ? "good" : "bad");
const hash = (hex, digits) => element("span", hex?.slice(0, digits), "hash");
const figure = (value, digits) => value?.toLocaleString("en", { minimumFractionDigits: digits, maximumFractionDigits: digits });
/** What no node has given is null, and so is all that is made from it. It is shown as a dash, or left out. */
const known = (value, show) => (value === null ? null : show(value));
const sum = (items, key) => items.reduce((total, item) => known(total, () => known(item[key], (it) => total + it)), 0);

function fill(id, rows) {
  byId(id).replaceChildren(...rows.map((cells) => element("tr", cells.map((cell) => element("td", cell)))));
}

function announce(text, className) {
  Object.assign(byId("verdict"), { textContent: text, className });
}

let venueId;

function showOverview(venue) {
  // Another venue now answers at this address, so nothing on the page is its own.
  if ((venueId ??= venue.venue) !== venue.venue) return location.reload();

  const problems = [...venue.warnings, ...venue.problems.map((problem) => problem.join(" "))];
  const divergence = venue.diverged.length ? `. State hashes differ at block ${venue.diverged[0]}` : "";
  const caution = venue.caution ? `. ${venue.caution}` : "";
  const colour = !venue.orders.can_run || divergence ? "bad" : caution ? "caution" : "good";
  announce(venue.orders.text + caution + divergence, colour);
  byId("slow").replaceChildren(...venue.slow.map((it) => element("li", it.text)));
  fill("stages", [
    ["", ...venue.stages.map((it) => element("span", it.stage, "quiet"))],
    ...["cancel", "make", "take"].map((name) => [name, ...venue.stages.map((it) => figure(it[`${name}_ms`], 1))]),
  ]);
  const leader = venue.replicas.find((replica) => replica.state === "leader");
  const inState = (state) => venue.replicas.filter((replica) => replica.state === state).map((it) => it.replica);
  const [down, disagreeing] = ["down", "disagrees"].map(inState);
  const compared = venue.replicas.filter((replica) => replica.hash || replica.state === "disagrees").length;
  byId("totals").textContent = [
    leader ? `replica ${leader.replica} leads` : "no leader is known",
    compared ? `${compared - disagreeing.length} of ${compared} hashes agree` : null,
    ...disagreeing.map((replica) => `replica ${replica} disagrees`),
    ...(down.length ? [`down: ${down.join(", ")}`] : []),
    `${venue.ready_nodes} of ${venue.nodes} nodes ready`,
    known(venue.connections, (count) => `${count} connections`),
    `venue ${venue.venue.slice(0, 8)}`,
  ].filter((part) => part !== null).join(" · ");
  byId("problems").replaceChildren(...problems.map((problem) => element("li", problem)));
  byId("hash-height").textContent = venue.hash_height ? `hashes after block ${venue.hash_height}` : "";
  const lowered = venue.capacity_per_s < venue.ceiling_per_s
    ? `: the machines carry less than the ceiling of ${compact(venue.ceiling_per_s)}`
    : "";
  byId("capacity").textContent = venue.capacity_per_s
    ? `Capacity is ${compact(venue.capacity_per_s)}${lowered}. A level is each holder's share while its class is overloaded.`
    : "";

  fill("replicas", venue.replicas.map((it) => [
    it.replica,
    it.region,
    it.state === "disagrees" ? element("span", it.state, "alarm") : judged(it.state, ["leader", "ready"].includes(it.state)),
    it.height,
    it.lag_blocks,
    hash(it.hash, 16),
    it.lanes.map((lanes) => judged(lanes ? `${lanes.healthy ? "ok" : "slow"} ${Math.round(lanes.lag_ms)}` : "down", lanes?.healthy)),
    figure(it.cpu_cores, 1),
    known(it.rss_bytes, (bytes) => `${Math.round(bytes / 1e6)} MB`),
  ]));
  const money = venue.finances ?? {};
  fill("finances", [
    ["insurance fund", figure(money.insurance_fund, 2)],
    ["fees", figure(money.fees, 2)],
    ["open interest", figure(money.open_interest, 2)],
    ["liquidations since the oldest node started", figure(money.liquidations, 0)],
    ["accounts with negative equity", figure(money.negative_equity_accounts, 0)],
  ]);
  fill("classes", venue.classes.map((it) => [
    it.class,
    known(it.admitted_per_s, compact),
    it.throttled_per_s && judged(compact(it.throttled_per_s), false),
    known(it.is_limited, (isLimited) => (isLimited ? compact(it.level_per_s) : "open")),
  ]));
  fill("holders", venue.holders.map((it) => [
    it.holder,
    it.class,
    compact(it.offered_per_s),
    `${compact(it.cost_percent / 100)}×`,
    compact(it.share_per_s),
    it.throttled_per_s ? judged(`${Math.round((100 * it.throttled_per_s) / it.offered_per_s)}% throttled`, false) : "no",
  ]));

  loadChart.add([sum(venue.classes, "admitted_per_s"), sum(venue.classes, "throttled_per_s")]);
  const { cancel_latency: cancels, order_latency: orders } = venue;
  latencyChart.add([cancels.p50_ms, cancels.p99_ms, orders.p99_ms].map((ms) => ms && Math.min(ms, SLOWEST_MS)));
}

function named(what, symbols) {
  const rest = symbols.length > MOST_NAMED ? ` and ${symbols.length - MOST_NAMED} more` : "";
  return symbols.length ? `${what}: ${symbols.slice(0, MOST_NAMED).join(", ")}${rest}. ` : "";
}

function clearMarket() {
  for (const id of ["mark", "book", "traded", "trades"]) byId(id).replaceChildren();
}

function showMarket(market) {
  const choice = byId("symbol");
  // It was asked for before another was chosen.
  if (choice.value && choice.value !== market.symbol) return;
  if (choice.length !== market.symbols.length) {
    choice.replaceChildren(...market.symbols.map((symbol) => new Option(symbol, symbol, false, symbol === market.symbol)));
  }
  const states = [
    ["Halted", market.halted],
    ["Stale price", market.stale],
    ["Reduce-only", market.reduce_only],
    ["Delisted", market.delisted],
  ];
  byId("closed").textContent = states.map(([state, symbols]) => named(state, symbols)).join("");
  // The banner names only a few, so each market also says it itself.
  const stateOf = (symbol) => states.filter(([, all]) => all.includes(symbol)).map(([it]) => it.toLowerCase()).join(", ");
  for (const option of choice.options) {
    const state = stateOf(option.value);
    const text = state ? `${option.value} (${state})` : option.value;
    if (option.text !== text) option.text = text;
  }
  byId("mark").replaceChildren(element("span", `mark ${market.mark} `), judged(stateOf(market.symbol), false));
  byId("traded").textContent = market.symbol + (market.trades ? "" : ": cannot be listed just now");
  fill("trades", (market.trades ?? []).map((it) => [
    it.height,
    judged((it.taker_buys ? "buys" : "sells") + (it.forced ? ` (${it.forced})` : ""), it.taker_buys),
    it.price,
    it.size,
  ]));
  fill("book", Array.from({ length: Math.max(market.bids.length, market.asks.length) }, (_, depth) => {
    const [bid, ask] = [market.bids[depth] ?? [], market.asks[depth] ?? []];
    return [bid[1], judged(bid[0], true), judged(ask[0], false), ask[1]];
  }));
  fill("blocks", market.blocks.map((it) => [
    it.height,
    new Date(it.time_ms).toISOString().slice(11, 23),
    it.executed,
    it.duplicates,
    hash(it.state, 8),
  ]));
}

/** Keeps asking for `name`. Whenever its last answer is old, its sections say so and `showAge` is called. */
async function poll(name, query, everyMs, show, showAge) {
  let [askedAt, trouble, hasAnswered] = [Date.now(), "no answer", false];
  const markAge = () => {
    const ageMs = Date.now() - askedAt;
    const age = `${hasAnswered ? `${Math.round(ageMs / 1000)} s old` : "Nothing to show"}: ${trouble}`;
    for (const section of document.querySelectorAll(`[data-from=${name}]`)) {
      if (ageMs > FRESH_MS) section.dataset.age = age;
      else delete section.dataset.age;
    }
    if (ageMs > FRESH_MS) showAge(Math.round(ageMs / 1000));
  };
  setInterval(markAge, 250);
  for (;;) {
    const [pause, now] = [new Promise((resolve) => setTimeout(resolve, everyMs)), Date.now()];
    try {
      const response = await fetch(`${name}?${new URLSearchParams(query())}`, { signal: AbortSignal.timeout(3 * FRESH_MS) });
      if (!response.ok) throw new Error(await response.text());
      show(await response.json());
      [askedAt, trouble, hasAnswered] = [now, "no answer", true];
    } catch (error) {
      trouble = error.message;
    }
    markAge();
    await pause;
  }
}

async function lookUp(sender, key) {
  const response = await fetch(`certificate?${new URLSearchParams({ sender, key })}`);
  if (!response.ok) throw new Error(await response.text());
  const { certificate: it, batch, gateway, stamp_ms } = await response.json();
  return `reached gateway ${gateway} at ${new Date(stamp_ms).toISOString()}. It is in batch ${batch} of ${it.worker}'s lane ` +
    `${it.lane}, which replicas ${it.replicas.join(", ")} stored, and which anchor ${it.anchor} ordered in block ${it.height}.`;
}

byId("look-up").addEventListener("submit", async (event) => {
  event.preventDefault();
  const [sender, key] = ["sender", "key"].map((name) => event.target.elements[name].value.trim());
  byId("certificate").textContent = "Looking…";
  const answer = await lookUp(sender, key).catch((error) => `could not be shown: ${error.message}`);
  byId("certificate").textContent = `Key ${key} of sender ${sender} ${answer}`;
});
byId("symbol").addEventListener("change", clearMarket);
poll("overview", () => ({}), 200, showOverview, (ageS) => {
  announce(`Unknown whether orders can run: this page's server has not answered for ${ageS} s`, "bad");
  for (const id of ["totals", "slow", "problems"]) byId(id).replaceChildren();
});
poll("market", () => ({ symbol: byId("symbol").value }), 500, showMarket, () => byId("closed").replaceChildren());
