# A low put passed high ones that were being repeated

- **Found by** an independent model tester of [the wait after a proxy's reset](proxy-reset-loses-item.md).
- **Cause.** A stream counted as back at its first message, and large puts take several. A token's expiry had the same mistake. A redirect withdraws nothing, so it passed no saved put.
- **Fix.** One rule for streams and HTTP: a client is back once all that it is known to have asked for has come again. One that has reconnected within its second has a lease for that.
- **A second cause.** Above 1 MiB the script failed without a reset too. The Java library kept further puts until it had answers, so no server knew of them. It now sends them all where `Opened.saves_requests` is set, unless the cluster has no room.
- **Cost.** A library that dies amid its repeats holds such steps for 10 s. A blocked Java writer at such a port keeps its whole window in the server, as the other libraries do.
- **Tests.** `proxy_reset_passes_priority`, `SentAwayTest.aStreamIsBackOnlyWithTheLastOfItsRepeats` and `FlightTest.noPutIsHeldBackWhereItCouldBePassed`.

**Since 0.6.0** a named writer's puts [stay](../stay-and-receipts.md) through the reset, so only an expired token needs the first fix.
