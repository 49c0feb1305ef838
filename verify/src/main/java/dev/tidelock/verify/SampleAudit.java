package dev.tidelock.verify;

import static dev.tidelock.verify.Violation.Kind.DOUBLED;
import static dev.tidelock.verify.Violation.Kind.HALF_DELIVERED;
import static dev.tidelock.verify.Violation.Kind.INVENTED;
import static dev.tidelock.verify.Violation.Kind.REFUSED_BUT_DELIVERED;
import static dev.tidelock.verify.Violation.Kind.SHARED_STEP;

import dev.tidelock.model.Primitive;
import dev.tidelock.verify.Sampler.Sighting;
import dev.tidelock.verify.meaning.Wiring;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks sampled operations one by one, for what sums cannot show. */
final class SampleAudit {
    /** An operation, and the digest on whose clock it was timed. */
    private record Seen(MergedDigests books, int clock, Sighting sighting) {
        String place() {
            return books.place(sighting.port());
        }

        int node() {
            return books.wiring.portNode(sighting.port());
        }
    }

    private SampleAudit() {}

    /** Looks for step ids that are shared by operations which cannot have fired together. */
    static void checkSteps(List<MergedDigests> connectors, Report report) {
        Map<Long, List<Seen>> bySteps = new LinkedHashMap<>();
        for (MergedDigests books : connectors) {
            for (int clock = 0; clock < books.digests.size(); clock++) {
                for (Sighting sighting : books.digests.get(clock).bySteps().sightings()) {
                    bySteps.computeIfAbsent(sighting.step(), _ -> new ArrayList<>())
                            .add(new Seen(books, clock, sighting));
                }
            }
        }
        bySteps.forEach((step, operations) -> {
            String conflict = conflict(operations);
            report.add(SHARED_STEP, conflict == null ? 0 : 1, "step %x is reported by %s", step, conflict);
        });
    }

    private static @Nullable String conflict(List<Seen> operations) {
        for (int later = 1; later < operations.size(); later++) {
            for (int earlier = 0; earlier < later; earlier++) {
                String why = conflict(operations.get(earlier), operations.get(later));
                if (why != null) {
                    return operations.get(earlier).place() + " and "
                            + operations.get(later).place() + ", " + why;
                }
            }
        }
        return null;
    }

    private static @Nullable String conflict(Seen one, Seen other) {
        Wiring wiring = one.books().wiring;
        if (!one.books().equals(other.books()) || wiring.region(one.node()) != wiring.region(other.node())) {
            return "which no synchronous channels join";
        }
        Sighting first = one.sighting();
        Sighting second = other.sighting();
        if (first.port() == second.port()) {
            return "but a step serves a port once";
        }
        if (one.clock() == other.clock()
                && (first.answeredNs() - second.sentNs() < 0 || second.answeredNs() - first.sentNs() < 0)) {
            return "but one was answered before the other was sent";
        }
        boolean merge = wiring.isPut(first.port())
                && wiring.isPut(second.port())
                && surelyReached(wiring, one.node()).intersects(surelyReached(wiring, other.node()));
        return merge ? "whose items would meet at one node" : null;
    }

    private static BitSet surelyReached(Wiring wiring, int node) {
        return wiring.downstream(node, channel -> wiring.primitive(channel) instanceof Primitive.Sync);
    }

    /**
     * Follows sampled items to the ports that may or may not get them.
     *
     * @param settled for each stream, the ports that its sums have dealt with
     */
    static void checkItems(MergedDigests books, Map<Long, BitSet> settled, Report report) {
        long threshold = books.digests.stream()
                .mapToLong(digest -> digest.byItems().threshold())
                .min()
                .orElseThrow();
        Map<Long, Sighting> puts = new HashMap<>();
        Map<Sighting, Integer> copies = new HashMap<>();
        List<Sighting> takes = new ArrayList<>();
        books.digests.stream()
                .flatMap(digest -> digest.byItems().sightings().stream())
                .filter(sighting -> Sampler.rank(sighting.id()) <= threshold)
                .forEach(sighting -> {
                    if (books.wiring.isPut(sighting.port())) {
                        puts.put(sighting.id(), sighting);
                    } else {
                        takes.add(sighting);
                    }
                });
        for (Sighting take : takes) {
            MergedDigests.Source source = books.sources.get(ItemId.stream(take.id()));
            Route.Arrival arrival =
                    source == null ? null : source.route().arrivals().get(take.port());
            if (source == null
                    || arrival == null
                    || arrival.altered()
                    || settled.getOrDefault(source.stream(), new BitSet()).get(take.port())) {
                continue;
            }
            String what = books.place(take.port()) + " got item number " + ItemId.number(take.id()) + " of "
                    + books.writer(source);
            Sighting put = puts.get(take.id());
            int count = copies.merge(new Sighting(take.port(), take.id(), take.outcome(), 0, 0, 0), 1, Integer::sum);
            if (count > arrival.most()) {
                report.add(DOUBLED, 1, "%s too often", what);
            } else if (put == null) {
                report.add(INVENTED, source.kind().unsettled() == 0 ? 1 : 0, "%s, which was never put", what);
            } else if (put.outcome() == Outcome.REFUSED) {
                report.add(REFUSED_BUT_DELIVERED, 1, "%s, which was refused", what);
            } else if (arrival.lane() == Route.DIRECT && put.step() != take.step()) {
                report.add(HALF_DELIVERED, 1, "%s in another step than its put", what);
            }
        }
    }
}
