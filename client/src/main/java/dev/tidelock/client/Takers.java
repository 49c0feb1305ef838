package dev.tidelock.client;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Matches a reader's callers with its takes. Guarded by the session's lock.
 *
 * <p>An item goes to the caller that has waited longest, whoever started its take. So a take outlives a caller that
 * stops waiting, and the next caller starts none. So does a refusal that takes an item's place. Any other word goes only to the caller that started the take.
 * The callers of one bulk take are alike, so they are only counted, and an item costs no entry here.
 */
final class Takers implements Answers.Listener {
    private final Window window;
    private final News news;
    private final Set<Call> waiting = new LinkedHashSet<>();
    /** Those of the waiting that have callers with no take of their own. */
    private final Set<Call> relying = new LinkedHashSet<>();
    /** Callers that were given an item and may still give it back, in order. No later caller has heard one. */
    private final Set<Call> promised = new LinkedHashSet<>();
    /** Items that came while nobody waited, and refusals that take the place of one. */
    private final NavigableMap<Long, Outcome> unclaimed = new TreeMap<>();

    private int callers;
    /** The takes that have had no last word. */
    private int unanswered;
    /** The items that have come, and have not been acknowledged. */
    private int unacknowledged;

    private long ownFromSeq;
    /** Whether an earlier session's refusal has come. Thousands may follow, so the rest is asked for in bulk. */
    private boolean skipping;

    Takers(Window window, News news) {
        this.window = window;
        this.news = news;
    }

    /** A take below {@code seq} is an earlier session's, whose refusal says nothing to this one's callers. */
    void ownFrom(long seq) {
        ownFromSeq = seq;
    }

    int waiting() {
        return callers;
    }

    /** How many callers can be served without a new take. */
    int spare() {
        return Math.max(0, unclaimed.size() + unanswered - callers);
    }

    /** Whether the word is an item, or takes the place of one. Some caller must then hear it. */
    static boolean standsForItem(@Nullable Object word) {
        return word instanceof Outcome.Completed || (word instanceof Outcome.Refused refused && refused.passedAnItem());
    }

    boolean holdsItems() {
        return !unclaimed.isEmpty();
    }

    int unacknowledged() {
        return unacknowledged;
    }

    void acknowledged() {
        unacknowledged--;
    }

    boolean isUnclaimed(long seq) {
        return unclaimed.containsKey(seq);
    }

    /** The take that the next caller will wait for. */
    long nextSeq() {
        if (!unclaimed.isEmpty()) {
            return unclaimed.firstKey();
        }
        long seq = window.next();
        for (int left = spare(); left > 0; ) {
            left -= window.slot(--seq).awaited ? 1 : 0;
        }
        return seq;
    }

    /** Adds so many callers, which share the call. */
    void add(Call call, int count) {
        giveUnclaimed(call, count);
        startTakes();
    }

    /** The same once the session has failed. Those that find no item hear the error. */
    void addAfter(TidelockException error, Call call, int count) {
        giveUnclaimed(call, count);
        fail(call, error);
    }

    private void giveUnclaimed(Call call, int count) {
        call.waiting = count;
        callers += count;
        waiting.add(call);
        relying.add(call);
        while (call.waiting > 0 && !unclaimed.isEmpty()) {
            tell(call, unclaimed.pollFirstEntry().getValue());
        }
    }

    /** Ends one caller's wait. Returns false if it has its last word already, or is about to hear it. */
    boolean abandon(Call call) {
        if (call.waiting == 0) {
            return false;
        }
        callers--;
        if (--call.waiting == 0) {
            waiting.remove(call);
        }
        noteRelying(call);
        return true;
    }

    private void noteRelying(Call call) {
        call.relyingInDoubt = Math.min(call.relyingInDoubt, call.relying());
        if (call.relying() > 0) {
            relying.add(call);
        } else if (!relying.isEmpty()) {
            relying.remove(call);
        }
    }

    /**
     * Also takes back an item that is on its way to the caller, who must then not hear it. Later items move up. Returns
     * false if a later caller has heard its item, after which this one would come out of order.
     */
    boolean revoke(Call call) {
        if (abandon(call)) {
            return true;
        }
        if (!(call.word instanceof Outcome.Completed item)) {
            return !standsForItem(call.word);
        }
        if (!promised.remove(call)) {
            return false;
        }
        Outcome.Completed spare = item;
        for (Call later : promised) {
            if (later.word instanceof Outcome.Completed newer && newer.seq() > spare.seq()) {
                later.word = spare;
                spare = newer;
            }
        }
        handOver(spare);
        return true;
    }

