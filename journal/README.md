# Journal

Each page here is one design decision: the problem, the options with their numbers, what failed, and the choice. A page tells how things stood when it
was written, with the names of that time. [Architecture](../docs/architecture.md) and [Internals](../docs/internals/README.md) describe today's code.

[bugs/](bugs/README.md) has a page for each bug, named after its symptom, and a list with their states. [attempts/](attempts) has the code of designs that were dropped.

All developers, testers and reviewers that these pages mention are models.

## Connectors and their meaning

- [Treo: what to accept](treo-front-end.md): which quirks of the reference compiler are kept.
- [How automata are represented](automata.md): a search for steps, in place of a table of transitions.
- [The meaning of "only if it must"](context-dependence.md): when a `lossy` may lose, and a low input flow.
- [Chains of fifos run as one buffer](fifo-fusion.md): no steps for hidden moves.
- [Logs and subscribers](logs.md): each item once, and a cursor for each name.
- [A history of steps](history.md): who records a step across a cut, and how a value is stored once.
- [Buffers with keys and time](keyed-buffers.md): `delay`, `join` and `jobs`.
- [Cancelling](cancelling.md): how a cancel finds its place among items that lie on disk or in rounds.
- [Queues by key, stamps and calls](queues-by-key.md): how many small queues share chunks, and how a caller knows its reply.
- [Pools, bags, and puts that cannot flow](pools.md): what "the oldest that fits" means, and who is tried again when.
- [Blaming the item at fault](blaming-the-item-at-fault.md): why nothing is guessed when an expression fails, and how `dead add` names one item.
- [The prices of functions](prices-of-functions.md): how every CEL function is held to its charge, and numbers to one order.
- [Numbers that a double would round](long-numbers.md): how expressions keep every digit.
- [Partitions in the cluster](partitions.md): one stored definition, a joint stop, and where a route is checked.
- [What has become of an attempt](attempts-on-their-way.md): buffers, ports and dead letters tell a `jobs`, in place of its guess.
- [Times of day under wrong clocks](times-of-day.md): servers compare clocks, and times go back only from far ahead.
- [What channels need of placement](placement-needs.md): one list, and who yields when it meets the rules.
- [A split fifo as a reason](asked-splits.md): a `lossy` or a bag asks the other half before it drops or passes.
- [Where unpinned nodes go](placement.md): cutting the fewest wires.

## Steps across shards

