# Bookings that nobody reads make a search try every pair

The cluster's simulator found it, as a seed that ran for over ten minutes. 0.6.0 has it too. With 400 requests in a bag, and 400 fitting items in each of two pools, a first reader had no booking after 20 s.

**Cause.** The search tried a source's next item whenever an expression had read the last one. The rule that joins the three read them all, and then failed since its output had no take. So each pair was tried for each request.

**Fix.** Another item is tried only if the way of the search has turned on this one: at a filter, a join's key, a pool's lookup, a guard that failed, or an expression that failed. A transformer, a rule's output and a guard that passes only read it.
A rule's result may rest on all its operands, so a test of that result counts for each.

The first idea was to fail a rule at once if its output has no take. That would have missed a lack further on, such as a drain's other input.

**What remains.** Behind a filter on the result, every pair is still tried, since one that the filter drops would be a step.

**Cost.** A list of operands in each colouring. Steps that the cache knows are not searched.

**Tests.** `RackTest.bookingsThatNobodyReadsAreNotTriedInEveryPair` and `unread_bookings_search_every_pair`. The simulator's audit of its harbour lets bookings pile up again.

**Area:** progress
