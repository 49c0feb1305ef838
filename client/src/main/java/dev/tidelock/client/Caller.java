package dev.tidelock.client;

import dev.tidelock.client.TidelockException.Code;
import dev.tidelock.keys.KeyPath;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Puts requests to a port behind a {@code stamp}, and takes their replies from a {@code mailbox}, both under one durable name.
 * {@link Tidelock#caller} opens one. Any thread may call, and any number of calls may be under way.
 *
 * <p>A reply is known by the {@code seq} of its request's stamp, which is its {@code job}, as in what leaves a {@code jobs}, or else
 * the reply itself. Each opening begins its numbers at a random one, so no other request of the name has had that {@code seq}.
 */
public final class Caller implements AutoCloseable {
    /** Hears how one call goes, on the connection's network thread, so it must not block. */
    public interface Listener {
        /** Each outcome of the request's put. It may come after the reply. */
        default void onAsked(Outcome put) {}

        void onReply(Outcome.Completed taken);

        /** A {@link NoReplyException} or a {@link TidelockException}, in place of the reply. */
        void onFailure(RuntimeException error);
    }

    private static final List<KeyPath> SEQ_PLACES = List.of(KeyPath.of("job.seq"), KeyPath.of("seq"));
    private static final long NO_REQUEST = 0;

    private final PortWriter writer;
    private final PortReader reader;
    private final ScheduledExecutorService loop;
    private final Consumer<Outcome.Completed> unawaited;
    private final Map<Long, Request> awaited = new ConcurrentHashMap<>();
    private final Map<Integer, PortWriter> byPartition = new ConcurrentHashMap<>();

    private volatile @Nullable TidelockException failure;

    Caller(PortWriter writer, PortReader reader, ScheduledExecutorService loop, Consumer<Outcome.Completed> unawaited) {
        this.writer = writer;
        this.reader = reader;
        this.loop = loop;
        this.unawaited = unawaited;
    }

    void start() {
        reader.subscribe(new Replies());
    }

    /** Waits for that partition to open. */
    private PortWriter writerAt(int partition) {
        PortWriter own = byPartition.get(partition);
        if (own == null) {
            own = writer.partition(partition);
            byPartition.put(partition, own);
        }
        return own;
    }

    public String client() {
        return writer.client();
    }

    /** Waits for the reply to this very call, through any failover. */
    public Payload call(Payload value) {
        return call(value, null);
    }

    /**
     * The same, for at most about so long.
     *
     * @throws NoReplyException if the request is refused, or the time is up
     */
    public Payload call(Payload value, @Nullable Duration timeout) {
        Loop.refuseToBlock();
        return Futures.await(reply(value, timeout));
    }

    public CompletableFuture<Payload> callAsync(Payload value) {
        return callAsync(value, null);
    }

    public CompletableFuture<Payload> callAsync(Payload value, @Nullable Duration timeout) {
        return Futures.offLoop(reply(value, timeout), Futures.POOL);
    }

    /** The cheapest form. Returns the request's {@code seq}. From a listener, call it only while the {@link #requests} have room. */
    public long call(Payload value, @Nullable Duration timeout, Listener listener) {
        PortWriter own = writerAt(writer.partitionOf(value));
        Request request = new Request(listener);
        requireOpen();
        // The session sends nothing while its lock is held, so the reply cannot come before it is awaited.
        synchronized (own.partitions.only()) {
            long seq = own.put(value, timeout, request);
            request.number = seq;
            if (seq > 0) {
                awaited.put(request.number, request);
            }
        }
        TidelockException error = failure;
        if (error != null && request.number > 0) {
            loop.execute(() -> request.fail(error));
        }
        if (timeout != null) {
            loop.execute(() -> request.startTimer(timeout));
        }
        return request.number;
    }

    /** The writer of its requests, for its figures. The reply to what is put there directly goes unawaited. */
    public PortWriter requests() {
        return writer;
    }

    /** How many calls await their replies. */
    public int outstanding() {
        return awaited.size();
    }

    /** Calls that still wait fail as {@code CLOSED}. Their replies stay in the mailbox, for the name's next caller. */
    @Override
    public void close() {
        Futures.await(closeAsync());
    }

    public CompletableFuture<Void> closeAsync() {
        return CompletableFuture.allOf(writer.closeAsync(), reader.closeAsync())
                .whenCompleteAsync(
                        (nothing, error) -> fail(new TidelockException(Code.CLOSED, "the caller was closed")), loop)
                .whenCompleteAsync((nothing, error) -> {}, Futures.POOL);
    }

    private CompletableFuture<Payload> reply(Payload value, @Nullable Duration timeout) {
        CompletableFuture<Payload> reply = new CompletableFuture<>();
        var unused = call(value, timeout, new Listener() {
            @Override
            public void onReply(Outcome.Completed taken) {
                reply.complete(taken.item());
            }

            @Override
            public void onFailure(RuntimeException error) {
                reply.completeExceptionally(error);
            }
        });
        return reply;
    }

    private void requireOpen() {
        TidelockException error = failure;
        if (error != null) {
            throw error;
        }
    }

    private void fail(TidelockException error) {
        if (failure == null) {
            failure = error;
        }
        awaited.values().forEach(request -> request.fail(error));
    }

    private long requestOf(Payload reply) {
        byte[] json = reply.toByteArray();
        for (KeyPath place : SEQ_PLACES) {
            if (place.key(json) instanceof Double seq) {
                return seq % 1 == 0 ? seq.longValue() : NO_REQUEST;
            }
        }
        return NO_REQUEST;
    }

    private final class Replies implements Callback {
        @Override
        public void onOutcome(Outcome outcome) {
            if (!(outcome instanceof Outcome.Completed taken)) {
                return;
            }
            Request request = awaited.remove(requestOf(taken.item()));
            if (request == null) {
                unawaited.accept(taken);
            } else {
                request.stopTimer();
                request.listener.onReply(taken);
            }
            reader.acknowledge(taken);
        }

        @Override
        public void onError(long seq, TidelockException error) {
            fail(error.inDoubt());
        }
    }

    /** But for its number and its failure, it belongs to the loop. */
    private final class Request implements Callback {
        final Listener listener;

        /** It stays 0 if the caller was closed while it waited for room. */
        volatile long number = NO_REQUEST;

        private volatile @Nullable Future<?> timer;

        /** Whether its put has completed, or is in doubt. Until then, the put's own timeout gives the verdict. */
        private boolean mayBeIn;

        private boolean isOverdue;

        Request(Listener listener) {
            this.listener = listener;
        }

        void startTimer(Duration timeout) {
            if (awaited.containsKey(number)) {
                Runnable due = () -> {
                    isOverdue = true;
                    failIfOverdue();
                };
                timer = loop.schedule(due, TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS);
            }
        }

        void stopTimer() {
            Future<?> running = timer;
            if (running != null) {
                running.cancel(false);
            }
        }

        @Override
        public void onOutcome(Outcome outcome) {
            listener.onAsked(outcome);
            if (outcome instanceof Outcome.Refused refused) {
                fail(new NoReplyException(number, true, describe("was refused: " + refused.reason())));
            } else {
                mayBeIn = true;
                failIfOverdue();
            }
        }

        @Override
        public void onError(long seq, TidelockException error) {
            fail(error);
        }

        void fail(RuntimeException error) {
            if (number == 0 || awaited.remove(number, this)) {
                stopTimer();
                listener.onFailure(error);
            }
        }

        private void failIfOverdue() {
            if (isOverdue && mayBeIn) {
                fail(new NoReplyException(number, false, describe("has no reply yet, and may still be carried out")));
            }
        }

        private String describe(String what) {
            return "call " + number + " at " + writer.port() + " " + what;
        }
    }
}
