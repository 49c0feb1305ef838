package dev.tidelock.client;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.tidelock.client.proto.Numbering;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Puts values to one port, in the order of the calls. A null timeout waits for as long as it takes, through any
 * failover. The writer says {@code done} for a put once its caller has been told how it settled.
 *
 * <p>At a port with partitions, each value goes to that of its key, and the order holds within each. A put for a partition that has
 * yet to open waits for that without a number.
 */
public final class PortWriter extends PortSession {
    public static final int MAX_VALUE_BYTES = 2 << 20;

    private record Put(Partition partition, Call call, Pending pending) {}

    private record Numbered(int partition, long seq) {}

    /** Puts that ended as unknown, or whose callers stopped waiting. */
    private final Cache<Numbered, Put> unheard;

    PortWriter(Partitions partitions) {
        this(
                partitions,
                CacheBuilder.newBuilder()
                        .concurrencyLevel(1)
                        .maximumSize(2L * SessionOptions.KEPT_OUTCOMES * partitions.all.size())
                        .build());
    }

    private PortWriter(Partitions partitions, Cache<Numbered, Put> unheard) {
        super(partitions);
        this.unheard = unheard;
    }

    @Override
    public PortWriter partition(int index) {
        return new PortWriter(partitions.await(index), unheard);
    }

    /** This session at one partition, for a program that does not replay by its numbers. It gives them even if they span a change of partitions. */
    public PortWriter appending() {
        return new PortWriter(Partitions.of(partitions.only(), Numbering.PRESENT), unheard);
    }

    /**
     * Where a put of the value would go.
     *
     * @throws TidelockException with {@code BAD_REQUEST} if it lacks its key
     */
    public int partitionOf(Payload value) {
        return partitions.indexOf(value);
    }

    /** Like {@link #room()}, for one partition. */
    public int room(int partition) {
        return partitions.get(partition).room();
    }

    public Outcome put(Payload value) {
        return put(value, null);
    }

    public Outcome put(Payload value, @Nullable Duration timeout) {
        Loop.refuseToBlock();
        Put put = start(value, timeout);
        return await(put, put.pending().outcome);
    }

    public CompletableFuture<Outcome> putAsync(Payload value) {
        return putAsync(value, null);
    }

    public CompletableFuture<Outcome> putAsync(Payload value, @Nullable Duration timeout) {
        Put put = start(value, timeout);
        CompletableFuture<Outcome> answer = put.pending().outcome;
        BooleanSupplier giveUp = () -> {
            setAside(put);
            return true;
        };
        return CallerFuture.of(answer, giveUp, () -> await(put, answer));
    }

    /** The cheapest form. Returns the put's {@code seq}, or 0 if its partition has yet to open. From a callback, call it only while there is {@link #room}. */
    public long put(Payload value, @Nullable Duration timeout, Callback callback) {
        return submit(value, new Call(callback, timeout, false));
    }

    long submit(Payload value, Call call) {
        return route(value).put(value, call);
    }

    /**
     * Whether puts are piling up in this process, because the cluster has not answered the earlier ones. More still fit
     * while there is {@link #room}, but a source that can pause should do so until its next answer.
     */
    public boolean isBacklogged() {
        for (Partition partition : partitions.all) {
            if (partition.isBacklogged()) {
                return true;
            }
        }
        return false;
    }

    /** Waits again for a blocking or future put whose outcome was unknown. Putting the value again could double it. */
    public Outcome repeat(long seq, @Nullable Duration timeout) {
        return repeat(partitions.only().partition, seq, timeout);
    }

    /** The same, at any port. */
    public Outcome repeat(Outcome unknown, @Nullable Duration timeout) {
        return repeat(unknown.partition(), unknown.seq(), timeout);
    }

    private Outcome repeat(int partition, long seq, @Nullable Duration timeout) {
        Loop.refuseToBlock();
        Put put = unheard.getIfPresent(new Numbered(partition, seq));
        if (put == null) {
            throw new IllegalArgumentException("put " + seq + " on " + port() + " did not end as unknown");
        }
        CompletableFuture<Outcome> answer = put.pending().settled.copy();
        if (timeout != null) {
            Outcome unknown = new Outcome.Unknown(seq, "the cluster has still not settled it", partition);
            var unused = answer.completeOnTimeout(unknown, timeout.toMillis(), TimeUnit.MILLISECONDS);
        }
        return await(put, answer);
    }

    /**
     * The outcomes that the cluster keeps for this client, in order of partition and {@code seq}. After a restart, call it before
     * the first put, whose {@code done} releases them.
     */
    public List<Outcome> keptOutcomes() {
        Loop.refuseToBlock();
        List<CompletableFuture<List<Outcome>>> reading = partitionIndexes().stream()
                .map(index -> new KeptPuts(partitions.await(index).only()).read())
                .toList();
        return Futures.await(Partitions.allOf(reading)).stream()
                .flatMap(List::stream)
                .toList();
    }

    private Put start(Payload value, @Nullable Duration timeout) {
        Pending pending = new Pending();
        Call call = new Call(pending, timeout, true);
        Partition partition = route(value);
        partition.put(value, call);
        return new Put(partition, call, pending);
    }

    private Partition route(Payload value) {
        if (value.bytes().size() > MAX_VALUE_BYTES) {
            throw new TidelockException(
                    TidelockException.Code.TOO_LARGE,
                    "the value has " + value.bytes().size() + " bytes, and the limit is " + MAX_VALUE_BYTES);
        }
        return partitions.get(partitions.indexOf(value));
    }

    private Outcome await(Put put, CompletableFuture<Outcome> answer) {
        try {
            Outcome outcome = Futures.await(answer);
            told(put, outcome);
            return outcome;
        } catch (TidelockException e) {
            if (answer.isCompletedExceptionally()) {
                told(put, null);
            } else {
                setAside(put);
            }
            throw e;
        }
    }

    private void told(Put put, @Nullable Outcome outcome) {
        Session session = put.partition().ready();
        if (outcome instanceof Outcome.Unknown) {
            put.call().toldUnknown = true;
            setAside(put);
        } else if (session != null) {
            session.heard(put.call());
        }
    }

    private void setAside(Put put) {
        unheard.put(new Numbered(put.partition().index, put.call().seq), put);
    }
}
