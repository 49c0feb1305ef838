# Requests carry their generation

**Problem.** Nothing that a client sent before a `resume` or `forget` may act after it. In 0.3.0 an HTTP request named no generation, so servers worked out its age,
from `TCP_INFO`, `/proc/self/schedstat`, a 4 ms timer, each copy's record of when it first held a generation, and pauses of 20, 30 and 50 ms. That failed both ways:

| Script | 0.3.0 |
|---|---|
| `network_holds_request` | A put that a relay had held arrived twice. |
| `put_fires_after_quick_resume`, with `-Dio.netty.transport.noNative=true` | 8 of 8 late puts fired. |
| `fresh_request_is_superseded --fault all --servers 5`, `waiting_new_name_is_superseded`, `far_request_after_library_resume` | Fresh requests got 503. |
| `lossy_passes_take_in_backlog` | A name's first take passed a flooded inbox twice, to learn its generation, and a `lossy` lost items meanwhile. |

A held request and a new one have [the same bytes](bugs/network-holds-request.md), so no better clock would do.

**Decision.** `resume` gives the generation, requests carry it, and the leader compares. One that differs may only read a kept outcome. It first waits for any round that holds
its `seq`, since an earlier leader may have answered that operation. A forwarder whose earlier try may have acted answers 503, not 412. All these scripts pass.

At first a `forget` that was tried again and found its name erased got 200. The replay test showed that the erasure may be a later life's, so it gets that 503 too.

## Its form

| Option | Verdict |
|---|---|
| A counter for each name | It would begin again after an erasure, once the tombstone has gone. |
| The stored 64 bits as a JSON number | JavaScript rounds it. |
| A string: the cluster's id, and those bits | Chosen. A restore need not touch generations, and the error can say what happened. |

A 0.3.0 library sends back no cluster id. It gets its generation XORed with a hash of the id, so a restored cluster ends its session too. The plain
number is also accepted, so that a session outlasts the upgrade.

## A late `resume`

A restarted client knows no generation, so its `resume` cannot be made to carry one. A late copy doubles nothing, but it ends the living session and its saved requests.

| Option | Verdict |
|---|---|
| An id in each `resume` | It stops the copy of one that acted, but not one that never arrived. |
| End the old generation only when the new one is first used | `nextSeq` would not be final. |
| Name the generation that is replaced | Chosen. A stream learns it from one failed opening, and an HTTP client by `peek`. |

For a plain HTTP `resume`, the server takes both steps. It takes the second only while the client is connected, and not just after it stood still. That is a courtesy
(`late_resume_ends_session`, `forwarded_resume_ends_session`). Opening a name again costs a round trip more, in place of the pauses.

No design stops a plain `resume` that the network held. In one run a client sends it, gives up, resumes again and lives on, and then the first arrives. In another, the second one's client has died and its
replacement sends the same bytes. The servers see the same in both, and in the second they must end the old generation before they answer, or `nextSeq` would not be final. Only a second message from the
client tells the runs apart. The libraries and commands send one, and an HTTP client can. Requiring it would make every plain `resume` of a used name fail.

## Tombstones

Watermarks gave unknown names a generation that could be dated, and went with the dates. Two things had leaned on them:

- An HTTP `resume` of an unused name lived only in a tombstone. Its client would now get 412 once that was pushed out, so every resume pins its ledger.
- A writer that never resumed could not rejoin a name that had begun anew. Its first stream now draws a generation of its own, which plain requests match too.

A plain request can still outlive its name's tombstone, also at a paused server, where 0.3.0 caught it by its age. So a port kept 65,536 tombstones in place of 1,024, until [erased names were kept for good](erased-names.md).

## Old libraries

