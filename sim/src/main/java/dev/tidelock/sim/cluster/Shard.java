package dev.tidelock.sim.cluster;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.KnownRevisions;
import dev.tidelock.engine.ShardState;
import dev.tidelock.engine.SpillSpace;
import dev.tidelock.engine.Turn;
import dev.tidelock.engine.shard.CommittedState;
import dev.tidelock.engine.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A Raft group as its users see it: one committed state, and a succession of leaders that may overlap. */
final class Shard {
    final int id;

    private final World world;
    private final SplittableRandom random;
    private final List<Leadership> terms = new ArrayList<>();

    /** Reads every record as a copy does that has no leader, and so cannot apply it. */
    private final KnownRevisions witness;

    private ShardState committed;
    private long termsOfEarlierLogs;
    private @Nullable Leadership current;

    Shard(int id, World world, SplittableRandom random) {
        this.id = id;
        this.world = world;
        this.random = random;
        this.committed = CommittedState.empty(id, SpillSpace.NONE, world.chunks);
        witness = committed.knownRevisions();
        elect();
    }

    Optional<Leadership> leader() {
        return Optional.ofNullable(current);
    }

    /** Whoever a sender believes to lead, which may be a deposed leader that does not know it yet. */
    Optional<Leadership> someLeader() {
        Leadership previous = terms.get(Math.max(0, terms.size() - (current == null ? 1 : 2)));
        return !previous.hasEnded() && (current == null || random.nextInt(3) == 0) ? Optional.of(previous) : leader();
    }

    Map<String, Long> counters() {
        Map<String, Long> totals = new TreeMap<>();
        terms.forEach(term -> World.addCounts(term.counters(), totals));
        return totals;
    }

    void apply(ByteString record) {
        inspect(record);
        committed.apply(record);
    }

    /** The state stands for all copies, so it takes half of the records as the leader's would. */
    void applyOwn(Turn turn) {
        ByteString record = requireNonNull(turn.record());
        if (record.size() % 2 == 0) {
            apply(record);
        } else {
            inspect(record);
            committed.applyOwn(turn);
        }
    }

    private void inspect(ByteString record) {
        world.auditor.apply(id, record, world.refusalOracle::noteSupplies);
        world.savedRequestOracle.review();
        world.limiter.review();
        world.refusalOracle.review();
        witness.add(record);
    }

    /** The latest in the present log. */
    long term() {
        return terms.size() - termsOfEarlierLogs;
    }

    ByteString snapshot() {
        try {
            ByteString.Output snapshot = ByteString.newOutput();
            world.chunks.checkWritten(committed.chunks());
            committed.snapshot().writeTo(snapshot);
            ByteString whole = snapshot.toByteString();
            checkState(
                    CommittedState.chunksOf(whole.newInput()).equals(committed.chunks()),
                    "a copy that fetches the snapshot would gather other chunks than it lists");
            return whole;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Goes on from that state in a new log, whose terms count from 1. */
    void restore(ShardState state, long gapNanos) throws IOException {
        leader().orElseThrow().vanish(gapNanos);
        committed = state;
        termsOfEarlierLogs = terms.size();
        world.auditor.replace(Store.readFrom(snapshot().newInput()));
    }

    void electAfter(long gapNanos) {
        current = null;
        world.clock.after(gapNanos, this::elect);
    }

    /** Half of the new leaders start from a snapshot. */
    private void elect() {
        if (random.nextBoolean()) {
            try {
                committed = CommittedState.restore(snapshot().newInput(), SpillSpace.NONE, world.chunks);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        current = new Leadership(this, world, random.split(), committed.lead(term() + 1, world.clock.nanos()));
        terms.add(current);
    }
}
