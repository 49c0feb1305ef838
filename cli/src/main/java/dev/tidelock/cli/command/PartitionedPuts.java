package dev.tidelock.cli.command;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidelock.cli.Failure;
import dev.tidelock.client.Payload;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Deals the lines of stdin out to a {@link PutStream} for each partition. One that is down holds up the others only once its lines fill
 * the room. If one stops early, no more is read, and the others put what they have.
 */
final class PartitionedPuts {
    private static final int ROOM_BYTES = 64 << 20;
    private static final int LINE_OVERHEAD_BYTES = 128;
    private static final Duration SIGNAL_PATIENCE = Duration.ofSeconds(8);

    private record Line(long number, @Nullable Payload value) {
        static final Line END = new Line(0, null);

        int bytes() {
            return value == null ? 0 : LINE_OVERHEAD_BYTES + value.bytes().size();
        }
    }

    private final Tidelock cluster;
    private final PortWriter whole;
    private final OperationOptions options;
    private final long fromLine;
    private final Map<Integer, Share> shares = new TreeMap<>();
    private final Semaphore room = new Semaphore(ROOM_BYTES);

    // Guarded by this.
    private boolean stopped;
    private boolean inputEnded;
    private long linesDealt;
    private @Nullable RuntimeException error;

    PartitionedPuts(Tidelock cluster, PortWriter whole, OperationOptions options, long fromLine) {
        this.cluster = cluster;
        this.whole = whole;
        this.options = options;
        this.fromLine = fromLine;
        linesDealt = fromLine - 1;
        whole.partitionIndexes().forEach(index -> shares.put(index, new Share(index)));
    }

