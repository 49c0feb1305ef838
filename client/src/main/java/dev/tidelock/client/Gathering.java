package dev.tidelock.client;

import dev.tidelock.client.TidelockException.Code;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Serves a reader's callers from several partitions. Any thread may call, under this object's lock, and callbacks run on the loop.
 *
 * <p>A take belongs to one partition. A reader that takes ahead has one at each for every caller, and keeps the surplus for its next
 * callers or its name's next session. Any other has no more takes than callers, which {@link Rounds} moves about. Either way a caller is
 * refused for its timeout only when every partition has had nothing to give since then.
 *
 * <p>Before a {@code lossy} or a priority, a step passes over a reader that is not there. So at such a port the takes must <i>stand</i>:
 * they wait at every partition, with no timeout. A reader that has nowhere to keep the surplus is rejected.
 */
final class Gathering {
    static final Outcome.Refused TIMEOUT = new Outcome.Refused(0, "timeout");

    private final String port;
    private final EventLoop loop;
    private final List<Source> sources;
    private final SessionOptions options;
    private final Rounds rounds;

    private final long startNanos = System.nanoTime();
    private final News news = new News(News.AS_TOLD);
    private final Set<Call> waiting = new LinkedHashSet<>();
    /** Those of the waiting that get no new take, with what each hears unless one that is out brings an item. */
    private final Map<Call, Object> ending = new HashMap<>();

    /** Those of the waiting that have heard that their outcome is unknown. */
    private final Set<Call> inDoubt = new HashSet<>();

    /** Items that have come for no caller, and refusals that take the place of one. */
    private final Queue<Outcome> ahead = new ArrayDeque<>();

    private @Nullable Callback surplus;
    private News.@Nullable Failure failure;
    private boolean closed;
    private int callers;
    private long lastCallerLeftAt;
    private boolean advanceIsDue;
    private boolean timerIsSet;

    Gathering(Partitions partitions) {
        port = partitions.port;
        loop = partitions.servers.loop().executor();
        sources = partitions.all.stream()
                .map(partition -> new Source(partition.index, this::onWord))
                .toList();
        options = partitions.options;
        rounds = new Rounds(sources);
        for (Source source : sources) {
            partitions.get(source.index).whenOpen(session -> opened(source, session), error -> fail(0, error));
        }
        var unused = partitions.closing().thenRun(this::close);
    }

    /** See {@link PortReader#onSurplus}. */
    synchronized void onSurplus(Callback callback) {
        surplus = callback;
    }

    /** Each partition may have only so many takes at a time. Call {@link #placeTakes} when that grows. */
    synchronized void limitTakes(IntUnaryOperator byPartition) {
        sources.forEach(source -> source.limit = () -> byPartition.applyAsInt(source.index));
    }

    /** After a failure, it gives the items that it has, and those of the takes that are still out. */
    synchronized void take(Call call, int count) {
        if (failure != null && (closed || failure.error().disownsItems() || ahead.size() + liveTakes(now()) == 0)) {
            throw failure.error().at(failure.error().partition());
        }
        if (call.hearsOnce && !ahead.isEmpty()) {
            // A future that nobody has yet has no need of the loop.
            call.callback.onOutcome(ahead.remove());
            return;
        }
        call.waiting = count;
        callers += count;
        waiting.add(call);
        if (failure != null) {
            ending.put(call, failure);
        }
        handOut();
        advanceSoon();
    }

    private void handOut() {
        while (!ahead.isEmpty()) {
            if (surplus != null && waiting.size() == ending.size()) {
                news.add(surplus, ahead.remove());
            } else if (waiting.isEmpty()) {
                return;
            } else {
                tell(waiting.iterator().next(), ahead.remove());
            }
        }
    }

    /** Ends one caller's wait. Returns false if it has its last word already, or is about to hear it. */
    synchronized boolean abandon(Call call) {
        if (call.waiting == 0) {
            return false;
        }
        if (--callers == 0 && surplus != null) {
            lastCallerLeftAt = now();
        }
        if (--call.waiting == 0) {
            waiting.remove(call);
            ending.remove(call);
            inDoubt.remove(call);
        }
        return true;
    }

