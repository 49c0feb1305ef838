package dev.tidelock.client;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * What writers and readers have in common. Both are safe to use from any thread.
 *
 * <p>Numbers belong to a partition. So at a port with several, ask {@link #partition} for whatever goes by a {@code seq}.
 */
public abstract sealed class PortSession implements AutoCloseable permits PortWriter, PortReader {
    final Partitions partitions;

    PortSession(Partitions partitions) {
        this.partitions = partitions;
    }

    /** Whether {@link #port} is of a connector with partitions, and names none of them. */
    public boolean isPartitioned() {
        return partitions.isRouted();
    }

    /** How many partitions {@link #port} has, or 1. */
    public int partitionCount() {
        return partitions.count();
    }

    /** Those that this session uses, in order. A writer whose name is the key has one. */
    public List<Integer> partitionIndexes() {
        return partitions.all.stream().map(partition -> partition.index).toList();
    }

    /**
     * This session at one partition, with that one's numbers. It waits for the partition to open.
     *
     * @throws TidelockException with {@code UNREACHABLE} if the connect timeout passes first. The partition goes on opening.
     */
    public abstract PortSession partition(int index);

    public String port() {
        return partitions.port;
    }

    public String client() {
        return partitions.options.client();
    }

    /**
     * The number that the next operation will get.
     *
     * @throws TidelockException with {@code REPARTITIONED} for a writer that has put under another count of partitions or another key,
     *     since it would skip the wrong records. So does {@link #nextSeqAtOpen}.
     */
    public long nextSeq() {
        return partitions.numbered().nextSeq();
    }

    /** Tells the session's cluster from every other. */
    public String clusterId() {
        return partitions.only().atOpen().getCluster();
    }

    /** The client's {@code done} when the session opened. */
    public long doneAtOpen() {
        return partitions.only().atOpen().getDone();
    }

    /** The client's first unused {@code seq} when the session opened. Outcomes were kept between the two. */
    public long nextSeqAtOpen() {
        return partitions.numbered().atOpen().getNextSeq();
    }

    /** How many operations have not settled. */
    public int outstanding() {
        return partitions.all.stream().mapToInt(Partition::unsettled).sum();
    }

    /** How many more operations fit the window now, at any partition. A call that does not fit waits, for at most its timeout. */
    public int room() {
        int room = Integer.MAX_VALUE;
        for (Partition partition : partitions.all) {
            room = Math.min(room, partition.room());
        }
        return room;
    }

    /** Whether it still takes calls, which it does not once it is closing or has failed at any partition. */
    public boolean isOpen() {
        return partitions.all.stream().allMatch(Partition::isOpen);
    }

    /** Has the operations that are still waiting refused. Any that wins the race completes as usual. */
    public void cancel() {
        partitions.all.forEach(Partition::cancel);
    }

    /**
     * Says {@code done} up to {@code seq}, even for outcomes that this session has not heard or was to keep. Their items
     * are gone for good. The session ends with {@code CONFLICT} if one of those operations has not settled.
     */
    public void releaseThrough(long seq) {
        partitions.only().releaseThrough(seq);
    }

    /**
     * Completes with true once every operation so far is saved or settled, so that no {@code lossy} or priority can pass it
     * over. At a port that saves no requests it completes with false at once. A reader's does not wait past the connect timeout
     * for a partition that is down.
     */
    public CompletableFuture<Boolean> receipt() {
        return Futures.offLoop(partitions.receipt(this instanceof PortReader), Futures.POOL);
    }

    /** Completes once the cluster has saved {@code done} for all that has been acknowledged so far. */
    public CompletableFuture<Void> saveDone() {
        CompletableFuture<?>[] saving = partitions.all.stream()
                .map(Partition::ready)
                .filter(Objects::nonNull)
                .map(Session::saveDone)
                .toArray(CompletableFuture[]::new);
        return Futures.offLoop(CompletableFuture.allOf(saving), Futures.POOL);
    }

    /**
     * Cancels what is still waiting, reports the outcomes, and saves {@code done} or erases a throwaway name. It gives
     * up after five seconds. A named writer cancels nothing, so that no number is used up. Puts that
     * still wait after a second fail as {@code CLOSED}.
     *
     * @throws TidelockException if a durable name's {@code done} may not be saved, so that its items may come again
     */
    @Override
    public void close() {
        Futures.await(partitions.close());
    }

    public CompletableFuture<Void> closeAsync() {
        return Futures.offLoop(partitions.close(), Futures.POOL);
    }
}
