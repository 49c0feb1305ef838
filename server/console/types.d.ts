// The admin API's replies, as docs/api.md describes them, and the console's picture of a connector.

interface Status {
  answeredBy: string;
  servers: ServerStatus[];
  copies?: number;
  underReplicated: number;
  unavailable: number;
  catalog: ShardStatus;
  shards: ShardStatus[];
  connectors: ConnectorStatus[];
  unconfirmed: boolean;
  problems: string[];
  rest?: { connectors: number; after: string; problems: string[] };
}

interface ServerStatus {
  id: string;
  site: string;
  machine: string;
  address: string;
  http: string;
  up: boolean;
  state: string;
  bugs?: { count: number; latest: string } | null;
}

interface ShardStatus {
  id: number;
  leader: string | null;
  copies: string[];
  waitingFor: string | null;
  onlyMoving: boolean;
}

interface ConnectorStatus {
  name: string;
  state: string;
  ports: { name: string; operation: string }[];
  fragments: { server: string | null; copies: string[] }[];
  buffers: { name: string; fill: number | null; capacity: number; fullness: number | null; groups?: boolean }[];
  bufferedItems: number;
  backlogs: Backlog[];
  problems: string[];
  historyBytes?: number;
  partition?: { of: string; index: number; count: number; key: string | null; version: string };
}

interface Backlog {
  buffer: string;
  items: number;
  bytes: number;
  oldestMs: number;
  growthPerSecond: number | null;
  limit: "places" | "memory" | "max-bytes" | "disk" | null;
  laggard?: Subscriber;
}

interface LogStatus {
  oldest: number;
  next: number;
  subscribers: number;
  slowest: Subscriber[];
}

interface Subscriber {
  client: string;
  lag: number;
  lagMs: number;
  throwaway: boolean;
  where?: string;
  lastFailure?: string;
}

interface Top {
  connectors: ConnectorLoad[];
  servers: ServerLoad[];
  balancing: boolean;
  moves: Move[];
}

interface ConnectorLoad {
  name: string;
  putsPerSecond: number | null;
  takesPerSecond: number | null;
  bufferedItems: number | null;
  bufferedBytes: number | null;
  deadLetters: number | null;
  fill: number | null;
  complete: boolean;
}

interface ServerLoad {
  id: string;
  stepsPerSecond: number | null;
  cpu: number | null;
  speed: number | null;
  bufferedItems: number | null;
  bufferedBytes: number | null;
}

interface Move {
  secondsAgo: number;
  connector: string | null;
  shard: number;
  from: string;
  to: string;
  reason: string;
  state: string;
}

interface Description {
  name: string;
  connector: { nodes: string[]; ports: { name: string; node: number; operation: string }[]; channels: Channel[] };
  nodes: { name: string; region: number; shard: number; server: string | null }[];
  settings: { history?: { keepMs: number; key?: string } };
  ends: End[];
  ifVersion: string;
  unconfirmed?: boolean;
  unreachable: string[];
}

interface Channel {
  primitive: { is: string; expression?: string; capacity?: number };
  inputs: number[];
  outputs: number[];
  origin: string;
}

interface End {
  kind: string;
  name: string;
  node: number;
  flowed: number;
  refused: number;
  lastRefusal: string | null;
  waiting: number;
  capacity: number;
  fullness: number | null;
  contents?: string;
}

/** A row of the panel. `waiting` is null if the end's shard did not answer. */
interface Listed {
  kind: string;
  name: string;
  waiting: number | null;
  capacity: number;
  perSecond: number;
  fullness?: number | null;
  contents?: string;
  refused?: number;
  lastRefusal?: string | null;
}

interface Explanation {
  causes: { kind: string; name: string; server: string | null; text: string }[];
}

interface Inspection {
  buffers: BufferContent[];
  cells: BufferContent[];
  deadLetters: BufferContent;
  ports: { name: string; clients: { client: string; done: number; nextSeq: number; waiting: number }[] }[];
  unreachable: string[];
}

interface BufferContent {
  name: string;
  fill: number | null;
  capacity: number;
  itemsInGroups?: number;
  log?: LogStatus;
  contents?: string;
  items: Item[];
}

/** Only a dead letter has `omitted`, `buffer`, `error` and `at`. */
interface Item {
  value: string;
  opaque?: boolean;
  omitted?: boolean;
  buffer?: string | null;
  error?: string | null;
  at?: string | null;
}

interface DeadLetterPage {
  letters: Item[];
  next: string | null;
}

interface Step {
  step: string;
  negotiated: boolean;
  at?: string | null;
  uses: { kind: string; name: string; value: string | null; client?: string }[];
}

interface RecordedStep {
  step: string;
  at: string;
  operations: {
    op: "put" | "take" | "aside";
    port: string;
    client: string | null;
    seq: number | null;
    value: string;
    buffer?: string;
    omitted?: boolean;
  }[];
}

interface Trend {
  secondsApart: number;
  points: {
    putsPerSecond: number;
    takesPerSecond: number;
    meanWaitMs: number | null;
    longestWaitMs: number | null;
    complete: boolean;
  }[];
  unreachable: string[];
}

interface Operations {
  status: Status;
  top: Top;
  describe: Description;
  why: Explanation;
  inspect: Inspection;
  "dead-list": DeadLetterPage;
  history: { steps: RecordedStep[]; next: string | null };
  trend: Trend;
}

/** What happened at a connector between two descriptions. Ends are keyed by kind and name. */
interface Activity {
  ends: Map<string, End & { perSecond: number }>;
  /** The nodes that an item reached. */
  fed: Set<number>;
  /** By channel index. */
  flowing: Uint8Array;
  /** By channel index: the items in a fifo, or NaN if that is not known. */
  fill: Float64Array;
}

/** A node, a folded instance, or a channel with other than one input and one output. */
interface Vertex {
  kind: "node" | "port" | "fold" | "channel";
  label: string;
  /** A node that stands for it, which gives its region and server. */
  node: number;
  /** For a port: "put" or "take". */
  operation: string;
  /** For a fold, the channels inside it; for a channel, itself. */
  channels: number[];
  x: number;
  y: number;
}

interface Edge {
  from: Vertex;
  to: Vertex;
  /** The nodes at its two ends. */
  nodes: [number, number];
  /** Parallel channels between folds share an edge. */
  channels: number[];
  /** The primitive's name, or "" for an arm of a channel that has a vertex of its own. */
  kind: string;
  cut: boolean;
}

interface Graph {
  vertices: Vertex[];
  edges: Edge[];
}

/** All that one frame of the picture shows. */
interface Scene {
  graph: Graph;
  description: Description;
  activity: Activity;
  selectedPort: string | null;
  colourOf(server: string | null): string;
}

interface Camera {
  x: number;
  y: number;
  scale: number;
}

interface View {
  element: HTMLElement;
  /** `old` says that the server has not answered since. */
  update(status: Status, old: boolean): void;
  close(): void;
}
