package dev.tidelock.client;

import com.google.common.primitives.Ints;
import dev.tidelock.client.proto.Puts;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Takes;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A session's operations, from the lowest that {@code done} may not pass to the newest. Guarded by the session's lock.
 *
 * <p>An operation is unsent, then sent, then settled, and at last released: a put once its outcome is
 * reported, and a take once its item is acknowledged. Slots are reused, so an operation allocates nothing here.
 */
final class Window {
    static final long NO_TIMEOUT = -1;

    static final long MAX_PUT_BYTES = 32 << 20;
    static final long BACKLOG_BYTES = 64 << 10;
    /** Larger messages cost no less for each put, and make a server take in more at once. */
    static final int MESSAGE_BYTES = 256 << 10;
    /** Timeouts that differ by less travel as one. */
    private static final long TIMEOUT_SLACK_MILLIS = 10;

    /** One operation. */
    static final class Slot {
        @Nullable
        Payload value;
        /** A completion that waits for earlier operations to be reported. */
        Outcome.@Nullable Completed early;

        long submittedNanos;
        long timeoutNanos;
        /** When a put in flight was first sent. */
        long sentNanos;

        /** Whether its caller has yet to hear the last word. */
        boolean awaited;

        boolean timedByCaller;
        boolean unsent;
        boolean everSent;
        boolean repeated;
        boolean cancelled;
        boolean inFlight;
        boolean settled;
        boolean toldUnknown;
        boolean released;

        /** How long ago the timeout passed; negative if it has not. */
        long overdueNanos(long nowNanos) {
            return timeoutNanos == NO_TIMEOUT ? Long.MIN_VALUE : nowNanos - submittedNanos - timeoutNanos;
        }

        /** From now on it is sent only to be refused, and has no time left. Returns whether it had any. */
        boolean cancel(long nowNanos) {
            cancelled = true;
            if (settled || overdueNanos(nowNanos) >= 0) {
                return false;
            }
            submittedNanos = nowNanos;
            timeoutNanos = 0;
            return true;
        }

        /** Only a caller that gave a timeout ever hears that an outcome is unknown. */
        boolean mayTellUnknown() {
            return !settled && !toldUnknown && awaited && timedByCaller;
        }
    }

    final Flight flight = new Flight();

    private final int limit;
    private Slot[] slots = {new Slot()};
    /**
     * By slot, while it is awaited. A busy process has millions of open takes in old slots, and each collection would have to visit
     * them all if they referred to their young calls themselves.
     */
    private @Nullable Call[] calls = new Call[1];

    private long first = 1;
    private long next = 1;
    /** No operation below this is unsent. */
    private long sendFrom = 1;

    private int unsent;
    private int unsettled;
    private int unreleased;
    private long putBytes;

    Window(int limit) {
        this.limit = limit;
    }

    void startAt(long seq) {
        first = seq;
        next = seq;
        sendFrom = seq;
    }

    long first() {
        return first;
    }

    long next() {
        return next;
    }

    int unsent() {
        return unsent;
    }

    int unsettled() {
        return unsettled;
    }

    boolean hasUncancelled() {
        for (long seq = first; seq < next; seq++) {
            if (!slot(seq).settled && !slot(seq).cancelled) {
                return true;
            }
        }
        return false;
    }

    /** Released operations behind an unreleased one count only towards the cluster's limit. */
    int room() {
        return putBytes >= MAX_PUT_BYTES
                ? 0
                : Math.min(limit - unreleased, SessionOptions.KEPT_OUTCOMES - (int) (next - first));
    }

    /** Whether puts are piling up while they wait for the flight to have room. */
    boolean isBacklogged() {
        return putBytes > flight.limitBytes() + BACKLOG_BYTES;
    }

    /** Which share of the operations that await their answers come after that seq. */
    double shareSentAfter(long seq) {
        int sent = unsettled - unsent;
        return sent == 0 ? 1 : Math.max(0, Math.min(1, (double) (next - 1 - unsent - seq) / sent));
    }

    /** Whether {@link #fill} would find anything. */
    boolean hasSendable(long nowNanos) {
        sendFrom = Math.max(sendFrom, first);
        while (sendFrom < next && !slot(sendFrom).unsent) {
            sendFrom++;
        }
        return sendFrom < next && !isHeldBack(slot(sendFrom), nowNanos);
    }

    boolean holds(long seq) {
        return seq >= first && seq < next;
    }

    Slot slot(long seq) {
        return slots[place(seq)];
    }

    /** Only while the operation is {@linkplain Slot#awaited awaited}. */
    Call call(long seq) {
        return Objects.requireNonNull(calls[place(seq)]);
    }

    /** Its caller has heard the last word. */
    void forgetCall(long seq) {
        slot(seq).awaited = false;
        calls[place(seq)] = null;
    }

    private int place(long seq) {
        return (int) seq & (slots.length - 1);
    }

    void add(@Nullable Payload value, Call call) {
        if (next - first == slots.length) {
            grow();
        }
        calls[place(next)] = call;
        Slot slot = slot(next++);
        slot.value = value;
        slot.awaited = true;
        slot.timedByCaller = call.isTimed();
        slot.submittedNanos = call.startNanos;
        slot.timeoutNanos = call.timeoutNanos;
        slot.everSent = false;
        slot.unsent = true;
        slot.repeated = false;
        slot.cancelled = false;
        slot.settled = false;
        slot.toldUnknown = false;
        slot.released = false;
        unsent++;
        unsettled++;
        unreleased++;
        putBytes += value == null ? 0 : value.bytes().size();
    }

