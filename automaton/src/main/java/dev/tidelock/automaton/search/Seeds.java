package dev.tidelock.automaton.search;

import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The origins from which a step is worth seeking, longest-waiting first. One that fails sleeps until something that its
 * search read has changed.
 *
 * <p>Those that one shut gate (an end that is not ready, a blocked router, a priority) stops queue behind it, and only their
 * first competes while it is open. So one take wakes one of a thousand writers.
 */
final class Seeds {
    private final Ages ages;
    private final IntPredicate open;
    // Queue g holds the seeds behind gate g, and queue `main` the others and the open gates. Gate g is entry main + g.
    private final Queues queues;
    private final int main;
    // For each end or router, pairs of a sleeping seed and its epoch. A pair from an earlier epoch is void.
    private final @Nullable IntList[] watchers;
    private final int[] epoch;

    Seeds(Circuit circuit, Ages ages, IntPredicate open) {
        this.ages = ages;
        this.open = open;
        main = circuit.atoms;
        queues = new Queues(main + 1, 2 * main);
        watchers = new IntList[main];
        epoch = new int[main];
    }

    /** Makes an origin compete, if it is ready. */
    void add(int seed) {
        epoch[seed]++;
        int gate = queues.queueOf(seed);
        long since = ages.since(seed);
        if (since == Ages.NEVER) {
            queues.remove(seed);
        } else {
            queues.put(main, seed, since, ages.serial(seed));
        }
        if (gate != Queues.NONE && gate != main && queues.queueOf(main + gate) == main) {
            enter(gate);
        }
    }

    /** Wakes what sleeps on an end or router. */
    void changed(int atom) {
        IntList pairs = watchers[atom];
        while (pairs != null && !pairs.isEmpty()) {
            int seedEpoch = pairs.removeLast();
            int seed = pairs.removeLast();
            if (epoch[seed] == seedEpoch) {
                add(seed);
            }
        }
        if (queues.size(atom) > 0) {
            enter(atom);
        }
    }

    /** Removes and returns the seed that is next, or none. */
    int poll() {
        for (int entry = queues.first(main); entry != Queues.NONE; entry = queues.first(main)) {
            if (entry >= main && !open.test(entry - main)) {
                queues.remove(entry);
                continue;
            }
            int seed = entry < main ? entry : queues.first(entry - main);
            if (ages.since(seed) != queues.since(seed)) {
                add(seed);
                continue;
            }
            queues.remove(seed);
            if (entry >= main) {
                enter(entry - main);
            }
            return seed;
        }
        return Circuit.NONE;
    }

    /** No seed that competes has waited longer than since then. */
    long firstSince() {
        int entry = queues.first(main);
        return entry == Queues.NONE ? Ages.NEVER : queues.since(entry);
    }

    /** Puts a seed to sleep after a search that failed on these ends and routers. Its own change wakes it anyway. */
    void park(int seed, IntSet reads) {
        if (reads.size() == (reads.contains(seed) ? 2 : 1)) {
            int gate = reads.get(reads.get(0) == seed ? 1 : 0);
            if (!open.test(gate)) {
                queue(seed, gate);
                return;
            }
        }
        for (int i = 0; i < reads.size(); i++) {
            watch(reads.get(i), seed);
        }
    }

    /** Puts a seed that has just been polled behind a gate. */
    void queue(int seed, int gate) {
        queues.put(gate, seed, queues.since(seed), ages.serial(seed));
    }

    int behind(int gate) {
        return queues.size(gate);
    }

    /** Makes all the seeds behind a gate compete, whether or not it is open. */
    void release(int gate) {
        while (behind(gate) > 0) {
            add(queues.first(gate));
        }
    }

    /** Lets the first seed behind the gate compete. */
    private void enter(int gate) {
        int first = queues.first(gate);
        if (first == Queues.NONE) {
            queues.remove(main + gate);
        } else {
            queues.put(main, main + gate, queues.since(first), queues.serial(first));
        }
    }

    private void watch(int atom, int seed) {
        IntList pairs = watchers[atom];
        if (pairs == null) {
            pairs = new IntList();
            watchers[atom] = pairs;
        }
        if (Integer.bitCount(pairs.size()) == 1) {
            dropVoid(pairs);
        }
        pairs.add(seed);
        pairs.add(epoch[seed]);
    }

    private void dropVoid(IntList pairs) {
        int kept = 0;
        for (int i = 0; i < pairs.size(); i += 2) {
            if (epoch[pairs.get(i)] == pairs.get(i + 1)) {
                pairs.set(kept++, pairs.get(i));
                pairs.set(kept++, pairs.get(i + 1));
            }
        }
        pairs.truncate(kept);
    }
}
