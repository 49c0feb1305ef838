package dev.tidelock.cli.memory;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Sizes the heap of a server that may be in reserve. The launcher cannot know which servers of a machine will work, and
 * the collector resizes a heap only while it is busy: too late for a server that gets load, and never for an idle one.
 */
public final class HeapSizer {
    private static final Duration LOOK_EVERY = Duration.ofSeconds(2);

    // Bytes allocated between two looks. A server with no copies can still be busy, passing on requests over HTTP.
    static final long QUIET_BYTES = 512L << 10;
    static final long BUSY_BYTES = 64L << 20;

    /** So that the gaps in a series of deploys do not each cost a collection. */
    static final int QUIET_LOOKS = 3;

    /** Each change of size stops the server for one full collection. */
    interface Heap {
        long allocatedBytes();

        long sizeBytes();

        /** Takes the largest size allowed, and keeps it. Pages cost nothing until they are used. */
        void grow();

        /** Gives back all that is not in use. */
        void shrink();
    }

    private final Heap heap;
    private final BooleanSupplier holdsCopies;
    private long allocatedBytes;
    private int quietLooks;
    private boolean grown;
    private long shrunkToBytes;

    HeapSizer(Heap heap, BooleanSupplier holdsCopies) {
        this.heap = heap;
        this.holdsCopies = holdsCopies;
        allocatedBytes = heap.allocatedBytes();
    }

    /** Looks after this JVM's heap until it exits. */
    public static void start(BooleanSupplier holdsCopies) {
        Thread.ofPlatform().name("heap-sizer").daemon().start(() -> new HeapSizer(new JvmHeap(), holdsCopies).run());
    }

    private void run() {
        while (true) {
            look();
            Uninterruptibles.sleepUninterruptibly(LOOK_EVERY);
        }
    }

    void look() {
        long before = allocatedBytes;
        allocatedBytes = heap.allocatedBytes();
        boolean working = holdsCopies.getAsBoolean() || allocatedBytes - before > BUSY_BYTES;
        quietLooks = working || allocatedBytes - before > QUIET_BYTES ? 0 : Math.min(quietLooks + 1, QUIET_LOOKS);
        if (working && !grown) {
            heap.grow();
            grown = true;
        } else if (quietLooks == QUIET_LOOKS && (grown || heap.sizeBytes() > shrunkToBytes)) {
            heap.shrink();
            grown = false;
            shrunkToBytes = heap.sizeBytes();
        }
    }
}
