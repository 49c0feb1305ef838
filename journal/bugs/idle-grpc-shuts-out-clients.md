# Idle gRPC connections shut out all others

**Found by** an independent model tester, with `idle_grpc_shuts_out_clients.py`. Beside 1,000 leaked channels, no client could connect to a server with 1,024 open files.

**Cause.** Only HTTP connections said when they were idle.

**Fix.** A gRPC connection with no stream is idle too. At the limit, the one that has been idle longest gets GOAWAY and is closed. A library then loses only a standby.

**Not chosen.** gRPC's graceful close. It waits for the client, so a frozen one would keep its file.

**Test.** `ConnectionStreamsTest.aConnectionWithNoStreamMakesWayForANewOne`.
