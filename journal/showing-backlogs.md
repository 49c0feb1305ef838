# Showing backlogs

**Problem.** With one subscriber down, 0.3.0 stopped taking puts after 17 s, while `status` said Healthy and `top` 8% full. With a billion places, a share of the places says even less.

**Choice.** One record, with a buffer's items, bytes, age, trend and limit, which every view lists alike. `faults/operations/absent_reader_goes_unseen.py` plays that story and compares the views with the truth.

| Question | Chosen | Rejected on paper |
|---|---|---|
| Who measures the trend | The buffer's leader, when it is asked for its report each second. A put pays nothing. | Each view: a command that runs once would have to wait, and the views would differ. |
| Which buffers are listed | Those that are full, held back or 3 s behind. | All: Quaymark's thousands would bury the one that matters, and each would be five series. |
| Whether a full buffer fails `status --check` | No, since its places are what the connector asks for. `status` says so under its headline. The other three limits do fail it. | Yes: every queue under plain back-pressure would raise an alarm. |

## What health checks and metrics count

| Path | Answers |
|---|---|
| `/healthz` | 200 while the process serves HTTP. Use it to restart a server. |
| `/readyz` | 200 once the server has joined, has warmed up on made-up requests, has no fault in `revoked.txt`, its copies have caught up since it started, and every shard that it holds has a leader. One that holds none must hear from some leader, or says 503 within about 15 s (more with hundreds of servers). Otherwise 503, with `detail`. Use it to send traffic, and wait for it before you stop the next server. |
| gRPC's `grpc.health.v1.Health/Check` | `SERVING` when `/readyz` is 200. Neither needs a token. Reflection (`grpc.reflection.v1`), as `grpcurl` uses it, needs any token. |
| `/metrics` | Prometheus text for this server alone. Scrape every server. |

A connector has gauges only for the shards that this server leads and has sampled in the last 10 s. Labels name only shards, connectors, buffers with a backlog and fixed sets of words. Each name below starts with `tidelock_`; `/metrics` has a few more.

