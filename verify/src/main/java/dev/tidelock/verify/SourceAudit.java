package dev.tidelock.verify;

import static dev.tidelock.verify.Violation.Kind.DOUBLED;
import static dev.tidelock.verify.Violation.Kind.HALF_DELIVERED;
import static dev.tidelock.verify.Violation.Kind.INVENTED;
import static dev.tidelock.verify.Violation.Kind.LOST;
import static dev.tidelock.verify.Violation.Kind.REFUSED_BUT_DELIVERED;
import static dev.tidelock.verify.Violation.Kind.REORDERED;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Sets the puts of one writer and kind against the takes of those items. */
final class SourceAudit {
    private final MergedDigests mergedDigests;
    private final MergedDigests.Source source;
    private final Report report;
    private final Route route;
    private final Sum acknowledged;
    private final long unsettled;
    /** The ports for which a fault in the sums has been reported; wider shares would only repeat it. */
    private final BitSet faulted = new BitSet();

    private SourceAudit(MergedDigests mergedDigests, MergedDigests.Source source, Report report) {
        this.mergedDigests = mergedDigests;
        this.source = source;
        this.report = report;
        route = source.route();
        acknowledged = source.kind().completed();
        unsettled = source.kind().unsettled();
    }

    /** Returns the ports whose takes of these items need no further look: they are known exactly, or to be wrong. */
    static BitSet run(MergedDigests mergedDigests, MergedDigests.Source source, Report report) {
        return new SourceAudit(mergedDigests, source, report).run();
    }

    private BitSet run() {
        BitSet settled = new BitSet();
        Map<Long, Sum> firstInLane = new HashMap<>(Map.of(Route.DIRECT, acknowledged));
        for (Route.Share share : route.shares()) {
            if (share.altered() || share.ports().intersects(faulted)) {
                continue;
            }
            Sum taken = taken(share);
            if (share.exactlyOne() && taken.sameItems(acknowledged)) {
                settled.or(share.ports());
                long lane = route.lane(share);
                if (lane != Route.MIXED && firstInLane.computeIfAbsent(lane, _ -> taken).steps != taken.steps) {
                    fault(share, HALF_DELIVERED, 1, "got an item in another step than the one that it belongs to");
                }
            } else if (!share.exactlyOne() || !explainedByUnknownPuts(taken)) {
                compare(share, taken);
            }
        }
        route.arrivals().forEach(this::checkOrder);
        settled.or(faulted);
        return settled;
    }

    private List<Digest.Stream> streams(Route.Share share) {
        return mergedDigests.readers(share.ports()).stream()
                .map(reader -> reader.streams().get(source.stream()))
                .filter(Objects::nonNull)
                .toList();
    }

    private Sum taken(Route.Share share) {
        Sum taken = new Sum();
        streams(share).forEach(stream -> taken.add(stream.items(), 1));
        return taken;
    }

    /** Puts complete in order, so those with an unknown outcome that did are nearly always the first ones. */
    private boolean explainedByUnknownPuts(Sum taken) {
        Sum expected = acknowledged.copy();
        for (long id : source.writer().unknownIds()) {
            if (ItemId.stream(id) == source.stream() && expected.count < taken.count) {
                expected.add(id, 0);
            }
        }
        return taken.sameItems(expected) || source.writer().unknownIds().contains(taken.oneMoreThan(acknowledged));
    }

