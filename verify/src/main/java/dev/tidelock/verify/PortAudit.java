package dev.tidelock.verify;

import static dev.tidelock.verify.Violation.Kind.CORRUPTED;
import static dev.tidelock.verify.Violation.Kind.DOUBLED;
import static dev.tidelock.verify.Violation.Kind.INVENTED;
import static dev.tidelock.verify.Violation.Kind.LOST;
import static dev.tidelock.verify.Violation.Kind.OVERFULL;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Checks what take ports got from all writers together. */
final class PortAudit {
    private final MergedDigests mergedDigests;
    private final Report report;
    /** Whether missing items have been reported, which a count would only repeat. */
    private boolean faulted;

    private PortAudit(MergedDigests mergedDigests, boolean faulted, Report report) {
        this.faulted = faulted;
        this.mergedDigests = mergedDigests;
        this.report = report;
    }

    /** {@code faulted} says whether the items of single writers showed a fault already. */
    static void run(MergedDigests mergedDigests, boolean faulted, Report report) {
        PortAudit audit = new PortAudit(mergedDigests, faulted, report);
        for (int port = 0; port < mergedDigests.wiring.portCount(); port++) {
            if (!mergedDigests.readers(port).isEmpty()) {
                audit.checkOrigins(port);
            }
        }
        Map<BitSet, List<MergedDigests.Source>> owing = new LinkedHashMap<>();
        for (MergedDigests.Source source : mergedDigests.sources.values()) {
            source.route().shares().stream()
                    .filter(share -> share.least() > 0)
                    .forEach(share -> owing.computeIfAbsent(share.ports(), _ -> new ArrayList<>())
                            .add(source));
        }
        owing.forEach(audit::checkCount);
        owing.forEach(audit::checkFill);
    }

    private void checkOrigins(int port) {
        long foreign = 0;
        long late = 0;
        long completed = 0;
        String place = mergedDigests.place(port);
        boolean altered = mergedDigests.upstreamSources.altered(port);
        for (Digest.Takes reader : mergedDigests.readers(port)) {
            foreign += reader.foreign();
            late += reader.foreignLate();
            completed += reader.completed();
            report.add(
                    CORRUPTED,
                    altered ? 0 : reader.changed(),
                    "%s: client %s got a changed item",
                    place,
                    reader.client());
            reader.streams().forEach((stream, got) -> {
                MergedDigests.Source source = mergedDigests.sources.get(stream);
                if (source == null || !source.route().arrivals().containsKey(port)) {
                    String from = source == null ? "no writer of this connector" : mergedDigests.writer(source);
                    report.add(INVENTED, got.items().count, "%s got items that cannot get there, from %s", place, from);
                }
            });
        }
        long leftovers = mergedDigests.upstreamSources.leftovers(port);
        if (altered) {
            report.add(DOUBLED, completed - mostArrivals(port) - leftovers, "%s got more items than were put", place);
        } else {
            long invented = Math.max(foreign - leftovers, mergedDigests.upstreamSources.singleLane(port) ? late : 0);
            report.add(INVENTED, invented, "%s got values that nobody put and no buffer can have held", place);
        }
    }

    private long mostArrivals(int port) {
        long most = 0;
        for (MergedDigests.Source source : mergedDigests.sources.values()) {
            Route.Arrival arrival = source.route().arrivals().get(port);
            if (arrival != null && arrival.most() == Route.MANY) {
                return UpstreamSources.ENDLESS;
            }
            most += arrival == null
                    ? 0
                    : arrival.most()
                            * (source.kind().completed().count + source.kind().unsettled());
        }
        return most;
    }

    /**
     * Transformed items cannot be recognised, but they can be counted. And a buffer's content or a take without an
     * outcome excuses one missing item, not one for each writer.
     */
    private void checkCount(BitSet ports, List<MergedDigests.Source> sources) {
        boolean altered = ports.stream().anyMatch(mergedDigests.upstreamSources::altered);
        long owed = sources.stream()
                .mapToLong(source -> source.kind().completed().count)
                .sum();
        long taken = mergedDigests.total(
                ports, reader -> altered ? reader.completed() : reader.changed() + got(reader, sources));
        if (taken >= owed || (faulted && !altered)) {
            return;
        }
        boolean linger = sources.stream().anyMatch(source -> mergedDigests.mayLinger(source.route()));
        long unknown = mergedDigests.total(ports, Digest.Takes::unknown);
        long lost = owed - taken - unknown - mergedDigests.mayHold(ports, linger);
        if (lost > 0) {
            faulted = true;
            report.add(LOST, lost, "%s got %d items for %d that were put", mergedDigests.place(ports), taken, owed);
        } else if (!linger || (!mergedDigests.drained && unknown + mergedDigests.stillBuffered(ports) > 0)) {
            report.undecided(
                    "%s has yet to get %d acknowledged items: its buffers hold up to %d, and %d takes have no known outcome"
                            .formatted(
                                    mergedDigests.place(ports),
                                    owed - taken,
                                    mergedDigests.stillBuffered(ports),
                                    unknown));
        }
    }

    private static long got(Digest.Takes reader, List<MergedDigests.Source> sources) {
        return sources.stream()
                .map(source -> reader.streams().get(source.stream()))
                .mapToLong(stream -> stream == null ? 0 : stream.items().count)
                .sum();
    }

    /** An acknowledged item for which no take has yet been sent must be in a buffer. This needs one clock. */
    private void checkFill(BitSet ports, List<MergedDigests.Source> sources) {
        List<Digest.Takes> readers = mergedDigests.readers(ports);
        for (Digest digest : mergedDigests.digests) {
            if (readers.isEmpty() || !digest.readers().containsAll(readers)) {
                continue;
            }
            Map<Integer, Integer> kindsOwing = new LinkedHashMap<>();
            sources.forEach(source -> kindsOwing.merge(source.writer().number(), 1, Integer::sum));
            List<Timeline> answered = digest.writers().stream()
                    .filter(writer -> kindsOwing.getOrDefault(writer.number(), 0)
                            == writer.kinds().size())
                    .map(Digest.Puts::answered)
                    .toList();
            long underWay = Timeline.greatestLead(
                    answered, readers.stream().map(Digest.Takes::sent).toList());
            // Items that never arrived have been reported as lost.
            long neverTaken = sources.stream()
                            .mapToLong(source -> source.kind().completed().count)
                            .sum()
                    - mergedDigests.total(ports, reader -> reader.completed() + reader.unknown());
            long capacity = mergedDigests.upstreamSources.capacity(ports);
            report.add(
                    OVERFULL,
                    underWay - Math.max(capacity, neverTaken),
                    "%d acknowledged items were on their way to %s with no take sent, but its buffers hold %d",
                    underWay,
                    mergedDigests.place(ports),
                    capacity);
        }
    }
}
