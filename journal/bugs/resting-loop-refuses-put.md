# A short put was refused while items went round a loop

**Found by** an independent model tester of the core. With 1,000 items in a loop of two fifos, 178 of 2,000 puts with a timeout of 0 were refused beside free places.

**Cause.** A region rests once it has made many steps that serve no port. It then searches for nothing, and that passed for a search that had found nothing.

**Fix.** A resting region's search is pending. If it keeps turning, the request gets its verdict as beside any stream of steps.

**Test.** `InnerStepsTest` and `resting_loop_refuses_put`.
