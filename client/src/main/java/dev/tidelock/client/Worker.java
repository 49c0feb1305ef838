package dev.tidelock.client;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.tidelock.client.TidelockException.Code;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Runs a handler on the jobs of a {@code jobs} buffer, until it is closed. {@link Tidelock#worker} starts one.
 *
 * <p>It has one take outstanding for each idle handler. It renews the leases of running jobs, and reports what
 * each handler returns or throws. It keeps nothing that matters: the buffer gives a job again if no report comes, and ignores a second.
 * So a take is acknowledged at once, and a session that ends is replaced. All but the handlers runs on the connection's loop.
 *
 * <p>A job whose lease ran out may have killed its worker, so it runs by itself, and only then is its attempt confirmed. Meanwhile
 * the worker takes nothing, and holds the other jobs that it has got. It also holds, and renews, those that partitions give in surplus.
 *
 * <p>Whatever waits for one partition holds up only that partition's jobs.
 */
public final class Worker implements AutoCloseable {
    public static final int MAX_CONCURRENCY = 8_192;

    private static final int CLOSE_TICKS = Loop.ticks(5_000);

    /** Does one job. It may block, and runs on as many threads at once as the worker's concurrency. */
    @FunctionalInterface
    public interface Handler {
        /** Returns the job's result, which is JSON. Whatever it throws fails this attempt. */
        @Nullable
        Payload handle(Job job) throws Exception;
    }

    /** Why the renewal of a cancelled job is refused. */
    private static final String CANCELLED = "cancelled";

    private enum Kind {
        RESULT,
        RENEWAL,
        CONFIRMATION,
        /** Says why another report was not taken. */
        EXPLANATION
    }

    private final Loop loop;
    private final Handler handler;
    private final int concurrency;
    private final Reopening<PortReader> work;
    private final Reopening<PortWriter> results;
    private final Ticker ticker;
    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    // Handlers' threads use these two as well.
    private final Queue<Report> finished = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean advanceIsDue = new AtomicBoolean();

    /** All that are held, being confirmed or running. */
    private final Set<Lease> leases = new HashSet<>();

    /** Lapsed jobs among those, which stand aside until their partitions answer their confirmations. */
    private final Set<Lease> aside = new HashSet<>();

    /** Each job's partition, from its take until its report is answered. */
    private final Multiset<Integer> unfinished = ConcurrentHashMultiset.create();

    private final Queue<Lease> held = new ArrayDeque<>();
    private final Queue<Lease> heldLapsed = new ArrayDeque<>();

    /** The lapsed job that has the worker to itself. */
    private @Nullable Lease sole;

    private long soleSinceNanos;
    private @Nullable PortReader prepared;
    private int running;
    private final Queue<Report> unsent = new ArrayDeque<>();
    private int unanswered;
    private int takes;
    private boolean limitHasGrown;
    private boolean closing;
    private boolean stopped;
    private int ticksSinceLastHandler;
    private @Nullable TidelockException failure;

    Worker(Tidelock cluster, Loop loop, PortReader reader, PortWriter writer, int concurrency, Handler handler) {
        this.loop = loop;
        ticker = new Ticker(loop, this::tick);
        this.handler = handler;
        this.concurrency = concurrency;
        work = new Reopening<>(reader, port -> cluster.readerAsync(port, SessionOptions.ephemeral()));
        results = new Reopening<>(writer, port -> cluster.writerAsync(port, SessionOptions.ephemeral()));
    }

    void start(Runnable onEnd) {
        var unused = ended.whenComplete((nothing, error) -> onEnd.run());
        PortReader reader = work.session();
        Runnable begin = () -> {
            ticker.start();
            advance();
            reader.placeTakes();
        };
        CompletableFuture.runAsync(begin, loop.executor()).join();
        reader.awaitReceipt();
    }

    /**
     * Waits until the worker has been closed.
     *
     * @throws TidelockException if it stopped by itself, as when its connector is undeployed. It outlasts any outage.
     */
    public void await() {
        Futures.await(ended);
    }

    /** Stops taking, waits for the handlers that run, and then up to five seconds for their reports to be saved. */
    @Override
    public void close() {
        Futures.await(closeAsync());
    }

    /** The form for a handler, which cannot wait for itself. */
    public CompletableFuture<Void> closeAsync() {
        loop.executor().execute(this::stopTaking);
        return Futures.offLoop(ended.exceptionally(toldByAwait -> null), Futures.POOL);
    }

    private void stopTaking() {
        closing = true;
        work.session().cancel();
        advanceSoon();
    }

    private void fail(TidelockException error) {
        if (!closing) {
            failure = error;
            stopTaking();
        }
    }

    private void tick() {
        try {
            results.keepOpen();
            if (!closing) {
                work.keepOpen();
            }
        } catch (TidelockException e) {
            fail(e);
        }
        long nowNanos = System.nanoTime();
        for (Lease lease : leases) {
            if (lease.isRenewalDue(nowNanos)) {
                unsent.add(new Report(lease, Kind.RENEWAL, lease.renewal(nowNanos)));
            }
        }
        if (sole != null && !sole.confirmed && isPartitioned() && nowNanos - soleSinceNanos > Answers.GRACE_NANOS) {
            aside.add(sole);
            sole = null;
        }
        ticksSinceLastHandler = closing && running == 0 ? ticksSinceLastHandler + 1 : 0;
        advance();
    }

    private void advanceSoon() {
        if (!advanceIsDue.get() && !advanceIsDue.getAndSet(true)) {
            loop.executor().execute(this::advance);
        }
    }

    private void advance() {
        advanceIsDue.set(false);
        if (stopped) {
            return;
        }
        for (Report report; (report = finished.poll()) != null; ) {
            leases.remove(report.lease);
            running--;
            sole = null;
            unsent.add(report);
        }
        startHeld();
        try {
            report();
            take();
        } catch (TidelockException connectionClosed) {
            fail(connectionClosed);
        }
        if (closing && (takes + leases.size() + unreported() == 0 || ticksSinceLastHandler > CLOSE_TICKS)) {
            stop();
        }
    }

    /** A worker that closes leaves lapsed jobs to others, which costs them no try until they are confirmed. */
    private void startHeld() {
        if (closing) {
            heldLapsed.removeIf(lease -> !lease.confirmed && leases.remove(lease));
        }
        while (sole == null && running < concurrency && !held.isEmpty()) {
            start(held.remove());
        }
        if (sole == null && running == 0 && !heldLapsed.isEmpty()) {
            Lease lease = heldLapsed.remove();
            sole = lease;
            soleSinceNanos = System.nanoTime();
            if (lease.confirmed) {
                start(lease);
            } else {
                unsent.add(new Report(lease, Kind.CONFIRMATION, lease.confirmation()));
            }
        }
    }

    private void holdLapsed(Lease lease) {
        if (!hasLapsedJobs()) {
            loop.executor().execute(work.session()::cancel);
        }
        heldLapsed.add(lease);
        advanceSoon();
    }

    private boolean isPartitioned() {
        return work.session().partitions.all.size() > 1;
    }

    private void start(Lease lease) {
        running++;
        Futures.POOL.execute(() -> run(lease));
    }

    private boolean hasLapsedJobs() {
        return sole != null || !heldLapsed.isEmpty();
    }

    private void report() {
        PortWriter writer = results.session();
        boolean open = !unsent.isEmpty() && writer.isOpen();
        for (Iterator<Report> each = unsent.iterator(); open && each.hasNext(); ) {
            Report report = each.next();
            if (writer.room(report.partitionAt(writer)) > 0) {
                each.remove();
                writer.put(report.json, null, report);
                unanswered++;
            }
        }
    }

    private void take() {
        PortReader reader = work.session();
        if (prepared != reader) {
            prepared = reader;
            reader.onSurplus(new Taker(reader, 0));
            reader.limitTakes(partition -> roomBeside(unfinished.count(partition)));
        }
        int idle = concurrency - (leases.size() - aside.size());
        int room = isPartitioned() ? idle : Math.min(idle, roomBeside(unfinished.size()));
        int wanted = Math.min(room - takes, reader.room());
        if (wanted > 0 && !closing && !hasLapsedJobs()) {
            reader.take(wanted, null, new Taker(reader, 1));
            takes += wanted;
        } else if (takes > 0 && limitHasGrown) {
            reader.placeTakes();
        }
        limitHasGrown = false;
    }

    /** Each handler's last report may be on its way during its next job. More would pile up while their leases run out. */
    private int roomBeside(int unfinishedJobs) {
        return 2 * concurrency - unfinishedJobs;
    }

    private int unreported() {
        return unsent.size() + unanswered;
    }

    private void stop() {
        stopped = true;
        ticker.stop();
        TidelockException cause = failure;
        var unused = CompletableFuture.allOf(work.close(), results.close())
                .handle((nothing, error) -> cause == null ? ended.complete(null) : ended.completeExceptionally(cause));
    }

    private void run(Lease lease) {
        try {
            finished.add(new Report(lease, Kind.RESULT, lease.success(handler.handle(lease.job))));
        } catch (Throwable error) {
            finished.add(new Report(lease, Kind.RESULT, lease.failure(error)));
        }
        advanceSoon();
    }

    private final class Taker implements Callback {
        private final PortReader reader;
        /** How many of the worker's takes each word ends: none for a surplus. */
        private final int ends;

        Taker(PortReader reader, int ends) {
            this.reader = reader;
            this.ends = ends;
        }

        @Override
        public void onOutcome(Outcome outcome) {
            takes -= ends;
            if (!(outcome instanceof Outcome.Completed taken)) {
                return;
            }
            Lease lease = Lease.of(taken);
            if (lease == null) {
                fail(new TidelockException(
                        Code.BAD_REQUEST,
                        reader.port()
                                + " is not the work of a jobs buffer. To get back what was taken, run: tidelock collect "
                                + reader.port() + " --client " + reader.client()));
                return;
            }
            reader.acknowledge(taken);
            leases.add(lease);
            unfinished.add(lease.partition);
            if (lease.lapsed) {
                holdLapsed(lease);
            } else if (sole == null && running < concurrency && !stopped) {
                start(lease);
            } else {
                held.add(lease);
            }
        }

        @Override
        public void onError(long seq, TidelockException error) {
            takes -= ends;
        }
    }

    private final class Report implements Callback {
        final Lease lease;
        final Kind kind;
        final Payload json;

        private @Nullable PortWriter routedBy;
        private int partition;

        Report(Lease lease, Kind kind, Payload json) {
            this.lease = lease;
            this.kind = kind;
            this.json = json;
        }

        int partitionAt(PortWriter writer) {
            if (routedBy != writer) {
                partition = writer.partitionOf(json);
                routedBy = writer;
            }
            return partition;
        }

        @Override
        public void onOutcome(Outcome outcome) {
            settle(outcome instanceof Outcome.Refused refused ? refused.reason() : null);
        }

        @Override
        public void onError(long seq, TidelockException error) {
            boolean rejected = error.code() == Code.BAD_REQUEST || error.code() == Code.TOO_LARGE;
            if (rejected && !Answers.isBehindRejection(error)) {
                settle(error.getMessage());
            } else if (error.isOutcomeErased()) {
                // Under the next name, it could be put a second time.
                settle(null);
            } else {
                unanswered--;
                unsent.add(this);
            }
        }

        private void settle(@Nullable String refusal) {
            unanswered--;
            if (CANCELLED.equals(refusal) && !stopped && (kind == Kind.RENEWAL || kind == Kind.CONFIRMATION)) {
                var unused = lease.job.cancellation().completeAsync(() -> null, Futures.POOL);
            }
            if (kind == Kind.RENEWAL) {
                lease.renewing = false;
            } else if (kind == Kind.CONFIRMATION) {
                lease.confirmed = true;
                if (aside.remove(lease)) {
                    holdLapsed(lease);
                } else if (!stopped) {
                    start(lease);
                }
            } else if (refusal != null && kind != Kind.EXPLANATION) {
                unsent.add(new Report(lease, Kind.EXPLANATION, lease.failure("the report was refused: " + refusal, 0)));
            } else {
                unfinished.remove(lease.partition);
                limitHasGrown = true;
            }
            advanceSoon();
        }
    }
}
