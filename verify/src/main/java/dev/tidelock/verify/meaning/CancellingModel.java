package dev.tidelock.verify.meaning;

import dev.tidelock.model.ConnectorLimits;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Adds {@code cancel} and {@code cancelled} to a model, which sees only the entries from 0 on. The others are the pieces that wait at {@code cancelled},
 * counted down from -1. Those take no places. A piece's turn is 1 if more follow.
 *
 * <p>A server refuses a put that would only extend a cancelled job. Here it passes, as one does that cannot be refused.
 */
final class CancellingModel extends KeyedModel {
    private final KeyedModel plain;
    private final int cancelled;

    CancellingModel(KeyedModel plain) {
        super(plain.buffer);
        this.plain = plain;
        cancelled = buffer.outputNames().size() - 1;
    }

    @Override
    public void check(int input, Value item) throws ExpressionFailure {
        if (buffer.isCancel(input)) {
            super.check(input, item);
            var _ = asKey(item);
        } else {
            plain.check(input, item);
        }
    }

    @Override
    public boolean hasRoom(SortedMap<Long, Entry> held, Map<Integer, Value> items) {
        Map<Integer, Value> others = new TreeMap<>(items);
        others.keySet().removeIf(buffer::isCancel);
        return others.isEmpty() || plain.hasRoom(own(held), others);
    }

    @Override
    Change push(SortedMap<Long, Entry> held, int input, Value item, long nowNs) {
        return plain.push(own(held), input, item, nowNs);
    }

    @Override
    public List<Change> enter(SortedMap<Long, Entry> held, int input, Value item, long nowNs) {
        if (!buffer.isCancel(input)) {
            return super.enter(held, input, item, nowNs);
        }
        try {
            return cancel(held, asKey(item), nowNs);
        } catch (ExpressionFailure e) {
            throw new IllegalArgumentException("the item was not checked", e);
        }
    }

    private List<Change> cancel(SortedMap<Long, Entry> held, Value key, long nowNs) {
        List<Change> changes = new ArrayList<>();
        long id = held.isEmpty() ? -1 : Math.min(0, held.firstKey()) - 1;
        List<Value> piece = List.of();
        for (Map.Entry<Long, Entry> each : own(held).entrySet()) {
            List<Value> items = each.getValue().key().equals(key) ? plain.cancellable(each.getValue()) : List.of();
            if (items.isEmpty()) {
                continue;
            }
            changes.add(new Change(each.getKey(), plain.cancelled(each.getValue())));
            List<Value> longer = new ArrayList<>(piece);
            longer.addAll(items);
            if (piece.isEmpty() || fits(longer)) {
                piece = longer;
            } else {
                changes.add(new Change(id--, piece(key, piece, true, nowNs)));
                piece = items;
            }
        }
        changes.add(new Change(id, piece(key, piece, false, nowNs)));
        return changes;
    }

    @Override
    public Optional<Offer> offer(SortedMap<Long, Entry> held, int output) {
        if (output != cancelled) {
            return plain.offer(own(held), output);
        }
        return Optional.ofNullable(held.headMap(0L).lastEntry())
                .map(oldest -> new Offer(
                        oldest.getKey(),
                        render(oldest.getValue()),
                        oldest.getValue().sinceNs()));
    }

    @Override
    public List<Offer> offers(SortedMap<Long, Entry> held, int output) {
        return output == cancelled ? super.offers(held, output) : plain.offers(own(held), output);
    }

    @Override
    public List<Change> pop(SortedMap<Long, Entry> held, int output, Offer offer, long nowNs) {
        return output == cancelled ? super.pop(held, output, offer, nowNs) : plain.pop(own(held), output, offer, nowNs);
    }

    @Override
    public List<Change> timeouts(SortedMap<Long, Entry> held, long untilNs) {
        return plain.timeouts(own(held), untilNs);
    }

    @Override
    Entry timedOut(SortedMap<Long, Entry> held, long id) {
        return plain.timedOut(own(held), id);
    }

    @Override
    Value render(Entry piece) {
        return Value.json("{\"key\":" + piece.key() + ",\"items\":" + list(piece.items())
                + (piece.turn() > 0 ? ",\"more\":true}" : "}"));
    }

    private Entry piece(Value key, List<Value> items, boolean more, long nowNs) {
        return new Entry(key, items.stream().map(Optional::of).toList(), cancelled, more ? 1 : 0, nowNs, NEVER, null);
    }

    private static boolean fits(List<Value> items) {
        return items.size() <= ConnectorLimits.PIECE_ITEMS
                && items.stream().mapToLong(Value::size).sum() <= ConnectorLimits.PIECE_BYTES;
    }

    private static SortedMap<Long, Entry> own(SortedMap<Long, Entry> held) {
        return held.tailMap(0L);
    }

    private static Value asKey(Value item) throws ExpressionFailure {
        return Expression.overItem("value").key(item);
    }
}
