import { isIP, type Socket } from "node:net";
import { checkServerIdentity } from "node:tls";
import {
  type ChannelCredentials,
  type ChannelOptions,
  Client,
  type ClientDuplexStream,
  connectivityState,
  credentials,
  Metadata,
} from "@grpc/grpc-js";
import { type ClusterSettings, hostOf } from "./options.js";
import { decode, encode, type Request, type Response } from "./wire.js";

const REDIAL_MS = 250;
const STANDBY_REDIAL_MS = 10_000;
/** A server learns of a request in frames of this size. */
const FRAME_BYTES = 16 << 10;
const CHANNEL_OPTIONS: ChannelOptions = {
  "grpc.max_receive_message_length": 256 << 20,
  "grpc.enable_retries": 0,
  "grpc.enable_http_proxy": 0,
  "grpc.enable_channelz": 0,
  "grpc.service_config_disable_resolution": 1,
  // Otherwise a new channel would inherit the old one's socket and back-off.
  "grpc.use_local_subchannel_pool": 1,
  "grpc-node.flow_control_window": 8 << 20,
};

export type Call = ClientDuplexStream<Request, Response>;

export interface Channel extends Client {
  /** It also counts parts of a message, so that a slow transfer is not taken for silence. */
  bytesRead(): number;
  /** Whether its requests may take a while to draw a first word from the server. */
  sendsLarge?: boolean;
}

/**
 * Returns a count of what the channel's socket has read. It also ends the TLS handshakes of a channel that is closed,
 * since one with a paused server would keep the process running for good. The hook is the one through which gRPC's own
 * extensions add kinds of credentials.
 */
function watchSockets(security: ChannelCredentials): () => number {
  let latest: Socket | undefined;
  const createConnector = security._createSecureConnector.bind(security);
  security._createSecureConnector = (...settings) => {
    const connector = createConnector(...settings);
    const handshakes = new Set<Socket>();
    let closed = false;
    return {
      connect(socket) {
        if (closed) return Promise.reject(new Error("the channel is closed"));
        latest = socket;
        handshakes.add(socket);
        return connector.connect(socket).finally(() => handshakes.delete(socket));
      },
      destroy() {
        closed = true;
        for (const socket of handshakes) socket.destroy();
        connector.destroy();
      },
      waitForReady: () => connector.waitForReady(),
      getCallCredentials: () => connector.getCallCredentials(),
    };
  };
  return () => latest?.bytesRead ?? 0;
}

function newChannel(address: string, security: ChannelCredentials, options: ChannelOptions): Channel {
  const bytesRead = watchSockets(security);
  return Object.assign(new Client(`dns:${address}`, security, { ...CHANNEL_OPTIONS, ...options }), { bytesRead });
}

function dial(address: string, authorityPem: Buffer | undefined): Channel {
  if (authorityPem === undefined) return newChannel(address, credentials.createInsecure(), {});
  // gRPC would send an IP address as the TLS server name, which Node deprecates. A stand-in goes there instead, and
  // the certificate is still checked against the host that was dialled.
  const host = hostOf(address);
  const security = credentials.createSsl(authorityPem, null, null, {
    checkServerIdentity: (_, certificate) => checkServerIdentity(host, certificate),
  });
  const standIn = isIP(host) ? { "grpc.ssl_target_name_override": "tidelock.invalid" } : {};
  return newChannel(address, security, standIn);
}

/** The servers that one connection knows of, its channels to them, and which of them have been failing. */
export class Servers {
  /** Leaders whose latest stream was relayed, and when to dial each again. */
  readonly relayedTo = new Map<string, number>();
  readonly #known: Set<string>;
  readonly #channels = new Map<string, Channel>();
  readonly #troubledAtMs = new Map<string, number>();

  constructor(readonly settings: ClusterSettings) {
    this.#known = new Set(settings.addresses);
  }

  learn(addresses: readonly string[]): void {
    for (const address of addresses) this.#known.add(address);
  }

  healthiestFirst(): string[] {
    return [...this.#known].sort((a, b) => Number(this.isTroubled(a)) - Number(this.isTroubled(b)));
  }

  isTroubled(address: string): boolean {
    return this.#troubledAtMs.has(address);
  }

  isConnected(address: string): boolean {
    return this.#channels.get(address)?.getChannel().getConnectivityState(false) === connectivityState.READY;
  }

  mayDial(address: string): boolean {
    const since = this.#troubledAtMs.get(address);
    return since === undefined || this.#channels.has(address) || performance.now() - since >= REDIAL_MS;
  }

  answered(address: string): void {
    this.#troubledAtMs.delete(address);
  }

  silent(address: string): void {
    this.#troubledAtMs.set(address, performance.now());
  }

  call(address: string): { channel: Channel; call: Call } {
    const token = this.settings.tokenFor(address);
    const channel = this.#channel(address);
    const headers = new Metadata();
    if (token) headers.set("authorization", `Bearer ${token}`);
    const write = (request: Request): Buffer => {
      const encoded = encode(request);
      channel.sendsLarge ||= encoded.length >= FRAME_BYTES;
      return encoded;
    };
    return { channel, call: channel.makeBidiStreamRequest("/tidelock.v1.Ports/Session", write, decode, headers) };
  }

  /** The next stream dials afresh, and so escapes gRPC's back-off. The channel's other streams may run on. */
  broken(address: string, channel: Channel): void {
    if (this.#channels.get(address) === channel) {
      // A first failure may be that of an old socket alone, so only further ones to connect make it wait.
      const waits = this.isTroubled(address) && !this.isConnected(address);
      this.#channels.delete(address);
      channel.close();
      this.#troubledAtMs.set(address, performance.now() - (waits ? 0 : REDIAL_MS));
    }
  }

  /** Shakes hands with a server that will soon be needed. */
  connectAhead(address: string): void {
    this.#discardIfFailed(address);
    this.answered(address);
    this.#channel(address).getChannel().getConnectivityState(true);
  }

  /** Keeps a connection ready to a server that a failover would need. Call it every few seconds. */
  standBy(address: string): void {
    this.#discardIfFailed(address);
    const since = this.#troubledAtMs.get(address);
    if (since === undefined || performance.now() - since >= STANDBY_REDIAL_MS) this.connectAhead(address);
  }

  #discardIfFailed(address: string): void {
    const channel = this.#channels.get(address);
    if (channel?.getChannel().getConnectivityState(false) === connectivityState.TRANSIENT_FAILURE) {
      this.broken(address, channel);
    }
  }

  #channel(address: string): Channel {
    let channel = this.#channels.get(address);
    if (channel === undefined) {
      channel = dial(address, this.settings.authorityPem);
      this.#channels.set(address, channel);
    }
    return channel;
  }

  close(): void {
    for (const channel of this.#channels.values()) channel.close();
    this.#channels.clear();
  }
}
