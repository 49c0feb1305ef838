package dev.tidelock.engine.keyed;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.tidelock.automaton.cel.JobResult.Ticket;
import dev.tidelock.engine.link.Wire;
import dev.tidelock.engine.proto.Messages.RetryAnswer;
import dev.tidelock.engine.proto.Messages.RetryQuery;
import dev.tidelock.engine.store.KeyedStore;
import dev.tidelock.model.Value;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds out what has become of a retry of which no port has told. It has each part on the trail {@linkplain dev.tidelock.engine.buffer.Walk walk}
 * behind the retry, from the crossings that the parts before it name. What it learns stays true, so answers may be late or lost.
 */
final class RetrySearch {
    enum Fate {
        /** It may lie in a buffer on each way to a worker, or a part has yet to answer. */
        OPEN,
        /** A way to a worker is clear, so that a new ticket would not queue behind this one. */
        MISSED,
        /** It can get to no port at which takes confirm. */
        BARRED
    }

    /** What has been asked at one crossing. */
    private static final class Entrance {
        /** Null if it is not known, or the ways there make different items. */
        @Nullable
        HashCode item;

        boolean clear;
        long look;
        boolean isAnswered;

        Entrance(@Nullable HashCode item) {
            this.item = item;
        }
    }

    private final WorkTrail trail;
    private final KeyedStore table;
    private final Ticket ticket;
    private final Map<List<Object>, Entrance> entrances = new HashMap<>(0);
    private final Map<String, Long> marks = new LinkedHashMap<>(0);
    private boolean reachesConfirmingPort;
    private boolean hasClearWay;
    private long looks;

    RetrySearch(WorkTrail trail, KeyedStore table, Ticket ticket) {
        this.table = table;
        this.trail = trail;
        this.ticket = ticket;
    }

    /** @param work the item that gave the retry */
    void look(Value work) {
        looks++;
        ask(RetryQuery.newBuilder().setItem(Wire.item(work)).setClear(true));
    }

    void hear(RetryAnswer answer) {
        Entrance entrance = entrances.get(keyOf(answer.getQuery()));
        if (entrance != null) {
            entrance.isAnswered |= entrance.item != null || !answer.getKnewItem();
        }
        marks.putAll(answer.getMarksMap());
        for (RetryAnswer.Port port : answer.getPortsList()) {
            boolean confirms = port.getConfirming() || table.confirmingPorts().contains(port.getName());
            reachesConfirmingPort |= confirms;
            hasClearWay |= port.getClear() && (confirms || port.getAwaited());
        }
        answer.getOnwardList().forEach(this::goOn);
    }

    Fate fate() {
        if (reachesConfirmingPort) {
            return hasClearWay ? Fate.MISSED : Fate.OPEN;
        }
        return entrances.values().stream().allMatch(entrance -> entrance.isAnswered) ? Fate.BARRED : Fate.OPEN;
    }

    /** A crossing is asked once in a look, and again if another way makes it clear or its item unknown. So ways may form rings. */
    private void goOn(RetryQuery way) {
        HashCode item = way.hasItem()
                ? Hashing.murmur3_128().hashBytes(way.getItem().getData().asReadOnlyByteBuffer())
                : null;
        Entrance entrance = entrances.computeIfAbsent(keyOf(way), _ -> new Entrance(item));
        boolean losesItem = entrance.item != null && !entrance.item.equals(item);
        if (losesItem) {
            entrance.item = null;
            entrance.isAnswered = false;
        }
        if (losesItem || entrance.look < looks || (way.getClear() && !entrance.clear)) {
            entrance.look = looks;
            entrance.clear |= way.getClear();
            RetryQuery.Builder query = way.toBuilder().setClear(entrance.clear);
            ask(entrance.item == null ? query.clearItem() : query);
        }
    }

    private void ask(RetryQuery.Builder query) {
        RetryAnswer answer =
                trail.ask(query.setJob(ticket.job()).setSerial(ticket.serial()).putAllMarks(marks));
        if (answer != null) {
            hear(answer);
        }
    }

    private static List<Object> keyOf(RetryQuery query) {
        return List.of(query.getCrossing(), query.getRouteList().getLast());
    }
}
