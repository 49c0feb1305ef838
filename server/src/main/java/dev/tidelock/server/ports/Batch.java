package dev.tidelock.server.ports;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tidelock.client.proto.Error;
import dev.tidelock.client.proto.NotCompleted;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Puts;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Takes;
import dev.tidelock.engine.Limits;
import dev.tidelock.engine.Session;
import dev.tidelock.keys.JsonScanner;
import dev.tidelock.keys.Routing;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import dev.tidelock.server.api.Failure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A request that has been checked on a network thread, so that the shard's thread has only to pass it on. */
public final class Batch {
    /** The largest integer that every JSON library reads exactly. */
    public static final long MAX_SEQ = (1L << 53) - 1;

    private static final int BYTES_PER_OPERATION = 64;

    private final Request request;
    // The values of all puts, in order; null where one was rejected.
    private final @Nullable Value[] values;
    private final List<NotCompleted> rejected = new ArrayList<>(0);
    private int bytes;

    /** By their place in {@link #values}, the puts that belong in another partition. Null while there is none. */
    private @Nullable Map<Integer, RouteCheck.Misroute> misroutes;

    /**
     * Checks a request. A bad value rejects only its own operation.
     *
     * @throws dev.tidelock.server.api.ApiException if the request as a whole is wrong
     */
    public Batch(Request request, PortClient client) {
        this.request = request;
        bytes = check(request, client);
        int puts = 0;
        for (Puts run : request.getPutsList()) {
            puts += run.getValuesCount();
        }
        values = new Value[puts];
        int next = 0;
        for (Puts run : request.getPutsList()) {
            for (int i = 0; i < run.getValuesCount(); i++) {
                values[next++] = admit(run.getFirstSeq() + i, run.getValues(i), run.getOpaque());
            }
        }
    }

    private Batch(Request request, Batch checked) {
        this.request = request;
        values = checked.values;
        bytes = checked.bytes;
    }

    /** Checks all but the values, and returns the {@link #bytes} without them. */
    public static int check(Request request, PortClient client) {
        client.requireRightsFor(request);
        requireSeq("done", request.getDone(), 0);
        if (request.hasSubscribe()
                && request.getSubscribe().getPartitionsList().stream()
                        .anyMatch(index -> index < 0 || index >= Routing.MAX_PARTITIONS)) {
            throw Failure.BAD_REQUEST.because("partitions count from 0 to " + (Routing.MAX_PARTITIONS - 1));
        }
        long puts = 0;
        long takes = 0;
        for (Puts run : request.getPutsList()) {
            puts += requireRun(run.getFirstSeq(), run.getValuesCount());
        }
        for (Takes run : request.getTakesList()) {
            takes += requireRun(run.getFirstSeq(), Integer.toUnsignedLong(run.getCount()));
        }
        long operations = puts + takes;
        if (request.hasRecall()) {
            operations += requireRun(
                    request.getRecall().getFirstSeq(),
                    Integer.toUnsignedLong(request.getRecall().getCount()));
        }
        if (operations > Limits.OPERATIONS_PER_CLIENT) {
            throw Failure.TOO_LARGE.because(
                    "one request holds " + operations + " operations; the limit is " + Limits.OPERATIONS_PER_CLIENT);
        }
        return (int) (1 + operations + request.getPutsCount() + request.getTakesCount()) * BYTES_PER_OPERATION;
    }

    /** The same operations, each with this timeout, after they have waited so long. */
    Batch withTimes(long timeoutNanos, long waitedNanos) {
        int millis = (int) Math.ceilDiv(timeoutNanos, 1_000_000);
        int waitedMillis = (int) TimeUnit.NANOSECONDS.toMillis(waitedNanos);
        Request.Builder timed = request.toBuilder();
        timed.getPutsBuilderList().forEach(run -> run.setTimeoutMs(millis).setWaitedMs(waitedMillis));
        timed.getTakesBuilderList().forEach(run -> run.setTimeoutMs(millis).setWaitedMs(waitedMillis));
        return new Batch(timed.build(), this);
    }

    Batch withOpen(Open open) {
        return new Batch(request.toBuilder().setOpen(open).build(), this);
    }

    /** Only the shard knows which of those that fail are repeats, so they still go there. */
    void checkRoutes(RouteCheck check) {
        for (int index = 0; index < values.length; index++) {
            Value value = values[index];
            RouteCheck.Misroute misroute = value == null ? null : check.judge(value);
            if (misroute != null) {
                misroutes = misroutes == null ? new HashMap<>() : misroutes;
                misroutes.put(index, misroute);
            }
        }
    }

    @Nullable
    Value firstValue() {
        return values.length == 0 ? null : values[0];
    }

    public Request request() {
        return request;
    }

    /** The puts that will not reach the shard. */
    public List<NotCompleted> rejected() {
        return rejected;
    }

    /** Roughly the memory that the batch will hold on the shard. */
    public int bytes() {
        return bytes;
    }

    /** The first operation's seq, or 0 if there is none. */
    long firstSeq() {
        if (request.getPutsCount() > 0) {
            return request.getPuts(0).getFirstSeq();
        }
        return request.getTakesCount() > 0 ? request.getTakes(0).getFirstSeq() : 0;
    }

