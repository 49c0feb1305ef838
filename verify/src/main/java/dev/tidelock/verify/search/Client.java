package dev.tidelock.verify.search;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.math.LongMath;
import dev.tidelock.verify.meaning.Values;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One client's operations at one port. */
public final class Client {
    /** The number of the port, or a negative one for dead letters. */
    public final int port;
    /** The port's full name. */
    public final String place;

    public final String name;
    public final boolean puts;

    final long nameHash;
    /** The operations that were not refused, in order. */
    final List<Op> live = new ArrayList<>();
    /** The first of them that the search has neither fired nor passed over. */
    int cursor;

    final List<Op> completed = new ArrayList<>();
    /** The first completed take whose item has not yet entered the buffer that feeds the port. */
    int laneCursor;

    private final TreeMap<Long, Op> ops = new TreeMap<>();
    /** Refused operations that surely waited for a while, by the index of the next live one. */
    private final ListMultimap<Integer, Op> timedOut = ArrayListMultimap.create();

    private long arrivalBoundNs;

    public Client(int port, String place, String name, boolean puts) {
        this.port = port;
        this.place = place;
        this.name = name;
        this.puts = puts;
        nameHash = Values.hash(name);
    }

    public Op op(long seq) {
        return ops.computeIfAbsent(seq, _ -> new Op(this, seq));
    }

    /** In the order of their seq. */
    public Collection<Op> ops() {
        return ops.values();
    }

    /** Lays the operations out for the search, once all are known. */
    void prepare(long boundNs) {
        arrivalBoundNs = boundNs;
        long unblockedNs = Long.MIN_VALUE;
        for (Op op : ops.values()) {
            long arrivedNs =
                    op.uncertain() ? Long.MAX_VALUE : Math.min(op.savedNs, LongMath.saturatedAdd(op.askedNs, boundNs));
            op.waitingFromNs = Math.max(arrivedNs, unblockedNs);
            if (op.refused) {
                if (op.waitingFromNs <= waitingUntilNs(op)) {
                    timedOut.put(live.size(), op);
                }
                // One take is as good as the next, but a put hides the item behind it until it is refused.
                unblockedNs = Math.max(unblockedNs, puts ? op.answeredNs : Math.min(arrivedNs, op.answeredNs));
                continue;
            }
            unblockedNs = Long.MIN_VALUE;
            op.index = live.size();
            live.add(op);
            if (op.completed()) {
                if (!completed.isEmpty()) {
                    completed.getLast().nextCompleted = op;
                    op.step().waitingFor++;
                }
                op.rank = completed.size();
                completed.add(op);
            }
        }
    }

    private long waitingUntilNs(Op refused) {
        return LongMath.saturatedSubtract(refused.answeredNs, arrivalBoundNs);
    }

    /** An operation that was surely waiting at the head of this client's queue for the whole of a period. */
    @Nullable
    Op surelyWaiting(long fromNs, long untilNs) {
        if (cursor < live.size() && live.get(cursor).completed() && live.get(cursor).waitingFromNs <= fromNs) {
            return live.get(cursor);
        }
        for (Op refused : timedOut.get(cursor)) {
            if (refused.waitingFromNs <= fromNs && untilNs <= waitingUntilNs(refused)) {
                return refused;
            }
        }
        return null;
    }
}
