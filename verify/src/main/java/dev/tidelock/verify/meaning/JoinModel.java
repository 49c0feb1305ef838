package dev.tidelock.verify.meaning;

import static java.util.Objects.requireNonNull;

import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;

/** An entry is a group, with a place for each input. It is inside while it is open. */
final class JoinModel extends KeyedModel {
    private static final int OUT = 0;
    private static final int LATE = 1;

    private final Primitive.Join join;

    JoinModel(Primitive.Join join) {
        super(join);
        this.join = join;
    }

    @Override
    public void check(int input, Value item) throws ExpressionFailure {
        super.check(input, item);
        var _ = key(item);
    }

    @Override
    public boolean hasRoom(SortedMap<Long, Entry> held, Map<Integer, Value> items) {
        long opened = items.entrySet().stream()
                .filter(item -> !held.containsKey(groupFor(held, item.getKey(), keyOf(item.getValue()))))
                .map(item -> keyOf(item.getValue()))
                .distinct()
                .count();
        return held.size() + opened <= join.capacity();
    }

    @Override
    public Change push(SortedMap<Long, Entry> held, int input, Value item, long nowNs) {
        Value key = keyOf(item);
        long id = groupFor(held, input, key);
        Entry group = held.getOrDefault(
                id,
                Entry.inside(
                        key, Collections.nCopies(join.inputs(), Optional.empty()), nowNs, after(nowNs, join.millis())));
        List<Optional<Value>> items = new ArrayList<>(group.items());
        items.set(input, Optional.of(item));
        long sinceNs = Math.max(nowNs, group.sinceNs());
        return new Change(
                id,
                items.contains(Optional.empty())
                        ? Entry.inside(key, items, sinceNs, group.dueNs())
                        : new Entry(key, items, OUT, nextTurn(held), sinceNs, NEVER, null));
    }

    @Override
    Entry timedOut(SortedMap<Long, Entry> held, long id) {
        Entry group = requireNonNull(held.get(id));
        return new Entry(group.key(), group.items(), LATE, 0, group.dueNs(), NEVER, null);
    }

    @Override
    Value render(Entry group) {
        return Value.json("{\"key\":" + group.key() + ",\"items\":" + list(group.items()) + "}");
    }

    private static long groupFor(SortedMap<Long, Entry> held, int input, Value key) {
        return held.entrySet().stream()
                .filter(each -> each.getValue().output() == INSIDE
                        && each.getValue().items().get(input).isEmpty()
                        && each.getValue().key().equals(key))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(nextId(held));
    }
}
