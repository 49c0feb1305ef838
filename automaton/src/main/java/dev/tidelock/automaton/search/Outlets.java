package dev.tidelock.automaton.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the outputs of each router in longest-waiting order, leaving out those that are plainly blocked, so that a
 * router's width does not show in the cost of a step. The order may be too hopeful, since nobody reports that an end
 * has stopped waiting, and is checked as it is read.
 */
final class Outlets {
    private static final int MAX_WIRES_WALKED = 64;

    /**
     * Some terminals that must be ready for a wire to flow, and some sinks that its item may reach.
     *
     * @param floors for each sink, the age that it has counted with since the wire lost an item
     * @param hasMore whether the walk may have left sinks out, so that {@link OldestSinks} answers for them all
     */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Outlook(int[] required, int[] sinks, long[] floors, boolean hasMore) {}

    private final Circuit circuit;
    private final View view;
    private final Ages ages;
    private final Queues queues;
    private final @Nullable Outlook[] outlooks;
    private final List<@Nullable IntList> wiresByTerminal;
    private final boolean[] indexed;
    private final long[] servedSince;
    private final long[] servedSerial;
    private final IntSet walked;
    private final Reach reach;

    /** By wire, the age that it counts with for the present item, if that is younger than its own. */
    private final long[] deferredSince;

    private final IntList deferred = new IntList();

    /** The last candidate's outputs whose item misses their oldest sink, and reaches another. */
    private final IntSet diverted;

    private final IntConsumer refreshIfListed = this::refreshIfListed;
    private @Nullable OldestSinks oldestSinks;
    private boolean walkWasCutShort;

    Outlets(Circuit circuit, View view, Ages ages) {
        this.circuit = circuit;
        this.view = view;
        this.ages = ages;
        queues = new Queues(circuit.atoms, circuit.wires);
        outlooks = new Outlook[circuit.wires];
        wiresByTerminal = new ArrayList<>(Arrays.asList(new IntList[circuit.terminals]));
        indexed = new boolean[circuit.atoms];
        servedSince = new long[circuit.wires];
        servedSerial = new long[circuit.wires];
        walked = new IntSet(circuit.nodes);
        reach = new Reach(circuit, ages);
        deferredSince = new long[circuit.wires];
        diverted = new IntSet(circuit.wires);
        Arrays.fill(deferredSince, Long.MIN_VALUE);
        Arrays.fill(servedSince, Long.MIN_VALUE);
        Arrays.setAll(servedSerial, wire -> wire - circuit.wires);
    }

    /** The router's longest-waiting output that is not plainly blocked, or none. */
    int first(int router) {
        if (!indexed[router]) {
            index(router);
        }
        int wire = queues.first(router);
        while (wire != Queues.NONE && refresh(wire)) {
            wire = queues.first(router);
        }
        return wire;
    }

    /** Adds the router's outputs that may not be blocked, other than {@code except}, and brings their order up to date. */
    void addOthers(int router, int except, IntList wires) {
        int kept = wires.size();
        for (int i = 0; i < queues.size(router); i++) {
            wires.add(queues.get(router, i));
        }
        for (int i = kept; i < wires.size(); i++) {
            int wire = wires.get(i);
            refresh(wire);
            if (wire != except && queues.queueOf(wire) != Queues.NONE) {
                wires.set(kept++, wire);
            }
        }
        wires.truncate(kept);
    }

    /** The terminals for whose lack outputs of the router are plainly blocked. */
    void forEachBlocker(int router, IntConsumer blocker) {
        for (int wire = circuit.firstOutput[router]; wire < circuit.firstWire[router + 1]; wire++) {
            Arrays.stream(outlook(wire).required())
                    .filter(terminal -> !view.usable(terminal))
                    .limit(1)
                    .forEach(blocker);
        }
    }

    boolean hasSinks(int wire) {
        return outlook(wire).sinks().length > 0 || outlook(wire).hasMore();
    }

