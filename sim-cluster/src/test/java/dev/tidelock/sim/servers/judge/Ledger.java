package dev.tidelock.sim.servers.judge;

import static dev.tidelock.sim.servers.world.World.require;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Value;
import dev.tidelock.verify.Call;
import dev.tidelock.verify.Findings;
import dev.tidelock.verify.HistoryChecker;
import dev.tidelock.verify.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one connector's clients saw, and what operators were told that they had dropped. Items are numbers, which rise in the order of
 * each port's puts. Every acknowledged item must arrive once, remain a dead letter, or be counted by a call that could drop it.
 */
public final class Ledger {
    public static final String IN = "in";
    public static final String OUT = "out";
    public static final String BAD = "bad";
    public static final String WIRE_IN = "p";
    public static final String WIRE_OUT = "q";

    /** An operation with its outcome. A refused take has the item 0, and a refused operation no step. */
    public record Entry(
            String port,
            String client,
            long seq,
            long item,
            Span span,
            @Nullable String step) {
        boolean completed() {
            return step != null;
        }
    }

    /** A call that may have dropped items put at these ports. {@code count} is null if nobody was told. */
    public record Drop(
            Set<String> ports, Span span, @Nullable Long count) {}

    private final String name;
    private final List<Entry> entries = new ArrayList<>();
    private final List<Drop> drops = new ArrayList<>();

    /** The items of the queue that `dead add` has named, and whether it said that they became letters. */
    private final Map<Long, Boolean> setAside = new HashMap<>();

    public Ledger(String name) {
        this.name = name;
    }

    public static Operation operationAt(String port) {
        return port.equals(OUT) || port.equals(WIRE_OUT) ? Operation.TAKE : Operation.PUT;
    }

    /** Of the operations so far. */
    public Ledger copy() {
        var copy = new Ledger(name);
        copy.entries.addAll(entries);
        return copy;
    }

    public void add(Entry entry) {
        entries.add(entry);
    }

    public void add(Drop drop) {
        drops.add(drop);
    }

    public void noteSetAside(long item, boolean surely) {
        setAside.merge(item, surely, Boolean::logicalOr);
    }

    /** Once the queue is empty. Returns the items that left it by another way than a take. */
    public Set<Long> balance(List<Long> letters) {
        Map<Long, Entry> bad = completed(BAD);
        Set<Long> asLetters = new HashSet<>();
        for (long letter : letters) {
            require(
                    setAside.containsKey(letter) ? asLetters.add(letter) : bad.remove(letter) != null,
                    "a dead letter is doubled or invented: " + letter + " of " + name);
        }
        bad.values()
                .forEach(
                        put -> require(mayBeDropped(put, Span.NEVER), "a dead letter is lost: " + put + " of " + name));

        Map<Long, Entry> takes = completed(OUT);
        Set<Long> dropped = new HashSet<>();
        long nextTakenNanos = Span.NEVER;
        for (Entry put : List.copyOf(completed(IN).values()).reversed()) {
            Entry take = takes.get(put.item());
            if (take != null) {
                require(
                        !asLetters.contains(put.item()) && !setAside.getOrDefault(put.item(), false),
                        "a dead letter is also delivered: " + take + " of " + name);
                nextTakenNanos = take.span().answeredNanos();
            } else if (!asLetters.contains(put.item())) {
                require(
                        mayBeDropped(put, setAside.containsKey(put.item()) ? Span.NEVER : nextTakenNanos),
                        "an item is lost: " + put + " of " + name);
                dropped.add(put.item());
            }
        }

        requireCounted(
                dropped.size() + bad.size(),
                drops,
                "%s lacks %s and the letters %s".formatted(name, dropped, bad.keySet()));
        return Sets.union(dropped, asLetters);
    }

    public static void requireCounted(long missing, List<Drop> drops, String lack) {
        long told = drops.stream()
                .mapToLong(drop -> drop.count() == null ? 0 : drop.count())
                .sum();
        require(
                missing == told || (missing > told && drops.stream().anyMatch(drop -> drop.count() == null)),
                "the counts of dropped items are untrue: " + lack + ", but " + drops);
    }

    /** Of the operations that have completed at a port. */
    public int count(String port) {
        return completed(port).size();
    }

    private boolean mayBeDropped(Entry put, long byNanos) {
        var held = new Span(put.span().sentNanos(), byNanos);
        return drops.stream()
                .anyMatch(
                        drop -> drop.ports().contains(put.port()) && drop.span().overlaps(held));
    }

    /** Has {@code verify} judge the queue and the wire. To it, a dropped item was never put. Returns whether it could decide. */
    public boolean verify(Connector connector, Set<Long> dropped) {
        var checker = new HistoryChecker(Map.of(name, connector)).drained(true);
        for (Entry entry : entries) {
            boolean completed = entry.completed() && !(entry.port().equals(IN) && dropped.contains(entry.item()));
            if (!entry.port().equals(BAD)) {
                checker.add(new Call(
                        operationAt(entry.port()),
                        name + "/" + entry.port(),
                        entry.client(),
                        entry.seq(),
                        entry.item() == 0 ? null : Value.json(Long.toString(entry.item())),
                        entry.span().sentNanos(),
                        entry.span().answeredNanos(),
                        completed ? Outcome.COMPLETED : Outcome.REFUSED,
                        completed ? entry.step() : null));
            }
        }
        Findings findings = checker.check();
        require(findings.clean(), "verify rejects the history: " + findings.violations());
        return findings.undecided().isEmpty();
    }

    /** The items that a backup brought back must be those of the queue at one moment of its cut. */
    public void checkRestored(Span cut, List<Long> items) {
        require(
                Comparators.isInStrictOrder(items, Comparator.naturalOrder()),
                "restored items are out of order: " + items);
        Map<Long, Entry> puts = completed(IN);
        Map<Long, Entry> takes = completed(OUT);
        require(puts.keySet().containsAll(items), "a restored item was never acknowledged: " + items + " of " + name);
        for (Entry put : puts.values()) {
            Entry take = takes.get(put.item());
            if (items.contains(put.item())) {
                require(
                        !cut.precedes(put.span())
                                && (take == null || !take.span().precedes(cut)),
                        "a restored item was not there at the cut: " + put + " of " + name + ", cut at " + cut);
            } else {
                require(
                        !put.span().precedes(cut)
                                || setAside.containsKey(put.item())
                                || (take != null && !cut.precedes(take.span()))
                                || mayBeDropped(put, cut.answeredNanos()),
                        "a backup lacks an item: " + put + " of " + name + ", cut at " + cut);
            }
        }
    }

    /** No two puts have the same step, in any connector or history of the cluster. */
    public static void checkSteps(Stream<Ledger> ledgers) {
        Map<String, Entry> byStep = new HashMap<>();
        ledgers.flatMap(ledger -> ledger.entries.stream())
                .filter(entry -> entry.completed() && operationAt(entry.port()) == Operation.PUT)
                .forEach(put -> {
                    Entry earlier = byStep.put(put.step(), put);
                    require(earlier == null, "a step's id has come again: " + earlier + " and " + put);
                });
    }

    /** By item, oldest first. */
    private Map<Long, Entry> completed(String port) {
        Map<Long, Entry> byItem = new LinkedHashMap<>();
        entries.stream()
                .filter(entry -> entry.port().equals(port) && entry.completed())
                .forEach(entry -> byItem.put(entry.item(), entry));
        return byItem;
    }
}
