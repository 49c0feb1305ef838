package dev.tidelock.verify.meaning;

import static java.util.Objects.requireNonNull;

import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;

/** An entry is an item, which is inside until it is due. */
final class DelayModel extends KeyedModel {
    private final long millis;

    DelayModel(Primitive.Delay delay) {
        super(delay);
        millis = delay.millis();
    }

    @Override
    public void check(int input, Value item) {}

    @Override
    public Change push(SortedMap<Long, Entry> held, int input, Value item, long nowNs) {
        return new Change(
                nextId(held), Entry.inside(Value.NULL, List.of(Optional.of(item)), nowNs, after(nowNs, millis)));
    }

    @Override
    Entry timedOut(SortedMap<Long, Entry> held, long id) {
        Entry item = requireNonNull(held.get(id));
        return new Entry(item.key(), item.items(), 0, nextTurn(held), item.dueNs(), NEVER, null);
    }

    @Override
    Value render(Entry entry) {
        return entry.items().getFirst().orElseThrow();
    }
}
