import { randomInt } from "node:crypto";
import { type StatusObject, status } from "@grpc/grpc-js";
import { Detour } from "./detour.js";
import { type Code, TidelockError } from "./errors.js";
import { type Fed, Feed } from "./feed.js";
import type { Call, Channel, Servers } from "./servers.js";
import { Trouble } from "./trouble.js";
import { type Open, type Opened, type Request, type Response, toError, toNumber } from "./wire.js";

export const TICK_MS = 25;

const PROTOCOL = 1;
const BRIEF_TICKS = 50 / TICK_MS;
const PING_TICKS = 200 / TICK_MS;
const SUSPECT_TICKS = 400 / TICK_MS;
/** A machine that lost power closed nothing. Once it is back, it resets the connection only if sent something. */
const PING_AGAIN_TICKS = 1_000 / TICK_MS;
const ABANDON_TICKS = 10_000 / TICK_MS;
/** An old connection may be in TCP's back-off, or have a long queue, so it has only this long to greet a new stream. */
const GREETING_TICKS = 1_000 / TICK_MS;
/** A server holds an opening for up to a second. After that its answer may be waiting behind items. */
const QUEUED_OPENING_TICKS = 2_000 / TICK_MS;
/** How long the first part of a slow response may take. */
const FIRST_BYTES_TICKS = 1_000 / TICK_MS;
/** How often a silent stream is pinged, and its leader asked whether it still hears that. */
const ASK_AGAIN_TICKS = 500 / TICK_MS;
const EAGER_SEARCH_TICKS = 2_000 / TICK_MS;
const LONG_SEARCH_TICKS = 10_000 / TICK_MS;
/** A link with this many outcomes in that time is busy. */
const STANDBY_TICKS = 2_000 / TICK_MS;
const BUSY_OUTCOMES = 200;
/** A port that was open may be missing for a moment while its connector is redeployed, and a new token be late. */
const REJECTED_TICKS = 5_000 / TICK_MS;
/** Operations gather in the session while this many messages are on their way to the socket. */
const MAX_WRITES = 2;

const FINAL_STATUSES: Partial<Record<status, Code>> = {
  [status.UNAUTHENTICATED]: "UNAUTHENTICATED",
  [status.PERMISSION_DENIED]: "FORBIDDEN",
  [status.INVALID_ARGUMENT]: "BAD_REQUEST",
};

/** The session above the link. */
export interface Listener extends Fed {
  /** A new stream is open, and knows nothing of what was sent on earlier ones. */
  onOpened(opened: Opened): void;
  onWritable(): void;
  /** The link cannot go on. */
  end(error: TidelockError): void;
}

interface Stream {
  readonly address: string;
  readonly channel: Channel;
  readonly call: Call;
  /** On an old connection, and not yet greeted. */
  unproven: boolean;
  connected: boolean;
  /** A crowded server asks for rarer pings. So many ticks after each message then do not count as quiet. */
  graceTicks: number;
  /** An answered ping grants these, and each other message takes one away, so a busy stream has no grace. */
  advisedTicks: number;
  graceLeft: number;
  /** Since its last message, and the grace after that. */
  quietTicks: number;
  /** Those of them since anything arrived on its connection. */
  stillTicks: number;
  /** Whether things have gone on arriving there since it became quiet. */
  behindTransfer: boolean;
  /** As `serverOf` tells it, once it has opened. */
  server: string;
  /** Other addresses that have led to its server during this transfer. */
  readonly aliases: Set<string>;
  bytesRead: number;
  writes: number;
  dropped: boolean;
}

function endQuiet(stream: Stream, { pingAfterMs }: Response): void {
  if (pingAfterMs > 0) stream.advisedTicks = Math.floor(pingAfterMs / TICK_MS) - PING_TICKS;
  stream.graceTicks = Math.max(0, stream.quietTicks >= PING_TICKS ? stream.advisedTicks : stream.graceTicks - 1);
  stream.graceLeft = stream.graceTicks;
  stream.quietTicks = 0;
  stream.stillTicks = 0;
}

