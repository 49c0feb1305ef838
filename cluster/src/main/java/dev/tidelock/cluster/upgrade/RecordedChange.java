package dev.tidelock.cluster.upgrade;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.compiler.compare.Succession;
import dev.tidelock.compiler.compare.Succession.Holder;
import dev.tidelock.compiler.compare.Succession.Match;
import dev.tidelock.compiler.compare.Succession.Slot;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.End;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Says where buffers' and cells' contents go in a change that release 0.1 or 0.2 approved, and did not finish. The parts that are
 * still to be installed must get just what those that it installed did not. So today's objections to a change do not apply.
 */
final class RecordedChange {
    private final Layout going;
    private final Definition before;
    private final Layout coming;
    private final Definition after;
    private final List<Stock> held;
    private final Map<String, Long> counts;

    /** {@code stocks} are those of the old parts, which are frozen. */
    RecordedChange(Layout going, Definition before, Layout coming, Definition after, List<Stock> stocks) {
        this.going = going;
        this.before = before;
        this.coming = coming;
        this.after = after;
        held = stocks.stream().filter(stock -> !stock.kind().port()).toList();
        counts = byName(held);
    }

    /** As release 0.1 did: each goes to the one with its name, and all tokens start afresh unless each has its place. */
    Map<Holder, Holder> heirsByName() throws Conversion.AmbiguousException {
        Map<String, Buffer> buffers = after.buffers();
        Set<String> cells = after.plan().parts().stream()
                .flatMap(part -> part.fragments().stream())
                .flatMap(fragment -> fragment.ends().stream())
                .filter(end -> end.kind() == End.Kind.CELL)
                .map(End::name)
                .collect(Collectors.toSet());
        Set<String> tokens = going.tokenBuffers();
        Map<Holder, Holder> heirs = new LinkedHashMap<>();
        boolean keepsTokens = true;
        for (Stock stock : held) {
            String name = stock.name();
            Buffer buffer = buffers.get(name);
            Slot slot = buffer == null
                    ? new Slot(name, cells.contains(name) ? 1 : 0, 0)
                    : new Slot(name, buffer.capacity(), buffer.initial().size());
            if (stock.items() > slot.capacity()) {
                if (!tokens.contains(name)) {
                    throw homeless(name);
                }
                keepsTokens = false;
            } else if (slot.capacity() > 0) {
                var holder = new Holder(stock.kind(), name, List.of(slot), false);
                heirs.put(holder, holder);
            }
        }
        return keepsTokens ? heirs : Maps.filterKeys(heirs, holder -> !holder.hasSlotIn(tokens));
    }

    /**
     * As release 0.2 did: each goes to its successor. That release found none in some rings, and started them afresh. So a ring
     * keeps its tokens or not according to how many the installed parts have.
     *
     * @param installed the shards that have their new parts
     * @param found what those hold
     */
    Map<Holder, Holder> successors(Set<Integer> installed, List<Stock> found) throws Conversion.AmbiguousException {
        var succession = new Succession(before.connector(), before.plan(), after.connector(), after.plan());
        Map<Holder, Holder> heirs = new LinkedHashMap<>();
        Map<Integer, List<Match>> rings = new TreeMap<>();
        List<Match> chosen = Succession.asInRelease02(
                        before.connector(), before.plan(), after.connector(), after.plan())
                .matches();
        for (Match match : Iterables.concat(
                Iterables.filter(succession.matches(), RecordedChange::isInRing),
                Iterables.filter(chosen, match -> !isInRing(match)))) {
            if (isInRing(match)) {
                rings.computeIfAbsent(match.circuit(), _ -> new ArrayList<>()).add(match);
            } else if (!fits(match)) {
                throw homeless(match.before().name());
            }
            if (match.heir() != null) {
                heirs.put(match.before(), match.heir());
            }
        }
        var evidence = new Evidence(installed, byName(found), heirs);
        for (Map.Entry<Integer, List<Match>> ring : rings.entrySet()) {
            List<Match> places = ring.getValue();
            if (!places.stream().allMatch(this::fits)
                    || !evidence.showsKept(places, !succession.isReseeded(ring.getKey()))) {
                places.forEach(place -> heirs.remove(place.before()));
            }
        }
        return heirs;
    }

    /** The tokens in the installed parts. They may have moved there since, but cannot have left. */
    private final class Evidence {
        private final Set<String> present;
        private final Map<String, Long> found;
        private final boolean inNewPlaces;

        Evidence(Set<Integer> installed, Map<String, Long> found, Map<Holder, Holder> heirs) {
            this.found = found;
            present = coming.buffers().stream()
                    .filter(buffer -> installed.contains(buffer.reader().shard()))
                    .map(Layout.BufferPlace::name)
                    .collect(Collectors.toSet());
            Set<String> added = new HashSet<>(coming.tokenBuffers());
            heirs.values().forEach(heir -> heir.slots().forEach(slot -> added.remove(slot.name())));
            inNewPlaces = Maps.filterKeys(after.buffers(), added::contains).values().stream()
                    .anyMatch(buffer -> found.getOrDefault(buffer.name(), 0L)
                            > buffer.initial().size());
        }

        /** {@code otherwise} is the answer if the installed parts would have as many either way. */
        boolean showsKept(List<Match> ring, boolean otherwise) throws Conversion.AmbiguousException {
            long ifKept = 0;
            long ifRestarted = 0;
            long there = 0;
            for (Match place : ring) {
                long left = count(place.before());
                for (Slot slot :
                        place.heir() == null ? List.<Slot>of() : place.heir().slots()) {
                    long share = Math.min(left, slot.capacity());
                    left -= share;
                    there += found.getOrDefault(slot.name(), 0L);
                    if (present.contains(slot.name())) {
                        ifKept += share;
                        ifRestarted += slot.initial();
                    }
                }
            }
            if (ifKept == ifRestarted) {
                return otherwise;
            }
            if (inNewPlaces || (there != ifKept && there != ifRestarted)) {
                throw new Conversion.AmbiguousException("they do not show whether the ring of tokens with buffer "
                        + ring.getFirst().before().name() + " was started afresh");
            }
            return there == ifKept;
        }
    }

    private static boolean isInRing(Match match) {
        return match.circuit() != Succession.NO_CIRCUIT && match.before().kind() != End.Kind.CELL;
    }

    private boolean fits(Match match) {
        return count(match.before()) <= (match.heir() == null ? 0 : match.heir().capacity());
    }

    private long count(Holder holder) {
        return holder.slots().stream()
                .mapToLong(slot -> counts.getOrDefault(slot.name(), 0L))
                .sum();
    }

    private static Map<String, Long> byName(List<Stock> stocks) {
        return stocks.stream().collect(Collectors.toMap(Stock::name, Stock::items, Long::sum));
    }

    private static Conversion.AmbiguousException homeless(String name) {
        return new Conversion.AmbiguousException("what " + name + " holds has no place in the new connector");
    }
}
