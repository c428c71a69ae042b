/** Plays the scenarios that every SDK must pass. `sdk/scenarios/README.md` explains their verbs. */

import { readdirSync, readFileSync } from "node:fs";

import { expect, test } from "vitest";

import { type api, QueryFailed, Refused, type Sender, TidewaterError } from "../../src/index.js";
import { type Asked, pass, reply, signer, soon, until, Venue } from "./gateway.js";

const FOLDER = new URL("../../../scenarios/", import.meta.url);
const FAILURES: Record<string, string> = {
  Expired: "expired",
  KeyReused: "key_reused",
  FateUnknown: "unknown",
  Refused: "refused",
  QueryFailed: "query",
  Unreachable: "unreachable",
};

const read = (file: string): string => readFileSync(new URL(file, FOLDER), "utf8");
const isObject = (value: unknown): value is Record<string, unknown> =>
  typeof value === "object" && value !== null;

function fits(pattern: unknown, value: unknown): boolean {
  if (!isObject(pattern)) return pattern === (value ?? null);
  if ("not" in pattern) return !fits(pattern.not, value);
  if ("below" in pattern) return typeof value === "string" && value < String(pattern.below);
  if (!isObject(value) || (Array.isArray(pattern) && pattern.length !== value.length)) return false;
  return Object.entries(pattern).every(([name, it]) => fits(it, value[name]));
}

function failed(error: unknown): object {
  if (!(error instanceof TidewaterError)) throw error;
  const hasProblem = error instanceof Refused || error instanceof QueryFailed;
  return { failure: FAILURES[error.name], code: hasProblem ? error.problem.code : null };
}

class Player {
  readonly terms = new Map(
    [...read("terms").matchAll(/^(\w+) (.*)/gm)].map(([, name, text]) => [name, text]),
  );
  readonly results: { name: string; value: unknown }[] = [];
  readonly named = new Map<string, Asked>();
  readonly rules: unknown[][] = [];

  constructor(
    readonly venue: Venue,
    readonly owner: Sender,
    readonly agent: Sender,
  ) {}

  expanded(text: string): string {
    return text.replaceAll(/\$(\w+)/g, (_, name: string) =>
      this.expanded(this.terms.get(name) ?? `no ${name}`),
    );
  }

  async step(line: string): Promise<void> {
    const [, verb = "", name = "", rest = ""] = /^(\w+)(?: ([a-z]\w*))?(.*)/.exec(line) ?? [];
    const values = JSON.parse(`[${this.expanded(rest)}]`) as unknown[];
    const [first, second, third] = values;
    const [{ venue, results }, number] = [this, Number(first)];
    switch (verb) {
      case "key": {
        const time = (Date.now() - number).toString(16).padStart(12, "0");
        this.terms.set(name, `"${time.slice(0, 8)}-${time.slice(8)}-7000-8000-000000000001"`);
        break;
      }
      case "result": {
        const result = await this.until(() => results.find((it) => it.name === name), line);
        results.splice(results.indexOf(result), 1);
        expect(fits(first, result.value), `${line}: it was ${JSON.stringify(result.value)}`).toBe(true);
        break;
      }
      case "waits":
        expect(
          results.find((it) => it.name === name),
          line,
        ).toBeUndefined();
        break;
      case "gets": {
        const asked = await this.until(() => venue.asked.find((it) => it.peer.gateway === first), line);
        venue.asked.splice(venue.asked.indexOf(asked), 1);
        expect(fits(second, asked.request), `${line}: it was ${JSON.stringify(asked.request)}`).toBe(true);
        this.named.set(name, asked);
        if ("key" in asked.request) this.terms.set(name, `"${asked.request.key}"`);
        if (third) reply(asked, third);
        break;
      }
      case "reply":
        reply(this.named.get(name) ?? expect.unreachable(line), first as object);
        break;
      case "always":
        this.rules.unshift(values);
        break;
      case "age":
        await pass(number);
        break;
      case "quiet": {
        const end = performance.now() + number;
        await this.until(() => performance.now() >= end, line);
        expect(
          venue.asked.map((it) => it.request),
          line,
        ).toEqual([]);
        break;
      }
      case "connected":
        await this.until(() => venue.at(number).some((it) => it.wasPinged), line);
        await pass(20);
        break;
      case "height":
        venue.heights.set(number, Number(second));
        break;
      case "drop":
      case "stop":
        if (verb === "stop") venue.down.add(number);
        for (const peer of venue.at(number)) peer.drop();
        // The client must have seen it before the next line.
        await pass(20);
        break;
      case "freeze":
        for (const peer of venue.at(number)) peer.isFrozen = true;
        break;
      default:
        void this.act(verb, name, first, second)
          .catch(failed)
          .then((value) => results.push({ name, value }));
        await pass(0);
    }
  }

  until<T>(look: () => T | undefined | false, line: string): Promise<T> {
    return until(() => {
      this.venue.asked = this.venue.asked.filter((asked) => {
        const rule = this.rules.find(([pattern]) => fits(pattern, asked.request));
        if (rule?.[1]) reply(asked, rule[1]);
        return !rule;
      });
      return look();
    }, line);
  }

  /** One of the client's verbs. */
  async act(verb: string, name: string, first: unknown, second: unknown): Promise<unknown> {
    switch (verb) {
      case "submit": {
        const sender = second === "agent" ? this.agent : this.owner;
        const pending = await sender.submit(first as api.Action, { key: this.terms.get(name)?.slice(1, -1) });
        this.terms.set(name, `"${pending.key}"`);
        return pending.outcome();
      }
      case "execute_all": {
        const fates = await this.owner.executeAll(first as api.Action[]);
        return fates.map((it) => (it instanceof TidewaterError ? failed(it) : it));
      }
      case "read":
        return this.owner.book("A");
      case "subscribe": {
        const from = second === null ? undefined : Number(second);
        for await (const value of await this.owner.subscribe(first as api.Topic, { from })) {
          this.results.push({ name, value });
        }
        return "the feed has ended";
      }
      case "arm":
        await this.owner.cancelOnDisconnect(Number(first));
        return { armed: true };
      case "disarm":
        return this.owner.keepOnDisconnect();
      default:
        throw new Error(`there is no verb \`${verb}\``);
    }
  }
}

interface Settings {
  gateways?: number;
  retry_for_ms?: number;
  patience_ms?: number;
  silence_ms?: number;
  window?: number;
  finalized?: boolean;
}

const files = readdirSync(FOLDER).filter((it) => it.endsWith(".txt"));
for (const scenario of files.flatMap((file) => read(file).split("== ").slice(1))) {
  const [title = "", connect = "", ...lines] = scenario.split("\n").filter((it) => it && !it.startsWith("#"));
  test(title, async () => {
    const [venue, it] = [new Venue(), JSON.parse(connect.replace("connect ", "")) as Settings];
    venue.isFinalized = it.finalized ?? true;
    const spans = {
      retryForMs: it.retry_for_ms,
      patienceMs: it.patience_ms,
      silenceMs: it.silence_ms ?? 60_000,
      window: it.window,
    };
    const [owner, client] = await venue.login(it.gateways, spans);
    const player = new Player(venue, owner, await soon(client.login(signer("6"))));
    for (const line of [...lines, "quiet 20"]) await player.step(line);
  });
}
