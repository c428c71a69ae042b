/**
 * A client's judgement of its first gateway, against a second that it keeps warm.
 *
 * A late message may mean a failed gateway or a busy venue, and copies would make the latter worse. Pings tell
 * them apart. A late message has the first gateway pinged. If that stays silent or says that it ails, the
 * second is pinged. If the second answers first, does not ail, or shows blocks that the first lacks, traffic is
 * diverted to it until the first is well again. If it is still being beaten after a second the two swap places,
 * unless the other's pings are late too. It is then on trial as the second, and left only if it does not get well.
 *
 * A message is watched wherever it went. One that is late at the second gateway has that gateway pinged, and
 * follows to the first if the second stays silent or ails.
 *
 * It follows the Rust SDK's `failover/pair.rs`, which explains each constant.
 */

const FIRST_GUESS_MS = 50;
const LEAST_PATIENCE_MS = 30;
const LONGEST_PATIENCE_MS = 5000;
const MESSAGES_PER_COPY = 32;
const MOST_SAVED_COPIES = 4;
const PINGS_PER_SILENCE = 4;
const SPARE_PING_MS = 10_000;
const COMPARING_MS = 60;
const LAST_MOVE_MS = 150;
const CONVINCING_PINGS = 8;
const GRACE_MS = 5;
const NOISE_MS = 8;
const ALARMING_MS = 25;
const LIMP_MS = 1000;
const IDLE_FACTOR = 8;
const TRIAL_MS = 2000;
const REST_FACTOR = 16;
const BEHIND_BLOCKS = 3;

export type Step =
  "ping first" | "ping second" | "first is silent" | "second is unwell" | "second is silent" | "swap";

const outdoes = (waitMs: number, otherMs: number): boolean => waitMs * 1.25 + NOISE_MS < otherMs;

class Pings {
  sentAt = 0;
  answeredAt = 0;
  isUnanswered = false;
  wasPaused = false;
  leastMs: number | undefined;
  excessMs = 0;
  lastExcessMs = 0;
  height = 0;
  ails = false;

  constructor(public dueAt: number) {}

  send(time: number, everyMs: number): void {
    this.sentAt = time;
    this.dueAt = time + everyMs;
    this.isUnanswered = true;
    this.wasPaused = false;
  }

  get lateAfterMs(): number {
    return (this.leastMs ?? FIRST_GUESS_MS) * 1.25 + GRACE_MS;
  }

  /** Returns how long it took. */
  answered(time: number, height: number, ails: boolean): number {
    this.isUnanswered = false;
    this.answeredAt = time;
    this.height = height;
    this.ails = ails;
    if (this.wasPaused) return this.leastMs ?? FIRST_GUESS_MS;
    const tookMs = Math.max(time - this.sentAt, 0);
    this.leastMs = Math.min(tookMs, (this.leastMs ?? Infinity) * 1.125 + 0.1);
    this.excessMs = (7 * this.excessMs + tookMs - this.leastMs) / 8;
    this.lastExcessMs = tookMs - this.leastMs;
    return tookMs;
  }

  /** How late the newest ping was, or is by now. */
  lateMs(time: number): number {
    return this.isUnanswered ? time - this.sentAt - this.lateAfterMs : this.lastExcessMs;
  }

  /** Whether it says that it ails, or its last word that it does not is out of date. */
  isUnwell(time: number): boolean {
    return this.ails || (this.isUnanswered && this.lateMs(time) >= ALARMING_MS);
  }
}

export class Pair {
  /** New messages go to the second gateway. */
  isDiverted = false;

  readonly #silenceMs: number;
  #patienceMs = 2 * FIRST_GUESS_MS;
  #usualMs: number | undefined;
  #savedMessages = 0;
  #first = new Pings(0);
  #second: Pings | undefined;
  #heardAt = 0;
  /** When a late message last had the first gateway pinged. */
  #askedAt = -Infinity;
  /** Until then no message has either gateway pinged, since both are swamped. */
  #restUntil = -Infinity;
  #wasLate = false;
  #beatenSince: number | undefined;
  #passed = 0;
  #alarm = 0;
  #nearer = 0;
  /** When a second gateway that was beaten as the first is left. */
  #trialUntil: number | undefined;
  #secondPassed = 0;

  constructor(silenceMs: number) {
    this.#silenceMs = silenceMs;
  }

  secondOpened(time: number): void {
    this.#second = new Pings(time);
    this.#nearer = 0;
  }

  /** If the first has ended, the second takes its place, or else the next to open. */
  closed(time: number, isFirst: boolean): void {
    if (isFirst) {
      this.#first = this.#second ?? new Pings(time);
      this.#first.dueAt = this.#heardAt = time;
      this.#alarm = 0;
    }
    this.#second = this.#beatenSince = this.#trialUntil = undefined;
    this.#secondPassed = 0;
    this.isDiverted = false;
  }

  /** The first has left a ping unanswered for far longer than it usually takes. */
  isOverdue(time: number): boolean {
    return this.#first.isUnanswered && time >= this.#lateAt + 10 * ALARMING_MS;
  }