    private void compare(Route.Share share, Sum taken) {
        // A take whose answer is unknown, or whose value was damaged, may have had any of the items.
        long unseen = mergedDigests.total(share.ports(), reader -> reader.unknown() + reader.changed());
        long held = mergedDigests.mayHold(share.ports(), mergedDigests.mayLinger(route)) * share.most();
        // A sole reader's last takes cannot have had an item that was ahead of one that it got.
        List<Digest.Takes> readers = mergedDigests.readers(share.ports());
        long unseenAhead = readers.size() == 1 && readers.getFirst().unknownLast()
                ? readers.getFirst().changed()
                : unseen;
        long missing =
                Math.max(share.least() * acknowledged.count - held - unseen, overtakenForGood(share) - unseenAhead)
                        - taken.count;
        long surplus = share.most() == Route.MANY ? 0 : taken.count - share.most() * (acknowledged.count + unsettled);
        if (missing > 0) {
            Violation.Kind kind = reachedOthersInItsStep(share, taken) ? HALF_DELIVERED : LOST;
            fault(share, kind, missing, "never got " + describe(acknowledged.oneMoreThan(taken), missing));
        } else if (surplus > 0) {
            reportSurplus(share, taken, surplus);
        } else if (share.exactlyOne() && unsettled == 0 && taken.count == acknowledged.count) {
            fault(share, LOST, 1, "got the right number of items, but one in place of another");
        } else if (share.exactlyOne() && unsettled > 0 && unseen + held == 0) {
            report.undecided(mergedDigests.place(share.ports()) + ": " + unsettled + " puts of "
                    + mergedDigests.writer(source) + " have no known outcome, so its items were only counted");
        }
    }

    /** Where order is kept, this many acknowledged items were ahead of one that arrived. */
    private long overtakenForGood(Route.Share share) {
        if (!share.exactlyOne() || route.lane(share) == Route.MIXED) {
            return 0;
        }
        long highest = streams(share).stream()
                .mapToLong(stream -> ItemId.number(stream.highestId()))
                .max()
                .orElse(0);
        long issued = source.writer().issued();
        return Math.min(highest, issued) - (issued - acknowledged.count);
    }

    private boolean reachedOthersInItsStep(Route.Share share, Sum taken) {
        long lane = route.lane(share);
        return lane != Route.MIXED
                && route.shares().stream()
                        .filter(other -> other.exactlyOne() && !other.ports().intersects(share.ports()))
                        .filter(other -> lane == Route.DIRECT || route.lane(other) == lane)
                        .anyMatch(other -> taken(other).count > taken.count);
    }

    private void reportSurplus(Route.Share share, Sum taken, long surplus) {
        long id = taken.oneMoreThan(acknowledged);
        Sum withRefused = acknowledged.copy().add(source.kind().refused(), 1);
        if (source.writer().refusedIds().contains(id) || taken.sameItems(withRefused)) {
            fault(share, REFUSED_BUT_DELIVERED, surplus, "got " + describe(id, surplus) + ", which was refused");
        } else if (streams(share).stream()
                .anyMatch(stream ->
                        ItemId.number(stream.highestId()) > source.writer().issued())) {
            fault(share, INVENTED, surplus, "got " + describe(id, surplus) + ", which was never put");
        } else {
            fault(share, DOUBLED, surplus, "got " + describe(id, surplus) + " too often");
        }
    }

    private static String describe(long id, long count) {
        return id >= 0 ? "item number " + ItemId.number(id) : count + " items";
    }

    private void fault(Route.Share share, Violation.Kind kind, long count, String what) {
        faulted.or(share.ports());
        report.add(
                kind, count, "%s %s (from %s)", mergedDigests.place(share.ports()), what, mergedDigests.writer(source));
    }

    private void checkOrder(int port, Route.Arrival arrival) {
        for (Digest.Takes reader : mergedDigests.readers(port)) {
            Digest.Stream stream = reader.streams().get(source.stream());
            if (stream == null || stream.repeats() + stream.overtaken() == 0) {
                continue;
            }
            String where = mergedDigests.place(port) + ", client " + reader.client() + ", from seq " + stream.oddSeq();
            if (arrival.keepsOrder()) {
                report.add(
                        REORDERED,
                        stream.overtaken(),
                        "%s: items of %s came out of order",
                        where,
                        mergedDigests.writer(source));
            }
            if (arrival.most() == 1 && !arrival.altered() && !faulted.get(port) && stream.repeats() > 0) {
                faulted.set(port);
                report.add(
                        DOUBLED, stream.repeats(), "%s: an item of %s came twice", where, mergedDigests.writer(source));
            }
        }
    }
}
