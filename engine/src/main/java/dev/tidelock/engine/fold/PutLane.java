package dev.tidelock.engine.fold;

import dev.tidelock.automaton.cel.Pipeline;
import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.port.ClientLane;
import dev.tidelock.engine.store.Ring;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The puts of one client that reach a {@link SourceFold}'s wire, numbered without gaps. Any other put is <i>stopped</i>: a filter drops it,
 * or fails on it. That is a step of its own, which fires here as soon as the client's earlier puts are settled. A share that uses a later
 * put takes it along, so a client's puts still go through in a pipeline.
 *
 * <p>The client's {@link Lane#offered} is the first seq that has not been judged, since a withdrawal lowers that.
 */
final class PutLane extends Lane {
    /** Its transformers run ahead of its steps until their results take so much. */
    private static final long MOST_RESULT_BYTES = 4L << 20;

    /** @param item as it reaches the wire */
    private record Put(long seq, Value item) {}

    final ClientLane client;
    final @Nullable Pipeline way;

    /** Kept by the sifter. */
    boolean queued;

    private final SourceFold fold;
    private final Ring<Put> passed;

    /** The causes for puts on which an expression has failed, by seq. */
    private final NavigableMap<Long, String> refusals = new TreeMap<>();

    /** The puts below this seq were held by an earlier leader's rounds, and have not been judged. */
    private long judgedFrom;

    private long resultBytes;

    PutLane(SourceFold fold, int id, ClientLane client, @Nullable Pipeline way) {
        super(fold, id);
        this.fold = fold;
        this.client = client;
        this.way = way;
        this.passed = new Ring<>(client.position());
    }

    @Override
    public long position() {
        return passed.start();
    }

    @Override
    public long limit() {
        return indexOf(seqLimit());
    }

    @Override
    public Value item(long index) {
        return passed.at(index).item;
    }

    @Override
    public boolean hasMore() {
        return hasUnjudged() || client.hasMore();
    }

    boolean hasUnjudged() {
        return client.offered < seqLimit();
    }

    @Override
    public long closingLimit() {
        return indexOf(client.closingLimit());
    }

    /** The stopped puts between them need no partner, so they do not time out. */
    @Override
    public void dismiss(long limit) {
        for (long index = position(); index < Math.min(limit, passed.end()); index = Math.max(index + 1, position())) {
            fireAllStopped();
            // Their steps may have brought the port to a limit, at which it offers no more.
            Put put = passed.get(index);
            if (put != null) {
                client.dismiss(put.seq + 1);
            }
        }
    }

    /** Takes in whatever has changed in the client's lane. */
    void follow() {
        forgetSettled();
        forgetWithdrawn();
        while (way == null && hasUnjudged()) {
            passed.add(new Put(client.offered, unjudged()));
            client.offered++;
        }
        if ((hasUnjudged() && !isAhead()) || isFirstStopped()) {
            fold.sifter.add(this);
        }
        publish();
    }

    /** Whether it has results enough, until a step uses one. */
    boolean isAhead() {
        return resultBytes > 0 && (resultBytes >= MOST_RESULT_BYTES || !fold.region.part.account.hasRoomToWait(false));
    }

    /** The item that is to be judged next, if it {@linkplain #hasUnjudged has one}. */
    Value unjudged() {
        return client.item(client.offered);
    }

    /** Takes the verdict on that item. The last of a batch must be followed by {@link #publish}. */
    void note(Pipeline.Verdict verdict) {
        if (verdict.result() != null) {
            passed.add(new Put(client.offered, verdict.result()));
            countResults(passed.end() - 1, passed.end(), 1);
        }
        if (verdict.refusal() != null) {
            refusals.put(client.offered, verdict.refusal());
        }
        client.offered++;
    }

    void publish() {
        refresh();
        if (client.ageUnreported && isFree() && client.isFree()) {
            client.ageUnreported = false;
            backdateTo(client.since);
        }
        if (isFree() && isClosing()) {
            var _ = fold.region.awaitsVerdict(this);
        }
    }

    boolean isFirstStopped() {
        long seq = client.position();
        return !client.isHeld()
                && seq < Math.min(client.offered, seqLimit())
                && (passed.size() == 0 || passed.at(position()).seq != seq);
    }

    void fireFirst() {
        fold.region.context.count(Counter.FOLDED_DROPS);
        fold.region.fire(List.of(stopped(client.position(), 0)));
    }

    boolean bind(Hold hold, List<Hold> bound) {
        if (indexOf(client.cursor) != hold.index()) {
            return false;
        }
        long seq = passed.at(hold.index()).seq;
        for (long earlier = client.cursor; earlier < seq; earlier++) {
            fold.region.context.count(Counter.HELD_DROPS);
            bound.add(stopped(earlier, hold.step()));
        }
        if (hold.role() != Hold.Role.USE) {
            return bound.add(hold.at(client, seq));
        }
        String refusal = hold.refusal() == null ? null : refusals.getOrDefault(seq, hold.refusal());
        return bound.add(use(seq, hold.step(), hold.stepId(), refusal));
    }

    private void fireAllStopped() {
        while (isFirstStopped()) {
            fireFirst();
        }
    }

    private Hold stopped(long seq, int step) {
        long stepId = fold.region.context.journal.newStepId(false);
        return use(seq, step, stepId, refusals.isEmpty() ? null : refusals.get(seq));
    }

    private Hold use(long seq, int step, long stepId, @Nullable String refusal) {
        return new Hold(client.end, Hold.Role.USE, client, seq, step, stepId, client.item(seq), refusal);
    }

    private long seqLimit() {
        return client.end.isOutOfService() ? client.position() : client.limit();
    }

    private void countResults(long from, long past, int sign) {
        for (long index = from; way != null && way.hasTransformer() && index < past; index++) {
            long moreBytes = (long) sign * item(index).heapBytes();
            resultBytes += moreBytes;
            fold.sifter.countResults(moreBytes);
        }
    }

    private void forgetSettled() {
        long unsettled = indexOf(client.position());
        countResults(passed.start(), unsettled, -1);
        // A put that was used on a ballot may be settled after it has left this lane. Its index is spent in the mirror.
        boolean hasSkipped = way == null && client.offered >= judgedFrom && client.position() > client.offered;
        passed.dropBefore(unsettled + (hasSkipped ? client.position() - client.offered : 0));
        if (!refusals.isEmpty()) {
            refusals.headMap(client.position()).clear();
        }
    }

    /** A put that a round holds keeps its number, whatever its client does. */
    private void forgetWithdrawn() {
        long firstFree = Math.max(client.cursor, client.position());
        if (client.offered < firstFree || judgedFrom > firstFree) {
            judgedFrom = firstFree;
            client.offered = firstFree;
        }
        client.offered = Math.clamp(seqLimit(), firstFree, client.offered);
        long withdrawn = indexOf(client.offered);
        countResults(withdrawn, passed.end(), -1);
        passed.dropFrom(withdrawn);
        offered = Math.min(offered, passed.end());
        if (!refusals.isEmpty()) {
            refusals.tailMap(client.offered).clear();
        }
    }

    /** Of the first put from that seq on that has passed. */
    private long indexOf(long seq) {
        long low = passed.start();
        long high = passed.end();
        if (low == high || passed.at(high - 1).seq < seq) {
            return high;
        }
        while (low < high && passed.at(low).seq < seq) {
            long middle = (++low + high) / 2;
            if (middle < high && passed.at(middle).seq < seq) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
