# A slow item could have its leader demoted

**Found by** runs of `large_put_never_crosses_slow_link --late --way take`, in which both values crossed twice now and then. That had been put down to the machine's load.

**Cause.** A session that opened behind a slow item gave that connection up. Since the item's stream was quiet, the client would not dial again for 250 ms, and so asked for a relay.
A trace showed both sessions leaving the leader 1.5 s after the direct one had finished. By reading, the leader then had no visitor, and relayed requests count as complaints.

**Fix.** Only a failure to connect delays the next dial, in all three libraries.

**Test.** That script, which showed it in about one run of four.
