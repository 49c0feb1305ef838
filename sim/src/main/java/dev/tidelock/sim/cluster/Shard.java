package dev.tidelock.sim.cluster;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.ShardState;
import dev.tidelock.engine.Turn;
import dev.tidelock.engine.store.Store;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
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
    private final int id;
    private final Clock clock;
    private final SplittableRandom random;
    private final Network network;
    private final List<Leadership> terms = new ArrayList<>();
    private ShardState committed;
    private @Nullable Leadership current;

    Shard(int id, Clock clock, SplittableRandom random, Network network) {
        this.id = id;
        this.clock = clock;
        this.random = random;
        this.network = network;
        this.committed = ShardState.empty(id);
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
        terms.forEach(term -> term.counters().forEach((name, count) -> totals.merge(name, count, Long::sum)));
        return totals;
    }

    /** Ends the term. The old leader runs on for {@code lingerNanos}, and the next starts after {@code gapNanos}. */
    void changeLeader(long lingerNanos, long gapNanos) {
        Leadership old = current;
        if (old != null) {
            current = null;
            old.depose();
            clock.after(lingerNanos, old::end);
            clock.after(gapNanos, this::elect);
        }
    }

    /** The committed state, read back from a snapshot. */
    Store saved() {
        try {
            return Store.readFrom(snapshot());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void apply(ByteString record) {
        committed.apply(record);
    }

    void send(Turn.Frame frame) {
        network.send(id, frame);
    }

    private void elect() {
        try {
            committed = random.nextBoolean() ? committed : ShardState.restore(snapshot());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        current = new Leadership(this, clock, random.split(), committed.lead(terms.size() + 1L, clock.nanos()));
        terms.add(current);
    }

    private InputStream snapshot() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        committed.snapshot().writeTo(bytes);
        return new ByteArrayInputStream(bytes.toByteArray());
    }
}
