package dev.tidelock.engine.port;

import com.google.common.collect.Iterables;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.store.Ring;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One client's unsettled requests, by {@code seq}. It counts their memory towards the connector's limit and the shard's.
 *
 * <p>Readers grant takes by the thousand, and those wait long enough for the collector to copy them. So a session's
 * untimed takes all share one {@link Request}, until one of them has to change.
 */
public final class Waiting {
    /** A saved put besides its value: its request, its timer and its run in the ledger. */
    private static final int SAVED_PUT_BYTES = 320;

    /** A request that is not shared, with its timer and its run in the ledger, and without its value. */
    static final int REQUEST_BYTES = 256;

    private static final int SLOT_BYTES = 4;
    private static final int FREE_SLOTS = 64;

    private final PortEnd port;
    private final LivePart part;
    private boolean saved;
    private Ring<Request> requests;
    private long gap;
    private long limit;
    private int count;
    private int countedSlots;

    Waiting(PortEnd port, long firstSeq, boolean saved) {
        this.port = port;
        this.part = port.region.part;
        this.saved = saved;
        this.requests = new Ring<>(firstSeq);
        this.gap = firstSeq;
        this.limit = firstSeq;
    }

    /** The first seq that has not arrived. */
    long gap() {
        return gap;
    }

    /** The first seq that may not be offered: it has not arrived, or is cancelled or shelved. */
    long limit() {
        return limit;
    }

    /** The seq after the last that may be known. */
    long end() {
        return requests.end();
    }

    /** Says whether the puts are in the log from now on. */
    void countAsSaved(boolean inLog) {
        List<Value> values = LongStream.range(requests.start(), requests.end())
                .mapToObj(requests::get)
                .map(request -> request == null ? null : request.value)
                .filter(Objects::nonNull)
                .toList();
        values.forEach(value -> weigh(value, -1));
        saved = inLog;
        values.forEach(value -> weigh(value, 1));
    }

    /** How many requests are known, also beyond the gap. */
    public int count() {
        return count;
    }

    /** The result may be shared, so it is only to be read. */
    @Nullable
    Request get(long seq) {
        return requests.get(seq);
    }

    /** The request of this seq alone, which must be known. */
    Request own(long seq) {
        Request request = requests.at(seq);
        if (request.isShared()) {
            request = request.copyFor(seq);
            requests.set(seq, request);
            part.account.countRequests(REQUEST_BYTES);
        }
        return request;
    }

    /** Lets the session wait for a put, or for a take if {@code value} is null. */
    void add(PortSession session, long seq, @Nullable Value value) {
        if (requests.get(seq) == null) {
            put(seq, value == null ? session.plainTake : new Request(seq, value.fingerprint()));
        }
        if (!requests.at(seq).isShared() || !requests.at(seq).sessions().contains(session)) {
            Request request = own(seq);
            request.add(session);
            if (request.value == null && value != null) {
                request.value = value;
                request.cameNanos = part.context.nowNanos;
                weigh(value, 1);
            }
        }
        closeGap();
    }

    /** The put, which has just been added, found room only in the shard's reserve. */
    void countInReserve(long seq) {
        Request request = requests.get(seq);
        if (request != null && request.value != null) {
            request.inReserve = true;
            part.account.countInReserve(request.value.size());
        }
    }

    /** Whether requests from this seq on would follow all the known ones with no gap, and need not be saved. */
    boolean mayAppend(long seq) {
        return !saved && seq == gap && seq == requests.end();
    }

    /** For the lane's next seq. */
    boolean hasAnyAfter(long seq) {
        return count > (requests.get(seq) == null ? 0 : 1);
    }

    /** The most that the places of all requests up to that seq can take. */
    long mostSlotBytes(long lastSeq) {
        return 2L * SLOT_BYTES * (lastSeq + 1 - requests.start());
    }

    /** As {@link #add} for each of the next so many seqs, which are takes if {@code values} is null. */
    void append(PortSession session, int more, @Nullable List<Value> values) {
        if (values == null) {
            for (int left = more; left > 0; left--) {
                requests.add(session.plainTake);
            }
        } else {
            long bytes = 0;
            for (Value value : values) {
                requests.add(Request.put(requests.end(), value, session, part.context.nowNanos));
                bytes += value.size();
            }
            port.countWaiting(bytes);
            part.account.countRequests(bytes * copies() + (long) REQUEST_BYTES * more);
        }
        count += more;
        limit += limit == gap ? more : 0;
        gap += more;
        weighSlots();
    }

    /** The session, which has just asked, wants only a refusal. */
    void cancel(PortSession session, long seq) {
        own(seq).cancel(session);
        limit = Math.min(limit, seq);
    }

