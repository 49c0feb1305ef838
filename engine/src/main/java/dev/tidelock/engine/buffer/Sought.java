package dev.tidelock.engine.buffer;

import dev.tidelock.automaton.cel.JobResult.Ticket;
import dev.tidelock.model.Value;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An attempt at a job, as a {@link Walk} asks one buffer for it. */
public final class Sought {
    public final Ticket ticket;

    private final Arrival arrival;
    private final String buffer;
    private final Map<String, Long> marks;

    Sought(Ticket ticket, Arrival arrival, String buffer, Map<String, Long> marks) {
        this.ticket = ticket;
        this.arrival = arrival;
        this.buffer = buffer;
        this.marks = marks;
    }

    /** What it is when it enters, if that is known. */
    public @Nullable Value item() {
        return arrival.item();
    }

    /** False if an expression is known to have hidden that. */
    public boolean showsTicket() {
        Value item = item();
        return item == null || Ticket.allIn(item).contains(ticket);
    }

    /**
     * For a queue whose items are not looked at. The first walk that finds nothing held before it notes its end as a <i>mark</i>. The attempt is
     * not there once all below the mark has left.
     *
     * @param queue tells the buffer's queues apart
     */
    public boolean mayLieIn(String queue, long start, long end) {
        if (arrival.held()) {
            marks.put(buffer + queue, Long.MAX_VALUE);
            return start < end;
        }
        return start < marks.merge(buffer + queue, end, Math::min);
    }
}
