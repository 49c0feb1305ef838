# A brief put that lingers ends as `unknown`

**Found by** an independent model tester who measured [lingering](polling-readers-stall-filtered-broadcast.md), which caused it.

**How it shows.** With no fault, 10 of 58 high puts with a timeout of 30 ms, 80 ms from their reader, ended as `unknown`. Before, none of 80 did. Repeats gave true outcomes.

**Cause.** A request waits 300 ms past its timeout for a verdict. Lingering used up to 200 ms of that before a round held the request.

**Fix.** A request that has lingered waits 200 ms longer for its verdict.

**Test.** `ChurnTest.aPutThatAFarRoundFindsLingeringLearnsItsOutcome` fails without the fix.

**Cost.** Such a request may hear `unknown` 500 ms after its timeout, which is within the API's 750 ms.

**Area:** progress