    /** How long ago the first operation was first sent. */
    long waitedNanos() {
        if (request.getPutsCount() > 0) {
            return nanos(request.getPuts(0).getWaitedMs());
        }
        return request.getTakesCount() > 0 ? nanos(request.getTakes(0).getWaitedMs()) : 0;
    }

    /** How many puts and takes it has. */
    int operations() {
        int takes = 0;
        for (Takes run : request.getTakesList()) {
            takes += run.getCount();
        }
        return values.length + takes;
    }

    /** The last take's seq, or 0 if there is none. */
    long lastTakeSeq() {
        if (request.getTakesCount() == 0) {
            return 0;
        }
        Takes last = request.getTakesList().getLast();
        return last.getFirstSeq() + last.getCount() - 1;
    }

    /** Whether the shard has anything to do: a bare ping is none of its business. */
    public boolean isEmpty() {
        return firstSeq() == 0
                && request.getDone() == 0
                && !request.getCancel()
                && !request.getForget()
                && !request.hasRecall()
                && !request.hasSubscribe()
                && !request.getLeave();
    }

    void applyTo(Session session) {
        if (request.getDone() > 0 && request.getPutsCount() + request.getTakesCount() > 0) {
            session.doneBefore(request.getPutsCount() > 0 ? Operation.PUT : Operation.TAKE, request.getDone());
        } else if (request.getDone() > 0) {
            session.done(request.getDone());
        }
        int next = 0;
        for (Puts run : request.getPutsList()) {
            long timeoutNanos = timeoutNanos(run.getCancelled(), run.hasTimeoutMs(), run.getTimeoutMs());
            putAccepted(session, run, next, timeoutNanos);
            next += run.getValuesCount();
            tellWait(session, run.getFirstSeq(), run.getWaitedMs());
        }
        for (Takes run : request.getTakesList()) {
            long timeoutNanos = timeoutNanos(run.getCancelled(), run.hasTimeoutMs(), run.getTimeoutMs());
            session.takeAll(run.getFirstSeq(), run.getCount(), timeoutNanos);
            tellWait(session, run.getFirstSeq(), run.getWaitedMs());
        }
        if (request.getCancel()) {
            session.cancel();
        }
        if (request.getForget()) {
            session.forget();
        }
        for (int i = 0; i < request.getRecall().getCount(); i++) {
            session.recall(request.getRecall().getFirstSeq() + i);
        }
        if (request.getLeave()) {
            session.leave();
        }
        if (request.hasSubscribe()) {
            session.subscribe(request.getSubscribe().getPartitionsList());
        }
    }

    /** Passes on each stretch of the run between rejected or misrouted values. */
    private void putAccepted(Session session, Puts run, int start, long timeoutNanos) {
        int end = start + run.getValuesCount();
        for (int from = start, to = start; from < end; from = ++to) {
            while (to < end && values[to] != null && misrouteAt(to) == null) {
                to++;
            }
            session.putAll(
                    run.getFirstSeq() + from - start,
                    Arrays.asList(Arrays.copyOfRange(values, from, to)),
                    timeoutNanos);
            RouteCheck.Misroute misroute = to < end ? misrouteAt(to) : null;
            if (misroute != null) {
                session.putMisrouted(
                        run.getFirstSeq() + to - start,
                        requireNonNull(values[to]),
                        timeoutNanos,
                        misroute.problem(),
                        misroute.message());
            }
        }
    }

    private RouteCheck.@Nullable Misroute misrouteAt(int index) {
        return misroutes == null ? null : misroutes.get(index);
    }

    private static void tellWait(Session session, long seq, int waitedMillis) {
        if (waitedMillis != 0) {
            session.waited(seq, nanos(waitedMillis));
        }
    }

    private @Nullable Value admit(long seq, ByteString content, boolean opaque) {
        if (content.size() > Limits.VALUE_BYTES) {
            reject(
                    seq,
                    Failure.TOO_LARGE.error(
                            "the value has " + content.size() + " bytes; the limit is " + Limits.VALUE_BYTES));
            return null;
        }
        var value = Value.toKeep(content, opaque);
        String fault = opaque || JsonScanner.isPlain(value.array()) ? null : JsonText.fault(content);
        if (fault != null) {
            reject(seq, Failure.BAD_REQUEST.error("the value is not JSON: " + fault));
            return null;
        }
        // The value keeps its fingerprint, which spares the shard's thread the hashing.
        var _ = value.fingerprint();
        bytes += content.size();
        return value;
    }

    private void reject(long seq, Error fault) {
        rejected.add(NotCompleted.newBuilder().setSeq(seq).setRejected(fault).build());
    }

    private static long requireRun(long firstSeq, long count) {
        requireSeq("seq", firstSeq, 1);
        requireSeq("seq", firstSeq + count - 1, 0);
        return count;
    }

    private static void requireSeq(String what, long seq, long least) {
        if (seq < least || seq > MAX_SEQ) {
            throw Failure.BAD_REQUEST.because(
                    what + " is " + Long.toUnsignedString(seq) + "; it must be from " + least + " to " + MAX_SEQ);
        }
    }

    private static long timeoutNanos(boolean cancelled, boolean given, int millis) {
        if (cancelled) {
            return Session.CANCELLED;
        }
        return given ? nanos(millis) : Session.NO_TIMEOUT;
    }

    private static long nanos(int millis) {
        return TimeUnit.MILLISECONDS.toNanos(Integer.toUnsignedLong(millis));
    }
}
