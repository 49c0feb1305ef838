package dev.tidelock.verify.search;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.ExpressionFailure;
import dev.tidelock.verify.meaning.KeyedModel;
import dev.tidelock.verify.meaning.Values;
import dev.tidelock.verify.meaning.Wiring;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The joins and jobs of a {@link Store}. Moves must be undone in the opposite order. */
final class KeyedStore {
    /** A look at the entries counts as one alternative tried, and one more for each so many of them. */
    private static final int ENTRIES_PER_WORK = 64;

    record Update(int buffer, KeyedModel.Change change) {}

    private record Buffer(KeyedModel model, SortedMap<Long, KeyedModel.Entry> entries, Fates fates) {}

    private final Map<Integer, Buffer> buffers = new TreeMap<>();
    private final Deque<List<Update>> undoings = new ArrayDeque<>();
    private final Items items;
    private final Wiring wiring;
    private long hash;
    private long work;

    KeyedStore(Wiring wiring, Items items, KeyedModel.Tickets tickets, List<Client> clients) {
        this.items = items;
        this.wiring = wiring;
        for (int channel = 0; channel < wiring.channelCount(); channel++) {
            if (wiring.primitive(channel) instanceof Primitive.Keyed keyed && Values.regroups(keyed)) {
                KeyedModel model = KeyedModel.of(keyed, tickets);
                buffers.put(channel, new Buffer(model, new TreeMap<>(), new Fates(wiring, channel, model, clients)));
            }
        }
    }

    boolean has(int channel) {
        return buffers.containsKey(channel);
    }

    long hash() {
        return hash;
    }

    long work() {
        return work;
    }

    boolean isEmpty() {
        return buffers.values().stream().allMatch(buffer -> buffer.entries().isEmpty());
    }

    /** @param taker counts only at an output that serves by name */
    Move.@Nullable Stored head(int channel, int output, @Nullable Client taker) {
        return offer(channel, output, taker)
                .map(offer -> new Move.Stored(channel, output, items.of(offer.value()), offer.sinceNs()))
                .orElse(null);
    }

    SortedMap<Long, KeyedModel.Entry> entries(int channel) {
        return look(channel).entries();
    }

    /** The items of a rack, oldest first. */
    List<Move.Stored> all(int channel) {
        Buffer buffer = look(channel);
        return buffer.model().offers(buffer.entries(), 0).stream()
                .map(offer -> new Move.Stored(channel, 0, items.of(offer.value()), offer.sinceNs(), offer.id()))
                .toList();
    }

    boolean accepts(int channel, int input, Item item) {
        Buffer buffer = look(channel);
        try {
            buffer.model().check(input, item.value());
            buffer.model().checkBeside(buffer.entries(), input, item.value());
            return buffer.model().hasRoom(buffer.entries(), Map.of(input, item.value()));
        } catch (ExpressionFailure _) {
            return false;
        }
    }

    /** Whether the move's items, each of which it {@link #accepts}, also fit together. */
    boolean fits(Move move) {
        return buffers.isEmpty()
                || buffers.keySet().stream().allMatch(channel -> {
                    Map<Integer, Value> together = move.pushes().stream()
                            .filter(push -> push.buffer() == channel)
                            .collect(Collectors.toMap(
                                    Move.Stored::end, push -> push.item().value()));
                    return together.size() < 2
                            || look(channel).model().hasRoom(look(channel).entries(), together);
                });
    }

    Stream<Update> timeouts(long untilNs) {
        return buffers.keySet().stream().flatMap(channel -> {
            Buffer buffer = look(channel);
            return buffer.model().timeouts(buffer.entries(), untilNs).stream()
                    .map(change -> new Update(channel, change));
        });
    }

    void apply(Move move) {
        if (buffers.isEmpty()) {
            return;
        }
        List<Update> undoing = new ArrayList<>();
        Client taker = move.served().isEmpty() ? null : move.served().getFirst().op().client;
        Map<Move.Stored, KeyedModel.Offer> taken = new LinkedHashMap<>();
        move.pops().stream()
                .filter(pop -> has(pop.buffer()))
                .forEach(pop -> taken.put(
                        pop,
                        wiring.turn(wiring.wire(wiring.outputs(pop.buffer())[pop.end()])) > 0
                                ? new KeyedModel.Offer(pop.entry(), pop.item().value(), pop.sinceNs())
                                : offer(pop.buffer(), pop.end(), taker).orElseThrow()));
        taken.forEach((pop, offer) -> {
            Buffer buffer = look(pop.buffer());
            buffer.model()
                    .pop(buffer.entries(), pop.end(), offer, move.earliestNs())
                    .forEach(change -> undoing.add(make(new Update(pop.buffer(), change))));
        });
        move.pushes().stream()
                .filter(push -> has(push.buffer()))
                .sorted(Comparator.comparingInt(Move.Stored::end))
                .forEach(push -> {
                    Buffer buffer = look(push.buffer());
                    buffer.model()
                            .enter(buffer.entries(), push.end(), push.item().value(), move.earliestNs())
                            .forEach(change -> undoing.add(make(new Update(push.buffer(), change))));
                });
        if (move.timeout() != null) {
            undoing.add(make(move.timeout()));
        }
        undoings.push(undoing);
    }

    /** Whether what the last move has made agrees with the {@link Fates}. */
    boolean followsFates() {
        return buffers.isEmpty()
                || undoings.element().stream().allMatch(update -> {
                    Buffer buffer = look(update.buffer());
                    KeyedModel.Entry entry =
                            buffer.entries().get(update.change().id());
                    return entry == null || buffer.fates().allow(entry);
                });
    }

    void undo() {
        if (!buffers.isEmpty()) {
            undoings.pop().reversed().forEach(this::make);
        }
    }

    private Optional<KeyedModel.Offer> offer(int channel, int output, @Nullable Client taker) {
        Buffer buffer = look(channel);
        return taker != null && wiring.portServedBy(wiring.wire(wiring.outputs(channel)[output])) != Wiring.NONE
                ? buffer.model().offerTo(buffer.entries(), taker.name)
                : buffer.model().offer(buffer.entries(), output);
    }

    private Buffer look(int channel) {
        Buffer buffer = requireNonNull(buffers.get(channel));
        work += 1 + buffer.entries().size() / ENTRIES_PER_WORK;
        return buffer;
    }

    /** Returns the update that takes it back. */
    @CanIgnoreReturnValue
    private Update make(Update update) {
        Buffer buffer = requireNonNull(buffers.get(update.buffer()));
        Update back = new Update(update.buffer(), update.change().applyTo(buffer.entries()));
        buffer.fates().count(update.change().entry(), 1);
        buffer.fates().count(back.change().entry(), -1);
        hash += hashOf(update) - hashOf(back);
        return back;
    }

    private static long hashOf(Update update) {
        KeyedModel.Entry entry = update.change().entry();
        if (entry == null) {
            return 0;
        }
        long ticket = entry.ticket() == null ? 0 : entry.ticket().fingerprint();
        return LongStream.concat(
                        LongStream.of(
                                update.change().id(),
                                entry.output(),
                                entry.key().fingerprint(),
                                entry.turn(),
                                entry.sinceNs(),
                                entry.dueNs(),
                                entry.retry().uncounted(),
                                entry.retry().confirmed() ? 1 : 0,
                                ticket),
                        entry.items().stream()
                                .mapToLong(item -> item.map(Value::fingerprint).orElse(0L)))
                .reduce(update.buffer(), Values::mix);
    }
}
