package dev.tidelock.engine.keyed;

import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.cel.JobResult.Ticket;
import dev.tidelock.engine.buffer.Arrival;
import dev.tidelock.engine.link.Wire;
import dev.tidelock.engine.proto.Messages.RetryAnswer;
import dev.tidelock.engine.proto.Messages.RetryQuery;
import dev.tidelock.engine.proto.Messages.WorkReport;
import dev.tidelock.engine.store.KeyedStore;
import dev.tidelock.model.Value;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds out what has become of an attempt that no worker is known to have got. In each <i>look</i>, the parts on the trail
 * {@linkplain dev.tidelock.engine.buffer.Walk walk} behind it, from the crossings that the parts before them name. A look lasts until all have
 * answered, so answers may be late or lost. {@link Whereabouts} judges what they say.
 */
final class AttemptSearch {
    /** What this look has asked at one crossing. */
    private static final class Entrance {
        final RetryQuery query;

        @Nullable
        RetryAnswer answer;

        Entrance(RetryQuery query) {
            this.query = query;
        }
    }

    private final WorkTrail trail;
    private final KeyedStore table;
    private final Ticket ticket;
    private final Map<List<Object>, Entrance> entrances = new LinkedHashMap<>(0);
    private final Map<String, Long> marks = new LinkedHashMap<>(0);
    private final Set<String> setAside = new LinkedHashSet<>(0);

    /** The ports at which takes have got it, which may only read copies. */
    private final Set<String> takenAt = new LinkedHashSet<>(0);

    private long queries;
    private boolean isRepeated;

    AttemptSearch(WorkTrail trail, KeyedStore table, Ticket ticket) {
        this.table = table;
        this.trail = trail;
        this.ticket = ticket;
    }

    /** It has become a dead letter, or a take has got it that may only read copies. Returns whether that is the first take at its port. */
    boolean hear(WorkReport report) {
        // What has been answered is out of date.
        entrances.clear();
        if (report.getKind() == WorkReport.Kind.DEAD_LETTER) {
            setAside.add(report.getPort());
            return false;
        }
        return takenAt.add(report.getPort());
    }

    /** Forgets what the buffers have said, since a step that was in doubt may have brought it to one. Returns false if it has done so before. */
    boolean repeat() {
        if (isRepeated) {
            return false;
        }
        isRepeated = true;
        entrances.clear();
        marks.clear();
        return true;
    }

    /** @param work the item that gave the attempt, if that is still known */
    void look(@Nullable Value work) {
        if (entrances.isEmpty() || isComplete()) {
            entrances.clear();
            RetryQuery.Builder first = RetryQuery.newBuilder().setClear(true);
            ask(work == null ? first : first.setItem(Wire.item(work)));
        } else {
            entrances.values().stream()
                    .filter(entrance -> entrance.answer == null)
                    .toList()
                    .forEach(entrance -> send(entrance.query));
        }
    }

    void hear(RetryAnswer answer) {
        Entrance entrance = entrances.get(keyOf(answer.getQuery()));
        if (entrance != null && entrance.query.getNumber() == answer.getQuery().getNumber()) {
            entrance.answer = answer;
            marks.putAll(answer.getMarksMap());
            answer.getOnwardList().forEach(this::goOn);
        }
    }

    Whereabouts whereabouts() {
        return new Whereabouts(
                entrances.values().stream()
                        .filter(entrance -> entrance.answer != null)
                        .flatMap(entrance -> requireNonNull(entrance.answer).getPortsList().stream())
                        .toList(),
                table.confirmingPorts(),
                isComplete(),
                takenAt);
    }

    private boolean isComplete() {
        return !entrances.isEmpty() && entrances.values().stream().allMatch(entrance -> entrance.answer != null);
    }

    /** A crossing is asked again only if another way there tells something new. So ways may form rings. */
    private void goOn(RetryQuery way) {
        Entrance known = entrances.get(keyOf(way));
        Arrival arrival =
                known == null ? arrivalOf(way) : arrivalOf(known.query).or(arrivalOf(way));
        if (known == null || !arrival.equals(arrivalOf(known.query))) {
            RetryQuery.Builder query =
                    way.toBuilder().clearItem().setClear(arrival.clear()).setTraits(arrival.traits());
            ask(arrival.item() == null ? query : query.setItem(Wire.item(arrival.item())));
        }
    }

    private void ask(RetryQuery.Builder way) {
        RetryQuery query = way.setJob(ticket.job())
                .setSerial(ticket.serial())
                .setNumber(++queries)
                .build();
        entrances.put(keyOf(query), new Entrance(query));
        send(query);
    }

    private void send(RetryQuery query) {
        RetryAnswer answer = trail.ask(query.toBuilder().putAllMarks(marks).addAllSetAside(setAside));
        if (answer != null) {
            hear(answer);
        }
    }

    private static Arrival arrivalOf(RetryQuery query) {
        return Arrival.of(query.hasItem() ? Wire.value(query.getItem()) : null, query.getClear(), query.getTraits());
    }

    private static List<Object> keyOf(RetryQuery query) {
        return query.getCrossing().isEmpty()
                ? List.of()
                : List.of(query.getCrossing(), query.getRouteList().getLast());
    }
}
