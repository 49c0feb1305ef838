# The balancer left a crowded local server alone

- **Found by** the audit, as finding 25: a server stayed 87% over the mean for 60 s. The audit's load was then doubled, which hid it. It is 12,000 puts a second again.
- **Cause.** Each server of a local cluster was credited with two cores, whatever its share. One at 0.9 of its 1.33 cores counted as under the 45% at which relief begins.
- **Fix.** A machine's capacity is at most the shares of its servers.
- **Cost.** A small local cluster moves parts at a lower load.
- **Test.** `BalancerTest.aLocalServerIsJudgedByItsShareOfTheCores`, in which nothing moves without the fix.

**Area:** operations
