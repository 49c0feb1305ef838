package dev.tidelock.verify;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.tidelock.verify.Violation.Kind.ANSWERS_DIFFER;
import static dev.tidelock.verify.Violation.Kind.CORRUPTED;
import static dev.tidelock.verify.Violation.Kind.DOUBLED;
import static dev.tidelock.verify.Violation.Kind.INVENTED;
import static dev.tidelock.verify.Violation.Kind.LOST;
import static dev.tidelock.verify.Violation.Kind.NOT_ALLOWED;
import static dev.tidelock.verify.Violation.Kind.OVERFULL;
import static dev.tidelock.verify.Violation.Kind.REORDERED;
import static dev.tidelock.verify.Violation.Kind.SHARED_STEP;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import dev.tidelock.model.Connector;
import dev.tidelock.model.ConnectorLimits;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.TimesOfDay;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Expression;
import dev.tidelock.verify.meaning.LogModel;
import dev.tidelock.verify.meaning.Values;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The takes and seeks at one log's port. It checks what the log has done with its items: each offset means one item, every subscriber
 * gets its own once and in order, no more are kept than fit, and none goes early.
 *
 * <p>How the items came in is left to the search, for which the log is {@linkplain #withoutLogs a fifo} with {@linkplain #asOneReader one reader}.
 */
final class LogHistory {
    private static final String READER = "(its subscribers)";
    private static final Pattern MISSED = Pattern.compile("missed offsets ([0-9]{1,18}) to ([0-9]{1,18})\\b.*");
    private static final Pattern FAILED =
            Pattern.compile("the filter failed at offset ([0-9]{1,18}):.*", Pattern.DOTALL);
    private static final long ANY = Long.MAX_VALUE / 2;

    /** One offset's item, with the take of it that was answered first, and when the last was sent. */
    private record Sighting(LogEntry entry, Call first, long lastSentNs) {}

    private static final class Subscriber {
        final TreeMap<Long, Call> takes = new TreeMap<>();
        final Map<Long, String> reasons = new HashMap<>();
        final List<SubscriberNote.Seek> seeks = new ArrayList<>();
        boolean isThrowaway;
    }

    private final String port;
    private final Primitive.Log log;
    private final Report report;
    private final Map<String, Subscriber> subscribers = new TreeMap<>();
    private final TreeMap<Long, Sighting> seen = new TreeMap<>();

    /** By an offset, a time by which the log had dropped it and all before it. */
    private final TreeMap<Long, Long> droppedByNs = new TreeMap<>();

    /** Whether a subscriber must have got all the items after those that were seen. */
    private boolean isHeldToTheEnd;

    LogHistory(String port, Primitive.Log log, Report report) {
        this.port = port;
        this.log = log;
        this.report = report;
    }

    /** By the names of their ports within the connector. */
    static Map<String, Primitive.Log> logsOf(Connector connector) {
        Map<String, Primitive.Log> logs = new TreeMap<>();
        for (Connector.Channel channel : connector.channels()) {
            if (channel.primitive() instanceof Primitive.Log log) {
                connector.ports().stream()
                        .filter(port -> channel.outputs().contains(port.node()))
                        .forEach(port -> logs.put(port.name(), log));
            }
        }
        return logs;
    }

    /** Each log becomes an endless fifo. Where being full can be a reason, a delay beside that holds the log's places. */
    static Connector withoutLogs(Connector connector) {
        boolean hasReasons = connector.channels().stream()
                .map(Connector.Channel::primitive)
                .anyMatch(each -> each instanceof Primitive.Lossy || each instanceof Primitive.PriorityMerger);
        List<String> nodes = new ArrayList<>(connector.nodes());
        List<Connector.Channel> channels = new ArrayList<>();
        for (Connector.Channel channel : connector.channels()) {
            if (!(channel.primitive() instanceof Primitive.Log log)) {
                channels.add(channel);
                continue;
            }
            var endless = new Primitive.Fifo(ConnectorLimits.FIFO_PLACES, List.of());
            channels.add(new Connector.Channel(endless, channel.inputs(), channel.outputs(), channel.origin()));
            if (hasReasons) {
                var places = new Primitive.Delay(log.millis(), log.capacity());
                channels.add(new Connector.Channel(places, channel.inputs(), List.of(nodes.size()), channel.origin()));
                nodes.add(nodes.get(channel.outputs().getFirst()) + "/dropped");
            }
        }
        return new Connector(nodes, connector.ports(), channels);
    }

    void add(Call call) {
        checkArgument(call.op() == Operation.TAKE, "%s is not a put port", port);
        subscriber(call.client()).takes.merge(call.seq(), call, this::merge);
    }

    void add(SubscriberNote note) {
        Subscriber subscriber = subscriber(note.client());
        switch (note) {
            case SubscriberNote.Seek seek -> subscriber.seeks.add(seek);
            case SubscriberNote.Refusal refusal -> subscriber.reasons.put(refusal.seq(), refusal.reason());
            case SubscriberNote.Throwaway _ -> subscriber.isThrowaway = true;
        }
    }

    private Subscriber subscriber(String client) {
        return subscribers.computeIfAbsent(client, _ -> new Subscriber());
    }

    /** An operation took effect after its first request, and before its first answer. */
    private Call merge(Call one, Call other) {
        Call told = one.outcome() == Outcome.UNKNOWN ? other : one;
        boolean both = one.outcome() != Outcome.UNKNOWN && other.outcome() != Outcome.UNKNOWN;
        if (both
                && !(one.outcome() == other.outcome()
                        && Objects.equals(one.step(), other.step())
                        && Values.same(one.value(), other.value()))) {
            report.add(ANSWERS_DIFFER, 1, "%s got %s, but a repeat got %s", name(one), one.value(), other.value());
        }
        return new Call(
                told.op(),
                port,
                told.client(),
                told.seq(),
                told.value(),
                Math.min(one.sentNs(), other.sentNs()),
                both ? Math.min(one.answeredNs(), other.answeredNs()) : told.answeredNs(),
                told.outcome(),
                told.step());
    }

    /**
     * @param cameNs gives a time before which an item cannot have entered the log, or any item if it is null
     * @param fresh whether the log's offsets began with the history
     * @param drained whether every subscriber waited until nothing more came
     */
    void check(ToLongFunction<@Nullable Value> cameNs, boolean fresh, boolean drained) {
        Set<String> steps = new HashSet<>();
        for (Subscriber subscriber : subscribers.values()) {
            for (Call take : subscriber.takes.values()) {
                if (take.outcome() == Outcome.COMPLETED) {
                    report.add(
                            SHARED_STEP, steps.add(take.step()) ? 0 : 1, "step %s serves %s twice", take.step(), port);
                    see(take);
                }
            }
        }
        subscribers.forEach((client, subscriber) -> new Walk(client, subscriber).run(drained));
        Sighting before = null;
        for (Sighting item : seen.values()) {
            long offset = item.entry.offset();
            if (before != null && before.entry.epochMillis() > item.entry.epochMillis()) {
                report.add(
                        REORDERED,
                        1,
                        "at %s, the time of offset %d is before that of %d",
                        port,
                        offset,
                        before.entry.offset());
            }
            before = item;
            noteDropped(offset - log.capacity(), item.first.answeredNs());
        }
        checkDrops(cameNs, fresh);
    }

    private void see(Call take) {
        LogEntry entry = LogEntry.of(requireNonNull(take.value())).orElse(null);
        if (entry == null) {
            report.add(CORRUPTED, 1, "%s got %s, which is no item of a log", name(take), take.value());
            return;
        }
        seen.merge(entry.offset(), new Sighting(entry, take, take.sentNs()), (known, _) -> {
            if (known.entry.epochMillis() != entry.epochMillis() || !Values.same(known.entry.item(), entry.item())) {
                report.add(
                        CORRUPTED,
                        1,
                        "%s got %s, but %s got %s",
                        name(take),
                        take.value(),
                        name(known.first),
                        known.first.value());
            }
            Call first = take.answeredNs() < known.first.answeredNs() ? take : known.first;
            return new Sighting(entry, first, Math.max(known.lastSentNs, take.sentNs()));
        });
    }

    private void noteDropped(long offset, long byNs) {
        if (offset >= 0) {
            droppedByNs.merge(offset, byNs, Math::min);
        }
    }

    private void checkDrops(ToLongFunction<@Nullable Value> cameNs, boolean fresh) {
        long goneByNs = Call.NEVER;
        TreeSet<Long> offsets = new TreeSet<>(Sets.union(seen.keySet(), droppedByNs.keySet()));
        for (long offset : offsets.descendingSet()) {
            goneByNs = Math.min(goneByNs, droppedByNs.getOrDefault(offset, Call.NEVER));
            Sighting item = seen.get(offset);
            if (item != null && item.lastSentNs > goneByNs) {
                report.add(OVERFULL, 1, "%s gave offset %d after it must have dropped that", port, offset);
            }
            long dueNs = LongMath.saturatedAdd(
                    cameNs.applyAsLong(item == null ? null : item.entry.item()),
                    TimeUnit.MILLISECONDS.toNanos(log.millis()));
            if ((fresh || item != null) && goneByNs < dueNs) {
                report.add(NOT_ALLOWED, 1, "%s dropped offset %d before its time, or kept more than fit", port, offset);
            }
        }
    }

    /**
     * After {@link #check}: takes that get the items in the order of their offsets. An offset that nobody has seen is a take of unknown outcome.
     *
     * @param mostUnseen bounds those in each gap
     */
    List<Call> asOneReader(long sinceNs, long mostUnseen) {
        List<Call> takes = new ArrayList<>();
        LongConsumer skip = count -> LongStream.range(0, Math.min(count, mostUnseen))
                .forEach(_ -> takes.add(new Call(
                        Operation.TAKE,
                        port,
                        READER,
                        takes.size() + 1L,
                        null,
                        sinceNs,
                        Call.NEVER,
                        Outcome.UNKNOWN,
                        null)));
        long next = 0;
        for (Sighting item : seen.values()) {
            skip.accept(item.entry.offset() - next);
            next = item.entry.offset() + 1;
            takes.add(new Call(
                    Operation.TAKE,
                    port,
                    READER,
                    takes.size() + 1L,
                    item.entry.item(),
                    sinceNs,
                    item.first.answeredNs(),
                    Outcome.COMPLETED,
                    item.first.step()));
        }
        skip.accept(isHeldToTheEnd ? 0 : mostUnseen);
        return takes;
    }

    private static String name(Call take) {
        return "take " + take.seq() + " of " + take.client() + " at " + take.port();
    }

    /** Follows one subscriber's cursor. Where outcomes are missing, it knows only a range. */
    private final class Walk {
        private final String client;
        private final Subscriber subscriber;
        private final Deque<SubscriberNote.Seek> seeks;
        private long least;
        private long most = ANY;

        /** Null if it is not known. */
        private @Nullable String where = "";

        /** Whether it has yet to be seen at the oldest item, where it began. */
        private boolean isNew;

        Walk(String client, Subscriber subscriber) {
            this.client = client;
            this.subscriber = subscriber;
            subscriber.seeks.sort(Comparator.comparingLong(SubscriberNote.Seek::nextSeq)
                    .thenComparingLong(SubscriberNote.Seek::sentNs));
            seeks = new ArrayDeque<>(subscriber.seeks);
            isNew = subscriber.takes.containsKey(1L);
            where = isNew ? "" : null;
        }

        void run(boolean drained) {
            long seq = 0;
            Call lastSent = null;
            for (Call take : subscriber.takes.values()) {
                while (!seeks.isEmpty() && seeks.element().nextSeq() <= take.seq()) {
                    seq = Math.max(seq, seeks.element().nextSeq() - 1);
                    seek(seeks.remove());
                }
                allowFor(take.seq() - seq - 1);
                seq = take.seq();
                switch (take.outcome()) {
                    case COMPLETED -> LogEntry.of(requireNonNull(take.value())).ifPresent(entry -> got(take, entry));
                    case REFUSED -> refused(take, subscriber.reasons.getOrDefault(seq, ""));
                    case UNKNOWN -> allowFor(1);
                }
                if (take.outcome() == Outcome.COMPLETED) {
                    if (lastSent != null && take.answeredNs() < lastSent.sentNs()) {
                        report.add(REORDERED, 1, "%s completed before seq %d was sent", name(take), lastSent.seq());
                    }
                    lastSent = lastSent == null || take.sentNs() > lastSent.sentNs() ? take : lastSent;
                }
            }
            boolean waitedInVain = seeks.isEmpty() && drained && !subscriber.isThrowaway && most < ANY;
            seeks.forEach(this::seek);
            if (waitedInVain) {
                passOver(most, Long.MAX_VALUE, client + " waited in vain at " + port);
                isHeldToTheEnd |= least == most && "".equals(where);
            }
        }

        /** So many takes have no known outcome. */
        private void allowFor(long takes) {
            if (takes > 0) {
                isNew = false;
                most = "".equals(where) && !subscriber.isThrowaway ? Math.min(ANY, most + takes) : ANY;
            }
        }

        private void got(Call take, LogEntry entry) {
            moveTo(entry.offset(), take);
            if (where != null && !Boolean.TRUE.equals(verdict(entry))) {
                report.add(INVENTED, 1, "%s got offset %d, which does not pass its filter", name(take), entry.offset());
            }
            standAt(entry.offset() + 1);
        }

        private void refused(Call take, String reason) {
            Matcher missed = MISSED.matcher(reason);
            Matcher failed = FAILED.matcher(reason);
            if (missed.matches()) {
                long last = Long.parseLong(missed.group(2));
                report.add(LOST, subscriber.isThrowaway ? 0 : 1, "%s is no throwaway, but %s", name(take), reason);
                long first = Long.parseLong(missed.group(1));
                moveTo(first, take);
                noteDropped(last, take.answeredNs());
                standAt(first);
            } else if (failed.matches()) {
                long offset = Long.parseLong(failed.group(1));
                moveTo(offset, take);
                Sighting item = seen.get(offset);
                if (where != null && item != null && verdict(item.entry) != null && !mayCostTooMuch(item.entry)) {
                    report.add(NOT_ALLOWED, 1, "%s was told that %s, but it does not", name(take), reason);
                }
                standAt(offset + 1);
            }
        }

        /** The take has met that offset. */
        private void moveTo(long offset, Call take) {
            if (offset < least) {
                report.add(DOUBLED, 1, "%s met offset %d, though its subscriber was at %d", name(take), offset, least);
            } else if (isNew) {
                noteDropped(offset - 1, take.answeredNs());
            } else if (offset > most && "".equals(where)) {
                report.add(LOST, offset - most, "%s met offset %d in place of %d", name(take), offset, most);
            } else if (offset > most) {
                passOver(most, offset, name(take) + " met offset " + offset);
            }
        }

        private void passOver(long from, long to, String what) {
            for (Sighting item : seen.subMap(from, to).values()) {
                if (where != null && !Boolean.FALSE.equals(verdict(item.entry))) {
                    report.add(LOST, 1, "%s, and never offset %d", what, item.entry.offset());
                }
            }
        }

        /** Null if the filter fails. */
        private @Nullable Boolean verdict(LogEntry entry) {
            return LogModel.verdict(requireNonNull(where), entry.item()).orElse(null);
        }

        private boolean mayCostTooMuch(LogEntry entry) {
            return where != null
                    && !where.isEmpty()
                    && Expression.overItem(where).mayCostTooMuch(List.of(entry.item()));
        }

        private void standAt(long offset) {
            least = offset;
            most = offset;
            isNew = false;
        }

        private void seek(SubscriberNote.Seek seek) {
            long offset = seek.offset();
            standAt(Math.max(0, offset));
            where = seek.where();
            if (offset == SubscriberNote.Seek.UNKNOWN) {
                most = ANY;
                where = null;
                return;
            }
            boolean isRight = switch (seek.to()) {
                case "oldest" -> {
                    noteDropped(offset - 1, seek.answeredNs());
                    yield true;
                }
                case "newest" ->
                    seen.tailMap(offset).values().stream().allMatch(item -> item.first.answeredNs() >= seek.sentNs());
                default -> {
                    long sinceMillis = TimesOfDay.parse(seek.to()).orElse(0);
                    Map.Entry<Long, Sighting> earlier = seen.lowerEntry(offset);
                    Sighting first = seen.get(offset);
                    yield TimesOfDay.parse(seek.to()).isEmpty()
                            ? seek.to().equals(Long.toString(offset))
                            : (earlier == null || earlier.getValue().entry.epochMillis() < sinceMillis)
                                    && (first == null
                                            || first.entry.epochMillis() >= sinceMillis
                                            || first.first.answeredNs() >= seek.sentNs());
                }
            };
            report.add(
                    NOT_ALLOWED,
                    isRight ? 0 : 1,
                    "%s sought %s at %s, and was put at offset %d",
                    client,
                    seek.to(),
                    port,
                    offset);
        }
    }
}