    synchronized int callers() {
        return callers;
    }

    synchronized void cancel() {
        endAll(Session.CANCELLED);
    }

    /** A partition may have gained room. */
    synchronized void acknowledged() {
        if (callers > 0) {
            advanceSoon();
        }
    }

    /** Starts the takes that callers are waiting for, without delay. */
    synchronized void placeTakes() {
        try {
            place(now());
        } catch (TidelockException e) {
            fail(0, e);
        }
    }

    private synchronized void close() {
        closed = true;
        if (failure == null) {
            failure = new News.Failure(0, new TidelockException(Code.CLOSED, "the session on " + port + " is closed"));
        }
        cancel();
    }

    private synchronized void opened(Source source, Session session) {
        source.session = session;
        var unused = session.ended().thenAcceptAsync(error -> fail(0, error.at(source.index)), loop);
        placeTakes();
        advanceSoon();
    }

    private synchronized void fail(long seq, TidelockException error) {
        if (failure == null) {
            failure = new News.Failure(seq, error);
            endAll(failure);
        }
    }

    private void endAll(Object word) {
        waiting.forEach(call -> ending.putIfAbsent(call, word));
        long now = now();
        sources.forEach(source -> source.cancel(now));
        advanceSoon();
    }

    private void onWord(Source source, Source.Grant grant, Object word) {
        synchronized (this) {
            boolean expected = source.heard(grant, word, now());
            if (word instanceof News.Failure ended) {
                fail(ended.seq(), ended.error());
            } else if (Takers.standsForItem(word)) {
                ahead.add((Outcome) word);
            } else if (!expected && !waiting.isEmpty()) {
                tell(waiting.iterator().next(), word);
            }
            handOut();
            advanceSoon();
        }
        news.deliver();
    }

    private void advanceSoon() {
        if (!advanceIsDue) {
            advanceIsDue = true;
            loop.execute(this::advance);
        }
    }

    private void advance() {
        synchronized (this) {
            advanceIsDue = false;
            long now = now();
            handOut();
            List<Call> calls = List.copyOf(waiting);
            calls.forEach(call -> judge(call, now));
            calls.forEach(call -> release(call, now));
            placeTakes();
            boolean isDue = callers == 0
                    ? withdrawUnwanted(now)
                    : !ending.isEmpty() || goesRound() || calls.stream().anyMatch(Call::isTimed);
            if (!timerIsSet && isDue) {
                timerIsSet = true;
                var unused = loop.schedule(this::onTimer, Loop.TICK_MILLIS, TimeUnit.MILLISECONDS);
            }
        }
        news.deliver();
    }

    private synchronized void onTimer() {
        timerIsSet = false;
        advanceSoon();
    }

    private boolean mustStand() {
        return sources.stream().anyMatch(Source::savesRequests);
    }

    private boolean goesRound() {
        return !options.takesAhead() && !mustStand();
    }

    /** A busy worker's standing takes would get jobs that an idle one could do. Returns whether any are left. */
    private boolean withdrawUnwanted(long now) {
        if (surplus != null && now - lastCallerLeftAt >= Rounds.ROUND_NANOS) {
            sources.forEach(source -> source.cancel(now));
            return false;
        }
        return surplus != null && sources.stream().anyMatch(source -> source.waitsPast(now));
    }

