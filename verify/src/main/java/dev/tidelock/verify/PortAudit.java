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
    private final Books books;
    private final Report report;
    /** Whether missing items have been reported, which a count would only repeat. */
    private boolean faulted;

    private PortAudit(Books books, boolean faulted, Report report) {
        this.faulted = faulted;
        this.books = books;
        this.report = report;
    }

    /** {@code faulted} says whether the items of single writers showed a fault already. */
    static void run(Books books, boolean faulted, Report report) {
        PortAudit audit = new PortAudit(books, faulted, report);
        for (int port = 0; port < books.wiring.portCount(); port++) {
            if (!books.readers(port).isEmpty()) {
                audit.checkOrigins(port);
            }
        }
        Map<BitSet, List<Books.Source>> owing = new LinkedHashMap<>();
        for (Books.Source source : books.sources.values()) {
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
        String place = books.place(port);
        boolean altered = books.catchment.altered(port);
        for (Digest.Takes reader : books.readers(port)) {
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
                Books.Source source = books.sources.get(stream);
                if (source == null || !source.route().arrivals().containsKey(port)) {
                    String from = source == null ? "no writer of this connector" : books.writer(source);
                    report.add(INVENTED, got.items().count, "%s got items that cannot get there, from %s", place, from);
                }
            });
        }
        long leftovers = books.catchment.leftovers(port);
        if (altered) {
            report.add(DOUBLED, completed - mostArrivals(port) - leftovers, "%s got more items than were put", place);
        } else {
            long invented = Math.max(foreign - leftovers, books.catchment.singleLane(port) ? late : 0);
            report.add(INVENTED, invented, "%s got values that nobody put and no buffer can have held", place);
        }
    }

    private long mostArrivals(int port) {
        long most = 0;
        for (Books.Source source : books.sources.values()) {
            Route.Arrival arrival = source.route().arrivals().get(port);
            if (arrival != null && arrival.most() == Route.MANY) {
                return Catchment.ENDLESS;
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
    private void checkCount(BitSet ports, List<Books.Source> sources) {
        boolean altered = ports.stream().anyMatch(books.catchment::altered);
        long owed = sources.stream()
                .mapToLong(source -> source.kind().completed().count)
                .sum();
        long taken =
                books.total(ports, reader -> altered ? reader.completed() : reader.changed() + got(reader, sources));
        if (taken >= owed || (faulted && !altered)) {
            return;
        }
        boolean linger = sources.stream().anyMatch(source -> books.mayLinger(source.route()));
        long unknown = books.total(ports, Digest.Takes::unknown);
        long lost = owed - taken - unknown - books.mayHold(ports, linger);
        if (lost > 0) {
            faulted = true;
            report.add(LOST, lost, "%s got %d items for %d that were put", books.place(ports), taken, owed);
        } else if (!linger || (!books.drained && unknown + books.stillBuffered(ports) > 0)) {
            report.undecided(
                    "%s has yet to get %d acknowledged items: its buffers hold up to %d, and %d takes have no known outcome"
                            .formatted(books.place(ports), owed - taken, books.stillBuffered(ports), unknown));
        }
    }

    private static long got(Digest.Takes reader, List<Books.Source> sources) {
        return sources.stream()
                .map(source -> reader.streams().get(source.stream()))
                .mapToLong(stream -> stream == null ? 0 : stream.items().count)
                .sum();
    }

    /** An acknowledged item for which no take has yet been sent must be in a buffer. This needs one clock. */
    private void checkFill(BitSet ports, List<Books.Source> sources) {
        List<Digest.Takes> readers = books.readers(ports);
        for (Digest digest : books.digests) {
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
                    - books.total(ports, reader -> reader.completed() + reader.unknown());
            long capacity = books.catchment.capacity(ports);
            report.add(
                    OVERFULL,
                    underWay - Math.max(capacity, neverTaken),
                    "%d acknowledged items were on their way to %s with no take sent, but its buffers hold %d",
                    underWay,
                    books.place(ports),
                    capacity);
        }
    }
}
