/** A real venue, started as a newcomer starts one. `TIDEWATER` names the binary. */

import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readdir, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";

import { expect } from "@playwright/test";
import { type api, Client, type Sender } from "tidewater-perps";
import { optionsFromFolder, readKey } from "tidewater-perps/node";

export const BINARY = process.env.TIDEWATER ?? join(import.meta.dirname, "../../../target/debug/tidewater");

export interface Trader {
  name: string;
  account: number;
  keyFile: string;
  owner: Sender;
}

export class Venue {
  /** All that `up` has printed. */
  said = "";
  /** A test has failed on it, so its folder stays. */
  isKept = false;
  #up: ChildProcess | undefined;
  #client: Client | undefined;
  #traders = 0;
  #markets = 3;

  private constructor(
    readonly folder: string,
    readonly flags: string[],
  ) {}

  static async start(flags: string[], variables: Record<string, string> = {}): Promise<Venue> {
    const venue = new Venue(await mkdtemp(join(tmpdir(), "tidewater-screen-")), flags);
    await venue.up(variables);
    return venue;
  }

  get dir(): string {
    return join(this.folder, "venue");
  }

  /** The address that `up` printed. */
  get screen(): string {
    return /trading screen +(\S+)/.exec(this.said)?.[1] ?? "";
  }

  /** The first gateway's own address. */
  get gateway(): string {
    return /JSON API +(https:\/\/[^/]+)/.exec(this.said)?.[1] ?? "";
  }

  async up(variables: Record<string, string> = {}): Promise<void> {
    const words = ["up", "--frugal", "--topology", "local", "--dir", this.dir, ...this.flags];
    const up = spawn(BINARY, words, { env: { ...process.env, ...variables } });
    process.once("exit", () => up.kill());
    [this.#up, this.said] = [up, ""];
    await new Promise<void>((resolve, reject) => {
      up.on("error", reject).on("exit", () => reject(new Error(`up ended:\n${this.said}`)));
      for (const input of [up.stdout, up.stderr]) {
        createInterface({ input }).on("line", (line) => {
          this.said += `${line}\n`;
          if (line.startsWith("Ctrl-C")) resolve();
        });
      }
    });
  }

  async down(): Promise<void> {
    this.#client?.close();
    if (this.#up?.kill("SIGINT")) await once(this.#up, "exit");
    this.#client = this.#up = undefined;
  }

  async remove(): Promise<void> {
    await this.down();
    await rm(this.folder, { recursive: true });
  }

  async run(...words: string[]): Promise<string> {
    const env = { ...process.env, TIDEWATER_DIR: this.dir };
    return (await promisify(execFile)(BINARY, words, { env, cwd: this.folder })).stdout;
  }

  /** Signals those of this venue's nodes whose names match. */
  async signal(names: RegExp, signal: NodeJS.Signals): Promise<void> {
    const tasks = `/proc/${String(this.#up?.pid)}/task`;
    const read = (path: string) => readFile(path, "utf8").catch(() => "");
    const lists = await Promise.all((await readdir(tasks)).map((it) => read(`${tasks}/${it}/children`)));
    const struck: string[] = [];
    for (const pid of lists.join(" ").match(/\d+/g) ?? []) {
      const name = (await read(`/proc/${pid}/cmdline`)).split("\0")[2] ?? "";
      if (names.test(name)) struck.push(pid);
    }
    for (const pid of struck) process.kill(Number(pid), signal);
    expect(struck.length, `nodes that match ${names.source}`).toBeGreaterThan(0);
    // On a busy machine a process runs on until its main thread has taken the signal, which then stops the others.
    for (const pid of signal === "SIGSTOP" ? struck : []) {
      for (const thread of await readdir(`/proc/${pid}/task`)) {
        await expect.poll(() => read(`/proc/${pid}/task/${thread}/status`)).toMatch(/^$|State:\tT/);
      }
    }
  }

  keyFile(name: string): string {
    return join(this.dir, "secrets", `${name}.key`);
  }

  async login(name: string): Promise<Sender> {
    this.#client ??= await Client.connect({ ...(await optionsFromFolder(this.dir)), patienceMs: 60_000 });
    return this.#client.login(await readKey(this.keyFile(name)));
  }

  /** The action must not be rejected. */
  async execute(name: string, action: api.Action): Promise<api.Effect> {
    const { effect } = await (await this.login(name)).execute(action);
    expect(effect).not.toMatchObject({ type: "rejected" });
    return effect;
  }

  async newTrader(deposit = "1000"): Promise<Trader> {
    const name = `trader-${this.#traders++}`;
    const public_key = (await this.run("keygen", name)).trim();
    await this.execute("operator", { type: "onboard", public_key, weight: 1 });
    const owner = await this.login(name);
    const opened = await this.execute("operator", { type: "open_account", owner: owner.id, deposit });
    return { name, owner, keyFile: this.keyFile(name), account: (opened as api.EffectOpened).account };
  }

  /**
   * One that no test has used. Its mark is 100, its tick 0.01 and its lot 0.1. On a still venue the maker quotes 10 a tick
   * from the mark, 20 two ticks from it, and so on up to 50.
   */
  newMarket(): string {
    return `DEMO${this.#markets++}-PERP`;
  }
}
