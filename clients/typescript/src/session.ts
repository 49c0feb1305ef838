import { setTimeout as sleep } from "node:timers/promises";
import { Answers } from "./answers.js";
import { Done } from "./done.js";
import type { Enrolment, Member } from "./enrolment.js";
import { disownsItems, TidelockError } from "./errors.js";
import { Link, type Listener, TICK_MS } from "./link.js";
import type { SessionSettings } from "./options.js";
import { Pacer } from "./pacer.js";
import { Putters } from "./putters.js";
import { Receipts } from "./receipts.js";
import { indexIn } from "./routing.js";
import type { Servers } from "./servers.js";
import { Takers } from "./takers.js";
import { type Payload, toPayload } from "./values.js";
import { type Call, MAX_PUT_BYTES, Operation, Window } from "./window.js";
import { type Epoch, type Opened, type Request, type Response, toNumber } from "./wire.js";

const LAZY_DONE_TICKS = 500 / TICK_MS;
const EXPIRY_TICKS = 100 / TICK_MS;
const CLOSE_TICKS = 5_000 / TICK_MS;
/** Closing waits less for a name, and for puts that it has left uncancelled. */
const LEAVE_TICKS = 1_000 / TICK_MS;
/** How long it is idle before its link may rest. */
const REST_TICKS = 2_000 / TICK_MS;
const MAX_BACK_OFF_TICKS = 200 / TICK_MS;

export function wrongDirection(port: string, puts: boolean): TidelockError {
  const advice = puts ? "is an output: take from it" : "is an input: put to it";
  return new TidelockError("WRONG_DIRECTION", `${port} ${advice}`);
}

/**
 * One client on one port: it numbers operations, sends them in batches, and repeats them on each new stream. Closing
 * cancels what waits, then saves `done`, forgets the client, or leaves a name that it has not used.
 */
export class Session implements Listener {
  readonly window: Window;
  readonly takers: Takers;
  atOpen: Opened | undefined;
  failure: TidelockError | undefined;
  /** Whether its program has closed it, which it may do after a failure too. */
  isClosed = false;
  /** Whether a step may rely on the absence of a request at its port, as of its latest stream. */
  savesRequests = false;
  /** Called whenever `changed` resolves. */
  onProgress: (() => void) | undefined;
  onEnd: ((error: TidelockError) => void) | undefined;

  readonly #puts: boolean;
  readonly #putters: Putters;
  readonly #answers: Answers;
  readonly #done = new Done(() => this.#released());
  readonly #receipts = new Receipts();
  readonly #link: Link;
  readonly #pacer = new Pacer();
  readonly #timer = setInterval(() => this.#tick(), TICK_MS);
  readonly #watchers: (() => void)[] = [];
  #firstSeq = 1;
  #leftoversLogged = false;
  /** Whether `close` has nothing more to say of done. */
  #doneAccountedFor = false;
  #ticks = 0;
  /** The latest tick at which it needed its link. */
  #busyAtTick = 0;
  #closingSince: number | undefined;
  /** Where done stays, if closing has left puts uncancelled. */
  #doneAtStop: number | undefined;
  #backOffTicks = 0;
  #backOffUntil = 0;
  #flushDue = false;
  /** The last flush left operations behind, and these have gathered long enough. */
  #behind = false;
  #hasTimeouts = false;
  #cancelWanted = false;
  /** A new stream gets a request even if it is empty, since a change waits for that. */
  #checkInDue = false;
  #forgetSent = false;
  #closedUnopened = false;
  #leaveSent = false;
  #leaveAnswered = false;
  #withdrawing = false;
  #member: Member | undefined;

  /** A `patient` session is one of several partitions. It takes calls at once, and opens however late. */
  constructor(
    readonly servers: Servers,
    readonly port: string,
    readonly settings: SessionSettings,
    puts: boolean,
    partitionEpoch: Epoch = 0,
    private readonly patient = false,
    private readonly enrolment?: Enrolment,
  ) {
    enrolment?.flushes.push(() => this.#flushSoon());
    this.#puts = puts;
    this.window = new Window(indexIn(port));
    // A caller has no repeat, and its next opening drops the outcomes.
    this.#putters = new Putters(port, this.window, settings.resume && !settings.renumbers);
    this.takers = new Takers(this.window);
    const callers = puts ? this.#putters : this.takers;
    this.#answers = new Answers(this.window, puts, callers, () => this.#mayReuseSeq(), !settings.keepOutcomes);
    const acceptsFeeds = !puts && settings.acceptsFeeds;
    const { client, resume, ephemeral } = settings;
    const near = servers.settings.addresses[0] ?? "";
    const direction = resume ? { isPutPort: puts } : {};
    const confirm = ephemeral && !puts;
    const open = { port, client, resume, ephemeral, confirm, acceptsFeeds, near, partitionEpoch, ...direction };
    const subscription = { throwaway: settings.forgetOnClose && !(puts || resume), seek: settings.seek ?? null };
    const replays = puts && settings.replaysAt(port);
    const waiting = { stay: settings.isNamed, awaitAfterClose: subscription.throwaway };
    this.#link = new Link(
      servers,
      { ...open, ...subscription, ...waiting, replays, renumber: settings.renumbers },
      this,
    );
    this.#link.askNext();
  }

