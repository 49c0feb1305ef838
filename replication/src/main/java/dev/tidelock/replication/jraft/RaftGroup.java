package dev.tidelock.replication.jraft;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tidelock.replication.Group;
import dev.tidelock.replication.GroupStatus;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A copy as its user sees it, whichever {@link Run} is behind it at the moment. */
final class RaftGroup implements Group {
    private static final long FORCE_SECONDS = 20;

    private final String id;
    private final Wire wire;
    private final Keeper keeper;
    private final Consumer<RaftGroup> onClosed;
    private final AtomicBoolean handingOver = new AtomicBoolean();

    private interface HandoverJob {
        void run(Handover handover) throws IOException, InterruptedException;
    }

    RaftGroup(String id, Wire wire, Keeper keeper, Consumer<RaftGroup> onClosed) {
        this.id = id;
        this.wire = wire;
        this.keeper = keeper;
        this.onClosed = onClosed;
    }

    @Override
    public String id() {
        return id;
    }

    @Override
    public void append(long expectedTerm, byte[] record, Completion completion) {
        checkArgument(
                record.length <= MAX_RECORD_BYTES,
                "a record of %s bytes is over the limit of %s",
                record.length,
                MAX_RECORD_BYTES);
        Leadership leadership = leadership(keeper.run());
        if (leadership == null || leadership.term != expectedTerm || !leadership.append(record, completion)) {
            completion.completed(false);
        }
    }

    private static @Nullable Leadership leadership(@Nullable Run run) {
        return run == null ? null : run.applier.leadership();
    }

    @Override
    public Optional<String> leader() {
        Run run = keeper.run();
        return run == null ? Optional.empty() : Optional.ofNullable(run.elections.leader());
    }

    @Override
    public CompletableFuture<Void> transferLeadership(String serverId) {
        return handOver(handover -> handover.transferTo(serverId));
    }

    @Override
    public CompletableFuture<Void> changeMembers(Collection<String> members) {
        checkArgument(!members.isEmpty(), "a group needs members");
        List<String> wanted = List.copyOf(members);
        return handOver(handover -> handover.changeMembers(wanted));
    }

    private CompletableFuture<Void> handOver(HandoverJob job) {
        Run run = keeper.run();
        Leadership leadership = leadership(run);
        if (run == null || leadership == null) {
            return refuse(wire.self() + " does not lead " + id);
        }
        if (!handingOver.compareAndSet(false, true)) {
            return refuse(id + " is already changing its members or its leader");
        }
        return Workers.run(() -> {
            try {
                job.run(new Handover(run, leadership));
            } finally {
                handingOver.set(false);
            }
        });
    }

    @Override
    public CompletableFuture<Void> forceMembers(Collection<String> survivors) {
        if (!survivors.contains(wire.self())) {
            return refuse(wire.self() + " is not among the survivors of " + id);
        }
        var forced = new CompletableFuture<Void>();
        keeper.restart(new Run.Plan(Members.of(survivors).current(), forced));
        return forced.orTimeout(FORCE_SECONDS, TimeUnit.SECONDS)
                .exceptionallyCompose(_ -> refuse(id + " is still waiting for " + status().waitingFor()));
    }

    private static CompletableFuture<Void> refuse(String reason) {
        return CompletableFuture.failedFuture(new IOException(reason));
    }

    @Override
    public GroupStatus status() {
        Run run = keeper.run();
        return run != null
                ? run.status()
                : new GroupStatus(
                        keeper.role(), 0, null, keeper.expectedMembers(), 0, 0, List.of(), keeper.waitingFor());
    }

    /** Called on a network thread. */
    CompletableFuture<byte[]> receive(String from, byte[] request) {
        Run run = keeper.run();
        return run != null
                ? run.receiver.receive(from, request)
                : CompletableFuture.failedFuture(new IOException("its copy is waiting for " + keeper.waitingFor()));
    }

    /** Called on a network thread. */
    void peerLost(String serverId) {
        Run run = keeper.run();
        if (run != null && serverId.equals(run.elections.leader())) {
            // Behind the leader's last messages, which would otherwise bring it back to life.
            wire.lane(serverId).execute(() -> run.elections.lost(serverId, "has lost its connection"));
        }
    }

    void pulse(long number) {
        Run run = keeper.run();
        if (run != null) {
            run.resting.pulse(number);
        }
    }

    void beginClosing() {
        keeper.stop();
    }

    @Override
    public void close() {
        beginClosing();
        keeper.awaitStopped();
        onClosed.accept(this);
    }
}