    void settle(Slot slot) {
        if (slot.unsent) {
            slot.unsent = false;
            unsent--;
        }
        slot.settled = true;
        unsettled--;
        if (slot.value != null) {
            putBytes -= slot.value.bytes().size();
            if (slot.inFlight) {
                slot.inFlight = false;
                flight.settled(slot.value);
            }
            slot.value = null;
        }
    }

    void release(Slot slot) {
        unreleased -= slot.released ? 0 : 1;
        slot.released = true;
        while (first < next && slot(first).released) {
            first++;
        }
    }

    /** Frees the newest {@code seq}, which the cluster did not use up. Its slot must be settled. */
    void retractNewest() {
        next--;
        unreleased--;
        sendFrom = Math.min(sendFrom, next);
    }

    /** The cluster has no room for it now. */
    void turnedAway(Slot slot) {
        if (slot.inFlight && slot.value != null) {
            slot.inFlight = false;
            flight.turnedAway(slot.value);
        }
    }

    void sendAgain(long seq) {
        Slot slot = slot(seq);
        if (!slot.settled && !slot.unsent) {
            slot.unsent = true;
            slot.repeated = true;
            unsent++;
            sendFrom = Math.min(sendFrom, seq);
        }
    }

    /** Moves unsent operations into {@code request}, as many as fit one message, and returns how many. */
    int fill(Request.Builder request, long nowNanos) {
        int count = 0;
        long bytes = 0;
        while (bytes < MESSAGE_BYTES && hasSendable(nowNanos)) {
            Slot head = slot(sendFrom);
            long start = sendFrom;
            long headMillis = remainingMillis(head, nowNanos);
            long timeoutMillis = headMillis;
            Puts.Builder puts = head.value == null ? null : Puts.newBuilder().setOpaque(head.value.opaque());
            for (; sendFrom < next && bytes < MESSAGE_BYTES; sendFrom++) {
                Slot slot = slot(sendFrom);
                long millis = remainingMillis(slot, nowNanos);
                if (!slot.unsent
                        || slot.cancelled != head.cancelled
                        || !alike(millis, headMillis)
                        || isHeldBack(slot, nowNanos)) {
                    break;
                }
                if (puts != null && slot.value != null) {
                    if (slot.value.opaque() != puts.getOpaque()) {
                        break;
                    }
                    puts.addValues(slot.value.bytes());
                    bytes += slot.value.bytes().size();
                    if (!slot.inFlight) {
                        slot.inFlight = true;
                        slot.sentNanos = nowNanos;
                        flight.sent(slot.value);
                    }
                }
                timeoutMillis = Math.max(timeoutMillis, millis);
                slot.unsent = false;
                slot.everSent = true;
            }
            int waitedMillis = head.repeated
                    ? Ints.saturatedCast(TimeUnit.NANOSECONDS.toMillis(nowNanos - head.submittedNanos))
                    : 0;
            addRun(request, puts, start, (int) (sendFrom - start), timeoutMillis, waitedMillis, head.cancelled);
            count += (int) (sendFrom - start);
        }
        unsent -= count;
        return count;
    }

    /** The first put and those in flight always go, as later puts wait for them. So does one whose time is up, since only a server refuses. */
    private boolean isHeldBack(Slot slot, long nowNanos) {
        return flight.isFull() && !slot.inFlight && slot != slot(first) && slot.overdueNanos(nowNanos) < 0;
    }

    private static void addRun(
            Request.Builder request,
            Puts.@Nullable Builder puts,
            long firstSeq,
            int count,
            long timeoutMillis,
            int waitedMillis,
            boolean cancelled) {
        if (puts != null) {
            if (timeoutMillis != NO_TIMEOUT) {
                puts.setTimeoutMs((int) timeoutMillis);
            }
            request.addPuts(puts.setFirstSeq(firstSeq).setWaitedMs(waitedMillis).setCancelled(cancelled));
            return;
        }
        Takes.Builder takes =
                Takes.newBuilder().setFirstSeq(firstSeq).setCount(count).setWaitedMs(waitedMillis);
        if (timeoutMillis != NO_TIMEOUT) {
            takes.setTimeoutMs((int) timeoutMillis);
        }
        request.addTakes(takes.setCancelled(cancelled));
    }

    private static boolean alike(long millis, long otherMillis) {
        return (millis == NO_TIMEOUT) == (otherMillis == NO_TIMEOUT)
                && Math.abs(millis - otherMillis) <= TIMEOUT_SLACK_MILLIS;
    }

    /** The cluster times each arrival afresh, so a repeat carries only what is left. */
    private static long remainingMillis(Slot slot, long nowNanos) {
        if (slot.timeoutNanos == NO_TIMEOUT) {
            return NO_TIMEOUT;
        }
        long leftNanos = -slot.overdueNanos(nowNanos);
        return leftNanos <= 0 ? 0 : Math.min(Integer.MAX_VALUE, TimeUnit.NANOSECONDS.toMillis(leftNanos) + 1);
    }

    private void grow() {
        Slot[] larger = new Slot[slots.length * 2];
        @Nullable Call[] largerCalls = new Call[larger.length];
        for (long seq = first; seq < next; seq++) {
            int place = (int) seq & (larger.length - 1);
            larger[place] = slot(seq);
            largerCalls[place] = calls[place(seq)];
        }
        Arrays.setAll(larger, i -> larger[i] == null ? new Slot() : larger[i]);
        slots = larger;
        calls = largerCalls;
    }
}
