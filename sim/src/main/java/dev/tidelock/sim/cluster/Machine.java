package dev.tidelock.sim.cluster;

import dev.tidelock.engine.ChunkIo;
import dev.tidelock.engine.Door;
import dev.tidelock.engine.Host;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** An engine's host. Its processor's clock moves when it is read, and it suspects a shard whose frames have stopped. */
final class Machine implements Host, Door {
    private static final long PATIENCE_NANOS = 600 * Clock.MILLISECOND;

    private final LongSupplier simulatedNanos;
    private final LongSupplier nanosPerReading;
    private final long turnNanos;
    private final Consumer<Job> jobs;
    private final Map<Integer, Long> heardNanos = new HashMap<>();
    private long processorNanos;

    /** No fault of the simulator's rolls a shard back. A test that does plays the operator. */
    Consumer<String> onStop = connector -> {
        throw new AssertionError("a neighbour takes an intact part of " + connector + " for one that was put back");
    };

    int level = Host.super.level();
    long streamBytes = Host.super.streamBytes();
    int pieceBytes = Host.super.pieceBytes();
    int sliceBytes = Host.super.sliceBytes();
    long recovery;
    long clockAheadMillis;
    long revokedToken;
    long openNanos = Long.MAX_VALUE;
    boolean missesCopies = true;
    ChunkIo chunks = ChunkIo.NONE;

    Machine(LongSupplier simulatedNanos, LongSupplier nanosPerReading, long turnNanos, Consumer<Job> jobs) {
        this.turnNanos = turnNanos;
        this.simulatedNanos = simulatedNanos;
        this.nanosPerReading = nanosPerReading;
        this.jobs = jobs;
    }

    void heard(int shard) {
        heardNanos.put(shard, simulatedNanos.getAsLong());
    }

    @Override
    public int level() {
        return level;
    }

    @Override
    public long epochMillis(long nowNanos) {
        return Host.super.epochMillis(nowNanos) + clockAheadMillis;
    }

    @Override
    public long streamBytes() {
        return streamBytes;
    }

    @Override
    public int pieceBytes() {
        return pieceBytes;
    }

    @Override
    public int sliceBytes() {
        return sliceBytes;
    }

    @Override
    public Door door() {
        return this;
    }

    @Override
    public long openNanos() {
        return openNanos;
    }

    @Override
    public boolean isRevoked(long token) {
        return token == revokedToken;
    }

    @Override
    public boolean missesCopyOf(int shard) {
        return missesCopies;
    }

    @Override
    public long recovery() {
        return recovery;
    }

    @Override
    public boolean acceptsRollback(String connector, long lostUnder) {
        if (lostUnder >= recovery) {
            onStop.accept(connector);
        }
        return lostUnder < recovery;
    }

    @Override
    public ChunkIo chunks() {
        return chunks;
    }

    @Override
    public long nanos() {
        processorNanos += nanosPerReading.getAsLong();
        return processorNanos;
    }

    @Override
    public long turnNanos() {
        return turnNanos;
    }

    @Override
    public void runAside(long deployment, Job job) {
        jobs.accept(job);
    }

    @Override
    public boolean suspects(int shard) {
        Long lastNanos = heardNanos.get(shard);
        return lastNanos == null || simulatedNanos.getAsLong() - lastNanos > PATIENCE_NANOS;
    }
}
