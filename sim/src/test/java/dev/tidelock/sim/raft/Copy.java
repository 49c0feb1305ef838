package dev.tidelock.sim.raft;

import static dev.tidelock.sim.raft.Invariant.COMPLETIONS_ONCE_AND_IN_ORDER;
import static dev.tidelock.sim.raft.Invariant.NO_COPY_HITS_A_BUG;
import static dev.tidelock.sim.raft.Invariant.STATE_MACHINE_CONTRACT;

import com.google.common.hash.HashCode;
import dev.tidelock.replication.Chunks;
import dev.tidelock.replication.Group;
import dev.tidelock.replication.GroupStatus;
import dev.tidelock.replication.StateMachine;
import dev.tidelock.replication.host.Replica;
import dev.tidelock.sim.raft.Referee.State;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A real {@link Replica} with its user: a state machine that tells the referee all, and appends while it leads. */
final class Copy implements StateMachine {
    final Server server;
    final Replica replica;
    private final World world;
    private final Referee referee;
    private final Operator operator;
    private final Backlog backlog;
    private State state = State.EMPTY;
    private long term;
    private boolean leads;
    private long appended;
    private long failedInTerm;
    private int outstanding;
    private boolean stopping;
    private boolean stopped;

    Copy(World world, Server server, Operator operator) {
        this.world = world;
        this.server = server;
        this.operator = operator;
        referee = operator.referee;
        backlog = new Backlog(world, server);
        replica = server.replicas().startGroup(operator.group, operator.members(), this, referee::hasRecords);
    }

    State state() {
        return state;
    }

    boolean leads() {
        return leads;
    }

    boolean awaitsCompletions() {
        return outstanding > 0;
    }

    /** In its latest term, even if that is over. */
    void append() {
        if (term == 0 || stopping) {
            return;
        }
        boolean empty = world.chance(0.05);
        appended += empty ? 0 : 1;
        int padding = world.mix.largeRecords && world.chance(0.1) ? 600_000 : world.random.nextInt(100);
        byte[] record = empty
                ? new byte[0]
                : ByteBuffer.allocate(2 * Long.BYTES + padding)
                        .putLong(term)
                        .putLong(appended)
                        .array();
        outstanding++;
        replica.append(term, record, new Receipt(term, appended));
    }

    private final class Receipt implements Group.Completion {
        private final long term;
        private final long number;
        private boolean called;

        Receipt(long term, long number) {
            this.term = term;
            this.number = number;
        }

        @Override
        public void completed(boolean committed) {
            COMPLETIONS_ONCE_AND_IN_ORDER.require(!called, "%s completes %d.%d twice", server, term, number);
            called = true;
            outstanding--;
            if (committed) {
                boolean justApplied = number == 0 || (state.term() == term && state.number() == number);
                COMPLETIONS_ONCE_AND_IN_ORDER.require(
                        justApplied && leads, "%s confirms %d.%d at %s", server, term, number, state);
                COMPLETIONS_ONCE_AND_IN_ORDER.require(
                        failedInTerm != term, "%s confirms %d.%d after a failure", server, term, number);
                referee.confirmed(term);
                world.moment("record is confirmed", server);
            } else if (term == Copy.this.term) {
                failedInTerm = term;
            }
        }
    }

    void stop(Runnable then) {
        if (!stopping) {
            stopping = true;
            checkForBug();
            var _ = replica.stop()
                    .thenRun(() -> server.threads().execute(() -> {
                        STATE_MACHINE_CONTRACT.require(!leads, "%s has stopped without stepping down", server);
                        COMPLETIONS_ONCE_AND_IN_ORDER.require(
                                outstanding == 0, "%s has stopped with records open", server);
                        stopped = true;
                        then.run();
                    }));
        }
    }

    boolean isStopping() {
        return stopping;
    }

    void checkForBug() {
        GroupStatus status = replica.status();
        String waitingFor = status.waitingFor();
        Invariant.NO_NEEDLESS_STOP.require(
                status.stop() == null || referee.allowsForks(), "%s waits for %s", server, waitingFor);
        NO_COPY_HITS_A_BUG.require(waitingFor == null || !waitingFor.contains("after a bug"), "%s", waitingFor);
    }

    private void called(String method, boolean allowed) {
        STATE_MACHINE_CONTRACT.require(allowed && !stopped, "%s is called out of turn on %s", method, server);
    }

    @Override
    public void apply(ByteBuffer record) {
        called("apply", true);
        State before = state;
        state = state.after(record.getLong(), record.getLong(), record.remaining());
        STATE_MACHINE_CONTRACT.require(!leads || state.term() == term, "%s applies %s as leader", server, state);
        world.trace(() -> server + " applies " + state);
        referee.applied(server, before, state);
        backlog.sealAt(state.records());
    }

    @Override
    public void attach(Chunks files) {
        backlog.attach(files);
    }

    @Override
    public Set<HashCode> chunks() {
        return backlog.listedAfter(state.records());
    }

    @Override
    public Set<HashCode> chunksOf(InputStream snapshot) throws IOException {
        return backlog.listedAfter(State.of(snapshot.readAllBytes()).records());
    }

    @Override
    public CompletableFuture<Boolean> gather(List<HashCode> missing, long index) {
        world.moment("chunks are gathered", server);
        return backlog.gather(
                missing,
                name -> referee.hasLosses() || operator.copies().stream().anyMatch(copy -> copy.backlog.has(name)));
    }

    void checkHasChunks(String deed) {
        Invariant.HOLLOW_COPY_HAS_NO_SAY.require(
                referee.hasLosses() || !backlog.lacksAnyAfter(state.records()),
                "%s %s without its chunks",
                server,
                deed);
    }

    @Override
    public Snapshot snapshot() {
        called("snapshot", true);
        State captured = state;
        // Large enough, at times, to travel in several pieces.
        int padding = world.random.nextInt(world.chance(0.2) ? 1000 : 10);
        return new Snapshot() {
            @Override
            public void writeTo(OutputStream output) throws IOException {
                output.write(captured.toBytes());
                output.write(new byte[padding]);
            }

            @Override
            public Set<HashCode> chunks() {
                return backlog.listedAfter(captured.records());
            }
        };
    }

    @Override
    public void restore(InputStream snapshot) throws IOException {
        called("restore", !leads);
        state = State.of(snapshot.readAllBytes());
        referee.restored(server, state);
        if (backlog.lacksAnyAfter(state.records())) {
            world.moment("copy is hollow", server);
            Invariant.CHUNKS_REPLACE_THE_LOG.require(
                    referee.hasLosses() || operator.disks.isBad(server) || !referee.hasReliedOn(server),
                    "%s has restored %s without its chunks",
                    server,
                    state);
        }
    }

    @Override
    public void becameLeader(long next) {
        called("becameLeader", !leads && next > term);
        checkHasChunks("leads");
        leads = true;
        term = next;
        appended = 0;
        referee.serves(server, term, state);
        world.moment("leader begins to serve", server);
        server.threads().execute(this::append);
    }

    @Override
    public void steppedDown() {
        called("steppedDown", leads);
        leads = false;
    }
}