- [How fragments negotiate a step](negotiation.md): offers and rounds between neighbours.
- [The textbook negotiation, built and measured](textbook-negotiation.md): the usual protocol, compared with ours.
- [Negotiation by loans](loans.md): only an end's holder plans on it.
- [A rival that is cut off](cut-off-rival.md): which waits safety forces, and which it does not.
- [The choice of a root](choice-of-root.md): three waits that another root only moves.
- [Patience](patience.md): requests whose partners never wait together.
- [Meshes](meshes.md): rings and grids negotiate with no root.
- [Folds](folds.md): many ports offered as one end.
- [Voting before the share is saved](early-votes.md): taking the voter's commit off a round's path.
- [One commit for a cut step, without false doubt](parallel-commit.md): early votes that do not stop a port.
- [One instant for a step across a cut](one-instant.md): all that a step relies on holds at once.
- [A buffer that negotiated steps fill](buffer-beside-a-cut.md): a split buffer's rate across sites.
- [The engine's packages](engine-layout.md): layers in place of a cycle.
- [The cluster's packages](cluster-layout.md): layers by job, and a copy in six classes.

## Waiting and order

- [Durable waiting](durable-waiting.md): requests that outlive their leader.
- [Stay, and receipts](stay-and-receipts.md): the client says what a close means, and hears when it counts.
- [Which endings withdraw a saved request](withdrawals.md): a client's own close, and no server's failure.
- [Saved requests are ordered by a logical time](logical-time.md): order without the time of day.
- [Absent rivals](absent-rivals.md): order through a change of leader.
- [A timeout is refused only on a verdict](timeouts-await-a-verdict.md): no refusal while partners wait.
- [Unseen is not absent](unseen-is-not-absent.md): no refusal while a partner may be on its way.

## Replication and storage

- [An admin call's answer commits with its effect](true-admin-answers.md): no refusal after acting, and no miscount after a failover.
- [What the fixes after 0.4.0 cost](cost-of-fixes.md): Quaymark, before and after.
- [Unexpected exceptions have one owner](unexpected-exceptions.md): counted, shown in `status`, and fatal to tests.
- [Halted parts](halted-parts.md): a bug stops only the connector that meets it.
- [A Raft of our own](own-raft.md): why a library would not do.
- [The log store](log-store.md): the files, and torn or full disks.
- [Storage errors and damage](storage-errors.md): failed fsyncs and damaged files.
- [Failover of a Raft group](failover.md): a new leader soon, with no false alarm.
- [The restart gate](restart-gate.md): a copy catches up before it votes.
- [Restarting while the third copy is away](two-copies-serve.md): when one other copy is enough.
- [Five copies](five-copies.md): a start that spares a silent server, and the replies that it has forgotten.
- [Hollow copies](hollow-copies.md): a rebuild that a majority depends on.
- [Takeovers](takeover.md): where the time of a failover goes, stage by stage.
- [A new leader's first frame](first-frame.md): fewer crossings after a failover, and what still stands in the way at the peak.
- [A slow server gives up its leads](slow-servers.md): leaders that are slow but alive.
- [The catalog, and finding leaders without it](catalog.md): members and deployments, off the path of steps.
- [A hundred thousand connectors](many-connectors.md): totals, indexes, deltas and pages, so that costs follow the work.

## Rollbacks and backups

- [Marks tell histories apart](marks.md): equal terms and indexes need not be equal entries.
- [A split buffer saves its credit, and neighbours prove a rollback](neighbours-as-evidence.md): telling an outage from a loss.
- [Terms and step ids of a lost history](lost-histories.md): neighbours tell the first, and chance parts the second.
- [The losses that remain](losses-that-remain.md): which cannot be told from a healthy run, and which were not built.
- [A cluster that may have lost something stops and asks](stop-and-ask.md): no winner is picked without an operator.
- [Evidence of a rollback names its recovery](evidence-names-its-recovery.md): which loss a command has accepted.
- [A copy that was set aside is reported](set-aside-copies.md): no silent loss after `recover`, and no false warning.
- [Backups and restores](backups.md): one instant across all shards.

## Changes, moves and upgrades

- [One answer to "what would be lost?"](lasting-state.md): each kind of state says it, for every operation.
- [Where held items go is decided once](logged-heirs.md): a logged record in place of a verdict that each leader worked out again.
- [A type and a class for each operation](typed-operations.md): in place of 17 stages.
- [Which buffer gets the items in a change](redeploy-matching.md): by structure, since names shift.
- [No item is partway through a change](edit-zone.md): one check on the whole graph, for dead letters too.
- [A change keeps its ports open](change-keeps-ports-open.md): requests that come during a change count.
- [A change waits for the streams that it redirects](change-awaits-streams.md): the race with the first step.
- [Clients that were sent away are awaited](awaited-clients.md): redirects and expired tokens cost no item.
- [Takes that the log lacks](unheard-takes.md): why a request counts only from its receipt.
- [Admin changes name their version](admin-versions.md): a late call does nothing.
- [Moving a running part](live-moves.md): no redeploy to change servers.
- [Balancing by measured load](balancing.md): what moves, and when.
- [When the balancer acts](relief-by-need.md): by the waits of puts, and the time that a machine has to spare.
- [Upgrading one server at a time](rolling-upgrades.md): two releases in one cluster.
- [Logged facts get types](typed-facts.md): one old spelling at the edge, and no writer of level 1.
- [Data of earlier releases is converted once](converting-old-data.md): no old rules in live code.

## Memory, disks and isolation

- [Counting memory, and holding back before the heap fills](memory-accounting.md): what a shard counts.
- [Memory that nobody had reserved](unreserved-memory.md): what a soak test found.
- [One plan for a server's memory](one-plan-for-memory.md): shares that add up to one heap.
- [Bounding the buffers of gRPC streams](stream-buffers.md): a limit on their sum.
- [Fair turns](fair-turns.md): a costly connector does not stop its neighbours.
- [Backlogs on disk](backlogs-on-disk.md): buffers that outgrow the heap.
- [Thousands of small backlogs](small-backlogs.md): the collector and monitoring stalled their neighbours, and not the files.
- [Shelves](shelves.md): tiny items that a larger heap left loose.
- [Chunks on copies](chunks-on-copies.md): a copy that has the log but lacks files.
- [Chunks before snapshots](chunks-before-snapshots.md): keeping each item on two disks while copies catch up.
- [Backlogs in moves, changes and backups](backlogs-in-transit.md): the files travel too.
- [Writing over old files](reusing-files.md): what a busy server freed, and what that cost a disk that discards.
- [The disk's limits](disk-limits.md): holding writers back before a disk fills.
- [A limit stops only new work](limits-stop-new-work.md): enclosing the buffers on the way of a backlog.
- [Showing backlogs](showing-backlogs.md): what an operator sees.

## Clients

- [Standing takes](standing-takes.md): how a reader waits at every partition of a `lossy`.
- [The doors to a port: gRPC and HTTP](client-api.md): one meaning for both protocols.
- [The Python and TypeScript clients](client-libraries.md): three languages that behave alike.
- [Routing and gathering](routing.md): the hash, a reader that strands nothing, and how `bench` shares a hot port.
- [Installing the clients](client-packaging.md): `pip` and `npm`.
- [How the client batches](client-batching.md): fewer messages.
- [How the client leaves a silent server](client-failover.md): noticing a pause without a reset.
- [Telling a slow transfer from a dead socket](slow-transfers.md): large values on thin links.
- [A stream is relayed to a leader that its client cannot reach](relayed-streams.md): load balancers and forwarded ports.
- [Reused names](reused-names.md): a name's numbers mean one thing.
- [Requests carry their generation](requests-carry-generations.md): nothing acts after a `resume` or `forget`.
- [Erased names are kept for good](erased-names.md): a late put never fires twice.
- [Frames in place of gRPC](frames.md): one write and one ping for all of a connection's sessions.
- [Idle sessions rest](resting-sessions.md), and a server keeps room for a failover.
- [Retired names](retired-names.md): names that hold nothing go to disk, exactly.
- [Requests that no server can tell apart](twin-runs.md): why only the client can say what a close or a late copy means.
- [Java's futures are plain futures](plain-futures.md): no promise of order among handlers.
- [Workers, and names that expire](workers.md): sessions for `jobs` that leave nothing behind.
- [Confirmed retries](confirmed-retries.md): a silent worker or a poison job costs a sound job one try at most.

## The network, security and the console

- [Traffic between servers](peer-transport.md): large messages beside heartbeats.
- [BBR stalls a busy link every ten seconds](congestion-control.md): the stall, and how it is avoided.
- [A loop that never waits](a-loop-that-never-waits.md): the log, files and health checks.
- [Credentials](credentials.md): checks that need no catalog, revocations, and what a token sees.
- [Renewing certificates without a restart](renewing-certificates.md): on all three ports.
- [The console](console.md): live pictures with no build step.

## Speed

- [What the fixes of 0.7.0 cost Quaymark](cost-of-fixes-in-0.7.0.md): nothing that three runs show.
- [Faults at the peak, beside 0.6.0](peak-of-0.7.0.md): no second wave after a kill, the same first second, and slower calm ones.
- [The baseline](baseline.md): the commit against which speed is measured.
- [Where the time went after the baseline](speed.md): the first profiles.
- [One loop for sockets, Raft and the engine](one-loop.md): no thread hops for a put.
- [Where votes and commits wait](waits-between-servers.md): sockets that were read once in a cycle, frames in a backlog, and two shards on two cores.
- [Participants forward a round's cargo](forwarded-cargo.md): a hot coordinator sends each item twice in place of four times.
- [Code that survives a fault](no-speculation.md): why servers compile every branch, and what that costs.
- [The load generator's pauses and cost](open-takes-and-pauses.md): open takes, and what gives out at 800,000.
- [A log that spans one snapshot](shorter-logs.md): the disk under a cold start.
- [Flow control](flow-control.md): a backlog waits at its port, and not in the log that connectors share.
- [Crowds of clients](crowds.md): 12,000 clients whose messages each carry little.
- [The tail of a crowd](tail-of-a-crowd.md): each wait of a put among 12,000 clients, measured.
- [One loop on a machine with cores to spare](one-machine.md): when a server needs more threads.
- [When a shard takes a turn](pacing.md): few records, without a fixed tick.
- [Batching before the machine is full](pressure.md): holding p99 on small machines.
- [Overload, and what the fault tests found](overload-and-faults.md): a load that cannot be held.
- [A cut item, logged once](logged-once.md): why a reader's shard can leave a stream out of its log, with no log for each server.
- [Where a cut put's time goes](hops-of-a-cut-put.md): each wait on 80 machines, ballots, and what stands in the way.
- [The cost of a put](cost-of-a-put.md): trimming a flat profile.
- [The regression of 0.3.0, and the cheap gains](cheap-gains.md): winning back a lost rate.
- [Paying for each batch](pay-per-batch.md): work for each message in place of each put.
- [Runs of steps](runs-of-steps.md): many like steps as one.
- [Runs of steps on 80 small machines](runs-on-small-machines.md): whether the gain carries over.
- [Earlier figures from separate machines](earlier-real-machines.md): those of 0.1.0 and 0.2.0.
- [Release 0.4.0 on separate machines](release-on-small-machines.md): 600,000 puts a second, faults, and what gives out next.
- [Partitions on 80 small machines](partitions-on-small-machines.md): 1,500,000 complete, and what keeps them from being held.
- [Where the time goes](where-the-time-goes.md): the main job on 80 machines, beside its limits.
- [What limits Quaymark on one machine](limits-of-one-machine.md): idle cores and slow seconds.
- [Followers feed a hot connector's readers](follower-delivery.md): sparing the leader's network.
- [What separate machines showed](real-machines.md): what one machine had hidden.
- [Many servers on few machines](crowd.md): the cost of an idle server.
- [Overload, peak rate and light load on `handoff`](handoff.md): the plain queue.
- [The funnel's waits](funnel.md): 400 writers at one merger.
- [Forty hops](corridor.md): one step along a long route.
- [Workloads of other shapes](shapes.md): loads that differ from Quaymark.
- [The Python client's rate](python-speed.md): small items through blocking calls.
- [How fast a short command starts](start-up-time.md): the cost of loading classes.
- [A new cluster's first seconds](cold-start.md): page faults, the compiler, and the median at light load.
- [The slowest ways in](interfaces.md): batches over HTTP, and streams on the command line.
- [Figures of earlier builds on one machine](earlier-figures.md): peers, shapes and large connectors.
- [Release 0.4.0 on one machine](release-on-one-machine.md): every run, the spoiled ones too.
- [Figures of 0.4.0](figures-of-0.4.0.md): overload, backlogs and keyed buffers, which were not run again.
- [Release 0.6.0 on one machine](figures-of-0.6.0.md): the same, in turn with 0.5.0.

## Testing

- [Testing the protocol: a model and a simulator](simulation.md): rare faults, many times a second.
- [Simulating the real Raft](raft-simulation.md): the product's own core under seeds.
- [Simulating whole clusters](cluster-simulator.md): blocking code on threads that a seed schedules.
- [What rare seeds found in the negotiation](rare-seeds.md): failures among a million.
- [Checking histories](history-check.md): guessing hidden moves from what clients saw.
- [Checking a run while it is under load](live-check.md): exactly once, for hundreds of millions of items.
- [How the load generator measures without keeping items](load-generator.md): checking every byte.
- [Delays and partitions for a local cluster](fault-proxy.md): a network without root.

## Reviews by models

- [A check from outside](independent-check.md): the audit, written from the docs alone.
- [The check of release 0.6.0](check-of-features.md): the newer features together, from outside.
- [A first use of 0.4.0](first-use.md): a model's trial from the manual alone.
- [A review of the finished code](review.md): bugs found by reading.
- [A check of workers, rows on disk and relays](check-of-workers-and-relays.md): runs aimed at new code.
- [The tests that changed after 0.2.0](changed-tests.md): whether each replacement is as strict.
- [What became of the findings that had no script](findings-without-a-script.md): which were real.
- [Where the documents narrow the promises](exceptions.md): what became of each exception.
- [Why these limits are by design](limits-by-design.md): the reasons behind the manual's limits.
- [Leads after 0.4.0](leads-after-0.4.0.md): suspicions that testers had no time to try.
- [Differences in the manual](differences-in-the-manual.md): where 0.4.0 promised too little.
