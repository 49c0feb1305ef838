# Bugs

Each page tells of one bug as it stood when it was written. This list has today's state. `bin/index-bugs` writes it, so do not edit it.

| State | Meaning |
|---|---|
| open | All or part of it remains: the [known issues](../../docs/known-issues.md) or the README name the page, or the fault script of its name. |
| limit | What remains is among the [limits](../../docs/limits.md), which name it likewise. |
| fixed | Neither names it. |

An area is a folder of the [fault scripts](../../faults/README.md): that of the page's script, unless the page names one after `**Area:**`.

| Bug | State | Area |
|---|---|---|
| [Behind a partitioned `lossy`, a busy worker holds a job while another worker is idle](busy-worker-keeps-job-from-idle-one.md) | open | clients |
| [A dead way to a live leader cost a client 10 s](dead-way-delays-put.md) | open | clients |
| [Several hoarders stopped a connector that needed little](hoarders-stop-small-connector.md) | open | isolation |
| [A `join` with very many groups slept on a smaller heap](many-keys-put-join-to-sleep.md) | open | isolation |
| [A wide deploy stalls its shard](wide-deploy-stalls-shard.md) | open | isolation |
| [`recover` kept an empty shard in place of an intact one](forgotten-shard-gets-namesake.md) | open | no_silent_loss |
| [A `jobs` that was never empty refused every edit behind it](busy-jobs-refuse-every-edit.md) | open | operations |
| [A mend left letters with no way back](everyday-edit-strands-letters.md) | open | operations |
| [A new writer before a fork and its join was refused](new-writer-is-refused.md) | open | operations |
| [A plain subscriber was refused](plain-subscriber-is-refused.md) | open | operations |
| [A second crash while the third copy was away stopped the shard](crash-while-third-away.md) | open | progress |
| [A shard waits for a dead server that was leaving it](dead-leaver-blocks-shard.md) | open | progress |
| [With 6,000 clients on four cores, puts wait tens of seconds after a kill](failover-many-clients.md) | open | progress |
| [Items that grew stopped their connector at twice its limit](growing-items-stop-at-ceiling.md) | open | progress |
| [A change of leader let younger requests pass](handover-passes-older-writer.md) | open | progress |
| [A healthy server is called slow (fixed in part)](healthy-server-is-called-slow.md) | open | progress |
| [A server that clients cannot reach gets its leads back](hidden-server-leads-again.md) | open | progress |
| [Two intact copies refuse each other when the partner and the witness are both down](lost-witness-shuts-out-third.md) | open | progress |
| [A low input waits while the high one's bag lacks memory](low-input-waits-at-bag-without-memory.md) | open | progress |
| [After a planned stop, only one of the other two copies is enough](planned-stop-then-other-fails.md) | open | progress |
| [In `examples/release`, no cancel works once the bag is out of memory](release-cancel-waits-behind-bag.md) | open | progress |
| [A crashed copy with no witness waited for the third](restart-while-site-is-cut.md) | open | progress |
| [Takes that come and go hold up a put before a branching `lossy`](takes-spoil-branching-lossy.md) | open | progress |
| [Upkeep made timers late](upkeep-makes-timers-late.md) | open | progress |
| [A closed put fired after an outage](closed-put-fires-after-outage.md) | limit | delayed_or_refused |
| [Two pages differed on whether a client's death withdraws its request](death-during-failover.md) | limit | delayed_or_refused |
| [An erased worker put a report twice](erased-worker-repeats-report.md) | limit | exactly_once |
| [A new name got a false 412](new-name-gets-412.md) | limit | exactly_once |
| [Four rolled-back copies went on when the fifth returned](good-copy-returns-late.md) | limit | no_silent_loss |
| [An admin call could act twice after a network partition](admin-call-acts-twice.md) | fixed | all_or_nothing |
| [An undeploy that was called off was said to go on](called-off-change-said-to-go-on.md) | fixed | all_or_nothing |
| [Good puts before a bad value were reported as rejected](earlier-puts-reported-rejected.md) | fixed | all_or_nothing |
| [Puts that had failed behind a rejected value fired later](failed-puts-fire-later.md) | fixed | all_or_nothing |
| [A new leader of the catalog forgot a forced undeploy](forgotten-force-leaves-hollow-queue.md) | fixed | all_or_nothing |
| [A deploy that a forced undeploy overtook said that there was no such connector](overtaken-deploy-is-denied.md) | fixed | all_or_nothing |
| [A move that had happened was answered 409](refused-move-has-moved.md) | fixed | all_or_nothing |
| [A refused move could leave its connector kept on a server](refused-move-keeps-connector.md) | fixed | all_or_nothing |
| [A refused seek had moved the other partitions](refused-seek-moves-partitions.md) | fixed | all_or_nothing |
| [A refused `undeploy --forget` had undeployed](refused-undeploy-has-undeployed.md) | fixed | all_or_nothing |
| [A repeat at a new leader denied what its call had done](repeat-denies-its-change.md) | fixed | all_or_nothing |
| [A run passed the end of its chunk](run-passes-its-chunk.md) | fixed | all_or_nothing |
| [An undeploy answered 404 to a request that had fired](undeploy-hides-fired-step.md) | fixed | all_or_nothing |
| [A failure never reached the end of a long chain of `Async` stages](async-chain-never-fails.md) | fixed | clients |
| [A job fails in its workers' fifo, since an audit's copy is read](audit-fails-job-of-late-workers.md) | fixed | clients |
| [Bad result fails other jobs](bad-result-fails-other-jobs.md) | fixed | clients |
| [Busy handlers lost their leases](busy-handlers-lose-leases.md) | fixed | clients |
| [A call got another call's reply](call-gets-another-reply.md) | fixed | clients |
| [A Java opening that was called off erased the next attempt](called-off-opening-erases-retry.md) | fixed | clients |
| [A caller never got the reply that a service had put](caller-misses-reply-in-other-partition.md) | fixed | clients |
| [`cancel` missed puts that waited for room](cancel-misses-queued-puts.md) | fixed | clients |
| [A `cancel` waited behind its stream's unread puts](cancel-waits-behind-puts.md) | fixed | clients |
| [Cancelled puts happened seconds later](cancelled-puts-fire-late.md) | fixed | clients |
| [A cancelled take put items out of order](cancelled-take-reorders-items.md) | fixed | clients |
| [Operations that were cancelled before they were sent fired later](cancelled-unsent-puts-fire.md) | fixed | clients |
| [An asyncio `close` saved nothing while its loop shut down](close-at-loop-end-saves-nothing.md) | fixed | clients |
| [A put fired after `close()` on a slow link](close-behind-upload-leaves-put.md) | fixed | clients |
| [A writer that closed during a failover left its puts saved](closed-writer-leaves-saved-puts.md) | fixed | clients |
| [A closing writer ends the sessions that share its name](closing-writer-ends-sharing-successor.md) | fixed | clients |
| [Collected bytes become json](collected-bytes-become-json.md) | fixed | clients |
| [A dead worker's saved takes used up a job's tries](dead-workers-saved-takes-use-up-tries.md) | fixed | clients |
| [A partition that is down stops a worker at all others](down-partition-stops-worker.md) | fixed | clients |
| [One failed filter stops TypeScript's ledger at every start](failed-filter-stops-ledger-for-good.md) | fixed | clients |
| [A `take` threw where a subscriber's filter had failed](failed-filter-throws-in-partitions.md) | fixed | clients |
| [A throwaway writer that a rejection had ended kept its name](failed-throwaway-keeps-name.md) | fixed | clients |
| [An opening that had timed out went on while its fallback ran](fallback-delays-calling-off.md) | fixed | clients |
| [A silent worker on another shard uses up tries](far-silent-worker-uses-up-tries.md) | fixed | clients |
| [Endless readers hid a take's refusal](follow-hides-search-limit.md) | fixed | clients |
| [Follow stops with items left](follow-stops-with-items-left.md) | fixed | clients |
| [Another future's Async stage ran a Java future's handler](foreign-async-stage-runs-handler.md) | fixed | clients |
| [Python and TypeScript did not dial afresh after a partition](fresh-dial-after-partition.md) | fixed | clients |
| [A future's handler hung on its own session](future-waits-for-own-session.md) | fixed | clients |
| [A rejected value fails earlier puts](gathered-put-blames-good-record.md) | fixed | clients |
| [Gathered puts took each other's numbers](gathered-puts-change-numbers.md) | fixed | clients |
| [A future's handler hung on `allOf`](handler-waits-for-all-of.md) | fixed | clients |
| [Java handlers of two sessions hung, or ran out of turn](handlers-of-two-sessions.md) | fixed | clients |
| [A Java session's handlers ran at once](handlers-overlap.md) | fixed | clients |
| [Java handlers hung on each other's stages](handlers-wait-through-stages.md) | fixed | clients |
| [A session ended itself](host-names-end-own-session.md) | fixed | clients |
| [A huge backoff retries at once](huge-backoff-retries-at-once.md) | fixed | clients |
| [Names that had settled nothing stayed at their port](idle-names-fill-port.md) | fixed | clients |
| [An idle reader's dead ways added up](idle-reader-counts-dead-ways.md) | fixed | clients |
| [An opening that was given up ended the session of its retry](interrupted-open-ends-retry.md) | fixed | clients |
| [An untimed Java call fails if its partition was down when the caller opened](java-call-fails-at-down-partition.md) | fixed | clients |
| [A filtered job circles for ever before a router](job-circles-before-router.md) | fixed | clients |
| [A job circles for ever](job-circles-for-ever.md) | fixed | clients |
| [A job fails that no worker saw](job-fails-that-no-worker-saw.md) | fixed | clients |
| [A handler that joined a batch of its session's futures made their handlers run at once](joined-batch-overlaps.md) | fixed | clients |
| [A Java handler that joins a batch while it holds a lock hangs](joined-batch-under-lock.md) | fixed | clients |
| [A thread that joined a Java future ran its handler, beside the next one](joining-thread-runs-handler.md) | fixed | clients |
| [A writer that asked for its kept outcomes left its unused name behind](kept-outcomes-keeps-name.md) | fixed | clients |
| [A rejected value stopped two examples for good](large-item-stops-receipts.md) | fixed | clients |
| [A large repeat stays unknown](large-repeat-stays-unknown.md) | fixed | clients |
| [The end of a job's lease withdraws saved takes](lease-of-job-ends-saved-takes.md) | fixed | clients |
| [The example ledger alters an opaque item](ledger-alters-opaque-item.md) | fixed | clients |
| [A long key ended a Java worker](long-key-ends-java-worker.md) | fixed | clients |
| [`minimalCompletionStage` ended a Java session's search for waits](minimal-stage-ends-search.md) | fixed | clients |
| [A result at the wrong partition completes, and is ignored](misrouted-result-is-ignored.md) | fixed | clients |
| [A change that adds a buffer behind `work` fails the job that waited](new-buffer-fails-waiting-job.md) | fixed | clients |
| [A new take got an earlier session's refusal](new-take-gets-old-refusal.md) | fixed | clients |
| [A numbered command hangs at the limit](numbered-command-hangs-at-limit.md) | fixed | clients |
| [An open writer keeps its old route after a change](open-writer-keeps-old-route.md) | fixed | clients |
| [200 pipelined HTTP requests were cut off unanswered](pipelined-http-cut-off.md) | fixed | clients |
| [A job that killed its worker failed seven sound ones](poison-job-fails-its-neighbours.md) | fixed | clients |
| [TypeScript puts passed a value that was too large](puts-pass-oversized-value.md) | fixed | clients |
| [Puts pass rejected value](puts-pass-rejected-value.md) | fixed | clients |
| [`close` in a signal handler hung the blocking Python client](python-close-in-signal-hangs.md) | fixed | clients |
| [A Python program hung after its event loop had ended](python-hangs-after-its-loop.md) | fixed | clients |
| [A Python program with a reader needed 10 s to get a relay](python-reader-delays-relay.md) | fixed | clients |
| [A Python process with thousands of waiting takes stalls](python-stalls-with-many-waiting-takes.md) | fixed | clients |
| [A Python worker dies with the main thread](python-worker-dies-with-main-thread.md) | fixed | clients |
| [A Python worker holds a job for good](python-worker-holds-job-for-good.md) | fixed | clients |
| [After a `recover` that lost steps, an open reader waits for ever](reader-hangs-after-recover.md) | fixed | clients |
| [`take` stopped when kept refusals filled its window](refusals-fill-takes-window.md) | fixed | clients |
| [Refusals stop a reopened reader](refusals-stop-reopened-reader.md) | fixed | clients |
| [A rejected batch stays unknown](rejected-batch-stays-unknown.md) | fixed | clients |
| [A reopened reader's takes were unknown for a minute](reopened-reader-crawls.md) | fixed | clients |
| [A repeat gives another put's outcome](repeat-gives-other-outcome.md) | fixed | clients |
| [A writer that opened with 65,536 kept outcomes hung](restarted-writer-never-says-done.md) | fixed | clients |
| [A retry that waited in a mailbox or a log was given again in each lease](retry-doubles-in-mailbox.md) | fixed | clients |
| [A retry stalled behind an unread copy, or counted while it waited](retry-is-lost-on-its-way.md) | fixed | clients |
| [Behind a router, an attempt loses its lease in a fifo](routed-attempt-counts-in-buffer.md) | fixed | clients |
| [Readers of one name at different partitions end each other](sessions-of-other-partitions-end-each-other.md) | fixed | clients |
| [A silent worker uses up tries](silent-worker-uses-up-tries.md) | fixed | clients |
| [A slow reader misses the items that it had taken ahead](slow-reader-misses-items-taken-ahead.md) | fixed | clients |
| [A large put began again for ever on connections that stall](stalls-restart-large-put.md) | fixed | clients |
| [Replies miss their callers, if requests can reach a mailbox too](stamped-reply-misses-caller-again.md) | fixed | clients |
| [A stopped writer skips records](stopped-writer-skips-records.md) | fixed | clients |
| [A job that is stuck in a bag or a join stalls another](stuck-item-stalls-other-job.md) | fixed | clients |
| [A subscription never hears its session end](subscription-never-hears-end.md) | fixed | clients |
| [`take` calls a partition empty that is down](take-calls-down-partition-empty.md) | fixed | clients |
| [`take` exits with 0, and strands the items of a partition that stalled](take-strands-items-of-stalled-partition.md) | fixed | clients |
| [After `Unknown`, takes came out of order and survived `cancel`](takes-after-unknown-out-of-order.md) | fixed | clients |
| [Java sessions that shared their throwaway options were one client](throwaway-options-share-name.md) | fixed | clients |
| [A callback that threw an Error heard items again](throwing-callback-repeats-items.md) | fixed | clients |
| [A timed import loses lines](timed-import-loses-lines.md) | fixed | clients |
| [One call that times out ends a Python or TypeScript caller, 65,536 calls later](timed-out-call-stops-caller.md) | fixed | clients |
| [A timed `take` hangs behind a partitioned `lossy`](timed-take-hangs-at-partitioned-lossy.md) | fixed | clients |
| [With a token function, a busy handler loses its lease at a failover](token-function-costs-busy-lease.md) | fixed | clients |
| [A partition that is undeployed stops a Java worker](undeployed-partition-stops-java-worker.md) | fixed | clients |
| [A waiting call outlived its connector](undeployed-port-is-sought-for-ever.md) | fixed | clients |
| [Unsafe defaults of the libraries](unsafe-defaults-of-libraries.md) | fixed | clients |
| [A change that brought a `lossy` or a priority passed over waiting requests](change-erases-waiting-take.md) | fixed | delayed_or_refused |
| [A request that came during a change did not count](change-forgets-arriving-take.md) | fixed | delayed_or_refused |
| [A put fired after its client had closed a long pipeline](closed-pipeline-put-fires.md) | fixed | delayed_or_refused |
| [A cold server kept takes on their way](cold-server-lossy-drops.md) | fixed | delayed_or_refused |
| [A dead client's request outlived a change](dead-client-outlives-change.md) | fixed | delayed_or_refused |
| [The saved requests of a dead asyncio process went on waiting](dead-python-put-fires.md) | fixed | delayed_or_refused |
| [A low put was refused for a high item that had left](departed-rival-refuses-low-put.md) | fixed | delayed_or_refused |
| [A put that a filter drops was refused across a cut](dropped-put-refused-across-cut.md) | fixed | delayed_or_refused |
| [A put was refused while a failed round still held its partner](failed-round-hides-partner.md) | fixed | delayed_or_refused |
| [A failover erased a take just as a change added a `lossy`](failover-as-lossy-is-added.md) | fixed | delayed_or_refused |
| [A failover erased a take that a round had deferred](failover-erases-waiting-take.md) | fixed | delayed_or_refused |
| [A failover in a change lost a parked take](failover-loses-parked-take.md) | fixed | delayed_or_refused |
| [A `lossy` refused a put as a far buffer filled](far-full-buffer-refuses-lossy-put.md) | fixed | delayed_or_refused |
| [The first copy's timeout refused a repeat](first-timeout-ends-repeat.md) | fixed | delayed_or_refused |
| [A handover did not name every stream](handover-misses-late-stream.md) | fixed | delayed_or_refused |
| [A handover had requests refused beside their partners](handover-refuses-beside-partners.md) | fixed | delayed_or_refused |
| [Low puts passed high ones if the writer was back before its old connection closed](late-close-passes-priority.md) | fixed | delayed_or_refused |
| [A low put passes a high one that can flow, at a pool or a `join`](long-search-passes-priority.md) | fixed | delayed_or_refused |
| [A cut `lossy` lost items past a take that waited in its leader's inbox](lossy-passes-take-in-backlog.md) | fixed | delayed_or_refused |
| [A `lossy` passed a stream that a handover had not warned](lossy-passes-unwarned-stream.md) | fixed | delayed_or_refused |
| [A low item passed a saved high one from the same port](low-passes-high-on-shared-port.md) | fixed | delayed_or_refused |
| [A partitioned `lossy` drops items while a reader waits](partitioned-lossy-drops-beside-reader.md) | fixed | delayed_or_refused |
| [A peek renewed a dead client's lease](peek-renews-dead-lease.md) | fixed | delayed_or_refused |
| [A proxy's reset lost a live reader's item](proxy-reset-loses-item.md) | fixed | delayed_or_refused |
| [A low put passed high ones that were being repeated](proxy-reset-passes-priority.md) | fixed | delayed_or_refused |
| [A take was refused while its partner's ballots were recalled](recall-hides-waiting-puts.md) | fixed | delayed_or_refused |
| [A request was refused for a lack that was about to pass](refused-before-word-comes.md) | fixed | delayed_or_refused |
| [A short put was refused while items went round a loop](resting-loop-refuses-put.md) | fixed | delayed_or_refused |
| [Short takes were refused while their items waited at another site](short-take-refused-beside-far-puts.md) | fixed | delayed_or_refused |
| [A stream that opened during a planned stop was not awaited](sigterm-leaves-stream-unwarned.md) | fixed | delayed_or_refused |
| [A slow round had a put before a `lossy` refused](slow-round-refuses-lossy-put.md) | fixed | delayed_or_refused |
| [A split buffer refused puts after a handover](split-buffer-refuses-after-handover.md) | fixed | delayed_or_refused |
| [A split buffer refused a take beside an acknowledged item](split-buffer-refuses-beside-item.md) | fixed | delayed_or_refused |
| [A take that 0.4.0 had saved ended with its client's former token](stale-token-ends-saved-take.md) | fixed | delayed_or_refused |
| [Timed takes got no answer during a cut](timed-take-unanswered-in-cut.md) | fixed | delayed_or_refused |
| [A repeat that ended as unknown expired the first request](unknown-repeat-expires-take.md) | fixed | delayed_or_refused |
| [Upkeep ended the second that a library has after a proxy's reset](upkeep-ends-redial-wait.md) | fixed | delayed_or_refused |
| [A put that has a step is refused after its coordinator fails over](verdict-covers-put-of-lost-commit.md) | fixed | delayed_or_refused |
| [`work` refused takes beside free jobs](work-refused-beside-waiting-jobs.md) | fixed | delayed_or_refused |
| [After an abandoned restore, old puts fire again with no `--reuse`](abandoned-restore-erases-outcomes.md) | fixed | exactly_once |
| [The advised take ignores refusals](advised-take-ignores-refusals.md) | fixed | exactly_once |
| [After a stall, a request's age was wrong in two ways](age-after-a-stall.md) | fixed | exactly_once |
| [The bridge to PostgreSQL mishandles rows](bridge-mishandles-rows.md) | fixed | exactly_once |
| [The bridge to PostgreSQL lost items under common database settings](bridge-trusts-database-settings.md) | fixed | exactly_once |
| [Names with half a surrogate pair became one](client-names-collide.md) | fixed | exactly_once |
| [`close` returned normally with `done` unsaved](close-returns-before-done-is-saved.md) | fixed | exactly_once |
| [The command printed after a closed pipe got one item](closed-pipe-command-gets-one-item.md) | fixed | exactly_once |
| [`describe` showed a connector that had been undeployed](describe-showed-undeployed-connector.md) | fixed | exactly_once |
| [An expired token hid puts that had happened](expired-token-hides-puts.md) | fixed | exactly_once |
| [A far server never got an outcome for a resumed name](far-forwarder-never-learns-generation.md) | fixed | exactly_once |
| [Fewer partitions strand the items that a reader has taken ahead](fewer-partitions-strand-items-taken-ahead.md) | fixed | exactly_once |
| [A forced undeploy erased kept takes](force-erases-kept-takes.md) | fixed | exactly_once |
| [A forgotten name needed no `--reuse` if it gained or lost partitions](forgotten-name-returns-in-partitions.md) | fixed | exactly_once |
| [Giving up a stuck deploy forgot outcomes](given-up-deploy-forgets-outcomes.md) | fixed | exactly_once |
| [A held put fired again once its tombstone had gone](held-put-outlives-tombstone.md) | fixed | exactly_once |
| [An interrupt inside a blocking Python call lost an item, or crippled the session](interrupt-inside-python-call.md) | fixed | exactly_once |
| [An abandoned take swallowed an item](interrupted-take-loses-item.md) | fixed | exactly_once |
| [A put fired again after `forget`](late-copy-after-forget.md) | fixed | exactly_once |
| [A late `resume` ended a later take](late-resume-ends-session.md) | fixed | exactly_once |
| [A missing locale made two names one](locale-garbles-client-names.md) | fixed | exactly_once |
| [The manual's readers skip new items after a restore](manuals-reader-loses-after-restore.md) | fixed | exactly_once |
| [Two more fresh requests get 503](more-false-503s.md) | fixed | exactly_once |
| [A name that only began like a worker's expired](name-like-a-workers-expires.md) | fixed | exactly_once |
| [A put through a near site fired after its `resume`](near-put-fires-after-resume.md) | fixed | exactly_once |
| [A request that the network held acts after `resume` or `forget`](network-holds-request.md) | fixed | exactly_once |
| [A new cluster erased the note of a `take` at servers of 0.2.0](new-cluster-erases-old-note.md) | fixed | exactly_once |
| [`take` skipped a new cluster's items](note-drops-new-items.md) | fixed | exactly_once |
| [A numbered put fires again after a new division](numbered-put-fires-again-after-division.md) | fixed | exactly_once |
| [Numbered takes released items that they had not written](numbered-takes-are-released.md) | fixed | exactly_once |
| [A run at another cluster erased the note of `take`](other-cluster-erases-note.md) | fixed | exactly_once |
| [A printed repeat had another value than its put](printed-repeat-alters-value.md) | fixed | exactly_once |
| [A put fired after `resume`, at a server that stalled for 4 ms](put-fires-after-brief-stall.md) | fixed | exactly_once |
| [A put fired after a quick `resume`](put-fires-after-quick-resume.md) | fixed | exactly_once |
| [A put fired after `resume` had ended it](put-fires-after-resume.md) | fixed | exactly_once |
| [A put fired after a `resume` over gRPC](put-fires-after-stream-resume.md) | fixed | exactly_once |
| [A writer opened at a `seq` that was already acknowledged](reopened-writer-reuses-seq.md) | fixed | exactly_once |
| [The repeat that `take` printed made an item come twice](repeated-take-comes-again.md) | fixed | exactly_once |
| [A follower fed a replaced reader](replaced-reader-is-fed.md) | fixed | exactly_once |
| [A replaced session came back after a failover](replaced-session-lives-on.md) | fixed | exactly_once |
| [A replaced session came back once its tombstone had gone](replaced-session-outlives-tombstone.md) | fixed | exactly_once |
| [A fresh request got 503 as its connector moved](request-in-move-is-superseded.md) | fixed | exactly_once |
| [The bridge skips items after its database is restored](restored-inbox-skips-items.md) | fixed | exactly_once |
| [`resume` answered 410, or listed nothing](resume-races-with-done.md) | fixed | exactly_once |
| [A retired name outlives its partitioning](retired-name-outlives-repartition.md) | fixed | exactly_once |
| [A replay doubled lines, if its port was missing from the dividing deploy](returning-port-lets-replay-skip.md) | fixed | exactly_once |
| [Requests of a resumed or erased name failed at a failover](reused-name-fails-at-failover.md) | fixed | exactly_once |
| [A stopped `take` wrote its lines again](stopped-take-repeats-lines.md) | fixed | exactly_once |
| [A `take` with a timeout wrote lines again after a short outage](timed-take-repeats-lines.md) | fixed | exactly_once |
| [A port that changed direction hid its outcomes](turned-port-hides-outcome.md) | fixed | exactly_once |
| [A put that two streams had cancelled fired](twice-cancelled-put-fires.md) | fixed | exactly_once |
| [An `Unknown` put's outcome was released unheard](unknown-put-outcome-released.md) | fixed | exactly_once |
| [`collect` repeated the lines of an unnamed `take`](unnamed-take-leaves-written-items.md) | fixed | exactly_once |
| [A `take` without a name wrote lines again after an outage](unnamed-take-repeats-lines.md) | fixed | exactly_once |
| [A put at an output ends the name's reader](wrong-direction-ends-reader.md) | fixed | exactly_once |
| [Five odd edits stranded or reordered held items](arbitrary-edits.md) | fixed | faithful |
| [A cancelled attempt in a fifo frees its key, if its copy was read](audited-cancel-frees-key-early.md) | fixed | faithful |
| [A bad item costs its good neighbour](bad-item-costs-good-neighbour.md) | fixed | faithful |
| [A bad item stayed in a cell, and good ones became dead letters](bad-item-in-cell-evicts-good-ones.md) | fixed | faithful |
| [A bad item stayed in a cell for good](bad-item-wedges-cell.md) | fixed | faithful |
| [Bad puts condemned a finished job](bad-puts-condemn-finished-job.md) | fixed | faithful |
| [A bag passes over its oldest item while a far take is in doubt](bag-passes-item-behind-far-take.md) | fixed | faithful |
| [A bag passes over its oldest item, on a split buffer's stale credit](bag-passes-item-on-stale-credit.md) | fixed | faithful |
| [In `examples/release`, a truck that is added again serves two jobs](booked-truck-is-added-again.md) | fixed | faithful |
| [A mailbox sends a burst to `unclaimed` while its takes wait](burst-passes-waiting-caller.md) | fixed | faithful |
| [In a mesh, a cancel misses an acknowledged job](cancel-misses-job-in-mesh.md) | fixed | faithful |
| [Cel extensions misjudge items](cel-extensions-misjudge-items.md) | fixed | faithful |
| [A cell's past was remembered for too long, or not at all](cells-remember-too-much-and-too-little.md) | fixed | faithful |
| [A change doubled a window's credits](change-doubles-window-credits.md) | fixed | faithful |
| [A change forgot which leases were cancelled](change-forgets-cancelled-lease.md) | fixed | faithful |
| [A change or a new division freed the key of a cancelled attempt](change-frees-key-of-cancelled-attempt.md) | fixed | faithful |
| [A changed ring kept its old number of tokens](change-keeps-old-token-count.md) | fixed | faithful |
| [A changed ring of cells kept its old number of tokens](change-keeps-tokens-in-cells.md) | fixed | faithful |
| [A change elsewhere reset a ring of tokens](change-resets-untouched-ring.md) | fixed | faithful |
| [A change that added a join beside held items paired them wrongly](change-skews-join.md) | fixed | faithful |
| [Change strands items at keyed join](change-strands-items-at-keyed-join.md) | fixed | faithful |
| [Change swaps delays](change-swaps-delays.md) | fixed | faithful |
| [A changed buffer looks full](changed-buffer-looks-full.md) | fixed | faithful |
| [A bad first item stays if its reader computes an operand](computed-operand-keeps-bad-first-item.md) | fixed | faithful |
| [Copied results miss their partition](copied-results-miss-their-partition.md) | fixed | faithful |
| [Decimal key joins neighbour](decimal-key-joins-neighbour.md) | fixed | faithful |
| [Feeding a join from one port mispaired all its items](dropped-port-skews-join.md) | fixed | faithful |
| [An early take set a total's good first item aside](early-take-drops-good-first-item.md) | fixed | faithful |
| [Early take erases running total](early-take-erases-running-total.md) | fixed | faithful |
| [A transformer before a filter widened a fork unnoticed](edited-flag-skews-join.md) | fixed | faithful |
| [Edits on opposite sides of two joined buffers skewed the join](edits-on-two-branches-skew-join.md) | fixed | faithful |
| [The order of two equations decided which cell was overwritten](equation-order-overwrites-cell.md) | fixed | faithful |
| [A change delivered an item that no form of the connector would deliver](expression-behind-second-buffer.md) | fixed | faithful |
| [A failing key blamed a good item](failing-key-blames-good-item.md) | fixed | faithful |
| [Filters misjudged a computed -0.0 or NaN](filter-misjudges-zero-and-nan.md) | fixed | faithful |
| [A seek to a future time discarded items unseen](future-seek-skips-unseen.md) | fixed | faithful |
| [Another key's job passed jobs that had been held back](held-back-jobs-are-passed.md) | fixed | faithful |
| [A put is refused while a fallen round still holds it](held-put-is-judged-as-any-item.md) | fixed | faithful |
| [`history` lists a cancel before a result that counted as earlier](history-lists-cancel-too-early.md) | fixed | faithful |
| [A change or purge of a `jobs` forgot its confirming ports](idle-change-forgets-confirming-port.md) | fixed | faithful |
| [Items were taken for running totals, and a channel's cells for one](items-pass-for-totals.md) | fixed | faithful |
| [Join pairs one party with itself](join-pairs-one-party-with-itself.md) | fixed | faithful |
| [A join's groups left out of order after a failover](join-reorders-after-failover.md) | fixed | faithful |
| [`--keep OLD=NEW` put the items elsewhere](kept-items-skip-named-buffer.md) | fixed | faithful |
| [The takes of a step that was too large waited in silence](large-step-leaves-takes-waiting.md) | fixed | faithful |
| [A `lossy` lost a stored item whose step was too large](large-step-loses-stored-item.md) | fixed | faithful |
| [Letter goes to other subscriber](letter-goes-to-other-subscriber.md) | fixed | faithful |
| [A new port got old items inside a running total](list-total-reaches-new-port.md) | fixed | faithful |
| [Long numbers were compared after rounding](long-numbers-compare-rounded.md) | fixed | faithful |
| [A `join` paired items whose long numbers differed](long-numbers-share-key.md) | fixed | faithful |
| [After a long search, a bag gives a younger item though an older one can flow](long-search-passes-older-request.md) | fixed | faithful |
| [A step missed an earlier take and served a later one](lossy-misses-earlier-take.md) | fixed | faithful |
| [A subscriber that left a row of fifos erased the past of held items](lost-subscriber-erases-marks.md) | fixed | faithful |
| [More partitions reordered a key's items](more-partitions-reorder-key.md) | fixed | faithful |
| [Other checks still moved across a held item](moved-check-skips-holder.md) | fixed | faithful |
| [Moved delay is skipped](moved-delay-is-skipped.md) | fixed | faithful |
| [An expression for another reader moved across a held item](moved-expression-skips-holder.md) | fixed | faithful |
| [A filter that moved across its buffer gave items to another subscriber](moved-filter-is-skipped.md) | fixed | faithful |
| [A fork that moved behind held items skewed its join](moved-fork-skews-join.md) | fixed | faithful |
| [A guard that moved across a cell let the held item through](moved-guard-skips-cell.md) | fixed | faithful |
| [Moved threshold loses items](moved-threshold-loses-items.md) | fixed | faithful |
| [A new port got items that a removed one had had](new-reader-doubles-delivered-items.md) | fixed | faithful |
| [A new subscriber's join mispaired all items](new-subscriber-skews-join.md) | fixed | faithful |
| [New initial items before both inputs of a join mispaired held items](new-tokens-mispair-held-items.md) | fixed | faithful |
| [A cancelled job's handler overlaps its key's next job](next-job-overlaps-cancelled-one.md) | fixed | faithful |
| [An old ticket finished another job](old-ticket-finishes-other-job.md) | fixed | faithful |
| [One step opened more groups than a `join` had places](one-step-overfills-join.md) | fixed | faithful |
| [An open group got a later item's partner](open-group-skews-join.md) | fixed | faithful |
| [One bad put made a good first item a dead letter](other-field-drops-first-item.md) | fixed | faithful |
| [Bad puts cost good results, because of a field that nothing read](other-job-type-condemns-results.md) | fixed | faithful |
| [Later items passed held ones before a `jobs` or a throttle](overtaking-before-jobs.md) | fixed | faithful |
| [`deploy --partitions` accepts connectors whose writers never meet, or whose limit multiplies](partitioned-partners-never-meet.md) | fixed | faithful |
| [A step that a priority forbade condemned an item](passed-over-put-condemns-item.md) | fixed | faithful |
| [An edited filter between a fork and its join mispaired items](raised-threshold-skews-join.md) | fixed | faithful |
| [A rule that only read a cell's next content overwrote it](read-cell-is-overwritten.md) | fixed | faithful |
| [A refused change let a letter be converted twice](refusal-forgets-letters-past.md) | fixed | faithful |
| [A `remove` missed its resource's partition](remove-misses-its-partition.md) | fixed | faithful |
| [A cancelled attempt's renewals do not hold its key](renewed-cancelled-job-overlaps.md) | fixed | faithful |
| [Later items passed held ones after a change](repartition-reorders-key.md) | fixed | faithful |
| [A repeated approval released a container's next visit](repeated-approval-releases-next-visit.md) | fixed | faithful |
| [A replay dropped items that its subscriber had never handled](replay-drops-unhandled-items.md) | fixed | faithful |
| [A new time and another edit ended a wait early](retimed-delay-frees-item-early.md) | fixed | faithful |
| [Retried letter is converted twice](retried-letter-is-converted-twice.md) | fixed | faithful |
| [A retried letter came to lie between a new fork and its join](retried-letter-skews-join.md) | fixed | faithful |
| [A drained window could not be changed](returned-credits-stop-change.md) | fixed | faithful |
| [In a rule, adding a duration to a time joined two strings](rule-arithmetic-joins-times.md) | fixed | faithful |
| [A long decimal in Treo was rounded](rule-literal-is-rounded.md) | fixed | faithful |
| [A fork on an older branch went unnoticed](second-fork-skews-join.md) | fixed | faithful |
| [A seek to a time skipped an item that was put after it](seek-to-time-skips-item.md) | fixed | faithful |
| [A `;` pulled the next channel into a loop](semicolon-extends-loop.md) | fixed | faithful |
| [Three faults in the predicates of sets](set-predicates.md) | fixed | faithful |
| [An edit of keys parted held items from their partners](shared-edit-parts-partners.md) | fixed | faithful |
| [A shorter lease failed a job that was running well](shorter-lease-fails-running-job.md) | fixed | faithful |
| [Two shorter times sent partners to `late`](shorter-times-part-partners.md) | fixed | faithful |
| [A transformer on a shut branch condemned items](shut-transformer-condemns-items.md) | fixed | faithful |
| [An edit parted partners behind a rule, or in a join of one stream](sorter-edit-parts-partners.md) | fixed | faithful |
| [Split lanes lose items](split-lanes-lose-items.md) | fixed | faithful |
| [A stale copy of a cell condemned a good item](stale-cell-condemns-item.md) | fixed | faithful |
| [A reader's table lookup set a total's good first item aside](table-lookup-drops-first-item.md) | fixed | faithful |
| [Bad puts cost a good result if a job of another type waits](text-id-condemns-results.md) | fixed | faithful |
| [A ticket told the lease from before a change](ticket-keeps-old-lease.md) | fixed | faithful |
| [A take with a timeout of 0 got an item that was put later](timeout-zero-meets-later-partner.md) | fixed | faithful |
| [Treo's `if` compared long decimals rounded](treo-compares-rounded.md) | fixed | faithful |
| [Two changes let held items skip a filter](two-changes-skip-filter.md) | fixed | faithful |
| [Undeploy drops retried letters](undeploy-drops-retried-letters.md) | fixed | faithful |
| [A first item that no reader could parse has good puts refused](unparsed-first-item-wedges-cell.md) | fixed | faithful |
| [A fork for other items hid a new one](wider-fork-skews-join.md) | fixed | faithful |
| [A bag filled the disk's reserve](bag-fills-disk-reserve.md) | fixed | isolation |
| [Puts that waited at many ports shut out others](blocked-ports-shut-out-neighbour.md) | fixed | isolation |
| [Held-back writers stopped every reader of large items](blocked-writers-starve-readers.md) | fixed | isolation |
| [A flood of requests that end at once stalled a neighbour](cancel-flood-stalls-neighbour.md) | fixed | isolation |
| [Cells that grew killed the servers](cells-out-of-memory.md) | fixed | isolation |
| [A change or move of a sleeping `join` killed servers](change-of-sleeping-join-kills-servers.md) | fixed | isolation |
| [One value in a `variable` before a cut `lossy` killed servers](cut-variable-kills-servers.md) | fixed | isolation |
| [A deploy's check for deadlocks killed its server](deadlock-check-kills-server.md) | fixed | isolation |
| [A deeply nested item stopped its shard for good](deep-item-stops-shard.md) | fixed | isolation |
| [A deep list stalled another connector](deep-list-stalls-neighbour.md) | fixed | isolation |
| [One admitted deploy killed a server whose shards held items](deploy-beside-items-kills-server.md) | fixed | isolation |
| [Items that a cut `lossy` dropped stayed on the heap](dropped-items-kill-servers.md) | fixed | isolation |
| [Equal results behind split buffers ran a server out of memory](equal-results-kill-servers.md) | fixed | isolation |
| [Failed backups killed a server](failed-backups-kill-server.md) | fixed | isolation |
| [A flood at a `lossy` stalled its neighbours' steps across shards](flood-at-lossy-stalls-frames.md) | fixed | isolation |
| [Formatted item kills servers](formatted-item-kills-servers.md) | fixed | isolation |
| [One frozen reader delayed another connector's reader](frozen-reader-delays-others.md) | fixed | isolation |
| [A writer stalled beside another connector's waiting puts](gap-stays-open-beside-hoard.md) | fixed | isolation |
| [A loop that multiplied its items ignored `--max-bytes`](growing-loop-ignores-max-bytes.md) | fixed | isolation |
| [Groups and jobs grew until the servers died](growing-rows-kill-servers.md) | fixed | isolation |
| [Sixteen `history` calls at once killed a server](histories-at-once-kill-server.md) | fixed | isolation |
| [One `history` call killed servers](history-of-partitions-kills-server.md) | fixed | isolation |
| [A copy that is still fetching never frees chunks that were taken](hollow-copy-keeps-old-backlog.md) | fixed | isolation |
| [One put to many HTTP readers killed their server](http-readers-out-of-memory.md) | fixed | isolation |
| [Stalled uploads made a server refuse other puts](http-stalled-uploads.md) | fixed | isolation |
| [Idle connections stopped a shard](idle-connections-stop-shard.md) | fixed | isolation |
| [Idle gRPC connections shut out all others](idle-grpc-shuts-out-clients.md) | fixed | isolation |
| [A `variable` before a `lossy` stepped for ever](idle-lossy-steps-for-ever.md) | fixed | isolation |
| [One `inspect` killed two servers](inspect-kills-servers.md) | fixed | isolation |
| [Jobs' errors fill the disk](job-errors-fill-disk.md) | fixed | isolation |
| [Names of killed programs filled a port](killed-names-fill-port.md) | fixed | isolation |
| [Wide connectors killed the servers](large-connector-kills-servers.md) | fixed | isolation |
| [A large put to a connector with a `lossy` stalled its neighbours' steps across shards](large-put-at-lossy-stalls-frames.md) | fixed | isolation |
| [A large put starved while other connectors kept its shard busy](large-put-starves-in-backlog.md) | fixed | isolation |
| [A lone deploy waited for its own memory](lone-deploy-waits-for-itself.md) | fixed | isolation |
| [A key of 1,000 digits broke an engine](long-key-breaks-engine.md) | fixed | isolation |
| [Long JSON keys stayed on the heap](long-keys-fill-heap.md) | fixed | isolation |
| [A long search held up another connector through the shelf](long-search-keeps-shelf.md) | fixed | isolation |
| [A mailbox's names killed servers with smaller heaps](many-names-crash-smaller-heap.md) | fixed | isolation |
| [A move broke the engine of a fragment that filters](move-breaks-filtering-engine.md) | fixed | isolation |
| [A move broke the target's shard without end](move-breaks-target-shard.md) | fixed | isolation |
| [Moves at once overfilled a shard](moves-at-once-overfill-shard.md) | fixed | isolation |
| [One connector's bug stopped its whole shard](one-bug-stops-shard.md) | fixed | isolation |
| [One put to 700 branches killed the servers](one-put-kills-servers.md) | fixed | isolation |
| [Parsed items filled the heap at each start](parsed-items-crash-loop.md) | fixed | isolation |
| [Broken or stalled HTTP connections kept new clients out](pipelined-stall-keeps-clients-out.md) | fixed | isolation |
| [Takes alone fill the disk with a history](recorded-takes-fill-disk.md) | fixed | isolation |
| [Kept refusals filled the heap](refusals-out-of-memory.md) | fixed | isolation |
| [A pattern in an item failed the engine](regex-stops-shard.md) | fixed | isolation |
| [A relay counted a large item against itself](relay-counts-item-twice.md) | fixed | isolation |
| [Ten `resume` calls killed two servers](resume-kills-servers.md) | fixed | isolation |
| [A ring at a limit never rested](ring-at-limit-never-rests.md) | fixed | isolation |
| [Saved puts killed servers that restarted with smaller heaps](saved-puts-crash-smaller-heap.md) | fixed | isolation |
| [Timed takes filled the leader's heap](saved-takes-fill-heap.md) | fixed | isolation |
| [Small changes overfilled a shard](small-changes-overfill-shard.md) | fixed | isolation |
| [A stalled log froze a server that still passed its health checks](stalled-log-stops-shard.md) | fixed | isolation |
| [One put to 720 transformers killed the servers](stored-item-fans-kill-servers.md) | fixed | isolation |
| [One item was stored once for each subscriber](subscribers-copies-fill-disk.md) | fixed | isolation |
| [Sum behind cut stops shard](sum-behind-cut-stops-shard.md) | fixed | isolation |
| [Busy neighbours cut a history into tiny blocks, and its puts stopped](tiny-history-blocks-stop-puts.md) | fixed | isolation |
| [Millions of tiny items did not fit a smaller heap](tiny-items-crash-smaller-heap.md) | fixed | isolation |
| [The type check of a short expression killed a server](type-check-kills-server.md) | fixed | isolation |
| [Kept takes of undeployed connectors stopped a neighbour](undeployed-takes-stop-neighbour.md) | fixed | isolation |
| [Waiting puts killed the leader](waiting-puts-out-of-memory.md) | fixed | isolation |
| [`why` failed the engine, and answered falsely](why-stops-shard.md) | fixed | isolation |
| [A wide connector was refused with a gRPC error](wide-connector.md) | fixed | isolation |
| [The open groups of a wide join fill the heap](wide-joins-kill-server.md) | fixed | isolation |
| [A backup from a history that was given up replaced acknowledged items](abandoned-backup-of-one-server.md) | fixed | no_silent_loss |
| [A server that had been away vouched for two backups](absent-server-vouches-for-backups.md) | fixed | no_silent_loss |
| [An adopted shard hid a later loss](adopted-shard-hides-later-loss.md) | fixed | no_silent_loss |
| [A backup saved a catalog that was rolled back](backup-saves-stopped-catalog.md) | fixed | no_silent_loss |
| [A change dropped the subscribers of a log that had had no item](change-drops-subscribers-of-idle-log.md) | fixed | no_silent_loss |
| [`inspect` and `collect` denied the items that a new division had stranded](division-hides-stranded-items.md) | fixed | no_silent_loss |
| [An emptied lone seed founded a second cluster](emptied-seed-founds-again.md) | fixed | no_silent_loss |
| [A failover cut a repeat short](failover-cuts-repeat-short.md) | fixed | no_silent_loss |
| [A folder from another cluster overwrote a shard](foreign-copy-replaces-shard.md) | fixed | no_silent_loss |
| [A given-up site's acknowledged puts vanished, and `status` said Healthy](given-up-puts-vanish-silently.md) | fixed | no_silent_loss |
| [A copy that had moved away was kept, or reported as a loss](half-deleted-copy-raises-alarm.md) | fixed | no_silent_loss |
| [After an interrupted `recover`, a shard could not move](interrupted-recover-blocks-moves.md) | fixed | no_silent_loss |
| [A keyed buffer silenced a witness](keyed-buffer-silences-witness.md) | fixed | no_silent_loss |
| [A lone server dropped a damaged last write, and was healthy](last-write-damaged.md) | fixed | no_silent_loss |
| [A shard waited after an earlier catalog, and then the later one, were put back](later-catalog-leaves-shard-waiting.md) | fixed | no_silent_loss |
| [A later catalog that was put back never reached a running server](later-catalog-misses-server.md) | fixed | no_silent_loss |
| [A rolled-back shard served while its witness had no leader](leaderless-witness.md) | fixed | no_silent_loss |
| [The manual's reader skipped items once its queue got partitions](ledger-skips-items-after-first-division.md) | fixed | no_silent_loss |
| [A log that a timer feeds was dropped](log-of-a-timer-is-dropped.md) | fixed | no_silent_loss |
| [A `lossy` passed a client that returned slowly from a change](lossy-passes-slow-returner.md) | fixed | no_silent_loss |
| [A queue that `recover` had mended never got its items](mended-half-never-gets-items.md) | fixed | no_silent_loss |
| [A lone server without its newest log file was healthy](missing-log-file-unnoticed.md) | fixed | no_silent_loss |
| [A shard that was put back while it moved waited without advice](moving-shard-waits-for-former-member.md) | fixed | no_silent_loss |
| [A new division dropped the history at its old time](new-division-drops-history-early.md) | fixed | no_silent_loss |
| [Two old folders overwrote the one newer copy](old-copies-beat-newer-one.md) | fixed | no_silent_loss |
| [One old disk overwrote two good copies](old-disk-of-lone-copy.md) | fixed | no_silent_loss |
| [A passing read error deletes the only good copy](read-error-deletes-last-good-copy.md) | fixed | no_silent_loss |
| [`recover` wrote a stale view over two intact catalogs](recover-rolls-catalog-back.md) | fixed | no_silent_loss |
| [After `recover`, connectors stayed frozen while `status` was healthy](recover-undoes-catalog-record.md) | fixed | no_silent_loss |
| [A change lost its clients' state when the catalog was recovered](recovered-change-loses-clients.md) | fixed | no_silent_loss |
| [A rejected put erased kept takes](rejected-put-erases-kept-takes.md) | fixed | no_silent_loss |
| [A replaced server's copy blocked `recover` after an old catalog is put back](replaced-copy-blocks-recover.md) | fixed | no_silent_loss |
| [A restore left a change that could never end](restore-strands-change.md) | fixed | no_silent_loss |
| [After a shard was put back, a split buffer acknowledged puts that it never delivered](restored-buffer-swallows-puts.md) | fixed | no_silent_loss |
| [A restored catalog had every copy of an intact shard deleted](restored-catalog-deletes-copies.md) | fixed | no_silent_loss |
| [A restored catalog erased a part that had moved back](restored-catalog-erases-moved-part.md) | fixed | no_silent_loss |
| [Putting back the catalog's folder lost items on intact shards](restored-catalog-loses-items.md) | fixed | no_silent_loss |
| [A restored server ran a part that had left](restored-server-runs-part-that-left.md) | fixed | no_silent_loss |
| [A restored shard revived a connector that had left it](restored-shard-revives-connector.md) | fixed | no_silent_loss |
| [A rolled-back catalog is reported, but goes on](rolled-back-catalog-goes-on.md) | fixed | no_silent_loss |
| [A split buffer acknowledges puts after its reading half is gone altogether](running-writer-feeds-lost-half.md) | fixed | no_silent_loss |
| [A split buffer went on acknowledging puts after its reading half was put back](running-writer-feeds-restored-buffer.md) | fixed | no_silent_loss |
| [A shard stopped after a restore into the same cluster](shard-stops-after-restore.md) | fixed | no_silent_loss |
| [Nothing worked on a shard whose servers were all gone, and `recover` hid what it gave up](shard-without-servers-cannot-be-recovered.md) | fixed | no_silent_loss |
| [A copy that had shown a fork was spared](spared-copy-had-shown-a-fork.md) | fixed | no_silent_loss |
| [A stream's error withdrew a saved take](stream-error-withdraws-saved-take.md) | fixed | no_silent_loss |
| [A plain `undeploy` restarted a log's offsets](undeploy-restarts-log-offsets.md) | fixed | no_silent_loss |
| [`restore` and `recover` lost an undeployed connector's outcomes unsaid](undeployed-outcomes-vanish-unsaid.md) | fixed | no_silent_loss |
| [Mistyped admin fields were acted on](admin-fields-are-coerced.md) | fixed | operations |
| [A request's age left out its way to the leader](age-leaves-out-the-way.md) | fixed | operations |
| [The balancer left a crowded local server alone](balancer-overrates-local-servers.md) | fixed | operations |
| [`BalancingTest` failed when the catalog changed its leader](balancing-test-loses-moves.md) | fixed | operations |
| [A change undid `move --to` while that server was down](change-forgets-moved-connector.md) | fixed | operations |
| [After a change, a history had an item's take before its put](change-puts-take-before-put.md) | fixed | operations |
| [A change was refused for dead letters that it could have kept](change-refused-for-dead-letters.md) | fixed | operations |
| [`status --check` passes while an item blocks a buffer](check-passes-while-item-blocks.md) | fixed | operations |
| [`check` proved a connector free of deadlock in which nothing could fire](check-says-none-of-dead-connector.md) | fixed | operations |
| [`collect` failed for a writer that had put before a division](collect-fails-after-division.md) | fixed | operations |
| [The console called a join's groups items](console-calls-groups-items.md) | fixed | operations |
| [The console showed false things](console-shows-false-things.md) | fixed | operations |
| [The console skipped a log's items, and showed lost minutes as no traffic](console-skips-and-misleads.md) | fixed | operations |
| [The console's total included dead letters](console-total-has-dead-letters.md) | fixed | operations |
| [A server that was restarted with another `--site` left that site unusable](corrected-site-is-unusable.md) | fixed | operations |
| [A drained server that was cut off said that it was ready](cut-off-server-says-ready.md) | fixed | operations |
| [A deposed leader of the catalog answered 404](deposed-catalog-denies-port.md) | fixed | operations |
| [After a move, `describe` named the old server](describe-names-old-server.md) | fixed | operations |
| [After a restore, `describe` gives another connector's definition](describe-shows-other-connector-after-restore.md) | fixed | operations |
| [`drain` never ended while another machine was away](drain-never-ends.md) | fixed | operations |
| [A restore drill consumed production's items](drill-reaches-production.md) | fixed | operations |
| [`backup --keep` deleted the backups from before a disaster](empty-cluster-prunes-backups.md) | fixed | operations |
| [One step on a fast clock froze `at`](fast-clock-freezes-at.md) | fixed | operations |
| [Figures that misled](figures-that-misled.md) | fixed | operations |
| [`undeploy --force` was refused while a step stayed in doubt](force-refused-in-doubt.md) | fixed | operations |
| [`undeploy --force` said that it had dropped nothing](force-says-nothing-dropped.md) | fixed | operations |
| [A forced undeploy did not count the items on their way](forced-undeploy-miscounts.md) | fixed | operations |
| [`undeploy --force` repeated an old count](forced-undeploy-repeats-old-count.md) | fixed | operations |
| [A full rate limit raises a critical alert](full-rate-limit-raises-alert.md) | fixed | operations |
| [A shard that waited for a backlog counted as available](gathering-shard-counts-as-available.md) | fixed | operations |
| [`why` and `inspect` called a halted part's shard unreachable](halt-passes-for-outage.md) | fixed | operations |
| [A held gRPC admin call looked new](held-admin-call-looks-new.md) | fixed | operations |
| [A held `undeploy` acted after a failover of the catalog](held-undeploy-after-catalog-failover.md) | fixed | operations |
| [`history --key` finds a neighbouring 64-bit id](history-finds-a-neighbouring-key.md) | fixed | operations |
| [A history lacks a put that a filter has stopped](history-lacks-a-stopped-put.md) | fixed | operations |
| [A history is wrong about parts that have gone](history-of-former-parts.md) | fixed | operations |
| [A history has a client's puts out of order](history-out-of-order.md) | fixed | operations |
| [Steps outstayed their time after a rest and a failover](history-stays-too-long.md) | fixed | operations |
| [An expression's error lost its cause once it had recurred often](hot-error-loses-its-cause.md) | fixed | operations |
| [A hung disk froze `/readyz` at 200](hung-disk-freezes-readyz.md) | fixed | operations |
| [`inspect --key` missed jobs in a long backlog](inspect-misses-deep-key.md) | fixed | operations |
| [The figures and alerts of keyed buffers misled](keyed-figures-mislead.md) | fixed | operations |
| [A step that was too large waited, and `why` gave a wrong reason](large-step-waits-unexplained.md) | fixed | operations |
| [One `undeploy --force` acted twice](late-undeploy-drops-items.md) | fixed | operations |
| [A log behind a cut dated an item after its put was answered](log-dates-item-after-its-answer.md) | fixed | operations |
| [Deploying again did not bring a lost definition back](lost-definition-stays-lost.md) | fixed | operations |
| [An edit of a pool's `fits` was refused in a loop](new-fits-is-refused-in-a-loop.md) | fixed | operations |
| [Commands told the operator what was not so](operator-is-told-untruths.md) | fixed | operations |
| [An overtaken admin call waited 55 s for its answer](overtaken-admin-call-hangs.md) | fixed | operations |
| [`recover` brought back a step whose id another had got](recover-revives-step-id.md) | fixed | operations |
| [Four ways in which a cluster stayed stuck around a `recover`](recovered-cluster-is-stuck.md) | fixed | operations |
| [A recovered shard still counted as unavailable](recovered-gatherer-stays-unavailable.md) | fixed | operations |
| [A redeploy gave all partitions the settings of the first](redeploy-copies-first-partitions-settings.md) | fixed | operations |
| [A redeploy without the flags ended the history and the limit on bytes](redeploy-drops-settings.md) | fixed | operations |
| [A division that was refused for a full disk left partitions undeployed](refused-division-stops-partitions.md) | fixed | operations |
| [A repeated `recover` named and mended nothing](repeated-recover-names-nothing.md) | fixed | operations |
| [A replayed `demote` gave a false reason](replayed-demotion-gives-false-reason.md) | fixed | operations |
| [A restore forgot forgotten names](restore-forgets-forgotten-names.md) | fixed | operations |
| [A restored shard left its neighbours stuck, while `status` was healthy](restored-half-stalls-buffer.md) | fixed | operations |
| [`dead retry` denied what it had done](retried-letters-are-denied.md) | fixed | operations |
| [A partition that was deployed again got the first one's settings](returning-partition-gets-firsts-settings.md) | fixed | operations |
| [`deploy --partitions --reuse` met a bug](reuse-of-partitions-meets-bug.md) | fixed | operations |
| [A space in `--history-key` hid steps](spaced-history-key-finds-nothing.md) | fixed | operations |
| [Step ids came again](step-ids-repeat.md) | fixed | operations |
| [A lost cluster's server stopped the cluster that had its backup](stranger-stops-restored-catalog.md) | fixed | operations |
| [`undeploy` called a log's items undelivered, though every subscriber had them](taken-log-is-called-undelivered.md) | fixed | operations |
| [`top` counted a `join`'s groups as items](top-counts-groups-as-items.md) | fixed | operations |
| [`trace` left steps out and reported none skipped](trace-hides-missed-steps.md) | fixed | operations |
| [`trace` did not count the steps of a deployment that it never polled](trace-misses-brief-deployment.md) | fixed | operations |
| [`trace` shows takes that nobody got, and omits some that happened](trace-shows-take-that-never-was.md) | fixed | operations |
| [A turned port had every change refused](turned-port-blocks-changes.md) | fixed | operations |
| [A copy of released takes blocked `undeploy --forget`](twin-keeps-takes-that-were-done.md) | fixed | operations |
| [A twin refused a backup](twin-refuses-backup.md) | fixed | operations |
| [Two drains counted on one spare machine](two-drains-share-a-spare.md) | fixed | operations |
| [A connector that had lost a part could not be undeployed](undeploy-refused-after-recover.md) | fixed | operations |
| [A placement rule that pinned nothing stopped a purge](unused-rule-stops-upkeep.md) | fixed | operations |
| [`verify` blamed true histories, and passed a changed decimal](verify-blames-true-history.md) | fixed | operations |
| [The checker crashed on a deeply nested group](verify-crashes-on-deep-group.md) | fixed | operations |
| [`verify` rejected true histories of a `join`](verify-misjudges-buffered-join.md) | fixed | operations |
| [`verify` objects to a retry that was set aside and given again](verify-objects-to-a-retry-set-aside.md) | fixed | operations |
| [`verify` objected after a stamped item had been set aside](verify-objects-to-a-stamp-set-aside.md) | fixed | operations |
| [The history checker outlasted its budget](verify-outlasts-its-budget.md) | fixed | operations |
| [`verify --drained` passed a history that lost 90 of 100 items](verify-passes-lost-items.md) | fixed | operations |
| [Lists at `cancelled` refuse a change that keeps the buffer](waiting-lists-refuse-change.md) | fixed | operations |
| [`why` said that a high input could flow while a full `join` blocked it](why-blames-blocked-priority.md) | fixed | operations |
| [`why` blamed an undecided step that did not exist](why-blames-undecided-step.md) | fixed | operations |
| [A `jobs` or `join` that was full of bad items had good puts refused](bad-items-fill-keyed-buffer.md) | fixed | progress |
| [A bad partner cost a put its turn](bad-partner-costs-turn.md) | fixed | progress |
| [A `jobs` that is full of bad records has good puts refused](bad-records-fill-jobs.md) | fixed | progress |
| [A stream of bad results stopped a `jobs`](bad-results-stop-jobs.md) | fixed | progress |
| [A long run of bad items wedged its buffer](bad-run-wedges-buffer.md) | fixed | progress |
| [Ballots made a put wait that a filter would drop](ballots-hold-dropped-puts.md) | fixed | progress |
| [Blocked producers kept out the puts that they waited for](blocked-producers-expire-finished-jobs.md) | fixed | progress |
| [A priority merger stopped while its high writer and its reader both polled](brief-requests-stall-priority.md) | fixed | progress |
| [One broken link stopped buffers and steps](broken-link-stops-buffer.md) | fixed | progress |
| [A connector with single steps starves on a busy server](busy-connector-starves-on-full-thread.md) | fixed | progress |
| [A site that a step did not touch held it up](bystanding-site-blocks-steps.md) | fixed | progress |
| [A cancel waited for good, though its buffer had room](cancel-waits-for-good.md) | fixed | progress |
| [A change waited for a dead server, with its connector stopped](change-waits-for-dead-server.md) | fixed | progress |
| [A changing pool starves a region that has a `lossy` or a priority](changing-pool-starves-put.md) | fixed | progress |
| [A low input starves while puts come and go at a remote port](churn-at-filter-starves-low.md) | fixed | progress |
| [New connections lay unread for seconds](connections-lie-unread.md) | fixed | progress |
| [A crash while a copy was being remade stopped the shard](crash-during-replacement.md) | fixed | progress |
| [Over 1,024 writers at a full `join` kept its partner out](crowded-join-starves-partner.md) | fixed | progress |
| [A take in a crowded, cut region got no verdict](crowded-take-gets-no-verdict.md) | fixed | progress |
| [A cut connector starves while others catch up](cut-writer-starves-while-others-catch-up.md) | fixed | progress |
| [A bad item blocked a full connector](dead-letters-block-full-connector.md) | fixed | progress |
| [A server that dies during `copies 3` is never replaced](death-in-conversion-is-never-replaced.md) | fixed | progress |
| [A distant site never got its shard back](distant-site-never-leads.md) | fixed | progress |
| [A far writer starves behind a rival's doomed rounds](doomed-rounds-starve-far-writer.md) | fixed | progress |
| [A step in doubt held up all the clients of its port](doubt-blocks-other-clients.md) | fixed | progress |
| [A drill went on while its server took over two shards](drill-slows-takeover.md) | fixed | progress |
| [A reader that polls eagerly gets almost nothing from a broadcast across sites](eager-poller-starves-broadcast.md) | fixed | progress |
| [One client's early request stopped a broadcast for everybody](early-seq-stalls-lossy.md) | fixed | progress |
| [A server with an empty disk waited for a founder that was cut off](empty-server-waits-for-founder.md) | fixed | progress |
| [Copies of one item were too many for a step](equal-items-strand-at-barrier.md) | fixed | progress |
| [Writers with timeouts livelocked a cut merger](expiring-requests-livelock.md) | fixed | progress |
| [A lease's end withdrew the takes of live workers](expiry-withdraws-others-takes.md) | fixed | progress |
| [A failover ended the time in which clients return after a change](failover-ends-return-time.md) | fixed | progress |
| [In a ring, a step waited for a site that it did not touch](far-bystander-slows-near-steps.md) | fixed | progress |
| [Quick steps kept shortening the lease of a far one](far-lossy-starves.md) | fixed | progress |
| [A far put starved behind near ones](far-step-starves-behind-near-ones.md) | fixed | progress |
| [A fast clock let a younger saved writer go first](fast-clock-reorders-writers.md) | fixed | progress |
| [A fast clock spreads in a cut-off site](fast-clock-spreads-in-cut-site.md) | fixed | progress |
| [A filtered broadcast stays slow after one short round](filtered-broadcast-stays-slow.md) | fixed | progress |
| [A reader that an item could not reach lent its age](filtered-reader-lends-its-age.md) | fixed | progress |
| [Finished jobs counted towards --max-bytes](finished-jobs-fill-max-bytes.md) | fixed | progress |
| [A buffer's first item stays on disk while a take waits for it](first-item-stays-on-disk.md) | fixed | progress |
| [A forwarded put lost its place](forwarded-put-loses-place.md) | fixed | progress |
| [A replacement or `copies 5` picks a disk with no room](full-joiner-blocks-replacement.md) | fixed | progress |
| [Held puts kept out the one that they waited for](gap-shuts-out-missing-put.md) | fixed | progress |
| [A shard that was started without an absent copy does not take it back](half-started-shard-lacks-a-copy.md) | fixed | progress |
| [A handover waited for a client that had closed](handover-awaits-closed-client.md) | fixed | progress |
| [Two intact sites refused each other](healed-site-is-shunned.md) | fixed | progress |
| [A history that reaches its limit breaks a fold](history-limit-breaks-a-fold.md) | fixed | progress |
| [A repeat over HTTP lost its place](http-repeat-loses-place.md) | fixed | progress |
| [An idle reader stalled a triage](idle-reader-stalls-triage.md) | fixed | progress |
| [Introductions pushed a failover past 2 s](introductions-delay-failover.md) | fixed | progress |
| [A waiting join stalled two queues](kept-buffer-stalls-its-reader.md) | fixed | progress |
| [A pause stopped a cut-off site's queue, or slowed its next failover](lapsed-bearings-stop-cut-site.md) | fixed | progress |
| [Requests that lapse wait for seconds, and end as `unknown`](lapsing-requests-wait-for-verdicts.md) | fixed | progress |
| [A large item made steps within one site wait for another](large-item-needs-cut-site.md) | fixed | progress |
| [A large put got no patience](large-put-gets-no-patience.md) | fixed | progress |
| [Takes were refused beside large puts](large-put-has-takes-refused.md) | fixed | progress |
| [The last call passes an older writer](last-call-passes-older-writer.md) | fixed | progress |
| [A leader that could not write chunks kept the lead](leader-cannot-write-chunks.md) | fixed | progress |
| [One dead letter kept a join's partners out at --max-bytes](letter-shuts-out-partners.md) | fixed | progress |
| [A brief put that lingers ends as `unknown`](lingering-put-ends-unknown.md) | fixed | progress |
| [A log took the room that its snapshot needed](log-takes-room-of-snapshot.md) | fixed | progress |
| [A reader behind a long branch kept its former age](long-branch-lends-its-age.md) | fixed | progress |
| [A region whose votes took over 3 s never stepped](long-region-never-steps.md) | fixed | progress |
| [Younger writers and readers passed older ones](longest-waiting-overtaken.md) | fixed | progress |
| [A take behind a `lossy` was refused before its step was found](lossy-take-refused-before-search.md) | fixed | progress |
| [The catalog's loss of its lead counted as a bug](lost-lead-counts-as-bug.md) | fixed | progress |
| [A lost shortcut blocked a step for ever](lost-shortcut-blocks-step.md) | fixed | progress |
| [A low input starved though the high one had nothing](low-starves-behind-idle-high.md) | fixed | progress |
| [Low traffic locked a writer out of the high input's empty buffer](low-traffic-locks-high-buffer.md) | fixed | progress |
| [A loop froze at --max-bytes](max-bytes-freezes-loop.md) | fixed | progress |
| [A loop that combines items with puts froze at --max-bytes](max-bytes-freezes-review.md) | fixed | progress |
| [A mended server stayed slow without end](mended-server-stays-slow.md) | fixed | progress |
| [Repeats from merged backlogs crawled](merged-backlogs-repeat-crawls.md) | fixed | progress |
| [Retrying mixed letters stopped their connector for seconds](mixed-letters-stall-connector.md) | fixed | progress |
| [A near put starved behind rivals with far readers](near-step-starves-behind-far-ones.md) | fixed | progress |
| [A new leader passed older writers](new-leader-passes-older-writers.md) | fixed | progress |
| [A younger take pushed out one that a round counted on](newcomer-evicts-counted-take.md) | fixed | progress |
| [A clock that was corrected reorders writers](old-clock-error-reorders-writers.md) | fixed | progress |
| [One client's old gap used up another's wait](old-gap-uses-up-wait.md) | fixed | progress |
| [An old log waited for a former member](old-log-waits-for-former-member.md) | fixed | progress |
| [The oldest writer went last when the deciding server died](oldest-writer-goes-last.md) | fixed | progress |
| [A link carried only 256 KiB in each cycle of its receiver's loop](one-read-in-a-cycle.md) | fixed | progress |
| [One slow vote stalled a shard's own steps again and again](one-slow-vote-stalls-near-steps.md) | fixed | progress |
| [A parked repeat held a `lossy` for 10 s](parked-repeat-holds-lossy.md) | fixed | progress |
| [Results that passed a waiting error kept their room](passed-results-fill-disk.md) | fixed | progress |
| [Timeouts had no verdict while patience held a step back](patience-leaves-timeout-unknown.md) | fixed | progress |
| [Polling subscribers stall a filtered broadcast](polling-readers-stall-filtered-broadcast.md) | fixed | progress |
| [A take behind a priority was refused beside two items](priority-refuses-beside-items.md) | fixed | progress |
| [A shard that was put back amid moves names no command](put-back-shard-names-no-command.md) | fixed | progress |
| [All heavy readers stay at one follower](readers-stay-at-one-follower.md) | fixed | progress |
| [A cut never stepped after `recover`](recovered-cut-never-steps.md) | fixed | progress |
| [A request was refused just after another shard had acknowledged its partner](refused-after-far-step.md) | fixed | progress |
| [A crash just after the partner's return left a shard waiting for the third copy](rejoined-pair-has-no-promise.md) | fixed | progress |
| [A writer at another site starved behind younger local ones](remote-writer-starves.md) | fixed | progress |
| [Renewals from another shard starved `work`](renewals-starve-work.md) | fixed | progress |
| [A replacement whose spare was away turns back to the dead server for good](replacement-turns-back-to-dead-server.md) | fixed | progress |
| [A request behind 250,000 stuck ones was never booked](request-behind-many-is-never-booked.md) | fixed | progress |
| [A failover shuts a split buffer that has places](restart-shuts-split-buffer.md) | fixed | progress |
| [A restarted copy stopped a cut-off site's queue for 4 s](restarted-copy-waits-for-catalog.md) | fixed | progress |
| [A server that was away while the founders were replaced never came back](returning-server-never-rejoins.md) | fixed | progress |
| [At some timings, steady rivals starved a step](rivals-starve-at-some-timings.md) | fixed | progress |
| [Saved puts lost their order in a failover](saved-puts-lose-order.md) | fixed | progress |
| [The search gave up on an enabled step](search-gives-up-on-enabled-step.md) | fixed | progress |
| [Requests with short timeouts are shut out across a cut](short-timeouts-across-a-cut.md) | fixed | progress |
| [A slow item could have its leader demoted](slow-item-demotes-leader.md) | fixed | progress |
| [Stuck requests stalled a bag after a failover](stuck-requests-stall-failover.md) | fixed | progress |
| [Takes that began together passed an older writer](takes-at-once-pass-older-writer.md) | fixed | progress |
| [One timed put among pipelined ones deadlocked its writer](timed-put-deadlocks-writers.md) | fixed | progress |
| [A put that needed two partners starved](two-partner-put-starves.md) | fixed | progress |
| [A take starved though its two partners had met](two-partner-take-starves.md) | fixed | progress |
| [Two servers at new addresses never found each other](two-servers-change-address.md) | fixed | progress |
| [Bookings that nobody reads make a search try every pair](unread-bookings-search-every-pair.md) | fixed | progress |
| [Unread failed jobs stopped all work](unread-failed-stops-all-work.md) | fixed | progress |
| [An item that a filter drops ended a wait for two partners](unsuited-item-ends-wait.md) | fixed | progress |
| [One error holds up all results on a nearly full disk](waiting-error-blocks-results.md) | fixed | progress |
| [Requests starved among rivals at a distance](wide-steps-starve.md) | fixed | progress |
| [A withdrawn request's place came back at some copies](withdrawn-place-comes-back.md) | fixed | progress |
| [A folder without its newest manifest passed for whole](backup-without-newest-manifest.md) | fixed | saved |
| [A server that joined with a full disk made deploys hang](bad-disk-at-join.md) | fixed | saved |
| [A bag's `durability: site` puts another buffer's jobs on that site](bag-makes-jobs-site-durable.md) | fixed | saved |
| [A change could put a history on a single site](change-puts-history-on-one-site.md) | fixed | saved |
| [Items were dropped once their put port had been removed](closed-input-items-dropped.md) | fixed | saved |
| [Chunks that were given up, awaited for ever, or never counted](copies-that-were-given-up.md) | fixed | saved |
| [One bad sector over a log's head cost all that followed the snapshot](covered-sector-damaged.md) | fixed | saved |
| [A deploy erased a restored connector's definition](deploy-erases-restored-definition.md) | fixed | saved |
| [`--drop` also emptied a buffer that it did not name](drop-empties-other-buffer.md) | fixed | saved |
| [A failed deletion counted as a bug](failed-deletion-counts-as-bug.md) | fixed | saved |
| [A first take subscribed at one partition only](first-take-subscribes-in-part.md) | fixed | saved |
| [A forced undeploy lost the item of a late take](force-in-copy-loses-late-take.md) | fixed | saved |
| [A disk that hung was never replaced](hung-disk-is-never-replaced.md) | fixed | saved |
| [A backup of a long backlog could not be restored](large-chunks-stop-restore.md) | fixed | saved |
| [A lost chunk stopped its whole shard](lost-chunk-wedges-catch-up.md) | fixed | saved |
| [Many buffers stopped every backup](many-buffers-stop-backup.md) | fixed | saved |
| [A promise outlived its partner's disk](promise-outlived-its-partners-disk.md) | fixed | saved |
| [A queue behind a `lossy` with `durability: site` lay at that site](queue-behind-lossy-lies-at-one-site.md) | fixed | saved |
| [A copy that knew it was behind led](ready-before-caught-up.md) | fixed | saved |
| [`recover` warned of a loss that had not happened](recover-warns-of-no-loss.md) | fixed | saved |
| [A new count of partitions ends a log's subscribers](repartition-ends-subscribers.md) | fixed | saved |
| [A replay after a change of partitions skipped records](replay-across-repartition-skips.md) | fixed | saved |
| [A fetched snapshot dropped an item's second copy](snapshot-drops-second-copy.md) | fixed | saved |
| [A cut-off site could not read a queue that a bag sorts into](sorted-queue-stops-at-cut-site.md) | fixed | saved |
| [A connector outside its placement could not be purged](unmet-placement-stops-upkeep.md) | fixed | saved |
| [A malformed `revoked.txt` ended a live reader's take](bad-revocations-lapse-live-take.md) | fixed | security |
| [`status` passed a faulty `revoked.txt`](bad-revocations-pass-status.md) | fixed | security |
| [A put that has fired is answered 401](fired-put-is-answered-401.md) | fixed | security |
| [The first repeat ended the wait for the others](first-repeat-ends-wait-for-rest.md) | fixed | security |
| [A saved take ended with its client's former token](former-token-ends-saved-take.md) | fixed | security |
| [One service read another's items in the history](history-shows-other-services-items.md) | fixed | security |
| [An interrupted `adopt` or `recover` left a revoked token working](interrupted-adopt-revives-token.md) | fixed | security |
| [A token that is a moment late ends a partitioned writer](late-token-ends-unopened-partition.md) | fixed | security |
| [A token with 250 grants worked in no gRPC client](long-token-fails-over-grpc.md) | fixed | security |
| [`recover` revives a revoked token](recover-revives-revoked-token.md) | fixed | security |
| [A refusal quotes what another service has put](refusal-quotes-other-writers-value.md) | fixed | security |
| [A restore revives a revoked token](restore-revives-revoked-token.md) | fixed | security |
| [A revoked token went on taking items](revoked-token-gets-new-items.md) | fixed | security |
| [A token that two servers of three had revoked still worked](revoked-token-works-at-one-server.md) | fixed | security |
| [A token for one port saw other tenants' buffers](tenant-sees-other-tenants.md) | fixed | security |
| [A closed writer's put fired at a server of 0.4.0](closed-put-stays-at-old-server.md) | fixed | upgrades |
| [A first division before `upgrade --finish` kept takes twice](division-before-finish-repeats-takes.md) | fixed | upgrades |
| [0.1.0 and 0.2.0 started on a folder of 0.3.0](earlier-release-opens-new-folder.md) | fixed | upgrades |
| [A held put fired after `forget`, in three more ways](lost-tombstones-let-puts-in.md) | fixed | upgrades |
| [The note of `take` was lost at the servers' upgrade](note-lost-at-upgrade.md) | fixed | upgrades |
| [A backup from a history that 0.2.0 gave up seemed to match the leader's log](old-abandoned-backup-diverges.md) | fixed | upgrades |
| [The conversion of old data guessed twice](old-data-is-guessed.md) | fixed | upgrades |
| [`status` of 0.1.0 fails against later servers](old-status-fails.md) | fixed | upgrades |
| [A repeat gets 404 if an earlier release undeployed its connector](old-undeploy-hides-outcome.md) | fixed | upgrades |
| [A leader of 0.6.0 does not find an erased worker](rollback-forgets-erased-worker.md) | fixed | upgrades |
| [A job with one try runs twice after a server goes back to 0.6.0](rollback-repeats-only-try.md) | fixed | upgrades |
| [A backup from an upgrade that was taken back replaced what 0.2.0 did since](second-upgrade-revives-first.md) | fixed | upgrades |
| [`status` gave upgraded servers their old version](status-shows-old-release.md) | fixed | upgrades |
| [Takes from before a division by 0.6.0 were hidden, and then replaced](takes-stranded-by-old-division-are-hidden.md) | fixed | upgrades |
| [A timed request hung beside a root of 0.4.0](timeout-hangs-beside-old-root.md) | fixed | upgrades |
| [A library of 0.2.0 got an error at a port that had changed direction](turned-port-fails-old-library.md) | fixed | upgrades |
| [A fork from before there were marks served its old items](unmarked-fork-stops-shard.md) | fixed | upgrades |
| [Intact copies set their records aside during an upgrade](upgrade-discards-two-copies.md) | fixed | upgrades |
| [A change that one release began and another finished lost or doubled items](upgrade-in-change-loses-items.md) | fixed | upgrades |
| [A shard that 0.2.0 overfilled still killed its servers](upgrade-keeps-crash-loop.md) | fixed | upgrades |
| [Unpacked over an older release, the new one ran the old server](upgrade-runs-old-code.md) | fixed | upgrades |
| [A change that was recorded before an upgrade never ended](upgrade-strands-recorded-change.md) | fixed | upgrades |
