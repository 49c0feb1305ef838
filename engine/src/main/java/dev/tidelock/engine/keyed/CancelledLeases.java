package dev.tidelock.engine.keyed;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tidelock.automaton.cel.JobResult;
import dev.tidelock.automaton.cel.JobResult.Ticket;
import dev.tidelock.engine.keyed.Whereabouts.Fate;
import dev.tidelock.engine.proto.Messages.RetryAnswer;
import dev.tidelock.engine.proto.Messages.WorkReport;
import dev.tidelock.engine.store.TableRow;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The attempts whose jobs were cancelled while they were leased. Each keeps its job's row, without items, and with the end of its lease as the time.
 *
 * <p>Its handler may still run, so the row <i>holds</i> its key until the attempt is reported or its lease ends. As for any attempt, that does not
 * end while it lies in a buffer. The row then loses its key, as all did in 0.6.0. It stays until its time, and the latest ones for as long as there is memory.
 */
final class CancelledLeases {

    private static final int KEPT_PAST_LEASE = 1024;

    private static final class Hold {
        final Ticket ticket;
        final String key;
        final long leaseNanos;
        long endNanos;

        /** Null once a worker has got it. */
        @Nullable
        AttemptSearch search;

        Hold(Ticket ticket, String key, long endNanos, long leaseNanos, @Nullable AttemptSearch search) {
            this.leaseNanos = leaseNanos;
            this.search = search;
            this.ticket = ticket;
            this.key = key;
            this.endNanos = endNanos;
        }
    }

    private final Table table;
    private final Consumer<String> onRelease;

    /** Of the rows that hold no key. */
    private final Deque<Long> released = new ArrayDeque<>(0);

    private final Map<Ticket, Hold> holds = new HashMap<>(0);
    private final Multiset<String> keys = HashMultiset.create(0);
    private final NavigableSet<Hold> byEnd = new TreeSet<>(
            Comparator.<Hold>comparingLong(hold -> hold.endNanos).thenComparingLong(hold -> hold.ticket.job()));

    /** Those that a take has got, and whose leases have yet to start afresh. */
    private final Set<Hold> taken = new LinkedHashSet<>(0);

    /** @param onRelease is told of a key that is no longer held */
    CancelledLeases(Table table, WorkTrail trail, Consumer<String> onRelease) {
        this.table = table;
        this.onRelease = onRelease;
        table.store.rows().stream().filter(TableRow::isCancelledLease).forEach(row -> {
            if (row.key.isEmpty()) {
                released.add(row.id);
            } else {
                Ticket ticket = new Ticket(row.id, row.mark(2));
                AttemptSearch search = row.mark(1) == 1 ? new AttemptSearch(trail, table.store, ticket) : null;
                enter(new Hold(ticket, row.key, row.timeNanos, row.marks().length > 3 ? row.mark(3) : 0, search));
            }
        });
    }

    int size() {
        return released.size() + holds.size();
    }

    /** Replaces the job's row. There is a search unless a worker is known to have the attempt. */
    void add(Ticket ticket, String key, long endNanos, long leaseNanos, @Nullable AttemptSearch search) {
        Hold hold = new Hold(ticket, key, endNanos, leaseNanos, search);
        enter(hold);
        save(hold, key);
    }

    boolean has(Ticket ticket) {
        return table.store.rows().has(ticket.job())
                && table.row(ticket.job()).isCancelledLease()
                && table.row(ticket.job()).mark(2) == ticket.serial();
    }

    boolean holds(String key) {
        return !holds.isEmpty() && keys.contains(key);
    }

    /** A renewal that gets here could not be refused, so its handler runs on unaware. */
    void noteResult(JobResult result) {
        Hold hold = holds.get(result.ticket());
        if (hold != null && result.isRenewal()) {
            hold.search = null;
            renew(hold);
        } else if (hold != null) {
            release(hold);
        }
    }

    /** It writes nothing, and nor does {@link #noteAnswer}. */
    void noteReport(Ticket ticket, WorkReport report) {
        Hold hold = holds.get(ticket);
        if (hold == null || hold.search == null) {
            return;
        }
        boolean isWorkers = report.getKind() == WorkReport.Kind.CONFIRMING_TAKE;
        if (hold.search.hear(report) || isWorkers) {
            taken.add(hold);
        }
        hold.search = isWorkers ? null : hold.search;
    }

    void noteAnswer(Ticket ticket, RetryAnswer answer) {
        Hold hold = holds.get(ticket);
        if (hold != null && hold.search != null) {
            hold.search.hear(answer);
            if (!mayWait(hold.search)) {
                setEnd(hold, Math.min(hold.endNanos, table.nowNanos()));
            }
        }
    }

    void saveReports() {
        taken.forEach(this::renew);
        taken.clear();
    }

    /** Ends what is over. Returns when it is next needed. */
    long advance() {
        while (!byEnd.isEmpty() && byEnd.first().endNanos <= table.nowNanos()) {
            Hold hold = byEnd.first();
            if (hold.search != null && mayWait(hold.search)) {
                hold.search.look(null);
            }
            if (hold.search != null && mayWait(hold.search)) {
                renew(hold);
            } else {
                release(hold);
            }
            if (table.isSliceOver()) {
                return Kind.AT_ONCE;
            }
        }
        return Math.min(trim(), byEnd.isEmpty() ? Kind.NEVER : byEnd.first().endNanos);
    }

    private static boolean mayWait(AttemptSearch search) {
        return search.whereabouts().fate(true, true, null) == Fate.OPEN;
    }

    private void enter(Hold hold) {
        holds.put(hold.ticket, hold);
        keys.add(hold.key);
        byEnd.add(hold);
    }

    private void renew(Hold hold) {
        setEnd(hold, table.nowNanos() + hold.leaseNanos);
        save(hold, hold.key);
    }

    private void setEnd(Hold hold, long endNanos) {
        byEnd.remove(hold);
        hold.endNanos = endNanos;
        byEnd.add(hold);
    }

    private void release(Hold hold) {
        holds.remove(hold.ticket);
        byEnd.remove(hold);
        taken.remove(hold);
        keys.remove(hold.key);
        released.add(hold.ticket.job());
        save(hold, "");
        if (!keys.contains(hold.key)) {
            onRelease.accept(hold.key);
        }
    }

    private void save(Hold hold, String key) {
        long[] marks = {TableRow.CANCELLED_LEASE, hold.search == null ? 0 : 1, hold.ticket.serial(), hold.leaseNanos};
        table.put(new TableRow(hold.ticket.job(), key, hold.endNanos, marks, List.of()), 0);
    }

    private long trim() {
        while (!released.isEmpty() && (released.size() > KEPT_PAST_LEASE || table.isFull())) {
            long endNanos = table.row(released.element()).timeNanos;
            if (endNanos > table.nowNanos()) {
                return endNanos;
            }
            table.drop(released.remove());
        }
        return Kind.NEVER;
    }
}
