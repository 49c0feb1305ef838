import { randomUUID, X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";
import { BlockList, isIP } from "node:net";
import { TidelockError } from "./errors.js";

export const MAX_WINDOW = 32_768;

const LOOPBACK = new BlockList();
LOOPBACK.addSubnet("127.0.0.0", 8);
LOOPBACK.addAddress("::1", "ipv6");

export interface ClusterOptions {
  /** HOST:PORT of some servers, as a list or with commas. Default: TIDELOCK_CLUSTER, then 127.0.0.1:7400. */
  addresses?: string | readonly string[] | undefined;
  /** A PEM file with the cluster's authority. It turns TLS on. Default: TIDELOCK_CA. */
  authority?: string | undefined;
  /** A function is called for each new stream, so that a session outlives its token. Default: TIDELOCK_TOKEN. */
  token?: string | (() => string) | undefined;
  /** How long opening a session looks for a server. An open session never gives up. Default: 10,000. */
  connectTimeoutMs?: number | undefined;
}

export interface SessionOptions {
  /**
   * A durable name. Opening it ends the name's other sessions on the port. A writer goes on at its next seq, and a
   * reader first gets its unacknowledged items again. Without one, a random name is used and erased on closing.
   */
  client?: string | undefined;
  /** Numbers operations from this seq. Those that the cluster has seen are repeats, and get their first outcomes. */
  startingAt?: number | undefined;
  /** How many operations may be unanswered or, for a reader, unacknowledged. At most and by default 32,768. */
  window?: number | undefined;
  /** Never says done, and leaves other sessions of the name alone, like a request over HTTP. */
  keepOutcomes?: boolean | undefined;
  /** Those of the connector's partitions to use. Default: all. */
  partitions?: readonly number[] | undefined;
}

/** Cluster options that have been checked and completed. */
export class ClusterSettings {
  readonly addresses: readonly string[];
  /** @internal */
  readonly authorityPem: Buffer | undefined;
  readonly token: string | (() => string);
  readonly connectTimeoutMs: number;

  constructor(options: ClusterOptions, authorityPem?: Uint8Array) {
    const { TIDELOCK_CLUSTER, TIDELOCK_CA, TIDELOCK_TOKEN } = process.env;
    const given = options.addresses ?? (TIDELOCK_CLUSTER || "127.0.0.1:7400");
    const listed = typeof given === "string" ? given.split(",") : given;
    this.addresses = listed.map((address) => address.trim()).filter((address) => address !== "");
    if (this.addresses.length === 0) throw new RangeError("a cluster needs at least one address, as HOST:PORT");
    for (const address of this.addresses) {
      const port = Number(/^(?:\[[^\]]+\]|[^\s:/]+):(\d+)$/.exec(address)?.[1]);
      if (!(port <= 65_535)) throw new RangeError(`'${address}' is not HOST:PORT`);
    }
    const authority = options.authority ?? TIDELOCK_CA;
    this.authorityPem = authority ? readAuthority(authority) : authorityPem && Buffer.from(authorityPem);
    const token = options.token ?? TIDELOCK_TOKEN ?? "";
    this.token = typeof token === "function" ? token : clean(token);
    const exposed = this.addresses.find((address) => !this.#isPrivate(address));
    if (this.token && exposed) {
      const advice = "set TIDELOCK_CA, or the authority, to the cluster's ca.pem";
      throw new RangeError(`the token would travel to ${exposed} in clear text: ${advice}`);
    }
    this.connectTimeoutMs = options.connectTimeoutMs ?? 10_000;
  }

  /** A server may name any address. One without TLS that is not on loopback is dialled without the token. */
  tokenFor(address: string): string {
    return this.#isPrivate(address) ? this.fetchToken() : "";
  }

  fetchToken(): string {
    try {
      return typeof this.token === "function" ? clean(this.token()) : this.token;
    } catch (cause) {
      throw new TidelockError("UNAUTHENTICATED", `the token supplier failed: ${cause}`);
    }
  }

  /** Whether nobody on the network can read what is sent there. A name other than localhost may lead anywhere. */
  #isPrivate(address: string): boolean {
    const host = hostOf(address);
    if (this.authorityPem !== undefined || host.toLowerCase() === "localhost") return true;
    return isIP(host) !== 0 && LOOPBACK.check(host, isIP(host) === 6 ? "ipv6" : "ipv4");
  }
}

export function hostOf(address: string): string {
  return address.slice(0, address.lastIndexOf(":")).replace(/^\[|\]$/g, "");
}

function clean(token: string): string {
  if (!/^[!-~]*$/.test(token.trim())) throw new RangeError("the token has a space or a character that is not ASCII");
  return token.trim();
}

function readAuthority(path: string): Buffer {
  try {
    const pem = readFileSync(path);
    // TLS would pass over a bad file, and fail each dial.
    new X509Certificate(pem);
    return pem;
  } catch (cause) {
    throw new RangeError(`cannot read a PEM certificate from ${path}: ${cause}`, { cause });
  }
}

/** Session options that have been checked and completed. */
export class SessionSettings {
  readonly client: string;
  readonly startingAt: number | undefined;
  readonly window: number;
  readonly keepOutcomes: boolean;
  forgetOnClose: boolean;
  seek: { to: string; where: string; acknowledge: boolean } | undefined;
  /** Whether the name's numbers begin at a random one. */
  renumbers = false;
  readonly resume: boolean;
  readonly isNamed: boolean;
  readonly acceptsFeeds: boolean;
  readonly ephemeral: boolean;
  /** In order. */
  readonly partitions: readonly number[] | undefined;

  /** The cluster erases a worker's name by itself, once the session is gone. */
  constructor(options: SessionOptions, forWorker = false) {
    const { client, startingAt, window = MAX_WINDOW, keepOutcomes = false, partitions } = options;
    if (partitions && !(partitions.length > 0 && partitions.every((index) => Number.isInteger(index) && index >= 0))) {
      throw new RangeError(`a session needs partitions, which count from 0, and not [${partitions}]`);
    }
    this.partitions = partitions && [...new Set(partitions)].sort((a, b) => a - b);
    if (client === "") throw new RangeError("a client's name cannot be empty");
    if (startingAt !== undefined && !(Number.isSafeInteger(startingAt) && startingAt >= 1)) {
      throw new RangeError(`seq starts at 1, so it cannot be ${startingAt}`);
    }
    if (!(Number.isInteger(window) && window >= 1 && window <= MAX_WINDOW)) {
      throw new RangeError(`the window must be from 1 to ${MAX_WINDOW}, not ${window}`);
    }
    this.client = client ?? `${forWorker ? "tmp-ephemeral" : "tmp"}-${randomUUID()}`;
    // A worker's handlers would idle while a follower catches up.
    this.acceptsFeeds = !keepOutcomes && !forWorker;
    this.ephemeral = forWorker;
    this.startingAt = startingAt;
    this.window = window;
    this.keepOutcomes = keepOutcomes;
    this.forgetOnClose = client === undefined && !keepOutcomes;
    this.resume = client !== undefined && !keepOutcomes;
    this.isNamed = client !== undefined;
  }

  /** Whether a shared writer's numbers may be those of puts that another count or key would send elsewhere. */
  replaysAt(port: string): boolean {
    return this.keepOutcomes && this.startingAt !== undefined && !this.partitions && !port.includes("@");
  }

  /** Whether both resume one name, at some partition that they share. */
  mayEnd(other: SessionSettings): boolean {
    const shares = this.partitions?.some((index) => other.partitions?.includes(index) ?? true) ?? true;
    return this.resume && other.resume && this.client === other.client && shares;
  }
}
