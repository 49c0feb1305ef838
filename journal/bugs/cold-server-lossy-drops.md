# A cold server kept takes on their way

**Found by** an independent model tester who checked a record of clients' requests (`faults/delayed_or_refused/cold_server_lossy_drops.py`).

**How it showed.** Behind the first 100 requests that a ready server forwarded, a `lossy` lost 12 to 48 items, for up to 0.76 s after a take had been sent.

**Cause.** The code for HTTP, forwarding and sessions was loaded, linked and interpreted for the first real requests.

**Fix.** At its start a server forwards 360 made-up requests to a scratch engine, through a private listener on loopback (`HttpDrill`). `/readyz` says 503
until then. In four runs on a crowded machine, 2 to 8 items were lost, none put over 0.1 s after the take. The script's warm control lost 1 and 10 there.

A first version compiled its connector from Treo and made 900 requests. It doubled the processor time of a start, and added about 100 MB.

**Test.** `HttpDrillTest` shows that the requests flow and that readiness waits for them. Only the script shows the delay.

**Cost.** The drill took 2 to 2.5 s with three servers on four shared cores, mostly while they joined. A restart was not timed under load.

**Not covered.** A server still answers before it is ready. gRPC is not drilled at the start: it forwards nothing, and its first stream's delay was not measured.
