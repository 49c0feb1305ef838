package dev.tidelock.server.ports;

import dev.tidelock.client.proto.NotCompleted;
import dev.tidelock.client.proto.Numbering;
import dev.tidelock.client.proto.Opened;
import dev.tidelock.client.proto.Redirect;
import dev.tidelock.client.proto.Response;
import dev.tidelock.cluster.Leadership;
import dev.tidelock.engine.Caller;
import dev.tidelock.engine.Problem;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Partitioning;
import dev.tidelock.model.Value;
import dev.tidelock.net.environment.Time;
import dev.tidelock.server.api.Failure;
import dev.tidelock.server.metrics.Metrics;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gathers what the engine tells one session into one response for each batch of callbacks. It belongs to the shard's
 * thread, and only collects references: a network thread encodes them.
 */
final class Answers implements Caller {
    /** A reader's answers wait only while it has this many takes left for each of them. */
    private static final int SPARE_TAKES_PER_ANSWER = 4;

    /** In a crowd, a reader counts as in full flow with answers this many times as far apart. */
    private static final int SLOWER_IN_A_CROWD = 4;

    /** Few of a crowd's writers have much to gather, so they get this share of the gap. See journal/crowds.md. */
    private static final double GAP_IN_A_CROWD = 2.0 / 3;

    private final Leadership leadership;
    private final @Nullable Partitioning partitioning;
    private final Metrics.Outcomes outcomes;
    private final LongConsumer waited;
    /** What {@code opened} says of the cluster. */
    private final Opened venue;

    private final Consumer<PortResponse> sink;
    private final LongSupplier steppedThrough;
    private final BooleanSupplier congested;
    private final BooleanSupplier crowded;
    private final Runnable flush = this::flush;

    private Completions completions = new Completions();
    private final Response.Builder rest = Response.newBuilder();
    private int responseBytes;
    private boolean flushDue;
    private boolean gathering;
    private boolean urgent;
    private long lastTakeAsked;
    private long lastAnswered;
    private long sentAtNanos = Time.nanos() - Long.MAX_VALUE / 2;
    private boolean failed;
    // A saved `done` rides on the next response. It gets one of its own only if a ping waits for it.
    private long doneSaved;
    private long doneReported;
    private long doneAsked;
    private long doneAwaited;
    private long generation;
    private boolean savesRequests;
    private boolean isStranger;
    private Numbering numbering = Numbering.PRESENT;
    private @Nullable List<Integer> subscribedAt;
    private boolean opened;
    private long savedAtOpening;
    private long generationToFollow;
    private long nextSeqAtErasure;
    private long soughtOffset = -1;
    private long timedSeq;
    private long timedSinceNanos;

    Answers(
            Leadership leadership,
            @Nullable Partitioning partitioning,
            Metrics.Outcomes outcomes,
            LongConsumer waited,
            Opened venue,
            Consumer<PortResponse> sink,
            LongSupplier steppedThrough,
            BooleanSupplier congested,
            BooleanSupplier crowded) {
        this.steppedThrough = steppedThrough;
        this.crowded = crowded;
        this.congested = congested;
        this.leadership = leadership;
        this.partitioning = partitioning;
        this.outcomes = outcomes;
        this.waited = waited;
        this.venue = venue;
        this.sink = sink;
    }

    boolean hasFailed() {
        return failed;
    }

    /** Notes a batch that is about to reach the engine. */
    void expect(Batch batch, long arrivedNanos) {
        doneAsked = Math.max(doneAsked, batch.request().getDone());
        lastTakeAsked = Math.max(lastTakeAsked, batch.lastTakeSeq());
        if (batch.request().getPing()) {
            doneAwaited = doneAsked;
            reportAwaitedDone();
        }
        if (timedSeq == 0) {
            timedSeq = batch.firstSeq();
            timedSinceNanos = arrivedNanos;
        }
    }

    @Override
    public boolean isCongested() {
        return congested.getAsBoolean();
    }

    @Override
    public boolean routesBy(@Nullable Partitioning installed) {
        return Objects.equals(partitioning, installed);
    }

    @Override
    public void joined(long current) {
        generation = current;
    }

    @Override
    public void savesRequests() {
        savesRequests = true;
    }

    @Override
    public void hasEarlierNumbers() {
        numbering = Numbering.EARLIER;
    }

    @Override
    public void subscribes(boolean already, List<Integer> partitions) {
        isStranger = !already;
        subscribedAt = partitions;
    }

    @Override
    public void subscribed() {
        urgentResponse(0).setSubscribed(true);
    }

    @Override
    public void savedThrough(long seq) {
        if (opened) {
            makeRoom(0);
            rest.setSavedThrough(seq);
        } else {
            savedAtOpening = seq;
        }
    }

    @Override
    public void outdated(long current) {
        generationToFollow = current;
    }

    @Override
    public void sought(long offset) {
        soughtOffset = offset;
    }

    @Override
    public void erased(long nextSeq) {
        nextSeqAtErasure = nextSeq;
    }

    @Override
    public void opened(Operation operation, long nextSeq, long done) {
        opened = true;
        urgentResponse(0)
                .setOpened(venue.toBuilder()
                        .setIsPutPort(operation == Operation.PUT)
                        .setNextSeq(nextSeq)
                        .setDone(done)
                        .setSavesRequests(savesRequests)
                        .setNumbering(numbering)
                        .setSubscribes(subscribedAt != null)
                        .setIsStranger(isStranger)
                        .addAllSubscribedAt(subscribedAt == null ? List.of() : subscribedAt)
                        .setSavedThrough(Math.max(savedAtOpening, nextSeq - 1))
                        .setGeneration(generation));
        if (soughtOffset >= 0) {
            rest.getOpenedBuilder().setOffset(soughtOffset);
            soughtOffset = -1;
        }
    }