| To watch | Metrics |
|---|---|
| Work | `steps_total`, `negotiated_steps_total`, `runs_total` and `steps_in_runs_total` ([runs](../docs/internals/runs.md)), `operations_total{operation,outcome}`, `streams`, `http_responses_total{status}` |
| A connector's rates | `connector_puts_total{connector}`, `connector_takes_total{connector}`, `connector_steps_total{connector}`. They leave out refused puts, and never fall while the connector is deployed. |
| Waits | `wait_seconds{operation}` (a histogram that samples one operation at a time of each session), `waiting_operations{connector}` |
| Negotiation | `searches_aside_total` (searches too long for a turn), `rounds_total`, `short_prefixes_total`, `aborted_rounds_total`, `in_doubt_rounds{connector}` |
| Buffers | `buffer_fullness{connector}` of the fullest, by places or by bytes; `dead_letters{connector}`; without those and the connector's own tokens, `buffer_items{connector}`, `buffer_bytes{connector}` and `buffer_capacity{connector}`, where the buffers are read; `buffer_items_crossing{connector}`, where items wait to be confirmed by the reader's shard |
| [Backlogs](../docs/operations.md#watching) | By `{connector,buffer}`, while there is one: `backlog_items`, `backlog_bytes`, `backlog_age_seconds`, `backlog_growth`, and `backlog_limit{limit}` |
| Clients | `port_clients{connector}`, `full_ports{connector}` |
| Failovers | `leader_terms_total`, `shard_leader{shard}`, `redirects_total`, `relays_total`, `engine_failures_total` |
| Copies | `lagging_copies{shard}`, `shard_waiting{shard}`, `log_bytes{shard}`, `ready` |
| Disks | `disk_free_bytes`, `disk_reserve_bytes`, `listed_chunks{shard}`, `missing_chunks{shard}`, `lost_chunks{shard}` |
| [Certificates](../docs/security.md#renew-certificates) | `certificate_expiry_timestamp_seconds` |
| Feeds | `feeds` and `feed_lapses_total` on the leader; `stream_sent_bytes_total` on whichever server sends the items |
| Overload | `stream_pauses_total{cause}`, `stream_buffer_bytes`, `streams_shed_total`, `inbox_bytes{shard}`, `turn_seconds_total`, `commit_seconds_total`, `heap_used_bytes`, [`memory_used_bytes{pool}`](../docs/limits.md#memory), `memory_limit_bytes{pool}` |

Logs go to standard error. They record changes in the cluster, and no requests. For more, set
`TIDELOCK_JAVA_OPTS=-Dorg.slf4j.simpleLogger.log.dev.tidelock=debug`.

## What the figures mean

The server that you ask questions every other server, so `status` works without any leader. It takes a second or more when a server is silent.
Beyond 64 servers it has the catalog's leader do the asking, if that one answers.

| Field | Meaning |
|---|---|
| `unavailable` | Shards that have no leader or are [stopped](../docs/operations.md#folders-that-were-put-back), the catalog included. A server whose shard has not been made yet counts as one. |
| `underReplicated` | Shards that wait for anything: a leader, a copy that is down or behind, the end of a move, a server's [`revoked.txt`](../docs/security.md) to be mended, or an operator because a connector's state is [lost](../docs/operations.md#damaged-files). At 0, any one of three or more servers may be stopped, unless another is [slow](../docs/operations.md#slow-servers). `status --check` tests both. |
| `shards[].waitingFor`, `catalog.waitingFor` | What that is, in words. |
| `servers[].state` | `active`, [`slow`](../docs/operations.md#slow-servers) (with its `reason`), `demoted`, `draining`, or `away` (silent, or without a usable disk, for longer than `--replace-after`). |
| `connectors[].fragments` | Where each runs. Unless you name the connector, a shard's fragments that have only hidden nodes share one entry, with their `count`. |
| `connectors[].state` | `running`, `installing`, `moving`, `changing` or `stopping`. |

`why CONNECTOR/PORT` names what a port waits for, and follows full and empty buffers to the port at the far end. At a put port with no put waiting, it
assumes an item that passes the filters.

| Cause | Meaning |
|---|---|
| `no-put`, `no-take` | No request waits at that port. |
| `earlier-seq` | A request waits there, but behind a `seq` of its client that has not arrived. |
| `buffer-full`, `buffer-empty` | The causes at the buffer's other end follow. |
| `buffer-unread` | The buffer's next item is still on disk. If that lasts, the leader's log says why it cannot be read. |
| `over-limit` | A buffer has [met a limit](../docs/operations.md#watching) other than its places, or a client's kept takes hold as many [bytes](../docs/limits.md) as they may. |
| `in-doubt` | A step that has not been decided holds the end. |
| `unreachable` | A shard has no leader, or its neighbours do not hear it. |
| `structure` | The wiring, a filter, a priority or a cell allows no step, or the connector is being changed. |
| `port-full` | The port turns new clients away. |
| `outside-site` | A part runs outside the site that its placement names. |
| `incomplete` | There were too many buffers to follow in 4 s. |

`inspect` lists buffered items, as they were put, and dead letters and clients. It names the shards that did not answer, and gives no count that depends on them.
A fill includes the items that have yet to cross a split buffer. `trace` shows up to about 20,000 steps a second from each shard, with the first 256 bytes of each value,
and counts the steps that it skips.

`status`, `top`, `why`, the console and the [metrics](../docs/api.md#health-and-metrics) list up to 100 backlogs of each connector, those at a limit first. A buffer of several places is
listed while it is full or its oldest item has waited for 3 s, and any buffer while another limit holds its writers back.

| Column | In `backlogs` of the JSON | Meaning |
|---|---|---|
| `BACKLOG`, `ITEMS` | `buffer`, `items` | Items that are just crossing between two shards may be missed or counted twice. A shard that does not answer adds nothing. |
| `BYTES` | `bytes` | Of one copy. A chunk that is partly read counts in full. |
| `OLDEST` | `oldestMs` | By the leaders' clocks. It may be a second, or a tenth, too much. In a `join` or `jobs`, only items that wait at an input or an output have an age. |
| `TREND` | `growthPerSecond` | In items, over the last 3 to 7 s; `null` for a new leader's first second. |
| `LIMIT MET` | `limit` | `places`, `max-bytes`, `disk`, `memory` or `null`. The last three limits fail `status --check`. |
