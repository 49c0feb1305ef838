package dev.tidelock.engine.keyed;

import dev.tidelock.automaton.cel.JobResult;
import dev.tidelock.engine.store.TableRow;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The tickets of the jobs that were cancelled while they were leased. Each keeps its job's row, without key or items, and with the end of
 * its lease as the time. They stay until then, and the latest ones for as long as there is memory.
 */
public final class CancelledLeases {
    /** As the first mark of a row. The third is the ticket's serial, as for a job. */
    private static final long CODE = -1;

    private static final int KEPT_PAST_LEASE = 1024;

    private final Table table;
    private final Deque<Long> ids = new ArrayDeque<>(0);

    CancelledLeases(Table table) {
        this.table = table;
        table.store.rows().stream().filter(CancelledLeases::isOne).forEach(row -> ids.add(row.id));
    }

    public static boolean isOne(TableRow row) {
        return row.mark(0) == CODE;
    }

    int size() {
        return ids.size();
    }

    /** Replaces the job's row. */
    void add(JobResult.Ticket ticket, long endNanos) {
        table.put(new TableRow(ticket.job(), "", endNanos, new long[] {CODE, 0, ticket.serial()}, List.of()), 0);
        ids.add(ticket.job());
    }

    boolean has(JobResult.Ticket ticket) {
        return table.store.rows().has(ticket.job())
                && isOne(table.row(ticket.job()))
                && table.row(ticket.job()).mark(2) == ticket.serial();
    }

    /** Returns when it is next needed. */
    long trim() {
        while (!ids.isEmpty() && (ids.size() > KEPT_PAST_LEASE || table.isFull())) {
            long endNanos = table.row(ids.element()).timeNanos;
            if (endNanos > table.nowNanos()) {
                return endNanos;
            }
            table.drop(ids.remove());
        }
        return Kind.NEVER;
    }
}