    void shelve(Request request) {
        request.shelved = true;
        limit = Math.min(limit, request.seq);
    }

    /** The request before it has found no partner, so the first gets a verdict of its own. */
    void unshelveFirst() {
        Request first = requests.get(requests.start());
        if (first != null && first.shelved) {
            first.shelved = false;
            raiseLimit();
        }
    }

    /** A session has stopped asking for the request. Returns whether that changes what may be offered. */
    boolean reviewLimit(Request request) {
        if (request.isCancelled() && request.seq < limit) {
            limit = request.seq;
            return true;
        }
        return raiseLimit();
    }

    /** Returns whether more may be offered, as the session that cancelled a request no longer asks for it. */
    private boolean raiseLimit() {
        long before = limit;
        limit = Math.max(limit, requests.start());
        while (limit < gap && !requests.at(limit).isCancelled() && !requests.at(limit).shelved) {
            limit++;
        }
        return limit > before;
    }

    /** Notes an operation that a prepared round in the log holds. */
    void inherit(long seq, long fingerprint) {
        put(seq, new Request(seq, fingerprint));
    }

    /** The requests from {@code firstSeq} to {@code lastSeq} for which such a session waits. */
    List<Request> of(Predicate<PortSession> wanted, long firstSeq, long lastSeq) {
        List<Request> found = new ArrayList<>();
        for (long seq = Math.max(firstSeq, requests.start()); seq <= Math.min(lastSeq, requests.end()); seq++) {
            Request request = requests.get(seq);
            if (request != null && Iterables.any(request.sessions(), wanted::test)) {
                found.add(own(seq));
            }
        }
        return found;
    }

    /** Those that ask for the operation. */
    List<PortSession> sessions(long seq) {
        Request request = requests.get(seq);
        return request == null ? List.of() : request.sessions();
    }

    /** Those of them that wait for its answer. */
    List<PortSession> listeners(long seq) {
        Request request = requests.get(seq);
        return request == null ? List.of() : request.listeners();
    }

    /** The first operations have been settled, whether or not their requests are known. */
    void settledThrough(long lastSeq) {
        long freedBytes = 0;
        for (long seq = requests.start(); seq <= lastSeq; seq++) {
            Request request = requests.get(seq);
            freedBytes += request == null ? 0 : release(request);
        }
        part.account.countRequests(-freedBytes);
        requests.dropBefore(lastSeq + 1);
        weighSlots();
        closeGap();
    }

    /** Forgets a request that is not settled, which leaves a gap. */
    void drop(long seq) {
        part.account.countRequests(-release(requests.at(seq)));
        requests.set(seq, null);
        gap = Math.min(gap, seq);
        limit = Math.min(limit, seq);
        weighSlots();
    }

    /** Whether {@link #add} would take more memory, or a timer would. */
    boolean needsRoom(long seq, boolean plain) {
        Request known = requests.get(seq);
        return known == null ? !plain || seq - requests.start() >= requests.capacity() : known.isShared();
    }

    private void put(long seq, Request request) {
        requests.set(seq, request);
        count++;
        weighSlots();
        if (!request.isShared()) {
            part.account.countRequests(REQUEST_BYTES);
        }
    }

    /** Returns the bytes to give back to the account. */
    private long release(Request request) {
        count--;
        if (request.isShared()) {
            return 0;
        }
        Value value = request.value;
        if (request.inReserve && value != null) {
            part.account.countInReserve(-value.size());
        }
        request.clear();
        port.countWaiting(value == null ? 0 : -value.size());
        return REQUEST_BYTES + (value == null ? 0 : weight(value));
    }

    /** A few slots are part of every lane. More are given back when nothing waits. */
    private void weighSlots() {
        if (count == 0 && requests.capacity() > FREE_SLOTS) {
            requests = new Ring<>(requests.start());
        }
        int slots = Math.max(0, requests.capacity() - FREE_SLOTS);
        if (slots != countedSlots) {
            part.account.countRequests((long) SLOT_BYTES * (slots - countedSlots));
            countedSlots = slots;
        }
    }

    private void weigh(Value value, int sign) {
        port.countWaiting((long) sign * value.size());
        part.account.countRequests(sign * weight(value));
    }

    private long weight(Value value) {
        return value.size() * copies() + (saved ? SAVED_PUT_BYTES : 0);
    }

    /** A port that stamps keeps the item beside the value. */
    private long copies() {
        return port.definition.stamps() ? 2 : 1;
    }

    /** An inherited put counts as arrived only once it is repeated, since its value is not known until then. */
    private void closeGap() {
        gap = Math.max(gap, requests.start());
        for (Request next = requests.get(gap); next != null && !next.sessions().isEmpty(); next = requests.get(gap)) {
            gap++;
        }
        raiseLimit();
    }
}
