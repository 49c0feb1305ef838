package dev.tidelock.cluster.admin;

import dev.tidelock.cluster.Commons;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.rpc.Waiting;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The heap in which a server answers questions whose answers grow with their connectors. Large ones take turns. */
final class ReadingRoom {
    private static final int BYTES_PER_ELEMENT = 400;
    private static final int BYTES_PER_FILL = 250;

    /** So little is bounded by the number of calls at once. */
    private static final int FREE_KIBIBYTES = 16;

    private final Duration patience;
    private final int mostKibibytes;
    private final Semaphore freeKibibytes;

    ReadingRoom(long heapBytes, Duration patience) {
        this.patience = patience;
        mostKibibytes = Math.toIntExact((heapBytes / 16) >> 10);
        freeKibibytes = new Semaphore(mostKibibytes, true);
    }

    /** For an answer that lists a connector's ports, buffers or channels. */
    <T> T detail(Deployment deployment, Supplier<T> work) {
        Layout layout = deployment.layout();
        long elements = (long) layout.ports().size()
                + layout.buffers().size()
                + layout.size().channels();
        return run(BYTES_PER_ELEMENT * elements + layout.size().contentBytes(), work);
    }

    /** For an answer that has the servers count the items of every buffer. */
    <T> T survey(Catalog catalog, Supplier<T> work) {
        long buffers = catalog.deployments().stream()
                .mapToLong(deployment -> deployment.layout().buffers().size())
                .sum();
        return run(BYTES_PER_FILL * buffers, work);
    }

    <T> T run(long bytes, Supplier<T> work) {
        int kibibytes = (int) Math.min(mostKibibytes, bytes >> 10);
        if (kibibytes <= FREE_KIBIBYTES) {
            return work.get();
        }
        try {
            if (!freeKibibytes.tryAcquire(kibibytes, patience.toNanos(), TimeUnit.NANOSECONDS)) {
                throw Waiting.unavailable("other questions have reached the limit of this server's memory for them");
            }
        } catch (InterruptedException e) {
            throw Waiting.interrupted();
        }
        Commons.OF_PROCESS.count((long) kibibytes << 10);
        try {
            return work.get();
        } finally {
            Commons.OF_PROCESS.count(-((long) kibibytes << 10));
            freeKibibytes.release(kibibytes);
        }
    }
}
