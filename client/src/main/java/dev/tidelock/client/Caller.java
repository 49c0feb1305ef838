package dev.tidelock.client;

import dev.tidelock.client.TidelockException.Code;
import dev.tidelock.keys.KeyPath;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    /** Those whose partitions have yet to open. */
    private final Set<Request> unnumbered = ConcurrentHashMap.newKeySet();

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

    /**
     * The cheapest form. Returns the request's {@code seq}, or 0 if its partition has yet to open. From a listener, call it only while
     * the {@link #requests} have room.
     */
    public long call(Payload value, @Nullable Duration timeout, Listener listener) {
        requireOpen();
        Request request = new Request(listener);
        Call put = new Call(request, timeout, false);
        put.onNumbered = request::numbered;
        if (writer.submit(value, put) == NO_REQUEST) {
            request.lacksNumber();
        }
        TidelockException error = failure;
        if (error != null) {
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
        return awaited.size() + unnumbered.size();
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
        unnumbered.forEach(request -> request.fail(error));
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
            Request request = awaited.get(requestOf(taken.item()));
            if (request == null || !request.end()) {
                unawaited.accept(taken);
            } else {
                request.listener.onReply(taken);
            }
            reader.acknowledge(taken);
        }

        @Override
        public void onError(long seq, TidelockException error) {
            fail(error.inDoubt());
        }
    }

    /** Its lock guards its place among the caller's requests. The rest belongs to the loop. */
    private final class Request implements Callback {
        final Listener listener;

        /** It is 0 until its put has one. */
        volatile long number = NO_REQUEST;

        private @Nullable Future<?> timer;
        private boolean ended;

        /** Whether its put has completed, or is in doubt. Until then, the put's own timeout gives the verdict. */
        private boolean mayBeIn;

        private boolean isOverdue;

        Request(Listener listener) {
            this.listener = listener;
        }

        /** This comes before the put is sent, and so before its reply. */
        synchronized void numbered(long seq) {
            number = seq;
            if (!ended) {
                awaited.put(seq, this);
                unnumbered.remove(this);
            }
        }

        synchronized void lacksNumber() {
            if (!ended && number == NO_REQUEST) {
                unnumbered.add(this);
            }
        }

        synchronized void startTimer(Duration timeout) {
            if (!ended) {
                Runnable due = () -> {
                    isOverdue = true;
                    failIfOverdue();
                };
                timer = loop.schedule(due, TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS);
            }
        }

        /** Returns whether its listener has yet to hear the end. */
        synchronized boolean end() {
            if (ended) {
                return false;
            }
            ended = true;
            var unused = number == NO_REQUEST ? unnumbered.remove(this) : awaited.remove(number, this);
            if (timer != null) {
                timer.cancel(false);
            }
            return true;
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
            if (end()) {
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