function countQuietTick(stream: Stream): void {
  const before = stream.bytesRead;
  stream.bytesRead = stream.channel.bytesRead();
  stream.stillTicks = stream.bytesRead === before ? stream.stillTicks + 1 : 1;
  stream.behindTransfer = stream.quietTicks >= PING_TICKS && (stream.behindTransfer || stream.bytesRead !== before);
  stream.quietTicks++;
}

function newId(): number {
  return randomInt(2, 2 ** 48);
}

function needsNewConnection(stream: Stream, isOpen: boolean): boolean {
  if (stream.unproven) return stream.quietTicks >= GREETING_TICKS;
  if (!isOpen && stream.behindTransfer) return stream.quietTicks >= QUEUED_OPENING_TICKS;
  return stream.stillTicks >= ABANDON_TICKS;
}

/** The other copies that a server names tell it from the rest, whatever its address. */
function serverOf(opened: Opened): string {
  return [...(opened.fallbacks ?? [])].sort().join();
}

/**
 * Keeps one stream open to whichever server leads a port.
 *
 * A quiet stream is pinged. If it stays quiet it is not given up: the link opens streams to the other copies beside
 * it, which hold them through the election, and moves only when one of them opens as the leader. A busy link keeps
 * connections to those copies ready. Time is counted in ticks of the event loop, so a client that was itself held up
 * blames no server.
 *
 * A ping or its answer may wait behind a large value, of any stream. So a stream is given up only when nothing at all
 * arrives on its connection. Its leader can say sooner, on another stream, that it hears nothing either.
 *
 * At a crowded server, the link of an idle session rests: it has no stream until it is needed.
 *
 * If the leader cannot be reached, another server relays the stream: see `Detour`.
 */
export class Link {
  readonly #servers: Servers;
  readonly #listener: Listener;
  readonly #trouble: Trouble;
  readonly #detour: Detour;
  readonly #streams = new Set<Stream>();
  /** Servers that were asked in this round of the search. Redirects that run in a circle stop at them. */
  readonly #asked = new Set<string>();
  #open: Open;
  #current: Stream | undefined;
  #feed: Feed | undefined;
  #copies: string[] = [];
  #lostLeader = "";
  /** The highest seq that the session has heard completed or refused. */
  #settledThrough = 0;
  #standbyInTicks = STANDBY_TICKS;
  #outcomes = 0;
  #everOpened = false;
  /** Since the last answer. Each began a large put again and may only have stalled, so the next gets longer. */
  #waysLeft = 0;
  #stopped = false;
  /** Where its stream was, while it rests. */
  #home = "";
  /** A client that is sent away may then be awaited, so it must not miss the redirect. */
  #mayBeAwaited = false;
  #searchTicks = 0;
  #rounds = 0;
  /** Only this server can take its rejection back. The others redirect to it all along. */
  #rejectedBy = "";
  #rejectedSince: number | undefined;

  constructor(servers: Servers, open: Open, listener: Listener) {
    this.#servers = servers;
    const generation = open.resume ? newId() : 0;
    this.#open = { ...open, protocol: PROTOCOL, reconnects: true, generation, session: newId() };
    this.#listener = listener;
    this.#detour = new Detour(servers);
    this.#trouble = new Trouble(open.port ?? "");
  }

  mayRest(): boolean {
    const stream = this.#current;
    const isCalm = stream !== undefined && stream.advisedTicks > 0 && stream.quietTicks < PING_TICKS;
    return isCalm && this.#feed === undefined && !this.#mayBeAwaited;
  }

