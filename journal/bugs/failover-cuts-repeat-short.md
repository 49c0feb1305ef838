# A failover cuts a repeat short

**Open.** An independent model tester saw takes that were repeated with 60 s refused after 7 s, once the leader was killed. A `lossy` then dropped their item.

**Cause.** Both forwarders send again, and whichever arrives second counts as the last asker, whose timeout decides.

**No fix has been built.** Letting the latest deadline win would stop a repeat from shortening a timeout. The next to try is to order askers by the time that they have waited.

**Test.** The fault script `failover_cuts_repeat_short.py`.
