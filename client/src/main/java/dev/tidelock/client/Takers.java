package dev.tidelock.client;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Matches a reader's callers with its takes. Guarded by the session's lock.
 *
 * <p>An item goes to the caller that has waited longest, whoever started its take. So a take outlives a caller that
 * stops waiting, and the next caller starts none. Any other word goes only to the caller that started the take.
 */
final class Takers implements Answers.Listener {
    private final Window window;
    private final News news;
    private final Set<Call> waiting = new LinkedHashSet<>();
    /** Those of the waiting that have no take of their own. */
    private final Set<Call> relying = new LinkedHashSet<>();
    /** The takes that have had no last word, each with the call that started it. */
    private final Map<Long, Call> takes = new LinkedHashMap<>();
    /** Callers that were given an item and may still give it back, in order. No later caller has heard one. */
    private final Set<Call> promised = new LinkedHashSet<>();
    /** Items that came while nobody waited. */
    private final NavigableMap<Long, Outcome.Completed> unclaimed = new TreeMap<>();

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
        return waiting.size();
    }

    /** How many callers can be served without a new take. */
    int spare() {
        return Math.max(0, unclaimed.size() + takes.size() - waiting.size());
    }

    boolean isUnclaimed(long seq) {
        return unclaimed.containsKey(seq);
    }

    /** The take that the next caller will wait for. */
    long nextSeq() {
        if (spare() == 0) {
            return window.next();
        }
        return Stream.concat(unclaimed.keySet().stream(), takes.keySet().stream())
                .skip(waiting.size())
                .findFirst()
                .orElse(window.next());
    }

    void add(Call call) {
        if (unclaimed.isEmpty()) {
            waiting.add(call);
            relying.add(call);
            startTakes();
        } else {
            tell(call, unclaimed.pollFirstEntry().getValue());
        }
    }

    /** Returns false if the caller has its last word already, or is about to hear it. */
    boolean abandon(Call call) {
        relying.remove(call);
        return waiting.remove(call);
    }

    /**
     * Also takes back an item that is on its way to the caller, who must then not hear it. Later items move up. Returns
     * false if a later caller has heard its item, after which this one would come out of order.
     */
    boolean revoke(Call call) {
        if (abandon(call) || !(call.word instanceof Outcome.Completed item)) {
            return true;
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
        while (takes.size() < waiting.size()) {
            Call call = relying.iterator().next();
            if (call.cancelled) {
                tell(call, Session.CANCELLED);
            } else if (window.room() > 0) {
                relying.remove(call);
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
        takes.put(window.next(), call);
        window.add(null, call);
    }

    void cancel() {
        waiting.forEach(call -> call.cancelled = true);
        List.copyOf(relying).forEach(call -> tell(call, Session.CANCELLED));
    }

    /** Ends the waits that no take of their own will end. Returns whether any timeout is left. */
    boolean expire(long nowNanos, String port) {
        List<Call> timed = relying.stream()
                .filter(call -> call.isTimed() && !call.toldUnknown)
                .toList();
        // A kept outcome is on its way, and is awaited like a verdict.
        boolean catchingUp = !takes.isEmpty() && takes.keySet().iterator().next() < ownFromSeq;
        long dueNanos = catchingUp ? nowNanos - Answers.GRACE_NANOS : nowNanos;
        for (Call call : timed) {
            if (call.isOverdue(dueNanos) && takes.size() < waiting.size()) {
                tell(call, new News.Failure(window.next(), Session.noRoom(port)));
            } else if (call.isOverdue(dueNanos)) {
                long seq = takes.keySet().iterator().next();
                tellUnknown(call, new Outcome.Unknown(seq, "an earlier take is still waiting"));
            }
        }
        return !timed.isEmpty();
    }

    /** Call after every take has had its last word. */
    void failAll(TidelockException error) {
        for (Call call : List.copyOf(waiting)) {
            tell(call, new News.Failure(window.next(), error));
        }
    }

    @Override
    public void onUnknown(Call starter, Outcome.Unknown unknown) {
        if (waiting.contains(starter)) {
            tellUnknown(starter, unknown);
        }
    }

    @Override
    public void onLastWord(long seq, Call starter, Object word) {
        takes.remove(seq);
        if (word instanceof Outcome.Completed item) {
            handOver(item);
        } else if (word instanceof Outcome.Refused && seq < ownFromSeq) {
            skipping = true;
        } else if (waiting.contains(starter)) {
            tell(starter, word);
        }
        if (waiting.contains(starter)) {
            relying.add(starter);
        }
    }

    private void handOver(Outcome.Completed item) {
        if (waiting.isEmpty()) {
            unclaimed.put(item.seq(), item);
        } else {
            tell(waiting.iterator().next(), item);
        }
    }

    private void tellUnknown(Call call, Outcome.Unknown unknown) {
        if (call.hearsOnce) {
            tell(call, unknown);
        } else if (!call.toldUnknown) {
            call.toldUnknown = true;
            news.add(call.callback, unknown);
        }
    }

    private void tell(Call call, Object word) {
        abandon(call);
        call.word = word;
        if (call.claimsLater && word instanceof Outcome.Completed) {
            promised.add(call);
        } else if (word instanceof Outcome.Completed && !promised.isEmpty()) {
            promised.clear();
        }
        news.add(call.callback, word);
    }
}