    /** Ends a wait whose time is up, once no partition that answers has anything more to say. */
    private void judge(Call call, long now) {
        long deadline = deadline(call);
        if (now < deadline || ending.containsKey(call)) {
            return;
        }
        sources.forEach(source -> source.judgeBySilence(now));
        List<Source> unasked =
                sources.stream().filter(source -> source.emptyAt < deadline).toList();
        if (unasked.isEmpty()) {
            ending.put(call, TIMEOUT);
        } else if (now >= deadline + Answers.GRACE_NANOS
                && unasked.stream().allMatch(source -> source.isStuck(now))
                && inDoubt.add(call)) {
            // At a log, the others may only be waiting for one that has not opened.
            Source stuck = unasked.stream()
                    .filter(source -> source.session == null)
                    .findFirst()
                    .orElse(unasked.get(0));
            boolean full = stuck.session != null && stuck.takes == 0;
            String why = full ? " has too many unacknowledged items" : " has not answered";
            Outcome unknown = new Outcome.Unknown(0, "partition " + stuck.index + why, stuck.index);
            if (call.hearsOnce) {
                tell(call, unknown);
            } else {
                // Its last word waits for that partition's.
                news.add(call.callback, unknown);
            }
        }
    }

    /** A caller stays while a take could bring an item that nobody else would want, or one that has beaten its cancel or error. */
    private void release(Call call, long now) {
        Object word = ending.get(call);
        if (word == null) {
            return;
        }
        int takes;
        boolean othersWait = waiting.size() > ending.size();
        if (options.takesAhead() ? othersWait || word.equals(TIMEOUT) : othersWait && mustStand()) {
            takes = 0;
        } else if (call.hearsOnce || surplus != null || options.takesAhead()) {
            takes = liveTakes(now);
        } else {
            takes = sources.stream().mapToInt(source -> source.takes).sum();
        }
        while (call.waiting > 0 && callers > takes) {
            tell(call, word);
        }
        if (call.waiting > 0 && !othersWait) {
            // It stays for takes that nobody wants, and a standing one would never end.
            sources.stream().filter(source -> source.waitsPast(now)).forEach(source -> source.cancel(now));
        }
    }

    private void place(long now) {
        int wanting = 0;
        int patient = 0;
        long overdue = -1;
        long next = Source.NEVER;
        for (Call call : waiting) {
            if (!ending.containsKey(call)) {
                wanting += call.waiting;
                long deadline = deadline(call);
                patient += deadline > now ? call.waiting : 0;
                overdue = deadline <= now ? Math.max(overdue, deadline) : overdue;
                next = deadline > now ? Math.min(next, deadline) : next;
            }
        }
        if (wanting == 0) {
            return;
        }
        boolean stands = mustStand();
        if (!stands && !options.takesAhead()) {
            int spare = wanting - liveTakes(now);
            if (spare > 0) {
                rounds.place(wanting, spare, now, overdue, next);
            }
        } else if (!options.takesAhead() && options.forgetOnClose() && surplus == null) {
            reject();
        } else if (stands && patient > 0) {
            placeAtEach(wanting, now, -1, Source.NEVER);
        } else {
            placeAtEach(wanting, now, overdue, next);
        }
    }

    private void placeAtEach(int wanting, long now, long overdue, long endsAt) {
        for (Source source : sources) {
            boolean verdictIsDue = source.emptyAt < overdue;
            if (verdictIsDue && source.waitsPast(now)) {
                // They were started for a more patient caller.
                source.cancel(now);
            }
            int count = wanting > source.takes ? Math.min(wanting - source.takes, source.room(now)) : 0;
            if (count > 0) {
                source.take(count, now, verdictIsDue ? now : endsAt);
            }
        }
    }

    private void reject() {
        String why =
                "a lossy or a priority at " + port + " passes over a reader that does not wait at all its partitions."
                        + " That may bring more items than were asked for, so give the reader a name, or have it take all that comes";
        endAll(new News.Failure(0, new TidelockException(Code.BAD_REQUEST, why)));
    }

    private int liveTakes(long now) {
        return sources.stream()
                .mapToInt(source -> source.isSilent(now) ? 0 : source.takes)
                .sum();
    }

    private void tell(Call call, Object word) {
        abandon(call);
        news.add(call.callback, word);
    }

    private long deadline(Call call) {
        return call.isTimed() ? call.startNanos - startNanos + Math.min(call.timeoutNanos, Source.NEVER) : Source.NEVER;
    }

    private long now() {
        return System.nanoTime() - startNanos;
    }
}
