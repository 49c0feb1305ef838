package dev.tidelock.client;

import dev.tidelock.client.TidelockException.Code;
import dev.tidelock.keys.KeyHash;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts requests to a port behind a {@code stamp}, and takes their replies from a {@code mailbox}, both under one durable name.
 * {@link Tidelock#caller} opens one. Any thread may call, and any number of calls may be under way.
 *
 * <p>A reply is known by its request's {@code seq}: {@code job.seq}, as in what leaves a {@code jobs}, or else {@code seq}. A name's
 * numbers go on after a restart, so a reply to an earlier process is never taken for that of a new call. Each partition has numbers of its
 * own. So where a key picks it, the reply must also have the request's key, in the {@code value} beside that {@code seq}.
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

    private record Numbered(int partition, long seq) {}

    /** Where a reply may have its request's stamp. The key is null if all calls go to one partition. */
    private record StampPlace(KeyPath seq, @Nullable KeyPath key) {}

    private static final Numbered NO_REQUEST = new Numbered(0, 0);

    private final PortWriter writer;
    private final PortReader reader;
    private final ScheduledExecutorService loop;
    private final Consumer<Outcome.Completed> unawaited;
    private final boolean spansPartitions;
    private final List<StampPlace> stampPlaces;
    private final Map<Numbered, Request> awaited = new ConcurrentHashMap<>();
    private final Map<Integer, PortWriter> byPartition = new ConcurrentHashMap<>();
    private volatile @Nullable TidelockException failure;

    Caller(PortWriter writer, PortReader reader, ScheduledExecutorService loop, Consumer<Outcome.Completed> unawaited) {
        this.writer = writer;
        this.reader = reader;
        this.loop = loop;
        this.unawaited = unawaited;
        this.spansPartitions = writer.partitionIndexes().size() > 1;
        String field = writer.partitions.field();
        String key = field.isEmpty() ? "value" : "value." + field;
        this.stampPlaces = Stream.of("job.", "")
                .map(place ->
                        new StampPlace(KeyPath.of(place + "seq"), spansPartitions ? KeyPath.of(place + key) : null))
                .toList();
    }

    void start() {
        if (!spansPartitions) {
            byPartition.put(0, writer.partition(writer.partitionIndexes().get(0)));
        }
        reader.subscribe(new Replies());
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
        int partition = spansPartitions ? writer.partitionOf(value) : 0;
        PortWriter own = byPartition.get(partition);
        if (own == null) {
            byPartition.putIfAbsent(partition, writer.partition(partition));
            return call(value, timeout, listener);
        }
        Request request = new Request(listener);
        requireOpen();
        // The session sends nothing while its lock is held, so the reply cannot come before it is awaited.
        synchronized (own.partitions.only()) {
            long seq = own.put(value, timeout, request);
            request.number = new Numbered(partition, seq);
            if (seq > 0) {
                awaited.put(request.number, request);
            }
        }
        TidelockException error = failure;
        if (error != null && request.number.seq() > 0) {
            loop.execute(() -> request.fail(error));
        }
        if (timeout != null) {
            loop.execute(() -> request.startTimer(timeout));
        }
        return request.number.seq();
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

    /** The partition at which a reply comes says nothing, since a service may have put it there. */
    private Numbered requestOf(Payload reply) {
        byte[] json = reply.toByteArray();
        for (StampPlace place : stampPlaces) {
            if (place.seq.key(json) instanceof Double seq) {
                long hash = place.key == null ? 0 : place.key.hash(json);
                return seq % 1 != 0 || hash == KeyPath.NO_KEY
                        ? NO_REQUEST
                        : new Numbered(KeyHash.partition(hash, writer.partitions.count()), seq.longValue());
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

        /** Its seq stays 0 if the caller was closed while it waited for room. */
        volatile Numbered number = NO_REQUEST;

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
                fail(new NoReplyException(number.seq(), true, describe("was refused: " + refused.reason())));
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
            if (number.seq() == 0 || awaited.remove(number, this)) {
                stopTimer();
                listener.onFailure(error);
            }
        }

        private void failIfOverdue() {
            if (isOverdue && mayBeIn) {
                fail(new NoReplyException(
                        number.seq(), false, describe("has no reply yet, and may still be carried out")));
            }
        }

        private String describe(String what) {
            return "call " + number.seq() + " at " + writer.port() + " " + what;
        }
    }
}