    int run() throws InterruptedException {
        CountDownLatch reported = new CountDownLatch(1);
        if (options.seq == null) {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                stop(null);
                shares.values().forEach(Share::interrupt);
                var _ = Uninterruptibles.awaitUninterruptibly(reported, SIGNAL_PATIENCE);
            }));
        }
        try {
            List<Thread> threads =
                    shares.values().stream().map(Thread.ofVirtual()::start).toList();
            Thread.ofPlatform().daemon().name("stdin").start(this::dealAll);
            for (Thread thread : threads) {
                thread.join();
            }
            return conclude();
        } finally {
            reported.countDown();
        }
    }

    private void dealAll() {
        try {
            JsonLines lines = new JsonLines(System.in, fromLine);
            for (Payload value = lines.next(); value != null; value = lines.next()) {
                Line line = new Line(lines.line(), value);
                Share share = shares.get(partitionOf(value, line.number()));
                room.acquireUninterruptibly(share == null ? 0 : line.bytes());
                synchronized (this) {
                    if (stopped) {
                        return;
                    }
                    linesDealt = line.number();
                    if (share != null) {
                        share.lines.add(line);
                    }
                }
            }
            synchronized (this) {
                inputEnded = !stopped;
            }
            stop(null);
        } catch (IOException e) {
            stop(new UncheckedIOException(e));
        } catch (RuntimeException e) {
            stop(e);
        }
    }

    private int partitionOf(Payload value, long line) {
        try {
            return whole.partitionOf(value);
        } catch (TidelockException e) {
            throw Failure.badInput("line " + line + ": " + e.getMessage());
        }
    }

    private synchronized void stop(@Nullable RuntimeException cause) {
        if (!stopped) {
            stopped = true;
            error = cause;
            shares.values().forEach(share -> share.lines.add(Line.END));
        }
    }

    private synchronized boolean hasStoppedEarly() {
        return stopped && !inputEnded;
    }

    private synchronized int conclude() {
        List<PutStream> streams = shares.values().stream()
                .map(share -> share.stream)
                .filter(Objects::nonNull)
                .toList();
        List<Share> behind = shares.values().stream().filter(Share::isBehind).toList();
        boolean allAlike = behind.isEmpty() && !inputEnded;
        Output.note(
                PutStream.summary(streams) + (allAlike ? ". Nothing after line " + linesDealt + " was sent." : "."));
        List<RuntimeException> errors = new ArrayList<>();
        for (Share share : behind) {
            Output.note("Partition " + share.index + " was sent nothing after line " + share.linesSent() + ".");
            RuntimeException cause = share.stream == null ? share.unopened : share.stream.error();
            if ((share.stream == null || !share.stream.noteUnknown()) && cause != null) {
                errors.add(cause);
            }
        }
        if (!behind.isEmpty() && !inputEnded && behind.size() < shares.size()) {
            String others = shares.values().stream()
                    .filter(share -> !share.isBehind())
                    .map(share -> Integer.toString(share.index))
                    .collect(Collectors.joining(","));
            Output.note("The others, --partition " + others + ", were sent nothing after line " + linesDealt + ".");
        }
        if (error != null) {
            errors.add(error);
        }
        if (streams.stream().anyMatch(PutStream::isInDoubt)) {
            errors.forEach(cause -> Output.note("  " + cause.getMessage()));
            return Failure.UNKNOWN;
        }
        if (!errors.isEmpty()) {
            throw errors.getFirst();
        }
        return inputEnded && behind.isEmpty() && streams.stream().noneMatch(PutStream::hasRefusals)
                ? 0
                : Failure.REFUSED;
    }

    /** One partition's lines, and the stream that puts them. It opens for its first line. */
    private final class Share implements Lines, Runnable {
        final int index;
        final BlockingQueue<Line> lines = new LinkedBlockingQueue<>();

        volatile @Nullable PutStream stream;
        volatile @Nullable RuntimeException unopened;

        /** Taken from the queue together, which spares the threads a meeting for each line. */
        private final Queue<Line> batch = new ArrayDeque<>();

        private volatile @Nullable Events events;
        private volatile boolean interrupted;
        private long line;

        /** Its thread, while that waits for the partition to open. Guarded by this. */
        private @Nullable Thread opener;

        Share(int index) {
            this.index = index;
        }

        @Override
        public void run() {
            fetch();
            if (batch.element().value() == null) {
                return;
            }
            try {
                awaitPartition();
                PortWriter writer = options.streamWriter(cluster, whole, index);
                try (Events own = new Events(cluster, writer)) {
                    events = own;
                    if (options.seq != null) {
                        own.neverCancel();
                    }
                    if (interrupted) {
                        own.end();
                    }
                    PutStream started = new PutStream(
                            writer,
                            own,
                            options,
                            this,
                            fromLine,
                            List.of(whole.port(), "--partition", Integer.toString(index)));
                    stream = started;
                    started.putAll();
                }
            } catch (RuntimeException e) {
                unopened = e;
            } catch (InterruptedException e) {
                unopened = new IllegalStateException(e);
            }
            stop(null);
        }

        /** Without a timeout it outwaits an outage, as a stream that is open does. To give up would stop the others. */
        private void awaitPartition() {
            setOpener(Thread.currentThread());
            try {
                for (boolean first = true; ; first = false) {
                    try {
                        var _ = whole.partition(index);
                        return;
                    } catch (TidelockException e) {
                        if (e.code() != TidelockException.Code.UNREACHABLE
                                || options.timeout != null
                                || interrupted
                                || hasStoppedEarly()) {
                            throw e;
                        }
                        if (first) {
                            Output.note("Waiting for partition " + index + ", which is down or not deployed.");
                        }
                    }
                }
            } finally {
                setOpener(null);
                var _ = Thread.interrupted();
            }
        }

        private synchronized void setOpener(@Nullable Thread thread) {
            opener = thread;
        }

        synchronized void interrupt() {
            interrupted = true;
            if (opener != null) {
                opener.interrupt();
            }
            Events own = events;
            if (own != null) {
                own.end();
            }
        }

        boolean isBehind() {
            return stream == null ? unopened != null : !stream.isFinished();
        }

        long linesSent() {
            return Math.max(fromLine - 1, stream == null ? 0 : stream.linesSent());
        }

        @Override
        public @Nullable Payload next() {
            if (batch.isEmpty()) {
                fetch();
            }
            Payload value = batch.element().value();
            if (value != null) {
                line = batch.remove().number();
            }
            return value;
        }

        @Override
        public long line() {
            return line;
        }

        private void fetch() {
            batch.add(Uninterruptibles.takeUninterruptibly(lines));
            lines.drainTo(batch, 1_024);
            room.release(batch.stream().mapToInt(Line::bytes).sum());
        }
    }
}
