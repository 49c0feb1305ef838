# A change of leader let younger requests pass

**Found by** a model that read the journal for broken promises. `folded_order_and_blame` had shown it, and had been changed to read only once the leads were back.

**How it showed.** While a reader took items one by one, the far input of its merger was handed over. Two near puts passed older far ones (`faults/progress/handover_passes_older_writer.py --way far`).

**Cause.** Between two leaders, an unsaved request waited nowhere.

**Fix.** [Younger rivals wait for it](../absent-rivals.md).

**Still open.** [Three cases](../logical-time.md#where-the-order-is-not-kept). On three busy cores the script's far way still fails now and then.

With three such clusters on three cores, it failed 9 runs of 9, and no vote was late. In the three that were timed, the near writer waited 0.9 to 1.5 s, and the far one was back 0.4 to 0.8 s after that.
So a slow handover outlasts a fixed wait. There are four: for the vote, for the fragment, for the repeats, and the new leader's introductions.

A cure would have the old leader log that its handover is planned, and lift all four until each client is back or its lease is over. It has not been built.
A new leader offers nothing until its repeats are in, so one client that dies just then would stop its whole fragment for 10 s. Offers would first have to carry the places of absent requests.

**Test.** `RepeatOrderTest`.
