package dev.tidelock.verify.meaning;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidelock.model.ConnectorLimits;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;

/** An entry is an item, which is inside while its client may take it. Only those of one name time out in order. */
final class MailboxModel extends KeyedModel {
    private static final int UNCLAIMED = 1;

    private final Primitive.Mailbox mailbox;

    MailboxModel(Primitive.Mailbox mailbox) {
        super(mailbox);
        this.mailbox = mailbox;
    }

    @Override
    public void check(int input, Value item) throws ExpressionFailure {
        super.check(input, item);
        JsonNode name = Values.tree(key(item));
        if (!name.isTextual() || name.asText().isEmpty() || name.asText().length() > ConnectorLimits.CLIENT_NAME) {
            throw new ExpressionFailure("no client can have that name");
        }
    }

    @Override
    public boolean hasRoom(SortedMap<Long, Entry> held, Map<Integer, Value> items) {
        return true;
    }

    @Override
    public Change push(SortedMap<Long, Entry> held, int input, Value item, long nowNs) {
        Value name = keyOf(item);
        List<Optional<Value>> items = List.of(Optional.of(item));
        long waiting = held.values().stream()
                .filter(entry -> entry.isInside() && entry.key().equals(name))
                .count();
        return new Change(
                nextId(held),
                waiting < mailbox.places()
                        ? Entry.inside(name, items, nowNs, after(nowNs, mailbox.millis()))
                        : new Entry(name, items, UNCLAIMED, nextTurn(held), nowNs, NEVER, null));
    }

    @Override
    public Optional<Offer> offerTo(SortedMap<Long, Entry> held, String client) {
        return held.entrySet().stream()
                .filter(each -> each.getValue().isInside()
                        && Values.tree(each.getValue().key()).asText().equals(client))
                .findFirst()
                .map(oldest -> new Offer(
                        oldest.getKey(),
                        render(oldest.getValue()),
                        oldest.getValue().sinceNs()));
    }

    @Override
    public List<Change> timeouts(SortedMap<Long, Entry> held, long untilNs) {
        Set<Value> names = new HashSet<>();
        return held.entrySet().stream()
                .filter(each ->
                        each.getValue().isInside() && names.add(each.getValue().key()))
                .filter(oldest -> oldest.getValue().dueNs() <= untilNs)
                .map(oldest -> new Change(oldest.getKey(), timedOut(held, oldest.getKey())))
                .toList();
    }

    @Override
    Entry timedOut(SortedMap<Long, Entry> held, long id) {
        Entry item = requireNonNull(held.get(id));
        return new Entry(item.key(), item.items(), UNCLAIMED, nextTurn(held), item.dueNs(), NEVER, null);
    }

    @Override
    Value render(Entry entry) {
        return entry.items().getFirst().orElseThrow();
    }
}