  wantsSecond(time: number): boolean {
    return this.#beatenSince !== undefined || this.#first.ails || this.#alarm > 4 || this.isOverdue(time);
  }

  sent(): void {
    this.#savedMessages = Math.min(this.#savedMessages + 1, MOST_SAVED_COPIES * MESSAGES_PER_COPY);
  }

  heard(at: number): void {
    this.#heardAt = Math.max(this.#heardAt, at);
  }

  waited(waitMs: number): void {
    const countedMs = Math.min(waitMs, 2 * this.#patienceMs);
    this.#usualMs = (7 * (this.#usualMs ?? Math.min(countedMs, FIRST_GUESS_MS)) + countedMs) / 8;
    this.#patienceMs = Math.max(Math.min(2 * this.#usualMs, LONGEST_PATIENCE_MS), LEAST_PATIENCE_MS);
  }

  reviewAt(sentAt: number): number {
    return sentAt + this.#patienceMs * 0.75;
  }

  /** When to ask again about a message in flight, or `undefined` to send it to the other gateway too. */
  review(time: number, sentAt: number, isCancel: boolean, isAtSecond = false): number | undefined {
    const [waitedMs, patienceMs] = [time - sentAt, this.#patienceMs];
    if (this.isDiverted && !isAtSecond) return undefined;
    if (time < this.reviewAt(sentAt)) return this.reviewAt(sentAt);
    if (this.isDiverted && this.#first.isUnanswered) return time + waitedMs / 4;
    const isLong = waitedMs >= patienceMs * 1.5;
    const isSuspect = isLong || time >= this.#heardAt + patienceMs / (isCancel ? 8 : 2);
    if (isAtSecond && this.#second) {
      const second = this.#second;
      if (second.isUnwell(time)) return undefined;
      if (!second.isUnanswered && time >= this.#pingAgainAt(sentAt, second.sentAt)) second.dueAt = time;
    } else if (isSuspect && time >= this.#pingAgainAt(sentAt, this.#askedAt)) {
      this.#first.dueAt = this.#askedAt = time;
      if (this.#second && isLong) this.#second.dueAt = time;
    }
    if (waitedMs < patienceMs) return sentAt + patienceMs;
    if (isCancel && this.#second && this.#savedMessages >= MESSAGES_PER_COPY) {
      this.#savedMessages -= MESSAGES_PER_COPY;
      return undefined;
    }
    return time + waitedMs / 4;
  }

  firstAnswered(time: number, height: number, ails: boolean): void {
    const lateMs = time - this.#lateAt;
    this.#first.answered(time, height, ails);
    const stillAils = this.isDiverted && ails && this.#second?.isUnwell(time) === false;
    const isBehind = this.#isBehind && (this.isDiverted || !this.#first.wasPaused);
    if (ails && this.#second) this.#second.dueAt = time;
    this.#heardAt = time;
    this.#wasLate = lateMs >= 0;
    this.isDiverted = false;
    this.#alarm = lateMs >= ALARMING_MS ? Math.min(this.#alarm + 4, 16) : Math.max(this.#alarm - 1, 0);
    if (!this.#wasLate) this.#passed += 1;
    const sharedMs = Math.min(this.#second?.lateMs(time) ?? 0, this.#first.lastExcessMs);
    if (stillAils || isBehind) {
      this.#beaten(time);
    } else if (sharedMs >= ALARMING_MS && !ails) {
      // Thousands of clients that kept comparing would keep every gateway late.
      const restMs = Math.min(REST_FACTOR * sharedMs, this.#silenceMs / PINGS_PER_SILENCE);
      this.#first.dueAt = this.#restUntil = time + restMs;
      this.#wasLate = false;
      this.#beatenSince = undefined;
    } else if (this.#passed > CONVINCING_PINGS) {
      this.#beatenSince = undefined;
    }
  }

  secondAnswered(time: number, height: number, ails: boolean): void {
    const [first, second] = [this.#first, this.#second];
    if (!second) return;
    const promptMs = second.lateAfterMs;
    // One that ails and yet shows new blocks is only slow, and so better than one that is silent.
    const goesOn = second.answeredAt >= this.#lateAt && height > Math.max(second.height, first.height);
    const tookMs = second.answered(time, height, ails);
    const isCurrent = !ails && height + BEHIND_BLOCKS > first.height;
    const isNearer = first.leastMs !== undefined && outdoes(tookMs, first.leastMs);
    this.#nearer = isNearer && isCurrent ? this.#nearer + 1 : 0;
    // What the first has not answered follows before the swap.
    this.isDiverted ||= this.#nearer >= CONVINCING_PINGS;
    this.#secondPassed = isCurrent && tookMs < promptMs ? this.#secondPassed + 1 : 0;
    if (this.#secondPassed >= CONVINCING_PINGS) this.#trialUntil = undefined;
    const isOnTrial = this.#trialUntil !== undefined;
    if (this.#nearer > 0 || first.leastMs === undefined || (isOnTrial && this.#secondPassed > 0)) {
      second.dueAt = time + 2 * COMPARING_MS;
    } else if (isOnTrial) {
      second.dueAt = time + LIMP_MS / 4;
    } else if (outdoes(second.leastMs ?? Infinity, first.leastMs)) {
      second.dueAt = time + this.#silenceMs / PINGS_PER_SILENCE;
    }
    const isSilent = first.isUnanswered && second.sentAt >= this.#lateAt;
    if ((isCurrent && first.ails) || (isSilent && (isCurrent || goesOn))) {
      this.#beaten(time);
    } else if (isSilent && ails && !this.isDiverted) {
      second.dueAt = time + Math.min(Math.max((time - this.#lateAt) / 2, COMPARING_MS / 4), LIMP_MS / 4);
    } else if (this.#isBehind && !this.isDiverted) {
      first.dueAt = time;
    } else if ((this.#wasLate && tookMs < promptMs) || first.ails) {
      // In a partition both ail, until the side with the quorum has made a block.
      first.dueAt = Math.min(first.dueAt, time + COMPARING_MS / 4);
    }
  }

  /** The next step and when it is due, unless an answer comes first. */
  next(): [number, Step] {
    const [first, second] = [this.#first, this.#second];
    const steps: [number, Step][] = [
      first.isUnanswered
        ? [this.#quietSince + this.#silenceMs, "first is silent"]
        : [first.dueAt, "ping first"],
    ];
    if (this.isDiverted && this.#beatenSince !== undefined) {
      steps.push([Math.max(this.#worseFrom, this.#beatenSince + LIMP_MS), "swap"]);
    }
    if (this.#trialUntil !== undefined && this.#secondPassed === 0 && !this.isDiverted) {
      steps.push([this.#trialUntil, "second is unwell"]);
    }
    if (second?.isUnanswered) {
      steps.push([second.sentAt + this.#silenceMs, "second is silent"]);
    } else if (second && this.#nearer >= CONVINCING_PINGS) {
      steps.push([0, "swap"]);
    } else if (second) {
      const isNeeded = first.isUnanswered && second.sentAt < this.#lateAt;
      steps.push([Math.min(second.dueAt, isNeeded ? this.#lateAt : Infinity), "ping second"]);
    }
    return steps.reduce((soonest, step) => (step[0] < soonest[0] ? step : soonest));
  }

  /** The caller is taking `step`. After one that names a failure, it calls `closed`. */
  take(time: number, step: Step): void {
    if (step === "ping first") {
      const meanMs = this.#beatenSince === undefined ? this.#silenceMs / PINGS_PER_SILENCE : COMPARING_MS;
      // Drawn, so that the pings keep time with no limp.
      this.#first.send(time, meanMs * (0.5 + Math.random()));
    } else if (step === "ping second") {
      this.#second?.send(time, SPARE_PING_MS);
    } else if (step === "swap" && this.#second) {
      const [former, wasBeaten] = [this.#first, this.#beatenSince !== undefined];
      this.closed(time, true);
      this.#second = former;
      if (wasBeaten) this.#trialUntil = time + TRIAL_MS;
      this.#nearer = 0;
    }
  }

  /**
   * The event loop was blocked for `gapMs`, so that much of any silence was its own. A ping may not even have
   * left, so its wait begins again, once.
   */
  excuse(time: number, gapMs: number): void {
    for (const pings of [this.#first, this.#second]) {
      if (!pings?.isUnanswered) continue;
      pings.sentAt = pings.wasPaused ? Math.min(time, pings.sentAt + gapMs) : time;
      pings.wasPaused = true;
    }
    if (this.#beatenSince !== undefined) this.#beatenSince += gapMs;
    if (this.#trialUntil !== undefined) this.#trialUntil += gapMs;
  }

  #pingAgainAt(sentAt: number, askedAt: number): number {
    const [askedAfterMs, usualMs] = [askedAt - sentAt, this.#patienceMs * 0.75];
    const gapMs =
      askedAfterMs < LAST_MOVE_MS ? Math.min(usualMs, COMPARING_MS) : Math.max(usualMs, askedAfterMs);
    return Math.max(askedAt + gapMs, this.#restUntil);
  }

  #beaten(time: number): void {
    const first = this.#first;
    this.isDiverted = true;
    this.#passed = 0;
    this.#beatenSince ??= time;
    first.dueAt = first.ails
      ? time + Math.min(Math.max(time - this.#beatenSince, COMPARING_MS), LIMP_MS / 4)
      : Math.min(first.dueAt, time + COMPARING_MS);
  }

  get #isBehind(): boolean {
    return this.#second !== undefined && this.#first.height + BEHIND_BLOCKS <= this.#second.height;
  }

  get #worseFrom(): number {
    const secondMs = IDLE_FACTOR * (this.#second?.excessMs ?? 0);
    const mayBeChance = this.#first.isUnanswered && !outdoes(secondMs, this.#first.excessMs);
    return mayBeChance ? this.#quietSince + LIMP_MS / 2 : 0;
  }

  get #quietSince(): number {
    return Math.max(this.#first.sentAt, this.#heardAt);
  }

  get #lateAt(): number {
    return this.#quietSince + this.#first.lateAfterMs;
  }
}
