package dev.tidelock.engine.keyed;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import dev.tidelock.automaton.cel.JobResult.Ticket;
import dev.tidelock.engine.buffer.Sought;
import dev.tidelock.engine.store.TableRow;
import dev.tidelock.model.Value;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The tickets in a table's rows, which may leave in any order. A leader makes it when a {@code jobs} first asks the table for an attempt. */
final class HeldTickets {
    private final Table table;
    private final ListMultimap<Long, Ticket> byRow =
            MultimapBuilder.hashKeys().arrayListValues(1).build();
    private final Multiset<Ticket> all = HashMultiset.create();

    /** The rows that had items on disk when it was made. */
    private final NavigableSet<Long> unread = new TreeSet<>();

    HeldTickets(Table table) {
        this.table = table;
        table.store.rows().stream().forEach(row -> {
            add(row);
            if (row.pagedCount() > 0) {
                unread.add(row.id);
            }
        });
    }

    void add(TableRow row) {
        for (Value item : row.heapItems) {
            for (Ticket ticket : Ticket.allIn(item)) {
                byRow.put(row.id, ticket);
                all.add(ticket);
            }
        }
    }

    void remove(long row) {
        byRow.removeAll(row).forEach(all::remove);
        unread.remove(row);
    }

    boolean mayInclude(Sought attempt) {
        if (!attempt.showsTicket()) {
            TableRow oldest = table.store.rows().ceiling(Long.MIN_VALUE);
            return attempt.mayLieIn("", oldest == null ? table.cursor : oldest.id, table.cursor);
        }
        return all.contains(attempt.ticket)
                || (!unread.isEmpty() && attempt.mayLieIn("", unread.first(), table.cursor));
    }
}