    @Override
    public void completed(long seq, long step, boolean negotiated, @Nullable Value value) {
        makeRoom(value == null ? 0 : value.size());
        urgent |= value == null;
        lastAnswered = seq;
        completions.add(seq, step, negotiated, value);
        if (timedSeq != 0 && seq >= timedSeq) {
            waited.accept(Time.nanos() - timedSinceNanos);
            timedSeq = 0;
        }
    }

    @Override
    public void unlogged() {
        completions.markUnlogged();
    }

    @Override
    public void refused(long seq, String reason) {
        outcomes.refused().inc();
        notCompleted(seq, reason, NotCompleted.newBuilder().setRefused(reason));
    }

    @Override
    public void unknown(long seq, String reason) {
        outcomes.unknown().inc();
        notCompleted(seq, reason, NotCompleted.newBuilder().setUnknown(reason));
        rest.setSavedThrough(Math.min(rest.getSavedThrough(), seq - 1));
    }

    @Override
    public void rejected(long seq, Problem problem, String message) {
        outcomes.rejected().inc();
        var error = problem == Problem.WRONG_PARTITION
                ? PartitionRoutes.belongsAt(message)
                : failure(problem).error(message);
        notCompleted(
                seq,
                error.getMessage() + error.getPort(),
                NotCompleted.newBuilder().setRejected(error));
    }

    @Override
    public void doneSaved(long seq) {
        doneSaved = Math.max(doneSaved, seq);
        reportAwaitedDone();
    }

    @Override
    public void failed(Problem problem, String message) {
        urgentResponse(0)
                .setError(failure(problem).error(message).toBuilder()
                        .setGeneration(generationToFollow)
                        .setNextSeq(nextSeqAtErasure));
        if (soughtOffset >= 0) {
            rest.getErrorBuilder().setOldestOffset(soughtOffset);
        }
        if (problem == Problem.HALTED) {
            // No code of an error says that a request's outcome is open.
            urgentResponse(0).setRedirect(Redirect.getDefaultInstance());
        }
        failed = true;
    }

    private void reportAwaitedDone() {
        if (doneReported < doneAwaited && doneReported < doneSaved) {
            var _ = urgentResponse(0);
        }
    }

    private void notCompleted(long seq, String text, NotCompleted.Builder outcome) {
        // A character takes up to three bytes.
        urgentResponse(3 * text.length()).addNotCompleted(outcome.setSeq(seq));
        if (seq == timedSeq) {
            timedSeq = 0;
        }
    }

    private Response.Builder urgentResponse(int bytes) {
        makeRoom(bytes);
        urgent = true;
        return rest;
    }

    /** Sees that a response is being gathered, which has room for an answer of that size. */
    private void makeRoom(int bytes) {
        if (responseBytes > Completions.RESPONSE_BYTES) {
            send();
        }
        if (!flushDue) {
            flushDue = true;
            leadership.afterBatch(flush);
        }
        responseBytes += bytes + Completions.BYTES_PER_ANSWER;
    }

    private void flush() {
        flushDue = false;
        if (!mayGather()) {
            send();
        } else if (!gathering) {
            gathering = true;
            leadership.afterGathering(() -> {
                gathering = false;
                send();
            });
        }
    }

    /** A message costs far more than an item, so a reader in full flow gets fewer and larger ones. */
    private boolean mayGather() {
        return !urgent
                && responseBytes < Completions.GATHERED_BYTES
                && lastTakeAsked - lastAnswered >= (long) SPARE_TAKES_PER_ANSWER * completions.count()
                && Time.nanos() - sentAtNanos
                        < leadership.gatheringNanos() * (crowded.getAsBoolean() ? SLOWER_IN_A_CROWD : 1);
    }

    private void send() {
        if (responseBytes == 0) {
            return;
        }
        if (doneReported < doneSaved) {
            doneReported = doneSaved;
            rest.setDoneSaved(doneSaved);
        }
        if (completions.count() > 0) {
            outcomes.completed().inc(completions.count());
            double gapNanos = leadership.requestGapNanos() * (crowded.getAsBoolean() ? GAP_IN_A_CROWD : 1);
            rest.setRequestGapMs((int) Math.round(gapNanos / 1e6));
            rest.setSteppedThrough(steppedThrough.getAsLong());
        }
        var response = new PortResponse(completions, rest.build());
        completions = completions.next();
        rest.clear();
        responseBytes = 0;
        urgent = false;
        sentAtNanos = Time.nanos();
        sink.accept(response);
    }

    private static Failure failure(Problem problem) {
        return switch (problem) {
            case NO_SUCH_PORT -> Failure.NOT_FOUND;
            case WRONG_DIRECTION -> Failure.WRONG_DIRECTION;
            case WRONG_PARTITION -> Failure.WRONG_PARTITION;
            case NO_KEY -> Failure.BAD_REQUEST;
            case GONE -> Failure.GONE;
            case CONFLICT -> Failure.CONFLICT;
            case TOO_LARGE -> Failure.TOO_LARGE;
            case TOO_MANY -> Failure.TOO_MANY;
            case SUPERSEDED -> Failure.SUPERSEDED;
            case FORBIDDEN -> Failure.FORBIDDEN;
            case FORGOTTEN -> Failure.FORGOTTEN;
            case HALTED -> Failure.UNAVAILABLE;
        };
    }
}
