# A failover cut a repeat short

**Found by** an independent model tester of recorded histories. Takes that were repeated with 60 s were refused after 7 s, once the leader was killed. A `lossy` then dropped their item.

**Cause.** Both forwarders send again, and whichever arrived second counted as the last asker, whose timeout decides. The older copy also replaced a saved repeat whose forwarder had died.

**Fix.** Askers are ordered by when the client sent them (`Session.sentAt`), which a forwarder's `waited_ms` gives. A saved request counts as sent when the last leader was last heard.
Where the order cannot be known, nothing is refused. A saved timeout yields to any copy that still waits. At a port that saves nothing, a request from before the leader's
time that ends in its first second is answered `unknown`, since a repeat may be on its way.

**Rejected on paper.** If the latest deadline won, no repeat could shorten a timeout.

**Cost.** Those `unknown`s. A forwarded request has one more field, which 0.4.0 skips.

**Tests.** `DurableWaitingTest.anOlderCopyThatFollowsTheLeaderNeitherRefusesNorWithdrawsTheRepeat`, and the four after it.