    /** Returns or throws a caller's last word. An item is an earlier one than it was told if another was revoked since. */
    Outcome claim(Call call) {
        for (Iterator<Call> earliest = promised.iterator(); promised.contains(call); earliest.remove()) {
            earliest.next();
        }
        if (call.word instanceof News.Failure failure) {
            throw failure.error();
        }
        return (Outcome) Objects.requireNonNull(call.word);
    }

    /** Call whenever the window may have gained room. */
    void startTakes() {
        while (unanswered < callers) {
            Call call = relying.iterator().next();
            if (call.cancelled) {
                tell(call, Session.CANCELLED);
            } else if (window.room() > 0) {
                start(call);
                while (skipping && window.next() < ownFromSeq && window.room() > 0) {
                    start(new Call(call.callback, null, false));
                }
            } else {
                return;
            }
        }
    }

    private void start(Call call) {
        unanswered++;
        call.unanswered++;
        window.add(null, call);
        if (call.relyingInDoubt > 0) {
            call.relyingInDoubt--;
            window.slot(window.next() - 1).toldUnknown = true;
        }
        if (call.relying() == 0) {
            relying.remove(call);
        }
    }

    void cancel() {
        for (Call call : List.copyOf(waiting)) {
            call.cancelled = true;
            while (call.relying() > 0) {
                tell(call, Session.CANCELLED);
            }
        }
    }

    /** Ends the waits that no take of their own will end. Returns whether any timeout is left. */
    boolean expire(long nowNanos, String port) {
        List<Call> timed = relying.stream()
                .filter(call -> call.isTimed() && call.relyingInDoubt < call.relying())
                .toList();
        if (timed.isEmpty()) {
            return false;
        }
        long oldest = oldestUnanswered();
        // A kept outcome is on its way, and is awaited like a verdict.
        long dueNanos = unanswered > 0 && oldest < ownFromSeq ? nowNanos - Answers.GRACE_NANOS : nowNanos;
        for (Call call : timed) {
            while (call.isOverdue(dueNanos) && call.relyingInDoubt < call.relying()) {
                if (unanswered < callers) {
                    tell(call, new News.Failure(window.next(), Session.noRoom(port)));
                } else {
                    call.relyingInDoubt++;
                    tellUnknown(call, new Outcome.Unknown(oldest, "an earlier take is still waiting"));
                }
            }
        }
        return true;
    }

    private long oldestUnanswered() {
        long seq = window.first();
        while (seq < window.next() && !window.slot(seq).awaited) {
            seq++;
        }
        return seq;
    }

    /** Call after every take has had its last word. */
    void failAll(TidelockException error) {
        while (!waiting.isEmpty()) {
            fail(waiting.iterator().next(), error);
        }
    }

    private void fail(Call call, TidelockException error) {
        while (call.waiting > 0) {
            tell(call, new News.Failure(window.next(), error));
        }
    }

    @Override
    public void onUnknown(Call starter, Outcome.Unknown unknown) {
        if (starter.waiting > 0) {
            tellUnknown(starter, unknown);
        }
    }

    @Override
    public void onLastWord(long seq, Call starter, Object word) {
        // If some of its callers had items from other takes, its oldest takes have nobody left.
        boolean awaited = starter.waiting >= starter.unanswered;
        int relyingBefore = starter.relying();
        unanswered--;
        starter.unanswered--;
        if (word instanceof Outcome.Completed item) {
            unacknowledged++;
            handOver(item);
        } else if (standsForItem(word)) {
            handOver((Outcome) word);
        } else if (word instanceof Outcome.Refused && seq < ownFromSeq) {
            skipping = true;
        } else if (awaited) {
            tell(starter, word);
        }
        if (starter.relying() > relyingBefore && window.slot(seq).toldUnknown) {
            starter.relyingInDoubt++;
        }
        noteRelying(starter);
    }

    private void handOver(Outcome item) {
        if (waiting.isEmpty()) {
            unclaimed.put(item.seq(), item);
        } else {
            tell(waiting.iterator().next(), item);
        }
    }

    private void tellUnknown(Call call, Outcome.Unknown unknown) {
        if (call.hearsOnce) {
            tell(call, unknown);
        } else {
            news.add(call.callback, unknown);
        }
    }

    private void tell(Call call, Object word) {
        abandon(call);
        call.word = call.claimsLater ? news.located(word) : null;
        if (call.claimsLater && word instanceof Outcome.Completed) {
            promised.add(call);
        } else if (word instanceof Outcome.Completed && !promised.isEmpty()) {
            promised.clear();
        }
        news.add(call.callback, word);
    }
}
