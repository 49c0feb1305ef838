package dev.tidelock.verify.search;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Guesses which of several concurrent steps came first. A wrong guess costs time, never the answer. */
final class Urgency {
    private static final int SWEEPS = 32;

    private Urgency() {}

    static Comparator<Firing> order(Layout layout, Schedule schedule, Foresight foresight) {
        Comparator<Firing> byAnswer = Comparator.comparingLong(firing -> firing.latestNs);
        if (layout.regions.stream().anyMatch(region -> region.lossy && !region.stateless())) {
            // Where fill is a reason to lose, only the order of the answers is a good guess.
            return byAnswer;
        }
        Comparator<Firing> order = Comparator.comparingInt(Urgency::reluctance);
        if (foresight.hasLanes()) {
            dateItems(layout, schedule);
            order = order.thenComparingLong(Urgency::neededNs);
        }
        return order.thenComparing(byAnswer);
    }

    /** Takes make room, so they come first. An item that nobody took would block those behind it, so it comes last. */
    private static int reluctance(Firing firing) {
        int reluctance = 0;
        for (Op op : firing.ops) {
            if (op.client.puts) {
                reluctance = Math.max(reluctance, op.item().ledger().takes.isEmpty() ? 2 : 1);
            }
        }
        return reluctance;
    }

    /** Items that enter a lane in the order in which they are needed at its end do not hold each other up. */
    private static long neededNs(Firing firing) {
        long neededNs = Long.MAX_VALUE;
        for (Op op : firing.ops) {
            neededNs = op.client.puts ? Math.min(neededNs, op.item().ledger().neededNs) : neededNs;
        }
        return neededNs;
    }

    static long neededNs(Move move) {
        return move.pops().stream()
                .mapToLong(pop -> pop.item().ledger().neededNs)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** An item is needed when it is taken, and before any that follows it at a client, or was put after its answer. */
    private static void dateItems(Layout layout, Schedule schedule) {
        List<List<Op>> sequences = new ArrayList<>();
        List<Op> puts = new ArrayList<>();
        for (int port = 0; port < layout.wiring.portCount(); port++) {
            for (Client client : schedule.clients(port)) {
                List<Op> ops = client.completed.stream()
                        .filter(op -> op.item().ledger().unique())
                        .toList();
                sequences.add(ops.reversed());
                if (client.puts) {
                    puts.addAll(ops);
                } else {
                    ops.stream()
                            .filter(take -> take.step().ops.stream().noneMatch(op -> op.client.puts))
                            .forEach(take -> need(take, take.answeredNs));
                }
            }
        }
        List<Op> lastSentFirst = new ArrayList<>(puts);
        lastSentFirst.sort(Comparator.<Op>comparingLong(put -> put.sentNs).reversed());
        puts.sort(Comparator.<Op>comparingLong(put -> put.answeredNs).reversed());
        boolean changed = true;
        for (int sweep = 0; changed && sweep < SWEEPS; sweep++) {
            changed = followRealTime(puts, lastSentFirst);
            for (List<Op> sequence : sequences) {
                long nextNs = Long.MAX_VALUE;
                for (Op op : sequence) {
                    changed |= need(op, nextNs);
                    nextNs = justBefore(op);
                }
            }
        }
        setTurns(puts);
    }

    private static long justBefore(Op op) {
        long neededNs = op.item().ledger().neededNs;
        return neededNs == Long.MAX_VALUE ? neededNs : neededNs - 1;
    }

    private static void setTurns(List<Op> puts) {
        Map<Integer, Firing> latestByRegion = new HashMap<>();
        puts.stream()
                .map(Op::step)
                .distinct()
                .filter(firing -> neededNs(firing) < Long.MAX_VALUE)
                .sorted(Comparator.comparingLong(Urgency::neededNs))
                .forEach(firing -> firing.previousInTurn = latestByRegion.put(firing.region, firing));
    }

    private static boolean followRealTime(List<Op> lastAnsweredFirst, List<Op> lastSentFirst) {
        boolean changed = false;
        long laterNs = Long.MAX_VALUE;
        int later = 0;
        for (Op put : lastAnsweredFirst) {
            while (later < lastSentFirst.size() && lastSentFirst.get(later).sentNs > put.answeredNs) {
                laterNs = Math.min(laterNs, justBefore(lastSentFirst.get(later++)));
            }
            changed |= need(put, laterNs);
        }
        return changed;
    }

    private static boolean need(Op op, long byNs) {
        Item.Ledger ledger = op.item().ledger();
        boolean sooner = byNs < ledger.neededNs;
        ledger.neededNs = Math.min(ledger.neededNs, byNs);
        return sooner;
    }
}