The first plan refused every `resume` without a generation. But a hand-written client may send that, as `put_fires_after_stream_resume` does, and 0.1.0's libraries look the same.
So those are refused when they reconnect to a resumed name without a generation. Those of 0.2.0 set `reconnects`, and are refused as they resume.
Their other openings are byte for byte those of 0.3.0, and stay in [the limits](#late-requests). `protocol` tells later releases apart.

**Checks.** `faults/exactly_once/replayed_requests_act.py` replays about 10,000 stale requests, streams and admin changes through kills, pauses and moves. Its `--control` replays
current ones, and fails. `spec/sessions.pml` fails without each rule. `GenerationsTest` covers lost tombstones.

## Late requests

Once a name has been resumed or erased, by a library or a command too, a request without its current generation does nothing and gets 412. Only the repeat of
a settled operation still gets its outcome, and its `done` is ignored. A name that was never resumed needs no generation. None outlasts a `restore` or `adopt`.

| In `resume` | Meaning |
|---|---|
| `after` | `kept` lists 20 kept outcomes after this `seq`, or fewer if they are over 1 MiB together. Pass the last for more, until it is `nextSeq` − 1. |
| `"peek": true` | Only reads, and gives the current generation. Use it for further pages, or to share a name. Without it, each call begins a new generation. |
| `generation` | Resumes only if this is still the current one. |

A [late copy](#late-requests) of a `resume` without `generation` looks like a new one: the client then gets 412, and resumes again. To rule that out, peek, and resume with that generation.

| Limit | Reason | What to do |
|---|---|---|
| A new name's first HTTP request can get 412, as if the name had been erased: about one in ten million, at a port that has erased a million. With twice the erased names that [fit](../docs/limits.md#memory) it is one in 2,000, and with four times, one in five. Libraries and commands get past it. | Erased names are kept for good, in a Bloom filter. | `resume`, as the error says. Reuse names. |
| A late copy of a `resume` without a generation ends the name's requests. So does a held opening of a 0.3.0 library. | It has the same bytes as a restart. | [Peek first](../docs/api.md#generations); upgrade the library. |
| A reset by a proxy or a firewall withdraws a saved request. A library [has a second to return](bugs/proxy-reset-loses-item.md). | It looks like the client's death. | Keep their idle timeouts above those of requests. |
| A delayed copy of a waiting request starts its timeout afresh. | It looks like a repeat, whose timeout runs from its arrival. | |
| A close behind over 30 pipelined HTTP requests is noticed up to 2 s late. | It lies behind bytes that the server has no room to read. | Pipeline fewer. |
| An idle session of a 0.2.0 library that never resumed can rejoin a name that was taken over, as a new one can. If it resumes or repeats a request, it is told which release it needs. | Its reconnect has the same bytes as a first opening by 0.3.0's. | Upgrade the library first. |

## Late copies

| Rule | Why |
|---|---|
| Each resume or erasure begins a saved *generation* of the client's name. Every HTTP request and later stream shows its own, which the leader only compares. A feed ends with it. | Nothing acts late, and no clock is asked. |
| The client picks the number, and all its attempts to resume share it. | A session never ends itself. |
| A port keeps up to 1,024 tombstones: for names without a ledger, and for generations that were replaced. | An erased name keeps out its late copies, and a late resume cannot end its successor. |
| A dropped tombstone's name goes into a growing Bloom filter. An opening that finds it there draws a new tombstone. | No erasure is ever forgotten, and a false hit only asks for a `resume`. |
| A first opening shows which generation it *follows*, and learns that by failing once. The server does so for a plain HTTP `resume`, unless it has just stood still. | A late copy of an opening shows an old one. |
| A resume or a library's writer *pins* its name's ledger, which then stays though nothing is settled. | A generation for an unknown name can be refused, with or without a tombstone. |
| Pins are counted. A session's first stream adds one, and a library that closes an unused session takes it out with `leave`. | Unused names do not fill the port, and a session that shares the name keeps its own pin. |
| A generation is good only with the id of the cluster that gave it. | A restored cluster has the same generations, and may be behind their clients. |
| An admin change names its subject's version, which the catalog replaces before the change acts. It keeps the last 256 answers. | A late `undeploy` cannot drop the next deployment's items. |
