package dev.tidelock.verify.meaning;

import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;

/** A bag or a pool. An entry is an item, and any may leave. Which one does is a rule of steps, since it depends on the whole region. */
final class RackModel extends KeyedModel {
    private final boolean isPool;

    RackModel(Primitive.Keyed rack) {
        super(rack);
        isPool = rack instanceof Primitive.Pool;
    }

    @Override
    public void check(int input, Value item) throws ExpressionFailure {
        if (isKeyed()) {
            super.check(input, item);
            var _ = id(input, item);
        }
    }

    @Override
    public void checkBeside(SortedMap<Long, Entry> held, int input, Value item) throws ExpressionFailure {
        if (isPool && input == Primitive.Pool.ADD && find(held, key(item)).isPresent()) {
            throw new ExpressionFailure("the pool holds an item with that id");
        }
    }

    @Override
    public boolean hasRoom(SortedMap<Long, Entry> held, Map<Integer, Value> items) {
        return !items.containsKey(0) || super.hasRoom(held, items);
    }

    @Override
    Change push(SortedMap<Long, Entry> held, int input, Value item, long nowNs) {
        try {
            Value id = isKeyed() ? id(input, item) : Value.NULL;
            return input == Primitive.Pool.REMOVE
                    ? find(held, id).map(entry -> new Change(entry, null)).orElse(Change.NONE)
                    : new Change(
                            nextId(held),
                            new Entry(id, List.of(Optional.of(item)), 0, nextTurn(held), nowNs, NEVER, null));
        } catch (ExpressionFailure e) {
            throw new IllegalArgumentException("the item was not checked", e);
        }
    }

    @Override
    public List<Offer> offers(SortedMap<Long, Entry> held, int output) {
        return held.entrySet().stream()
                .map(each -> new Offer(
                        each.getKey(), render(each.getValue()), each.getValue().sinceNs()))
                .toList();
    }

    @Override
    Entry timedOut(SortedMap<Long, Entry> held, long id) {
        throw new IllegalStateException("nothing in a rack is ever due");
    }

    @Override
    Value render(Entry entry) {
        return entry.items().getFirst().orElseThrow();
    }

    @Override
    List<Value> cancellable(Entry entry) {
        return List.of(render(entry));
    }

    private boolean isKeyed() {
        return !buffer.key().isEmpty();
    }

    private Value id(int input, Value item) throws ExpressionFailure {
        return input == Primitive.Pool.ADD
                ? key(item)
                : Expression.overItem("value").key(item);
    }

    private static Optional<Long> find(SortedMap<Long, Entry> held, Value id) {
        return held.entrySet().stream()
                .filter(each -> each.getValue().key().equals(id))
                .map(Map.Entry::getKey)
                .findAny();
    }
}
