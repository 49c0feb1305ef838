package dev.tidelock.engine.buffer;

import dev.tidelock.automaton.Patience;
import dev.tidelock.automaton.cel.JobResult.Ticket;
import dev.tidelock.automaton.cel.Pipeline;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;

/**
 * Follows an attempt at a job along a part's {@link Ways}, and moves nothing. It runs the filters and transformers on the attempt, and asks each
 * buffer whether that holds it.
 */
public final class Walk {
    private final PartStore store;
    private final BiPredicate<String, Sought> tablesMayHold;
    private final Ticket ticket;
    private final Collection<String> setAside;
    private final Map<String, Long> marks;

    /**
     * @param tablesMayHold asks the keyed buffer of that name
     * @param setAside the ends from which the attempt has gone to the dead letters
     * @param marks {@linkplain Sought#mayLieIn those} of earlier walks behind the same attempt, to which this one adds
     */
    public Walk(
            PartStore store,
            BiPredicate<String, Sought> tablesMayHold,
            Ticket ticket,
            Collection<String> setAside,
            Map<String, Long> marks) {
        this.store = store;
        this.tablesMayHold = tablesMayHold;
        this.ticket = ticket;
        this.setAside = setAside;
        this.marks = marks;
    }

    /** How the attempt comes to each place behind that one. */
    public Map<Ways.Place, Arrival> from(Ways.Place first, Arrival start) {
        Map<Ways.Place, Arrival> arrivals = new LinkedHashMap<>();
        arrivals.put(first, start);
        Deque<Ways.Place> open = new ArrayDeque<>(Collections.singleton(first));
        for (Ways.Place place = open.poll(); place != null; place = open.poll()) {
            Arrival here = Objects.requireNonNull(arrivals.get(place));
            for (Ways.Hop hop : place.hops) {
                Arrival there = here.isBarred() ? here : pass(hop.passage(), here);
                Arrival earlier = arrivals.get(hop.to());
                if (!arrivals.merge(hop.to(), there, Arrival::or).equals(earlier)) {
                    open.add(hop.to());
                }
            }
        }
        return arrivals;
    }

    private Arrival pass(Ways.Passage passage, Arrival before) {
        return switch (passage) {
            case Ways.Passage.Plain(Handling handling) -> before.behind(handling);
            case Ways.Passage.Through(Primitive channel) -> through(channel, before);
            case Ways.Passage.Queue(int end) -> {
                EndStore queue = store.ends().get(end);
                String name = queue.end().name();
                boolean mayLieThere = sought(before, queue.end().kind() + " " + name)
                        .mayLieIn("", queue.items().start(), queue.items().end());
                yield setAside.contains(name) ? Arrival.BARRED : before.behindBuffer(mayLieThere);
            }
            case Ways.Passage.Cell(int end) -> {
                EndStore cell = store.ends().get(end);
                Value content = cell.content();
                boolean liesThere = content != null
                        && (content.equals(before.item())
                                || Ticket.allIn(content).contains(ticket));
                yield setAside.contains(cell.end().name()) ? Arrival.BARRED : before.behindBuffer(liesThere);
            }
            case Ways.Passage.Table(String name, Handling handling) ->
                before.behindBuffer(tablesMayHold.test(name, sought(before, name)))
                        .behind(handling);
        };
    }

    private Sought sought(Arrival arrival, String buffer) {
        return new Sought(ticket, arrival, buffer, marks);
    }

    private static Arrival through(Primitive channel, Arrival before) {
        Value item = before.item();
        Pipeline expression = item == null ? null : Pipeline.of(channel, null);
        if (item == null || expression == null) {
            return before.behind(Handling.of(channel));
        }
        Pipeline.Verdict verdict = expression.judge(item, Patience.ENDLESS);
        return verdict.result() == null || verdict.refusal() != null
                ? Arrival.BARRED
                : before.as(verdict.result()).behind(expression.hasFilter() ? Handling.STEERS : Handling.PASSES);
    }
}