    /** Orders outputs of one router. */
    boolean before(int leftWire, int rightWire) {
        return queues.before(leftWire, rightWire);
    }

    /** Takes in a change of an end, and adds the routers that it may have unblocked. */
    void changed(int end, IntSet routers) {
        if (oldestSinks != null) {
            oldestSinks.changed(end, refreshIfListed);
        }
        IntList wires = wiresByTerminal.get(end);
        for (int i = 0; wires != null && i < wires.size(); i++) {
            refresh(wires.get(i));
            routers.add(circuit.atomOf[wires.get(i)]);
        }
    }

    /**
     * A sink that the item misses lends its output no age. Returns whether one of the candidate's outputs has so lost its turn. It has the
     * age of the sinks that are reached until {@link #endDeferrals}. The last router is judged first, since it decides which those are.
     */
    boolean defer(Colouring candidate) {
        diverted.clear();
        for (int change = candidate.changes() - 1; change >= 0; change--) {
            int router = candidate.drawnIn(change);
            if (router == Circuit.NONE || circuit.kind[router] != Kind.ROUTER) {
                continue;
            }
            int wire = candidate.mode[router];
            long since = divertedSince(candidate, wire);
            if (since == Long.MIN_VALUE) {
                continue;
            }
            diverted.add(wire);
            if (since > since(wire)) {
                deferredSince[wire] = since;
                deferred.add(wire);
                refresh(wire);
                if (first(router) != wire) {
                    return true;
                }
            }
        }
        return false;
    }

    void endDeferrals() {
        while (!deferred.isEmpty()) {
            int wire = deferred.removeLast();
            deferredSince[wire] = Long.MIN_VALUE;
            refresh(wire);
        }
    }

    /** The age of the sinks that the output's item reaches, if it has any and may miss an older one. Otherwise the least. */
    long divertedSince(Colouring candidate, int wire) {
        long since = missesSink(candidate, wire) ? reach.since(candidate, wire) : Ages.NEVER;
        return since == Ages.NEVER ? Long.MIN_VALUE : since;
    }

    private boolean missesSink(Colouring candidate, int wire) {
        Outlook outlook = outlook(wire);
        for (int sink : outlook.sinks()) {
            if (candidate.mode[sink] == Colouring.IDLE) {
                return true;
            }
        }
        return outlook.hasMore() && candidate.mode[oldestSinks().behind(circuit.nodeOf[wire])] == Colouring.IDLE;
    }

    /**
     * The sinks that the item reached move on by their own clocks, and the others keep their places. If it reached none, they
     * go to the back, or the output would lose every item for their sake.
     */
    void served(int wire, IntSet usedEnds) {
        Outlook outlook = outlook(wire);
        int[] sinks = outlook.sinks();
        for (int i = 0; i < sinks.length; i++) {
            if (usedEnds.contains(sinks[i])) {
                outlook.floors()[i] = Long.MIN_VALUE;
            } else if (!diverted.contains(wire)) {
                outlook.floors()[i] = ages.latest();
            }
        }
        if (outlook.hasMore() && !diverted.contains(wire)) {
            oldestSinks().served(circuit.nodeOf[wire], usedEnds);
        }
        servedSince[wire] = ages.latest();
        servedSerial[wire] = ages.nextSerial();
        int router = circuit.atomOf[wire];
        if (queues.queueOf(wire) == router) {
            queues.put(router, wire, hasSinks(wire) ? queues.since(wire) : servedSince[wire], servedSerial[wire]);
        }
    }

    /** Since when the sinks behind an output have waited; {@link Ages#NEVER} if it is plainly blocked. */
    long since(int wire) {
        Outlook outlook = outlook(wire);
        for (int terminal : outlook.required()) {
            if (!view.usable(terminal)) {
                return Ages.NEVER;
            }
        }
        int[] sinks = outlook.sinks();
        long since = outlook.hasMore() ? oldestSinks().since(circuit.nodeOf[wire]) : OldestSinks.NOT_WAITING;
        for (int i = 0; i < sinks.length; i++) {
            since = Math.min(since, Math.max(ages.since(sinks[i]), outlook.floors()[i]));
        }
        // What has no clock takes its turn.
        return hasSinks(wire) ? Math.max(since, deferredSince[wire]) : servedSince[wire];
    }

