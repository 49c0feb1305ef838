# A check from outside

## The problem

`verify`, the simulator and the product come from one reading of the design, so they can share a mistake. `audit/` was written from
the interface and the docs alone. None of the product's code or tests was read, and nothing that `bench` or `verify` reports counts.

## The design

A general checker would search for a run of the connector that explains a record. That needs a second Treo compiler and a second
step search, so it was not tried. The audit picks connectors whose hidden moves can be read off from outside instead:

- One side of each buffer has a single client, whose `seq`s give the order of the items.
- Order, capacity, "lose only when full" and priority then become edges between steps. Each step also lies between the last request
  and the first answer of its operations. One pass in topological order decides whether an order exists.
- A client cannot prove that its request has arrived, but an acknowledgement proves that an item is in a buffer. So the priority
  merger's high input and one `lossy` stand next to a buffer, and are judged with no allowance for time.
- The `lossy` with a remote reader cannot be judged so. A take counts as waiting 1 s after it was sent to a server that is well.

## Results

Six servers, round trips of 4, 10 and 12 ms, 38 connectors, and 2,000 puts a second from `bench`. The machine had 32 cores and a load
of 50 to 90. The audit changed between runs, and seeds 4 and 5 ran at 215d0ad.

| Seed | Faults | Requests | Steps | Lost, doubled, partial or misordered | Longest wait on the surviving side |
|---|---|---|---|---|---|
| 1 | 11 | 260,280 | 94,069 | 0 | 1.98 s, a site cut off |
| 2 | 18 | 392,084 | 137,809 | 0 | 1.75 s, a site that hears nothing |
| 3 | 8 | 203,452 | 74,063 | 0 | 1.97 s, a site that hears nothing |
| 4 | 18 | 387,962 | 137,900 | 0 | 3.54 s, a server that hears nothing; 2.08 s, a site |
| 5 | 5 | 152,056 | 55,956 | 0 | 1.98 s, a site that hears nothing |

In the records of seeds 3, 4 and 5, 30 of 30 planted errors were caught.

Found at 215d0ad:

1. A leader that can send but not hear is replaced slowly. In the worst case it stepped down after 0.8 s, and its successor led 2.6 s later.
2. A router does not serve the longest-waiting reader when a port has two. With takes at `p`, `p` and `r` in that order, `r` gets the second item.
3. `lossy` loses items while the reader's oldest take is open at a server that is paused or cut off, even if later takes wait elsewhere.
   Seed 3 lost 71 of 997 items during such faults. The docs excuse only a connection that has closed. The audit does not count these.
4. `deploy --json` of an unconfirmed change prints two lines of JSON.
5. Over HTTP a value may have 999 levels, not 1,000, and a name's limit counts UTF-16 units, not characters.
6. `/metrics` lacks `stream_pauses_total` on a new server.
7. The API page gives 410 for an erased client, but after `forget` its `seq` 1 runs as a new operation.

## Wrong guesses

- The first probe of order sent requests 0.7 s apart, and three times saw a merger across sites serve an older writer last, each time on
  a cluster that had just started. It did not happen in 100 rounds on a warm one. The probe now waits until `inspect` lists each request,
  and passed twice. Late arrival is the likely cause, but that was not shown.
- Swapping two neighbouring items looked like a sure error to plant. With three writers whose puts overlap it can be right, so the
  items are now far apart.
- `lossy` was at first judged only away from faults, which left out the moments that the promise is about.
