package dev.tidelock.verify.meaning;

import static java.util.Objects.requireNonNull;

import dev.tidelock.model.Json;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.TimesOfDay;
import dev.tidelock.model.Value;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;

/**
 * An item is an entry whose number is its offset, and it is inside until time drops it. Entries with negative numbers
 * are the next offset and the subscribers, each with its name as its key and its cursor as its turn.
 */
public final class LogModel extends KeyedModel {
    private static final long NEXT_OFFSET = -2;

    // As a subscriber's output.
    private static final int HOLDS = HELD_BACK;
    private static final int THROWAWAY = HELD_BACK + 1;

    /** How the reason of a refusal begins, and what it does to the cursor. */
    public record Refusal(String reason, Change change) {}

    private final long millis;

    public LogModel(Primitive.Log log) {
        super(log);
        millis = log.millis();
    }

    /** Whether an item passes a subscriber's filter, which may be empty. Empty if that fails. */
    public static Optional<Boolean> verdict(String where, Value item) {
        try {
            return Optional.of(where.isEmpty() || Expression.overItem(where).holds(item));
        } catch (ExpressionFailure _) {
            return Optional.empty();
        }
    }

    @Override
    public void check(int input, Value item) {}

    @Override
    public boolean hasRoom(SortedMap<Long, Entry> held, Map<Integer, Value> items) {
        return held.tailMap(0L).size() < buffer.capacity();
    }

    @Override
    public Change push(SortedMap<Long, Entry> held, int input, Value item, long nowNs) {
        return new Change(
                next(held), Entry.inside(Value.NULL, List.of(Optional.of(item)), nowNs, after(nowNs, millis)));
    }

    /** The oldest item goes once it is due and no subscriber holds it. The next offset is noted first, lest it go with the last. */
    @Override
    public List<Change> timeouts(SortedMap<Long, Entry> held, long untilNs) {
        long oldest = oldest(held);
        Entry item = held.get(oldest);
        if (item == null
                || item.dueNs() > untilNs
                || held.values().stream().anyMatch(entry -> entry.output() == HOLDS && entry.turn() <= oldest)) {
            return List.of();
        }
        return List.of(
                noted(held) > oldest
                        ? new Change(oldest, null)
                        : new Change(
                                NEXT_OFFSET, new Entry(Value.NULL, List.of(), INSIDE, next(held), 0, NEVER, null)));
    }

    @Override
    public Optional<Offer> offerTo(SortedMap<Long, Entry> held, String client) {
        Entry cursor = held.get(idOf(held, client));
        return cursor == null || refusal(held, client).isPresent()
                ? Optional.empty()
                : firstNotPassedOver(held, cursor).map(offset -> {
                    Entry item = requireNonNull(held.get(offset));
                    return new Offer(idOf(held, client), render(offset, item), item.sinceNs());
                });
    }

    /** The offer names its subscriber, which moves past the item. */
    @Override
    public List<Change> pop(SortedMap<Long, Entry> held, int output, Offer offer, long nowNs) {
        Entry cursor = requireNonNull(held.get(offer.id()));
        return List.of(
                moved(offer.id(), cursor, firstNotPassedOver(held, cursor).orElseThrow() + 1));
    }

    /** Empty unless the client's next take is refused, since it has missed items or its filter fails on one. */
    public Optional<Refusal> refusal(SortedMap<Long, Entry> held, String client) {
        long id = idOf(held, client);
        Entry cursor = held.get(id);
        if (cursor == null) {
            return Optional.empty();
        }
        if (cursor.turn() < oldest(held)) {
            return Optional.of(new Refusal(
                    "missed offsets %d to %d".formatted(cursor.turn(), oldest(held) - 1), new Change(id, cursor)));
        }
        return firstNotPassedOver(held, cursor)
                .filter(offset -> verdict(where(cursor), itemAt(held, offset)).isEmpty())
                .map(offset ->
                        new Refusal("the filter failed at offset " + offset + ":", moved(id, cursor, offset + 1)));
    }

    private static Optional<Long> firstNotPassedOver(SortedMap<Long, Entry> held, Entry cursor) {
        return held.tailMap(cursor.turn()).keySet().stream()
                .filter(offset -> verdict(where(cursor), itemAt(held, offset)).orElse(true))
                .findFirst();
    }

    private static String where(Entry cursor) {
        return Json.read(cursor.items().getFirst().orElseThrow().bytes(), String.class);
    }

    private static Value itemAt(SortedMap<Long, Entry> held, long offset) {
        return requireNonNull(held.get(offset)).items().getFirst().orElseThrow();
    }

    /** What a take that waits, and is neither served nor refused, does: it subscribes its name, or passes over all that is left. */
    public Change await(SortedMap<Long, Entry> held, String client, boolean throwaway) {
        long id = idOf(held, client);
        Entry cursor = held.get(id);
        return cursor == null ? cursor(id, client, oldest(held), "", throwaway) : moved(id, cursor, next(held));
    }

    /** Empty if that offset is no longer kept, or is past the next. */
    public Optional<Change> seek(SortedMap<Long, Entry> held, String client, long offset, String where) {
        return offset < oldest(held) || offset > next(held)
                ? Optional.empty()
                : Optional.of(cursor(idOf(held, client), client, offset, where, false));
    }

    public static long oldest(SortedMap<Long, Entry> held) {
        return held.tailMap(0L).isEmpty() ? next(held) : held.tailMap(0L).firstKey();
    }

    public static long next(SortedMap<Long, Entry> held) {
        return Math.max(noted(held), nextId(held));
    }

    private static long noted(SortedMap<Long, Entry> held) {
        Entry note = held.get(NEXT_OFFSET);
        return note == null ? 0 : note.turn();
    }

    /** One that is free, if the client is no subscriber. */
    private static long idOf(SortedMap<Long, Entry> held, String client) {
        Value name = text(client);
        return held.headMap(NEXT_OFFSET).entrySet().stream()
                .filter(each -> each.getValue().key().equals(name))
                .map(Map.Entry::getKey)
                .findAny()
                .orElseGet(() -> (held.isEmpty() ? NEXT_OFFSET : Math.min(NEXT_OFFSET, held.firstKey())) - 1);
    }

    private static Change cursor(long id, String client, long offset, String where, boolean throwaway) {
        return new Change(
                id,
                new Entry(
                        text(client),
                        List.of(Optional.of(text(where))),
                        throwaway ? THROWAWAY : HOLDS,
                        offset,
                        0,
                        NEVER,
                        null));
    }

    private static Change moved(long id, Entry cursor, long offset) {
        return new Change(id, new Entry(cursor.key(), cursor.items(), cursor.output(), offset, 0, NEVER, null));
    }

    private static Value text(String text) {
        return new Value(Json.write(text), false);
    }

    private Value render(long offset, Entry entry) {
        return Value.json("{\"offset\":%d,%s}".formatted(offset, render(entry)));
    }

    /** The fields but the offset. Its time of day is that of its step. */
    @Override
    Value render(Entry entry) {
        Value item = entry.items().getFirst().orElseThrow();
        String at = TimesOfDay.format(TimeUnit.NANOSECONDS.toMillis(entry.sinceNs()));
        return Value.json(
                item.opaque()
                        ? "\"at\":\"%s\",\"valueBase64\":\"%s\""
                                .formatted(at, Base64.getEncoder().encodeToString(item.array()))
                        : "\"at\":\"%s\",\"value\":%s".formatted(at, item));
    }

    @Override
    Entry timedOut(SortedMap<Long, Entry> held, long id) {
        throw new IllegalStateException("a log's item leaves by no output");
    }
}
