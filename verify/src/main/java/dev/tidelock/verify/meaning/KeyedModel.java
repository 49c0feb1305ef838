package dev.tidelock.verify.meaning;

import com.google.common.math.LongMath;
import dev.tidelock.model.ConnectorLimits;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a delay, a join or jobs does, as functions of its {@link Entry entries}, which are numbered oldest first. The reference and the search both
 * use it. Time is only a lower bound: a {@linkplain #timeouts timeout} may happen whenever it is due, or stay away.
 */
public abstract sealed class KeyedModel
        permits CancellingModel, DelayModel, JoinModel, JobsModel, LogModel, MailboxModel, RackModel {
    /** As an entry's output: it is not ready to leave. */
    static final int INSIDE = -1;

    /** Added to the output of an entry that must wait for another to leave. */
    static final int HELD_BACK = 10;

    /** As a time: nothing is due. */
    static final long NEVER = Long.MAX_VALUE;

    /**
     * An item, a group or a job.
     *
     * @param output by which it is to leave
     * @param turn orders those that are to leave
     * @param sinceNs it was not so before this time
     * @param dueNs from then on, it may time out
     * @param ticket of a job that is leased
     */
    public record Entry(
            Value key,
            List<Optional<Value>> items,
            int output,
            long turn,
            long sinceNs,
            long dueNs,
            @Nullable Value ticket,
            Retry retry) {
        Entry(
                Value key,
                List<Optional<Value>> items,
                int output,
                long turn,
                long sinceNs,
                long dueNs,
                @Nullable Value ticket) {
            this(key, items, output, turn, sinceNs, dueNs, ticket, Retry.FRESH);
        }

        public boolean isInside() {
            return output == INSIDE;
        }

        /** The output by which it will leave, if it is not inside. */
        public int exit() {
            return output % HELD_BACK;
        }

        /** Whether it waits at its output. */
        public boolean hasPlace() {
            return output != INSIDE && output < HELD_BACK;
        }

        static Entry inside(Value key, List<Optional<Value>> items, long sinceNs, long dueNs) {
            return new Entry(key, items, INSIDE, 0, sinceNs, dueNs, null);
        }
    }

    /**
     * How a job's current attempt stands.
     *
     * @param uncounted how often it has been given out to no account
     * @param confirmed whether {@code result} has had its ticket
     */
    public record Retry(int uncounted, boolean confirmed) {
        static final Retry FRESH = new Retry(0, false);
    }

    /** What the end of a lease does to a retry that was not confirmed. */
    public enum Lapse {
        COUNTS,
        IS_FREE,
        EITHER
    }

    /** Replaces, adds or removes one entry. */
    public record Change(long id, @Nullable Entry entry) {
        static final Change NONE = new Change(Long.MIN_VALUE, null);

        /** Returns the change that takes it back. */
        public Change applyTo(SortedMap<Long, Entry> held) {
            return new Change(id, entry == null ? held.remove(id) : held.put(id, entry));
        }
    }

    /** What an output gives, of which entry, and from when at the earliest. */
    public record Offer(long id, Value value, long sinceNs) {}

    /** Names attempts. A server may choose any names, so a checker has to learn them. */
    public interface Tickets {
        Tickets MADE_UP =
                (id, _, attempt, uncounted) -> Value.json("\"%d-%08x%08x\"".formatted(id, uncounted, attempt));

        Value of(long id, Value job, int attempt, int uncounted);

        /** It depends on the takes that got the ticket. The lease ends no sooner than {@code dueNs}. */
        default Lapse lapse(Value ticket, long dueNs) {
            return Lapse.COUNTS;
        }

        /** As {@link #MADE_UP}, where the retries with those tickets are free. */
        static Tickets sparing(Set<Value> tickets) {
            return new Tickets() {
                @Override
                public Value of(long id, Value job, int attempt, int uncounted) {
                    return MADE_UP.of(id, job, attempt, uncounted);
                }

                @Override
                public Lapse lapse(Value ticket, long dueNs) {
                    return tickets.contains(ticket) ? Lapse.IS_FREE : Lapse.COUNTS;
                }
            };
        }
    }

    /** The form of a ticket, with its quotation marks. */
    public static final Pattern TICKET = Pattern.compile("\"[0-9]{1,18}-[0-9a-f]{16}(?:-[0-9]{1,18})?\"");

    final Primitive.Keyed buffer;

    private final Map<Value, Value> keys = new HashMap<>(0);

    KeyedModel(Primitive.Keyed buffer) {
        this.buffer = buffer;
    }

    public static KeyedModel of(Primitive.Keyed buffer, Tickets tickets) {
        return buffer.cancels() ? new CancellingModel(plain(buffer, tickets)) : plain(buffer, tickets);
    }

    private static KeyedModel plain(Primitive.Keyed buffer, Tickets tickets) {
        return switch (buffer) {
            case Primitive.Delay delay -> new DelayModel(delay);
            case Primitive.Join join -> new JoinModel(join);
            case Primitive.Mailbox mailbox -> new MailboxModel(mailbox);
            case Primitive.Log log -> new LogModel(log);
            case Primitive.Bag _, Primitive.Pool _ -> new RackModel(buffer);
            case Primitive.Jobs jobs -> new JobsModel(jobs, tickets);
        };
    }

    /** Fails if the input cannot use the item. */
    public void check(int input, Value item) throws ExpressionFailure {
        if (item.opaque()
                || item.size()
                        > ConnectorLimits.COMBINED_BYTES / buffer.inputNames().size()) {
            throw new ExpressionFailure("the item cannot be part of another");
        }
    }

    /** Fails if the input cannot use an item that passes the {@link #check} beside what is held before the step. */
    public void checkBeside(SortedMap<Long, Entry> held, int input, Value item) throws ExpressionFailure {}

    /** For the items that one step brings, by input, which pass the {@link #check}. It is judged before the step. */
    public boolean hasRoom(SortedMap<Long, Entry> held, Map<Integer, Value> items) {
        return held.size() < buffer.capacity();
    }

    /** The item enters, no sooner than {@code nowNs}. */
    abstract Change push(SortedMap<Long, Entry> held, int input, Value item, long nowNs);

    /** As {@link #push}, at any input. A step's inputs enter in their order. */
    public List<Change> enter(SortedMap<Long, Entry> held, int input, Value item, long nowNs) {
        return List.of(push(held, input, item, nowNs));
    }

    /** What a cancel of its key takes of the entry. */
    List<Value> cancellable(Entry entry) {
        return entry.isInside()
                ? entry.items().stream().flatMap(Optional::stream).toList()
                : List.of();
    }

    /** What stays of an entry that is cancelled. */
    @Nullable
    Entry cancelled(Entry entry) {
        return null;
    }

    public Optional<Offer> offer(SortedMap<Long, Entry> held, int output) {
        return held.entrySet().stream()
                .filter(each -> each.getValue().output() == output)
                .min(Comparator.comparingLong(each -> each.getValue().turn()))
                .map(first -> new Offer(
                        first.getKey(),
                        render(first.getValue()),
                        first.getValue().sinceNs()));
    }

    /** All that the output may give, oldest first. Only a rack has more than one. */
    public List<Offer> offers(SortedMap<Long, Entry> held, int output) {
        return offer(held, output).stream().toList();
    }

    /** What the first output gives that client, if the buffer {@linkplain Primitive.Keyed#servesByName serves by name}. */
    public Optional<Offer> offerTo(SortedMap<Long, Entry> held, String client) {
        return Optional.empty();
    }

    /** The offer is taken, no sooner than {@code nowNs}. */
    public List<Change> pop(SortedMap<Long, Entry> held, int output, Offer offer, long nowNs) {
        return List.of(new Change(offer.id(), null));
    }

    /** What time alone may do next, up to then. */
    public List<Change> timeouts(SortedMap<Long, Entry> held, long untilNs) {
        return held.entrySet().stream()
                .filter(each -> each.getValue().dueNs() != NEVER)
                .limit(timesOutInOrder() ? 1 : Long.MAX_VALUE)
                .filter(each -> each.getValue().dueNs() <= untilNs)
                .flatMap(each -> waysToTimeOut(held, each.getKey()).map(entry -> new Change(each.getKey(), entry)))
                .toList();
    }

    boolean timesOutInOrder() {
        return true;
    }

    Stream<Entry> waysToTimeOut(SortedMap<Long, Entry> held, long id) {
        return Stream.of(timedOut(held, id));
    }

    abstract Entry timedOut(SortedMap<Long, Entry> held, long id);

    /** What leaves. */
    abstract Value render(Entry entry);

    Value key(Value item) throws ExpressionFailure {
        Value key = keys.get(item);
        if (key == null) {
            key = Expression.overItem(buffer.key()).key(item);
            keys.put(item, key);
        }
        return key;
    }

    /** JSON null if it has none. */
    public Value keyOf(Value item) {
        try {
            return key(item);
        } catch (ExpressionFailure _) {
            return Value.NULL;
        }
    }

    static long nextId(SortedMap<Long, Entry> held) {
        return held.isEmpty() ? 0 : held.lastKey() + 1;
    }

    static long nextTurn(SortedMap<Long, Entry> held) {
        return held.values().stream().mapToLong(Entry::turn).max().orElse(0) + 1;
    }

    static long after(long nowNs, long millis) {
        return Math.min(NEVER - 1, LongMath.saturatedAdd(nowNs, TimeUnit.MILLISECONDS.toNanos(millis)));
    }

    static String list(List<Optional<Value>> items) {
        return items.stream()
                .map(item -> item.orElse(Value.NULL).toString())
                .collect(Collectors.joining(",", "[", "]"));
    }
}
