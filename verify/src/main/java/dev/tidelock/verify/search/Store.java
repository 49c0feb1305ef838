package dev.tidelock.verify.search;

import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Values;
import dev.tidelock.verify.meaning.Wiring;
import java.math.BigInteger;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The buffers and cells of a connector during a search. Every change can be undone, and a hash is kept up to date. */
final class Store {
    private static final long BASE = 0x9e3779b97f4a7c15L;
    private static final long INVERSE =
            BigInteger.valueOf(BASE).modInverse(BigInteger.ONE.shiftLeft(64)).longValue();

    /** Its hash is a polynomial in {@code BASE}, so that it can be changed at both ends in constant time. */
    private static final class Queue {
        final ArrayDeque<Item> items = new ArrayDeque<>(2);
        long polynomial;
        long nextPower = 1;
    }

    private final Wiring wiring;
    private final Queue[] queues;
    private final @Nullable Item[][] cells;
    private long hash;

    Store(Wiring wiring, Items items) {
        this.wiring = wiring;
        queues = new Queue[wiring.channelCount()];
        cells = new Item[wiring.channelCount()][];
        for (int channel = 0; channel < queues.length; channel++) {
            if (wiring.primitive(channel) instanceof Primitive.Fifo fifo) {
                queues[channel] = new Queue();
                for (Value token : fifo.initial()) {
                    items.of(token).ledger().initial = true;
                    add(new Move.Stored(channel, items.of(token)), false);
                }
            } else if (wiring.primitive(channel) instanceof Primitive.Rules automaton) {
                cells[channel] = new Item[automaton.cells().size()];
                for (int cell = 0; cell < cells[channel].length; cell++) {
                    Value first = automaton.cells().get(cell).initial();
                    set(channel, cell, first == null ? null : items.of(first));
                }
            }
        }
    }

    long hash() {
        return hash;
    }

    @Nullable
    Item head(int buffer) {
        return queues[buffer].items.peekFirst();
    }

    boolean hasRoom(int buffer) {
        return queues[buffer].items.size() < wiring.capacity(buffer);
    }

    int cellCount(int channel) {
        return cells[channel].length;
    }

    @Nullable
    Item cell(int channel, int cell) {
        return cells[channel][cell];
    }

    void apply(Move move) {
        move.pops().forEach(pop -> remove(pop.buffer(), true));
        move.pushes().forEach(push -> add(push, false));
        move.updates().forEach(update -> set(update.channel(), update.cell(), update.after()));
    }

    void undo(Move move) {
        move.updates().forEach(update -> set(update.channel(), update.cell(), update.before()));
        move.pushes().forEach(push -> remove(push.buffer(), false));
        move.pops().forEach(pop -> add(pop, true));
    }

    private void add(Move.Stored stored, boolean atHead) {
        Queue queue = queues[stored.buffer()];
        long term = hashOf(stored.item());
        if (atHead) {
            queue.items.addFirst(stored.item());
        } else {
            queue.items.addLast(stored.item());
        }
        rehash(stored.buffer(), atHead ? queue.polynomial * BASE + term : queue.polynomial + term * queue.nextPower);
        queue.nextPower *= BASE;
        stored.item().ledger().outstanding++;
    }

    private void remove(int buffer, boolean atHead) {
        Queue queue = queues[buffer];
        Item item = atHead ? queue.items.removeFirst() : queue.items.removeLast();
        long term = hashOf(item);
        queue.nextPower *= INVERSE;
        rehash(buffer, atHead ? (queue.polynomial - term) * INVERSE : queue.polynomial - term * queue.nextPower);
        item.ledger().outstanding--;
    }

    private void rehash(int buffer, long polynomial) {
        hash += Values.mix(buffer, polynomial) - Values.mix(buffer, queues[buffer].polynomial);
        queues[buffer].polynomial = polynomial;
    }

    private void set(int channel, int cell, @Nullable Item content) {
        long place = Values.mix(channel, cell);
        hash += Values.mix(place, hashOf(content)) - Values.mix(place, hashOf(cells[channel][cell]));
        count(cells[channel][cell], -1);
        count(content, 1);
        cells[channel][cell] = content;
    }

    private static void count(@Nullable Item item, int copies) {
        if (item != null) {
            item.ledger().outstanding += copies;
        }
    }

    private static long hashOf(@Nullable Item item) {
        return item == null ? 0 : item.value().fingerprint();
    }
}
