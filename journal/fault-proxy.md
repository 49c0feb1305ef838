# Delays and partitions for a local cluster

Benchmarks with three sites and the fault tests both need a network between local servers, without root and without fault hooks
in the servers. The proxy shares the machine with what it measures, so it has to be accurate and cheap.

## Shape

One process is an HTTP CONNECT proxy, and a server names itself as the proxy user. A listener for each pair of servers would need
1,640 ports for 41 servers, and a different address for the same peer on every server. `tc netem` needs root. Neither was built.

One connection carries both directions between two servers, so a one-way partition blocks bytes by their sender, whoever dialled.
A blocked direction holds its bytes and its close, as TCP would, and so resumes at once.

`fault` writes a file and then tells the proxy to read it. The request carries no data, so it needs no credentials, and the
partitions outlive a restart of the proxy.

## Timers

Measured with 72 connections (9 servers; 0, 2, 5 and 6 ms one way), from the sender's write to the receiver's read, on a 32-core
virtual machine whose load average was 13 to 18. "Light" is 3,600 messages a second of 200 bytes; "heavy" is 72,000 of 8 KiB, or
590 MB/s. Error is the measured delay less the asked one. One run each, of 6 s after 4 s of warm-up.

| Proxy | Light: p50, p99 error | cores | Heavy: p50, p99 error | cores |
|---|---|---|---|---|
| Java's selector, a timer for each chunk, 8 threads | 0.54, 1.40 ms | 0.9 | 0.31, 5.3 ms | 4.5 |
| epoll, a timer for each chunk, 8 threads (31f829a) | 0.28, 0.50 ms | 0.7 | 0.29, 4.4 ms | 4.6 |
| epoll, 0.5 ms grid, 8 threads | 0.12, 0.40 ms | 0.4 | 0.16, 2.4 ms | 4.1 |
| epoll, 0.5 ms grid, 4 threads (d591189, chosen) | 0.11, 0.32 ms | 0.3 | 0.21, 1.9 ms | 3.5 |
| epoll, 0.5 ms grid, 2 threads | 0.09, 0.37 ms | 0.3 | 1.06, 4.7 ms | 2.0 |

The first two rows' processor time includes the JIT's warm-up, so it overstates what the grid saved. Due times are rounded down to
the grid, so a chunk can be up to 0.45 ms early; the median is still late, so the proxy does not flatter a benchmark.

The guess was that one or two threads would do. Two saturate at 72,000 messages a second, about 28 µs each. The proxy uses one thread
for every eight cores. Its p99 under heavy load is above a millisecond on a busy machine, and was not measured on an idle one.

## The local cluster

Servers are `s1`, `s2`, … at the `--sites` in turn. Each is a process that takes three loopback ports from `--port` on (0 picks
free ones): gRPC, HTTP, and one for other servers. `up` returns when every shard serves. The folder (`--dir`, by default `./tidelock-data`) holds each
server's data, `logs/`, and `cluster.json`:

```json
{"servers": [{"id": "s1", "site": "a", "pid": 4711, "address": "127.0.0.1:7400", "http": "http://127.0.0.1:7401",
              "dataDir": "…/s1", "log": "…/logs/s1.log"}]}
```

On an existing folder, `up` restarts whichever servers are not running, even with empty data folders, and remembers its options.
A higher `--servers` adds servers. `--port`, `--rtt` and `--faults` can change after a `down`; the sites cannot.
A copy of the folder runs beside its original on another `--port`, after [`adopt`](../docs/operations.md#folders-that-were-put-back).

With `--rtt` or `--faults`, servers reach each other through one more process, a proxy on the port after theirs. Clients do not, so
they see no delay and no partition. A partition is silent: the proxy closes nothing, and holds the bytes until it heals.
`--one-way` silences only what the first side sends. Two servers share one connection, so the side that gets no answers hangs up after 1.2 s.
Partitions add up until `fault heal` or `down`.
