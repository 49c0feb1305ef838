# Broken or stalled HTTP connections kept new clients out

**Found by** an independent model tester of the [memory fixes](../unreserved-memory.md), with `faults/isolation/pipelined_stall_keeps_clients_out.py`. New connections were reset, and `status` exited with 3.

| Variant | Cause | Fix | Test |
|---|---|---|---|
| `--how junk`: one connection sends a take, a malformed request and 33 MB more | The decoder drops everything after a malformed request. `Bulk`, which was new, counted it as held, until the connection had every place. | Undecoded bytes count up to the limit on headers, which is all that the decoder keeps. | `BulkTest.whatTheDecoderDrops…` |
| `--how stall`: 8,492 connections each send a request and half of another | Only a read marked a half request as one that makes way, and none came after the first was answered. | The end of an answer marks it too. | `CrowdedHttpTest` |

**Cost.** None.