    private OldestSinks oldestSinks() {
        if (oldestSinks == null) {
            oldestSinks = new OldestSinks(circuit, ages);
        }
        return oldestSinks;
    }

    private void refreshIfListed(int wire) {
        if (queues.queueOf(wire) != Queues.NONE && outlook(wire).hasMore()) {
            refresh(wire);
        }
    }

    /** Returns whether the wire's place changed. */
    private boolean refresh(int wire) {
        long since = since(wire);
        if (since == Ages.NEVER) {
            queues.remove(wire);
            return true;
        }
        if (queues.queueOf(wire) != Queues.NONE && queues.since(wire) == since) {
            return false;
        }
        queues.put(circuit.atomOf[wire], wire, since, servedSerial[wire]);
        return true;
    }

    private void index(int router) {
        indexed[router] = true;
        for (int wire = circuit.firstOutput[router]; wire < circuit.firstWire[router + 1]; wire++) {
            follow(outlook(wire).required(), wire);
            follow(outlook(wire).sinks(), wire);
            refresh(wire);
        }
    }

    private void follow(int[] terminals, int wire) {
        for (int terminal : terminals) {
            IntList wires = wiresByTerminal.get(terminal);
            if (wires == null) {
                wires = new IntList();
                wiresByTerminal.set(terminal, wires);
            }
            if (wires.isEmpty() || wires.get(wires.size() - 1) != wire) {
                wires.add(wire);
            }
        }
    }

    private Outlook outlook(int wire) {
        Outlook outlook = outlooks[wire];
        if (outlook == null) {
            int[] required = walk(circuit.nodeOf[wire], true);
            int[] reached = walk(circuit.nodeOf[wire], false);
            boolean hasMore = walkWasCutShort && oldestSinks().since(circuit.nodeOf[wire]) != Ages.NEVER;
            // An item that is only drained serves the writers that it meets.
            int[] sinks = hasMore ? IntList.NONE : reached.length == 0 ? required : reached;
            long[] floors = new long[sinks.length];
            Arrays.fill(floors, Long.MIN_VALUE);
            outlook = new Outlook(required, sinks, floors, hasMore);
            outlooks[wire] = outlook;
        }
        return outlook;
    }

    /** The nearest terminals that must flow with the node, or else the nearest sinks downstream of it. */
    private int[] walk(int start, boolean required) {
        IntList terminals = new IntList();
        walked.clear();
        walked.add(start);
        int budget = MAX_WIRES_WALKED;
        for (int i = 0; i < walked.size() && budget > 0; i++) {
            int[] readers = circuit.readers[walked.get(i)];
            for (int reader = 0; reader < readers.length && budget > 0; reader++, budget--) {
                int wire = readers[reader];
                int atom = circuit.atomOf[wire];
                Kind kind = circuit.kind[atom];
                if (kind == Kind.SINK) {
                    terminals.add(atom);
                } else if (required && kind == Kind.SYNC_DRAIN) {
                    walked.add(circuit.nodeOf[circuit.otherWire(wire)]);
                } else if (!required || kind == Kind.SYNC || kind == Kind.PRIORITY_MERGER) {
                    for (int out = circuit.firstOutput[atom]; out < circuit.firstWire[atom + 1]; out++) {
                        walked.add(circuit.nodeOf[out]);
                    }
                }
            }
            int[] writers = circuit.writers[walked.get(i)];
            if (required && writers.length == 1 && circuit.kind[circuit.atomOf[writers[0]]] == Kind.SOURCE) {
                terminals.add(circuit.atomOf[writers[0]]);
            }
        }
        walkWasCutShort = budget == 0;
        return terminals.toArray();
    }
}
