import { isAlive } from "./api.js";
import { byName, find, firstRows, keyed, make, show } from "./dom.js";

const HEARTBEAT_MS = 400;
const LINKED_SERVERS = 12;

/**
 * Whether the server that answered reaches no majority. It cannot tell whether the others are down or it is cut off.
 * @param {Status} status
 */
export function isCutOff(status) {
  return !status.catalog.leader && 2 * status.servers.filter((server) => server.up).length <= status.servers.length;
}

/** Says so when the page's own server stops answering or is cut off, and links to the other servers. */
export class Outage {
  banner = find("outage", HTMLElement);
  /** @type {{status: Status, at: Date} | undefined} */
  latest;
  silent = false;
  /** Whether the server has been silent since the latest status. */
  old = false;

  /** @param {() => void} onChange called when the server falls silent, and when it answers again */
  async watch(onChange) {
    for (;;) {
      if (!document.hidden && (await isAlive()) === this.silent) {
        this.silent = !this.silent;
        this.old = true;
        onChange();
      }
      await new Promise((resolve) => setTimeout(resolve, HEARTBEAT_MS));
    }
  }

  /** @param {Status} status */
  heard(status) {
    this.latest = { status, at: new Date() };
    this.old = this.silent;
  }

  get headline() {
    return `Server ${this.latest?.status.answeredBy ?? location.host} does not answer`;
  }

  render() {
    const { status, at } = this.latest ?? {};
    const cutOff = status !== undefined && isCutOff(status);
    this.banner.hidden = !this.old && !cutOff && !status?.unconfirmed;
    const [headline, detail] = this.old
      ? [
          this.silent ? `${this.headline}.` : "The server answers again.",
          at ? `What you see is old: it is from ${at.toLocaleTimeString("en-GB")}.` : "",
        ]
      : [
          `Server ${status?.answeredBy} cannot reach the ${cutOff ? "others" : "catalog"}.`,
          `${cutOff ? "They may be down, or running without it. " : ""}Its list of connectors is unconfirmed.`,
        ];
    const others = (status?.servers ?? [])
      .filter((server) => server.id !== status?.answeredBy && /^https?:\/\//.test(server.http))
      .sort((left, right) => Number(right.up) - Number(left.up) || byName(left.id, right.id));
    show(this.banner, [
      make("strong", "", headline),
      make("span", "", detail),
      ...firstRows("other servers", others, LINKED_SERVERS, (server) => {
        const link = make("a", "", `Open on ${server.id}${server.up || cutOff ? "" : " (was down)"}`);
        link.href = `${server.http}/${location.hash}`;
        return keyed(link.href, link);
      }),
    ]);
  }
}