  get isClosing(): boolean {
    return this.#closingSince !== undefined;
  }

  get isOpen(): boolean {
    return !(this.isClosing || this.failure || this.#answers.gapError);
  }

  room(): number {
    if (this.atOpen) return Math.max(0, this.window.room() + this.takers.spare());
    const { unnumberedBytes, backlog } = this.#putters;
    return unnumberedBytes < MAX_PUT_BYTES ? Math.max(0, this.settings.window - backlog.length) : 0;
  }

  unsettled(): number {
    return this.atOpen ? this.window.unsettled : this.#putters.backlog.length;
  }

  /** Resolves once it has opened or failed. */
  async opened(): Promise<void> {
    while (!this.atOpen && !this.failure) await this.changed();
  }

  unreachable(): TidelockError {
    const place = `${this.port} at ${this.servers.settings.addresses}`;
    return new TidelockError("UNREACHABLE", `cannot open ${place}: ${this.#link.trouble()}`);
  }

  /** Resolves after the next answers, acknowledgement or end. */
  changed(): Promise<void> {
    return new Promise((resolve) => this.#watchers.push(resolve));
  }

  whyNotOpen(): TidelockError | undefined {
    return this.isClosing ? this.#closed() : (this.failure ?? this.#answers.gapError);
  }

  requireOpen(): void {
    const error = this.whyNotOpen();
    if (error) throw error;
  }

  /** Those that came before an error are given before it. */
  hasItemsToGive(): boolean {
    const error = this.failure ?? this.#answers.gapError;
    return this.takers.holdsItems() && !this.isClosed && !(error && disownsItems(error));
  }

  isAnswering(): boolean {
    return this.#link.isAnswering();
  }

  put(value: unknown, call: Call): void {
    this.requireOpen();
    const payload = this.#encode(value);
    if (!this.atOpen) this.#putters.unnumberedBytes += payload.bytes.length;
    this.#putters.backlog.push(new Operation(payload, call));
    this.#putters.admit();
    this.#submitted(call);
  }

  take(call: Call): void {
    if (!this.hasItemsToGive()) this.requireOpen();
    this.takers.add(call);
    this.#submitted(call);
  }

  /** Starts takes that no caller waits for yet. The window must have room. */
  takeAhead(count: number, deadlineMs = Infinity): void {
    for (let left = count; left > 0; left--) this.takers.start(undefined, deadlineMs);
    this.#flushSoon();
  }

  repeat(seq: number, call: Call): void {
    this.#putters.repeat(seq, call);
    this.#submitted(call);
  }

  acknowledge(seq: number): void {
    const operation = this.window.operations.get(seq);
    if (operation === undefined && seq < this.window.next) return;
    if (!operation?.reported || operation.word instanceof TidelockError || this.takers.isUnclaimed(seq)) {
      throw new RangeError(`take ${seq} on ${this.port} has not been answered`);
    }
    this.window.release(seq);
    this.#progressed();
  }

  /** Each operation is sent or repeated as cancelled, so the cancellation outlives a failover. */
  cancel(): void {
    const nowMs = performance.now();
    for (const operation of this.window.operations.values()) {
      if (operation.word !== undefined) continue;
      operation.cancel(nowMs);
      this.#hasTimeouts = this.#cancelWanted = true;
    }
    this.#putters.cancel();
    this.takers.cancel();
    this.#flushSoon();
  }

  async saveDone(): Promise<void> {
    if (this.failure) throw this.failure;
    this.#flushSoon();
    await this.#done.whenSaved();
  }

  async receipt(): Promise<boolean> {
    if (this.failure) throw this.failure;
    const saved = this.#receipts.await(this.#newestSeq());
    this.#reviewReceipts();
    return saved;
  }

  /** Fails, once, if the session has ended with the done of a durable name unsaved. */
  async close(): Promise<void> {
    this.isClosed = true;
    if (!this.atOpen && !this.settings.forgetOnClose && this.unsettled() > 0) {
      // A named writer cancels no put, so it gives these a moment to get numbers.
      await Promise.race([this.opened(), sleep(LEAVE_TICKS * TICK_MS, 0, { ref: false })]);
    }
    if (!this.isClosing && !this.failure) {
      this.#closingSince = this.#ticks;
      this.#closedUnopened = this.atOpen === undefined;
      this.#putters.endBacklog(Infinity, () => this.#closed());
      this.#done.sendAgain();
      if (this.#puts && !this.settings.forgetOnClose && this.window.hasUncancelled()) {
        // A refusal would use up a number, and the name's next run would pass over its record.
        this.#doneAtStop = this.#released();
        this.#flushSoon();
      } else {
        this.cancel();
      }
      this.onProgress?.();
    }
    while (!this.failure) await this.changed();
    if (!disownsItems(this.failure)) this.#logLeftovers();
    const unsaved = !(this.#doneAccountedFor || this.settings.forgetOnClose || this.#done.isSaved());
    this.#doneAccountedFor = true;
    if (unsaved) throw new TidelockError("CLOSED", `done may not be saved on ${this.port}: ${this.failure.message}`);
  }

  onOpened(opened: Opened): void {
    if (opened.isPutPort !== this.#puts) {
      this.end(wrongDirection(this.port, this.#puts));
      return;
    }
    if (this.atOpen === undefined) {
      const { keepOutcomes, startingAt } = this.settings;
      this.atOpen = opened;
      const resumeAt = this.#puts || keepOutcomes ? toNumber(opened.nextSeq) : toNumber(opened.done) + 1;
      this.#firstSeq = startingAt ?? resumeAt;
      this.window.startAt(this.#firstSeq, this.settings.window);
      this.takers.ownFrom = startingAt === undefined ? toNumber(opened.nextSeq) : 0;
      this.#done.saved(toNumber(opened.done));
    }
    for (const operation of this.window.operations.values()) this.window.sendAgain(operation);
    this.#done.sendAgain();
    this.#backOffUntil = 0;
    this.#cancelWanted = this.#forgetSent = false;
    this.#checkInDue = true;
    this.#member = this.enrolment?.join(this.window.partition, opened);
    this.savesRequests = opened.savesRequests ?? false;
    this.#receipts.opened(opened);
    this.#reviewReceipts();
    this.#flushSoon();
  }

  onResponse(response: Response): void {
    this.#apply(response);
    this.#receipts.heard(response);
    if (response.subscribed) this.#member?.subscribed();
    this.#reviewReceipts();
    this.#leaveAnswered = this.#leaveSent;
    this.#progressed();
  }

  settledThrough(): number {
    return this.#answers.settledThrough();
  }

  onWritable(): void {
    this.#flushSoon();
  }

  end(cause: TidelockError): void {
    if (this.failure) return;
    // A name that settled nothing goes once it has been left.
    const error = this.#withdrawing && cause.code === "FORGOTTEN" ? this.#closed() : cause;
    this.failure = this.#forgetSent ? (this.#answers.gapError ?? error) : error;
    clearInterval(this.#timer);
    this.#link.stop();
    this.#answers.failAll(error);
    this.#putters.endBacklog(Infinity, () => error);
    this.takers.failAll(error);
    this.#done.fail(error);
    this.#receipts.fail(error);
    this.#progressed();
    this.onEnd?.(error);
  }

  /** Nobody comes back under a throwaway name. A worker's jobs come again by themselves. */
  #logLeftovers(): void {
    const { client, forgetOnClose, ephemeral } = this.settings;
    if (this.#puts || !forgetOnClose || ephemeral || this.#leftoversLogged) return;
    this.#leftoversLogged = true;
    const items = [...this.window.operations.values()].filter(({ word }) => !(word instanceof TidelockError)).length;
    const { doubts } = this.#answers;
    if (items + doubts === 0) return;
    const left = `${items} unacknowledged items and ${doubts} takes of unknown outcome`;
    const command = `tidelock collect ${this.port} --client ${client} --erase`;
    process.emitWarning(`${client} leaves ${left} at ${this.port}. To get them: ${command}`, "TidelockWarning");
  }

  #apply(response: Response): void {
    const earlierGap = this.#answers.gapError;
    for (const run of response.completed) {
      const lastSeq = toNumber(run.firstSeq) + (run.steps?.length ?? 0) - 1;
      this.#link.settled(lastSeq);
      if (this.#puts) this.#pacer.completed(lastSeq, response.requestGapMs, performance.now());
      this.#done.bytesTaken += this.#answers.completed(run);
      this.#backOffTicks = 0;
    }
    for (const answer of response.notCompleted) {
      if (typeof answer.refused === "string") this.#link.settled(toNumber(answer.seq));
      if (this.#answers.notCompleted(answer, performance.now()) && this.#ticks >= this.#backOffUntil) {
        this.#backOffTicks = Math.min(MAX_BACK_OFF_TICKS, this.#backOffTicks * 2 + 1);
        this.#backOffUntil = this.#ticks + this.#backOffTicks;
      }
      this.#hasTimeouts = true;
    }
    const { gapError } = this.#answers;
    if (gapError && gapError !== earlierGap) {
      this.#putters.endBacklog(Infinity, () => gapError);
      this.#done.sendAgain();
    }
    this.#done.saved(toNumber(response.doneSaved));
  }

  /** A promise tells of a bad value only after the next calls have been made, and those would get its number. */
  #encode(value: unknown): Payload {
    try {
      return toPayload(value);
    } catch (error) {
      if (!this.#mayReuseSeq()) {
        const cause = error instanceof TidelockError ? error : new TidelockError("BAD_REQUEST", String(error));
        this.#answers.noteGap(this.window.next + this.#putters.backlog.length, cause);
        this.#done.sendAgain();
        this.#progressed();
      }
      throw error;
    }
  }

  /** A put must not get a rejected one's seq if it was made already, or if a later run goes by the numbers. */
  #mayReuseSeq(): boolean {
    return !this.#puts || (this.#putters.backlog.length === 0 && this.settings.forgetOnClose);
  }

  #newestSeq(): number {
    return this.window.next - 1 + this.#putters.backlog.length;
  }

  #reviewReceipts(): void {
    this.#receipts.review(this.#answers.settledThrough(), this.#newestSeq());
  }

  #progressed(): void {
    this.#putters.admit();
    if (!this.failure && !this.#answers.gapError) this.takers.startTakes();
    if (this.window.unsent > 0 || !this.isOpen || this.#done.isUrgent()) this.#flushSoon();
    this.onProgress?.();
    if (this.#watchers.length > 0) {
      for (const watcher of this.#watchers.splice(0)) watcher();
    }
  }

  #submitted(call: Call): void {
    this.#hasTimeouts ||= call.deadlineMs !== Infinity;
    this.#flushSoon();
  }

  /** A writer's first put releases the outcomes of the name's earlier sessions. */
  #released(): number {
    const { first, next } = this.window;
    if (this.#doneAtStop !== undefined) return this.#doneAtStop;
    if (this.settings.keepOutcomes) return 0;
    if (first > this.#firstSeq) return Math.min(first - 1, this.#putters.heardThrough());
    return this.#puts && next > first ? Math.min(first, toNumber(this.atOpen?.nextSeq)) - 1 : 0;
  }

  #flushSoon(): void {
    if (this.#flushDue) return;
    this.#flushDue = true;
    const { unsent, unsettled } = this.window;
    const waitMs = unsent < unsettled && !this.#behind ? this.#pacer.waitMs(performance.now()) : 0;
    if (waitMs > 0) {
      setTimeout(() => this.#flush(), Math.ceil(waitMs));
    } else {
      setImmediate(() => this.#flush());
    }
  }

  #flush(): void {
    this.#flushDue = false;
    for (let request = this.#nextRequest(); request; request = this.#nextRequest()) this.#link.send(request);
    this.#behind = this.window.unsent > 0;
    const stopped = this.#doneAtStop !== undefined && this.#ticks - (this.#closingSince ?? 0) >= LEAVE_TICKS;
    if (stopped && this.window.unsettled > 0 && !this.#withdrawing) {
      // `leave` may lie behind large puts.
      this.#withdrawing = true;
      this.#leaveAnswered = false;
      this.#link.withdraw();
    }
    const settled = (this.window.unsettled === 0 || stopped) && !this.#mayForget() && this.#done.isSaved();
    if (this.failure || this.isOpen || !(settled || this.atOpen === undefined) || this.#isLeaving()) {
      this.#restOrRouse();
      return;
    }
    this.#doneAccountedFor = true;
    this.end(stopped ? this.#closed() : (this.#answers.gapError ?? this.#closed()));
  }

  #nextRequest(): Request | undefined {
    if (this.#forgetSent || !this.#link.isWritable()) return undefined;
    if (!this.isOpen && this.#mayForget()) {
      this.#forgetSent = true;
      return { forget: true };
    }
    if (!this.#leaveSent && this.#isLeaving()) {
      this.#leaveSent = true;
      this.#link.leave();
      return { leave: true, ping: true };
    }
    const sendable = this.window.unsent > 0 && this.#ticks >= this.#backOffUntil && !this.#withdrawing;
    const sendOperations = sendable && (!this.#member || this.isClosing || this.#member.mayTake());
    const subscribe = this.#member?.next();
    if (subscribe) return { subscribe };
    if (!(sendOperations || this.#checkInDue || this.#cancelWanted || this.#done.isUnsent())) return undefined;
    this.#checkInDue = false;
    const request: Request = {};
    this.#done.addTo(request, !this.isOpen);
    if (this.#cancelWanted) {
      // A request's cancel follows its operations, and must not catch those that came after the call.
      this.#cancelWanted = false;
      request.cancel = true;
    } else if (sendOperations) {
      const nowMs = performance.now();
      this.window.fill(request, nowMs);
      this.#pacer.sent(this.window.next - 1, nowMs);
    }
    return request;
  }

  /** A worker's name lasts only while it has a stream. Done must be saved first, since no later leader would hear it. */
  #restOrRouse(): void {
    const needsLink = this.window.unsettled > 0 || !this.isOpen || this.#done.isUnsent() || this.settings.ephemeral;
    if (needsLink || this.#member?.isAwaited()) {
      this.#busyAtTick = this.#ticks;
      this.#link.rouse();
    } else if (this.#ticks - this.#busyAtTick >= REST_TICKS && !this.#done.isAwaited() && this.#link.mayRest()) {
      if (this.#done.isSaved()) this.#link.rest();
      else this.saveDone().catch(() => {});
    }
  }

  #tick(): void {
    const ticks = ++this.#ticks;
    if (this.#hasTimeouts && ticks % EXPIRY_TICKS === 0) {
      const nowMs = performance.now();
      const full = `not sent: too many operations on ${this.port} are unanswered or unacknowledged`;
      const callers = this.#puts ? this.#putters : this.takers;
      const { partition } = this.window;
      const reason = `not sent: partition ${partition} is out of reach`;
      const callersWait = callers.expire(nowMs, () =>
        this.atOpen ? new TidelockError("TOO_MANY", full) : { outcome: "refused", seq: 0, partition, reason },
      );
      this.#hasTimeouts = this.#answers.expire(nowMs, this.#link.trouble()) || callersWait;
    }
    if (ticks === this.#backOffUntil || (ticks % LAZY_DONE_TICKS === 0 && this.#done.isUnsent())) this.#flushSoon();
    if (this.#closingSince !== undefined && (ticks - this.#closingSince) % LEAVE_TICKS === 0) this.#flushSoon();
    if (!this.atOpen && !this.patient && ticks * TICK_MS > this.servers.settings.connectTimeoutMs) {
      this.end(this.unreachable());
    } else if (ticks - (this.#closingSince ?? ticks) > CLOSE_TICKS) {
      this.end(new TidelockError("CLOSED", `closed before the outcome was known: ${this.#link.trouble()}`));
    } else {
      this.#restOrRouse();
      this.#link.tick(this.window.unsettled > 0 || !this.isOpen || this.#done.isAwaited());
    }
  }

  /** An item that was taken but not acknowledged exists only under this name, so the name has to stay. */
  #mayForget(): boolean {
    const stopped = this.#puts && this.#answers.gapError !== undefined && this.window.unsettled === 0;
    const holdsNothing = this.window.operations.size === 0 || (stopped && this.#done.isSaved());
    return this.settings.forgetOnClose && !this.#closedUnopened && holdsNothing;
  }

  /**
   * The port keeps an unused name until it hears that its sessions have left. An opening may have reached it
   * unanswered, so that goes on, unless it could end a later session.
   */
  #isLeaving(): boolean {
    const since = this.#closingSince;
    if (since === undefined || this.#leaveAnswered) return false;
    const waited = this.#ticks - since;
    if (waited >= LEAVE_TICKS) return this.#withdrawing && (this.settings.resume || waited < 2 * LEAVE_TICKS);
    if (this.#doneAtStop !== undefined) return true;
    if (this.atOpen === undefined) return !this.settings.resume;
    return toNumber(this.atOpen.nextSeq) === 1 && this.window.next === this.#firstSeq && !this.#mayForget();
  }

  #closed(): TidelockError {
    return new TidelockError("CLOSED", `the session on ${this.port} is closed`);
  }
}
