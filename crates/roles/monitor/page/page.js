// All that comes from the venue is added as text nodes, never as markup.
import { Chart, compact } from "./chart.js";

const SLOWEST_MS = 1000;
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
const sum = (items, key) => items.reduce((total, item) => total + item[key], 0);

function fill(id, rows) {
  byId(id).replaceChildren(...rows.map((cells) => element("tr", cells.map((cell) => element("td", cell)))));
}

function announce(text, good) {
  Object.assign(byId("verdict"), { textContent: text, className: good ? "good" : "bad" });
}

function showOverview(venue) {
  const shown = venue.replicas.filter((replica) => replica.hash).length;
  if (venue.diverged.length) {
    announce(`State hashes differ at block ${venue.diverged[0]}`, false);
  } else {
    announce(`${shown} of ${venue.replicas.length} hashes agree`, shown === venue.replicas.length);
  }
  byId("totals").textContent = `${venue.ready_nodes} of ${venue.nodes} nodes ready · ${venue.connections} connections`;
  byId("problems").replaceChildren(...venue.problems.map((problem) => element("li", problem.join(" "))));
  byId("hash-height").textContent = venue.hash_height ? `hashes after block ${venue.hash_height}` : "";
  byId("capacity").textContent = venue.capacity_per_s
    ? `Capacity is ${compact(venue.capacity_per_s)}. A level is each holder's share while its class is overloaded.`
    : "";

  fill("replicas", venue.replicas.map((it) => [
    it.replica,
    it.region,
    judged(it.state, it.state === "leader" || it.state === "ready"),
    it.height,
    it.lag_blocks,
    hash(it.hash, 16),
    it.lanes.map((lanes) => judged(lanes ? `${lanes.healthy ? "ok" : "slow"} ${Math.round(lanes.lag_ms)}` : "down", lanes?.healthy)),
    it.cpu_cores.toFixed(1),
    `${Math.round(it.rss_bytes / 1e6)} MB`,
  ]));
  fill("classes", venue.classes.map((it) => [
    it.class,
    compact(it.admitted_per_s),
    it.throttled_per_s ? judged(compact(it.throttled_per_s), false) : 0,
    it.level_per_s === null ? "open" : compact(it.level_per_s),
  ]));
  fill("holders", venue.holders.slice(0, 8).map((it) => [
    it.holder,
    it.class,
    judged(compact(it.offered_per_s), it.offered_per_s <= it.share_per_s),
    compact(it.share_per_s),
    Object.assign(element("meter", []), { high: 0.99, value: Math.min(1, it.offered_per_s / (it.share_per_s || 1)) }),
  ]));

  loadChart.add([sum(venue.classes, "admitted_per_s"), sum(venue.classes, "throttled_per_s")]);
  const { cancel_latency: cancels, order_latency: orders } = venue;
  latencyChart.add([cancels.p50_ms, cancels.p99_ms, orders.p99_ms].map((ms) => ms && Math.min(ms, SLOWEST_MS)));
}

function showMarket(market) {
  const choice = byId("symbol");
  if (choice.length !== market.symbols.length) {
    choice.replaceChildren(...market.symbols.map((symbol) => new Option(symbol, symbol, false, symbol === market.symbol)));
  }
  byId("mark").textContent = `mark ${market.mark}`;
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

async function poll(path, everyMs, show, showError) {
  for (;;) {
    const pause = new Promise((resolve) => setTimeout(resolve, everyMs));
    try {
      const response = await fetch(path());
      if (!response.ok) throw new Error(await response.text());
      show(await response.json());
    } catch (error) {
      showError(error.message);
    }
    await pause;
  }
}

poll(() => "overview", 200, showOverview, (error) => announce(`Out of date: ${error}`, false));
poll(() => `market?${new URLSearchParams({ symbol: byId("symbol").value })}`, 500, showMarket, (error) => {
  byId("mark").replaceChildren(judged(`out of date: ${error}`, false));
});
