package dev.tidelock.verify.search;

import com.google.common.math.LongMath;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.CellFailures;
import dev.tidelock.verify.meaning.Failures;
import dev.tidelock.verify.meaning.KeyedModel;
import dev.tidelock.verify.meaning.Values;
import dev.tidelock.verify.meaning.Wiring;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The buffers and cells of a connector during a search. Every change can be undone, and a hash is kept up to date. */
final class Store implements Failures.Holdings {
    private static final long BASE = 0x9e3779b97f4a7c15L;
    private static final long INVERSE =
            BigInteger.valueOf(BASE).modInverse(BigInteger.ONE.shiftLeft(64)).longValue();

    /** Its hash is a polynomial in {@code BASE}, so that it can be changed at both ends in constant time. */
    private static final class Queue {
        final ArrayDeque<Move.Stored> items = new ArrayDeque<>(2);
        long polynomial;
        long nextPower = 1;
    }

    final KeyedStore keyed;

    private final Wiring wiring;
    private final Queue[] queues;
    private final @Nullable Item[][] cells;

    /** Whether items carry the times before which they cannot leave. */
    private final boolean timed;

    private long hash;

    Store(Wiring wiring, Items items) {
        this(wiring, items, KeyedModel.Tickets.MADE_UP, List.of());
    }

    Store(Wiring wiring, Items items, KeyedModel.Tickets tickets, List<Client> clients) {
        keyed = new KeyedStore(wiring, items, tickets, clients);
        timed = wiring.has(Primitive.Keyed.class::isInstance);
        this.wiring = wiring;
        queues = new Queue[wiring.channelCount()];
        cells = new Item[wiring.channelCount()][];
        for (int channel = 0; channel < queues.length; channel++) {
            if (wiring.primitive(channel) instanceof Primitive.Fifo fifo) {
                queues[channel] = new Queue();
                for (Value token : fifo.initial()) {
                    items.of(token).ledger().initial = true;
                    add(new Move.Stored(channel, 0, items.of(token), Long.MIN_VALUE), false);
                }
            } else if (wiring.primitive(channel) instanceof Primitive.Delay) {
                queues[channel] = new Queue();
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
        return hash + keyed.hash();
    }

    /** What a buffer's output would give. */
    Move.@Nullable Stored head(Wiring.Wire output) {
        return keyed.has(output.channel())
                ? keyed.head(output.channel(), output.index(), null)
                : queues[output.channel()].items.peekFirst();
    }

    /** All that it may give, oldest first. */
    List<Move.Stored> heads(Wiring.Wire output) {
        return wiring.turn(output) > 0
                ? keyed.all(output.channel())
                : Stream.ofNullable(head(output)).toList();
    }

    /** Of a fifo or a delay, and so is {@link #hasRoom}. */
    boolean isEmpty(int buffer) {
        return queues[buffer].items.isEmpty();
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

    @Override
    public @Nullable Value cell(CellFailures.Cell cell) {
        Item content = cell(cell.channel(), cell.index());
        return content == null ? null : content.value();
    }

    @Override
    public SortedMap<Long, KeyedModel.Entry> entries(int pool) {
        return keyed.entries(pool);
    }

    void apply(Move move) {
        move.pops().forEach(pop -> remove(pop.buffer(), true));
        move.pushes().forEach(push -> add(dated(push, move), false));
        keyed.apply(move);
        move.updates().forEach(update -> set(update.channel(), update.cell(), update.after()));
    }

    void undo(Move move) {
        keyed.undo();
        move.updates().forEach(update -> set(update.channel(), update.cell(), update.before()));
        move.pushes().forEach(push -> remove(push.buffer(), false));
        move.pops().forEach(pop -> add(pop, true));
    }

    private Move.Stored dated(Move.Stored push, Move move) {
        if (!timed) {
            return push;
        }
        long waitNs = wiring.primitive(push.buffer()) instanceof Primitive.Delay delay
                ? TimeUnit.MILLISECONDS.toNanos(delay.millis())
                : 0;
        return new Move.Stored(
                push.buffer(), push.end(), push.item(), LongMath.saturatedAdd(move.earliestNs(), waitNs));
    }

    private void add(Move.Stored stored, boolean atHead) {
        if (keyed.has(stored.buffer())) {
            return;
        }
        Queue queue = queues[stored.buffer()];
        long term = hashOf(stored);
        if (atHead) {
            queue.items.addFirst(stored);
        } else {
            queue.items.addLast(stored);
        }
        rehash(stored.buffer(), atHead ? queue.polynomial * BASE + term : queue.polynomial + term * queue.nextPower);
        queue.nextPower *= BASE;
        stored.item().ledger().outstanding++;
    }

    private void remove(int buffer, boolean atHead) {
        if (keyed.has(buffer)) {
            return;
        }
        Queue queue = queues[buffer];
        Move.Stored stored = atHead ? queue.items.removeFirst() : queue.items.removeLast();
        long term = hashOf(stored);
        queue.nextPower *= INVERSE;
        rehash(buffer, atHead ? (queue.polynomial - term) * INVERSE : queue.polynomial - term * queue.nextPower);
        stored.item().ledger().outstanding--;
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

    private static long hashOf(Move.Stored stored) {
        return Values.mix(hashOf(stored.item()), stored.sinceNs());
    }

    private static long hashOf(@Nullable Item item) {
        return item == null ? 0 : item.value().fingerprint();
    }
}