  rest(): void {
    this.#home = this.#current?.address ?? "";
    for (const stream of this.#streams) this.#drop(stream);
    this.#lostLeader = "";
  }

  rouse(): void {
    const home = this.#home;
    if (home === "") return;
    this.#home = "";
    // The other copies are asked a round later, unless that server has been failing.
    this.#searchTicks = 1;
    if (!this.#ask(home) || this.#servers.isTroubled(home)) this.askNext();
  }

  /** The end of any later stream withdraws its requests, unless an earlier one has made them stay. */
  leave(): void {
    this.#open = { ...this.#open, reconnects: false, stay: false, awaitAfterClose: false };
  }

  /** Ends all that was sent so far, even what is still on its way. */
  withdraw(): void {
    this.#open = { ...this.#open, withdraw: true };
    for (const stream of this.#streams) this.#drop(stream);
    this.#lostLeader = "";
    this.#asked.clear();
    this.askNext();
  }

  isWritable(): boolean {
    return this.#current !== undefined && this.#current.writes < MAX_WRITES;
  }

  send(request: Request): void {
    const stream = this.#current;
    if (stream === undefined) return;
    stream.writes++;
    stream.call.write(this.#feed?.withReport(request) ?? request, () => {
      if (stream.writes-- === MAX_WRITES && stream === this.#current) this.#listener.onWritable();
    });
  }

  /** Why an answer may be missing. */
  trouble(): string {
    const stream = this.#current;
    if (stream === undefined) return this.#trouble.words();
    const silent = Math.min(stream.quietTicks, stream.stillTicks) >= SUSPECT_TICKS;
    return this.#trouble.wordsOr(`${stream.address} ${silent ? "is silent" : "has not settled it"}`);
  }

  /** Each later stream has the port check that it still has that outcome. */
  settled(seq: number): void {
    this.#settledThrough = Math.max(this.#settledThrough, seq);
  }

  /** Whether a leader has its stream, and has been heard of late. */
  isAnswering(): boolean {
    return this.#current !== undefined && this.#current.quietTicks < SUSPECT_TICKS;
  }

  tick(expectsAnswers: boolean): void {
    if (this.#home !== "") return;
    if (this.#feed?.isReportDue() && this.isWritable()) this.send({});
    const stream = this.#current;
    if (stream !== undefined) {
      if (expectsAnswers || stream.quietTicks >= PING_TICKS) this.#stayedQuiet(stream);
      if (stream.quietTicks < SUSPECT_TICKS) {
        this.#standByIfBusy(stream);
        return;
      }
      this.#lostLeader ||= stream.address;
      if (stream.stillTicks % ASK_AGAIN_TICKS === 0) {
        this.send({ ping: true });
        stream.aliases.clear();
      }
      if (this.#isStrandedAt(stream.address)) this.#servers.broken(stream.address, stream.channel);
    }
    for (const other of this.#streams) {
      if (other !== stream) countQuietTick(other);
      const unanswered = this.#isUnanswered(other);
      if (unanswered) this.#missed(other.address);
      const stranded = unanswered && other !== stream && this.#isStrandedAt(other.address);
      if (stranded || needsNewConnection(other, other === stream)) this.#broke(other, "no answer");
    }
    if (this.#searchTicks >= LONG_SEARCH_TICKS && this.#everOpened && !this.#current) this.#trouble.searchIsLong();
    const roundMs = this.#searchTicks < EAGER_SEARCH_TICKS ? 75 : 250;
    if (this.#searchTicks++ % (roundMs / TICK_MS) === 0) {
      this.#asked.clear();
      this.askNext();
    }
  }

  stop(): void {
    this.#stopped = true;
    for (const stream of this.#streams) this.#drop(stream);
  }

  /** Asks the port's copies in turn. Every fourth round asks any server, in case all the copies have moved. */
  askNext(): void {
    if (this.#open.client?.isWellFormed() === false) {
      this.#listener.end(new TidelockError("BAD_REQUEST", "the client name has half of a surrogate pair"));
      return;
    }
    if (this.#detour.isNeeded()) {
      for (const gateway of this.#detour.gateways()) this.#ask(gateway);
    }
    if (this.#lostLeader !== "") {
      for (const address of this.#copies) {
        if (!this.#servers.isTroubled(address)) this.#ask(address);
      }
    }
    const round = this.#rounds++;
    if (this.#copies.length > 0 && round % 4 !== 3) {
      this.#askOneOf(this.#copies, round);
    } else {
      this.#askOneOf(this.#servers.healthiestFirst(), this.#copies.length === 0 ? round : Math.floor(round / 4));
    }
  }

  #askOneOf(addresses: readonly string[], round: number): boolean {
    const start = round % addresses.length;
    return [...addresses.slice(start), ...addresses.slice(0, start)].some((address) => this.#ask(address));
  }

  #ask(address: string): boolean {
    const known = this.#streamTo(address);
    if (known && !(known === this.#current && this.#isStrandedAt(address))) return false;
    if (this.#stopped || this.#asked.has(address) || !this.#servers.mayDial(address)) return false;
    if (this.#current?.aliases.has(address) && this.#mayBeInTransfer()) return false;
    this.#asked.add(address);
    try {
      this.#openStream(address);
    } catch (error) {
      if (!(error instanceof TidelockError)) throw error;
      this.#endUnlessPassing(address, error);
    }
    return true;
  }

  #mayBeInTransfer(): boolean {
    const stream = this.#current;
    return !!stream && (stream.behindTransfer || stream.channel.sendsLarge || stream.quietTicks < FIRST_BYTES_TICKS);
  }

  #isUnanswered(stream: Stream): boolean {
    return stream.stillTicks >= GREETING_TICKS && (stream === this.#current || !stream.connected);
  }

  #isSilent(): boolean {
    return this.#current !== undefined && this.#isUnanswered(this.#current);
  }

  /** Whether the stream's own address is to be asked too, on a new connection. */
  #isStrandedAt(address: string): boolean {
    return this.#current?.address === address && this.#isSilent() && this.#detour.isOnlyWay(this.#copies);
  }

  /** The latest one. */
  #streamTo(address: string): Stream | undefined {
    return [...this.#streams].findLast((stream) => stream.address === address);
  }

  /** If that is the leader, the server that named it is asked again at once, now to relay. */
  #missed(address: string): void {
    if (!this.#detour.missed(address)) return;
    for (const gateway of this.#detour.gateways()) this.#askAgain(gateway);
  }

  #askAgain(address: string): void {
    this.#asked.delete(address);
    this.#ask(address);
  }

  /** Moving to the same server under another address would only start a transfer again. */
  #staysOn(current: Stream, other: Opened): boolean {
    const endsRelay = this.#detour.relayedTo !== "" && !other.relayed && current.quietTicks < SUSPECT_TICKS;
    const hasWaited = current.stillTicks >= this.#waysLeft ** 2 * GREETING_TICKS;
    const isDead = this.#isSilent() && other.othersSilent && hasWaited;
    return !endsRelay && !isDead && this.#mayBeInTransfer() && current.server === serverOf(other);
  }

  #openStream(address: string): void {
    const unproven = this.#servers.isConnected(address);
    const stream: Stream = {
      address,
      unproven,
      connected: unproven,
      ...this.#servers.call(address),
      graceTicks: 0,
      advisedTicks: 0,
      graceLeft: 0,
      quietTicks: 0,
      stillTicks: 0,
      behindTransfer: false,
      server: "",
      aliases: new Set(),
      bytesRead: 0,
      writes: 0,
      dropped: false,
    };
    this.#streams.add(stream);
    stream.call.on("metadata", () => {
      stream.unproven = false;
      stream.connected = true;
    });
    stream.call.on("data", (response: Response) => this.#onMessage(stream, response));
    // The end of a stream may be reported ahead of its last messages, which say where to go or why to stop.
    stream.call.on("error", (error: StatusObject) => setImmediate(() => this.#onClose(stream, error)));
    stream.call.on("end", () =>
      setImmediate(() => this.#onClose(stream, { code: status.OK, details: "the server ended the stream" })),
    );
    const unreachableLeader = this.#current && !this.#isSilent() ? "" : this.#detour.unreachableLeader(address);
    stream.call.write({
      open: {
        ...this.#open,
        lostLeader: this.#lostLeader,
        unreachableLeader,
        settledThrough: this.#settledThrough,
      },
    });
  }

  #switchFeed(feed: Open["feed"]): void {
    this.#closeFeed();
    if (!feed?.server) return;
    this.#feed = Feed.open(this.#servers, { ...this.#open, feed }, this.#listener, () => this.#feedLost());
    if (this.#feed === undefined) this.#feedLost();
  }

  #feedLost(): void {
    this.send({ feedLost: true });
    this.#closeFeed();
  }

  #closeFeed(): void {
    this.#feed?.close();
    this.#feed = undefined;
  }

  #standByIfBusy(stream: Stream): void {
    if (--this.#standbyInTicks > 0) return;
    if (this.#outcomes >= BUSY_OUTCOMES || this.#feed !== undefined) {
      for (const address of this.#copies) {
        if (address !== stream.address) this.#servers.standBy(address);
      }
    }
    this.#standbyInTicks = STANDBY_TICKS;
    this.#outcomes = 0;
  }

  #stayedQuiet(stream: Stream): void {
    if (stream.graceLeft > 0 && !this.#servers.isTroubled(stream.address)) {
      stream.graceLeft--;
      return;
    }
    stream.graceLeft = 0;
    countQuietTick(stream);
    if (stream.quietTicks === BRIEF_TICKS && this.#servers.isTroubled(stream.address)) {
      // Another session of this connection has already sat out the wait.
      this.send({ ping: true });
      stream.quietTicks = SUSPECT_TICKS;
    } else if (stream.quietTicks === PING_TICKS || stream.quietTicks % PING_AGAIN_TICKS === 0) {
      this.send({ ping: true });
    } else if (stream.quietTicks === SUSPECT_TICKS) {
      this.#servers.silent(stream.address);
    }
  }

  #onMessage(stream: Stream, response: Response): void {
    if (stream.dropped) return;
    const opened = stream === this.#current ? undefined : response.opened;
    if (opened && this.#current && this.#staysOn(this.#current, opened)) {
      if (!opened.relayed || this.#isSilent()) this.#current.aliases.add(stream.address);
      stream.quietTicks = 0;
      this.#drop(stream);
      return;
    }
    if (opened?.isPutPort && this.#isSilent() && this.#current?.channel.sendsLarge) this.#waysLeft++;
    const dialling = opened?.relayed ? this.#streamTo(opened.leader ?? "") : undefined;
    // Its connection then outlasts it, since that may only be slow to come about.
    if (dialling && !dialling.connected) dialling.quietTicks = 0;
    if (stream !== this.#current || stream.quietTicks >= SUSPECT_TICKS) {
      this.#servers.answered(stream.address);
      if (opened || stream === this.#current) this.#settleOn(stream);
    }
    endQuiet(stream, response);
    if (opened) {
      this.#everOpened = true;
      this.#mayBeAwaited = Boolean(opened.savesRequests);
      stream.server = serverOf(opened);
      // Later streams go on in this generation, and are turned away once another session has opened the name.
      const isPutPort = opened.isPutPort ?? false;
      const cluster = opened.cluster ?? "";
      this.#open = { ...this.#open, resume: false, generation: opened.generation ?? 0, isPutPort, cluster };
      this.#detour.opened(stream.address, opened);
      this.#noteCopies(stream.address, opened.fallbacks ?? []);
      this.#listener.onOpened(opened);
    }
    if (stream === this.#current) {
      for (const run of response.completed) this.#outcomes += run.steps?.length ?? 0;
      const answers = response.completed.length + response.notCompleted.length > 0;
      if (answers) this.#trouble.operationAnswered();
      if (answers) this.#waysLeft = 0;
      // Any other response may have come in the middle of a large put.
      if ((answers || !stream.channel.sendsLarge) && this.#detour.tryReturn()) this.#askAgain(this.#detour.relayedTo);
      this.#listener.onResponse(response);
    }
    this.#mayBeAwaited ||= Boolean(response.nextLeader);
    if (response.nextLeader && !stream.dropped) this.#servers.connectAhead(response.nextLeader);
    if (response.feed && stream === this.#current) this.#switchFeed(response.feed);
    if (response.redirect) {
      this.#follow(stream, response.redirect.leader ?? "", response.redirect.fallbacks ?? []);
    } else if (toNumber(response.error?.generation) !== 0 && !this.#everOpened) {
      this.#openAfter(stream, response.error?.generation);
    } else if (response.error) {
      this.#rejected(stream, toError(response.error));
    }
  }

  #onClose(stream: Stream, { code, details }: Pick<StatusObject, "code" | "details">): void {
    if (stream.dropped) return;
    const final = FINAL_STATUSES[code];
    if (final === undefined) {
      if (stream === this.#current) this.#trouble.reset(stream.address, details);
      this.#broke(stream, details);
      this.askNext();
    } else {
      this.#rejected(stream, new TidelockError(final, details));
    }
  }

  #settleOn(stream: Stream): void {
    for (const other of this.#streams) {
      if (other !== stream) this.#drop(other);
    }
    this.#current = stream;
    stream.aliases.clear();
    this.#trouble.searchEnded();
    this.#detour.searchEnded();
    this.#lostLeader = "";
    this.#asked.clear();
    this.#searchTicks = 0;
    this.#rejectedSince = undefined;
  }

  #noteCopies(leader: string, fallbacks: readonly string[]): void {
    const named = [...new Set([...fallbacks, leader])].filter((address) => address !== "");
    if (fallbacks.length > 0) this.#copies = named;
    this.#servers.learn(named);
  }

  #follow(stream: Stream, leader: string, fallbacks: readonly string[]): void {
    const wasLeader = stream === this.#current;
    this.#drop(stream);
    if (wasLeader && leader !== "") this.#lostLeader = "";
    if (stream.address === this.#rejectedBy) this.#rejectedSince = undefined;
    this.#noteCopies(leader, fallbacks);
    this.#trouble.redirected(stream.address, leader, fallbacks);
    if (this.#detour.redirected(stream.address, leader)) this.#missed(leader);
    if (this.#streamTo(leader)) {
      // Asking the others again is then of use only if that one does not last.
      this.#lostLeader = leader;
    } else if (leader !== "") {
      this.#ask(leader);
    }
  }

  /** Shows that this opening is newer than the name's generation, which a late copy of it could not. */
  #openAfter(stream: Stream, generation: Open["follows"]): void {
    this.#open = { ...this.#open, follows: generation ?? 0 };
    this.#drop(stream);
    this.#askAgain(stream.address);
  }

  #rejected(stream: Stream, error: TidelockError): void {
    this.#drop(stream);
    if (this.#lostLeader === stream.address) this.#lostLeader = "";
    this.#endUnlessPassing(stream.address, error);
  }

  #endUnlessPassing(address: string, error: TidelockError): void {
    this.#trouble.rejected(address, error.message, error.code === "TOO_MANY");
    const renewable = error.code === "UNAUTHENTICATED" && typeof this.#servers.settings.token === "function";
    // A partition may open long after its writer or reader has.
    const isUnderWay = this.#everOpened || Boolean(this.#open.partitionEpoch);
    if (renewable ? isUnderWay : error.code === "NOT_FOUND" && this.#everOpened) {
      this.#rejectedBy = address;
      this.#rejectedSince ??= this.#searchTicks;
      if (this.#searchTicks - this.#rejectedSince >= REJECTED_TICKS) this.#listener.end(error);
    } else if (error.code !== "TOO_MANY") {
      this.#listener.end(error);
    }
  }

  #broke(stream: Stream, cause: string): void {
    this.#trouble.broke(stream.address, cause);
    this.#drop(stream);
    this.#servers.broken(stream.address, stream.channel);
    if (!stream.connected) this.#missed(stream.address);
  }

  #drop(stream: Stream): void {
    if (stream.dropped) return;
    stream.dropped = true;
    this.#streams.delete(stream);
    if (stream === this.#current) {
      this.#current = undefined;
      this.#lostLeader = stream.address;
      this.#closeFeed();
    }
    stream.call.cancel();
    // After a partition, TCP would stay in its back-off for many seconds more.
    if (stream.quietTicks >= SUSPECT_TICKS) this.#servers.broken(stream.address, stream.channel);
  }
}
