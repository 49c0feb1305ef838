package dev.tidelock.verify.search;

import static java.util.Objects.requireNonNull;

import dev.tidelock.model.Primitive;
import dev.tidelock.model.Rule;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.ExpressionFailure;
import dev.tidelock.verify.meaning.RuleScope;
import dev.tidelock.verify.meaning.Wiring;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A step under construction: the wires that have an item so far, in the order in which they got it. */
final class Flow {
    /** By node: the only wire that may write it, or {@link Wiring#NONE}. */
    final int[] requiredWriters;
    /** By port: the operation that it serves, if its wire flows. */
    final Op[] ops;
    /** By channel: the item that a rack gives, if its wire flows. */
    final Move.Stored[] picks;

    /** By channel: the rule that an automaton fires. */
    final @Nullable Rule[] rules;

    private final Wiring wiring;
    private final Store store;
    private final Items items;
    private final @Nullable Item[] carried;
    private final boolean[] written;
    private final int[] trail;
    private int size;

    Flow(Wiring wiring, Store store, Items items) {
        this.wiring = wiring;
        this.store = store;
        this.items = items;
        requiredWriters = new int[wiring.nodeCount()];
        Arrays.fill(requiredWriters, Wiring.NONE);
        ops = new Op[wiring.portCount()];
        rules = new Rule[wiring.channelCount()];
        picks = new Move.Stored[wiring.channelCount()];
        carried = new Item[wiring.wireCount()];
        written = new boolean[wiring.nodeCount()];
        trail = new int[wiring.wireCount()];
    }

    int size() {
        return size;
    }

    int wireAt(int position) {
        return trail[position];
    }

    boolean flows(int wire) {
        return carried[wire] != null;
    }

    boolean nodeFlows(int node) {
        return written[node];
    }

    Item item(int wire) {
        return requireNonNull(carried[wire]);
    }

    /** The operation whose item a put port has written to the node. */
    Op putAt(int node) {
        return ops[
                wiring.wire(Arrays.stream(wiring.writers(node))
                                .filter(this::flows)
                                .findFirst()
                                .orElseThrow())
                        .index()];
    }

    /** Writes an item to the wire's node and so to all its readers, unless the node has another writer. */
    boolean write(int wire, Item item) {
        int node = wiring.node(wire);
        if (written[node] || (requiredWriters[node] != Wiring.NONE && requiredWriters[node] != wire)) {
            return false;
        }
        written[node] = true;
        carry(wire, item);
        for (int reader : wiring.readers(node)) {
            carry(reader, item);
        }
        return true;
    }

    private void carry(int wire, Item item) {
        carried[wire] = item;
        trail[size++] = wire;
    }

    /** Takes back all that was written since {@link #size} was {@code mark}. */
    void truncate(int mark) {
        while (size > mark) {
            int wire = trail[--size];
            carried[wire] = null;
            written[wiring.node(wire)] = false;
        }
    }

    RuleScope scope(int channel) {
        return new RuleScope(
                input -> valueOf(carried[wiring.inputs(channel)[input]]), cell -> valueOf(store.cell(channel, cell)));
    }

    private static @Nullable Value valueOf(@Nullable Item item) {
        return item == null ? null : item.value();
    }

    BitSet wires() {
        BitSet wires = new BitSet();
        for (int position = 0; position < size; position++) {
            wires.set(trail[position]);
        }
        return wires;
    }

    /** The finished step as a move, or null if a guard does not hold. */
    @Nullable
    Move toMove(@Nullable Firing firing, boolean withWires) throws ExpressionFailure {
        List<Move.Served> served = new ArrayList<>();
        List<Move.Stored> pops = new ArrayList<>();
        List<Move.Stored> pushes = new ArrayList<>();
        List<Integer> losses = new ArrayList<>();
        List<Integer> lows = new ArrayList<>();
        BitSet automata = new BitSet(0);
        for (int position = 0; position < size; position++) {
            Wiring.Wire wire = wiring.wire(trail[position]);
            int channel = wire.channel();
            Item item = item(trail[position]);
            if (channel == Wiring.NONE) {
                served.add(new Move.Served(ops[wire.index()], item, ops[wire.index()].client.cursor));
                continue;
            }
            switch (wiring.primitive(channel)) {
                case Primitive.Keyed _ when wiring.turn(wire) > 0 -> pops.add(picks[channel]);
                case Primitive.Fifo _, Primitive.Keyed _
                when wire.writes() ->
                    pops.add(requireNonNull(
                            wiring.portServedBy(wire) == Wiring.NONE
                                    ? store.head(wire)
                                    : store.keyed.head(channel, 0, ops[wiring.portServedBy(wire)].client)));
                case Primitive.Fifo _, Primitive.Keyed _ ->
                    pushes.add(new Move.Stored(channel, wire.index(), item, Long.MIN_VALUE));
                case Primitive.Lossy _ when !flows(wiring.outputs(channel)[0]) -> losses.add(channel);
                case Primitive.PriorityMerger _ when !wire.writes() && wire.index() == 1 -> lows.add(channel);
                case Primitive.Rules _ -> automata.set(channel);
                default -> {}
            }
        }
        pushes.sort(Comparator.comparingInt(Move.Stored::end));
        List<Move.Update> updates = new ArrayList<>();
        for (int channel = automata.nextSetBit(0); channel >= 0; channel = automata.nextSetBit(channel + 1)) {
            Rule rule = requireNonNull(rules[channel]);
            if (!scope(channel).allHold(rule.guards())) {
                return null;
            }
            for (Rule.Assignment update : rule.updates()) {
                Value content = scope(channel).value(update.term());
                Item before = store.cell(channel, update.target());
                updates.add(
                        new Move.Update(channel, update.target(), before, content == null ? null : items.of(content)));
            }
        }
        return new Move(
                wiring.region(wiring.node(trail[0])),
                firing,
                withWires ? wires() : Move.NO_WIRES,
                List.copyOf(served),
                List.copyOf(pops),
                List.copyOf(pushes),
                List.copyOf(updates),
                List.copyOf(losses),
                List.copyOf(lows),
                null);
    }
}
