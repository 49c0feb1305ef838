import type { Servers } from "./servers.js";
import type { Opened } from "./wire.js";

const ANY_LEADER = "*";
/** The first dials of the leader are this close, so that one which this client could reach never seems hidden. */
const RETRY_MS = 1_000;
/** The most between two dials of the leader. */
const REDIAL_MS = 30_000;

/**
 * Decides when a link asks a server to relay its stream, and when it goes back to the leader.
 *
 * It asks once a leader that a redirect named has failed to answer, or if the last stream was not direct. So an
 * ordinary failover relays nothing.
 */
export class Detour {
  /** The leader of the latest stream, if that was relayed. */
  relayedTo = "";
  readonly #servers: Servers;
  /** The latest address that answered. */
  #gateway = "";
  /** The leader that a redirect of this search has named. */
  #named = "";
  #unreachable = "";
  /** Whether the latest stream opened at another address than its leader's own. */
  #indirect = false;
  #openedAtMs = 0;
  #returnAtMs = 0;

  constructor(servers: Servers) {
    this.#servers = servers;
  }

  /** For an opening there. Behind a load balancer, a search that first tried the leader would take seconds. */
  unreachableLeader(address: string): string {
    return this.#indirect && this.gateways().includes(address) ? ANY_LEADER : this.#unreachable;
  }

  /** Whether a search should ask the gateway too, since the copies' own addresses may lead nowhere. */
  isNeeded(): boolean {
    return this.#indirect || this.#unreachable !== "";
  }

  /** Whether no copy is in reach but by the gateway, so that only a new connection there can lead to another server. */
  isOnlyWay(copies: readonly string[]): boolean {
    return this.#indirect && !copies.some((copy) => copy !== this.#gateway && this.#servers.isConnected(copy));
  }

  /** One that has failed is still asked, beside another, since a load balancer outlives the server behind it. */
  gateways(): string[] {
    const other = this.#servers.settings.addresses.find((given) => !this.#servers.isTroubled(given));
    return other !== undefined && this.#servers.isTroubled(this.#gateway) ? [this.#gateway, other] : [this.#gateway];
  }

  /** Returns whether that leader is not worth waiting for. */
  redirected(address: string, leader: string): boolean {
    this.#gateway = address;
    this.#named = leader;
    if (this.#unreachable !== leader) this.#unreachable = "";
    const unproven = this.#indirect && !this.#servers.isConnected(leader);
    return unproven || this.#servers.relayedTo.has(leader) || !this.#servers.mayDial(leader);
  }

  /** That address does not answer. Returns whether that is a new reason to ask for a relay. */
  missed(address: string): boolean {
    if (address !== this.#named || address === this.#unreachable) return false;
    this.#unreachable = address;
    return true;
  }

  searchEnded(): void {
    this.#named = "";
    this.#unreachable = "";
  }

  opened(address: string, opened: Opened): void {
    const leader = opened.leader || address;
    this.#gateway = address;
    this.#indirect = leader !== address;
    this.relayedTo = opened.relayed ? leader : "";
    if (opened.relayed) {
      this.#openedAtMs = performance.now();
      const dueMs = this.#servers.relayedTo.get(leader) ?? 0;
      this.#servers.relayedTo.set(leader, Math.min(dueMs, this.#openedAtMs + RETRY_MS));
    } else {
      this.#servers.relayedTo.delete(address);
    }
  }

  /** For each response. It keeps dialling a relayed stream's leader, and returns whether to ask that one itself now. */
  tryReturn(): boolean {
    if (this.relayedTo === "") return false;
    const now = performance.now();
    if (this.#servers.isConnected(this.relayedTo) && now >= this.#returnAtMs) {
      this.#returnAtMs = now + RETRY_MS;
      return true;
    }
    if (now >= (this.#servers.relayedTo.get(this.relayedTo) ?? 0)) {
      const gapMs = Math.min(Math.max(now - this.#openedAtMs, RETRY_MS), REDIAL_MS);
      this.#servers.relayedTo.set(this.relayedTo, now + gapMs);
      this.#servers.connectAhead(this.relayedTo);
    }
    return false;
  }
}
