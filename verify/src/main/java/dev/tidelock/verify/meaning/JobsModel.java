package dev.tidelock.verify.meaning;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidelock.model.ConnectorLimits;
import dev.tidelock.model.Json;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An entry is a job, whose items are the job itself, its errors and at last its value. A finished job is <i>held back</i> while an earlier
 * one of its key has yet to leave by the other output. One that is cancelled while it is leased keeps its key, but no place, until its attempt
 * is reported or its lease ends.
 */
final class JobsModel extends KeyedModel {
    private static final int RESULT = 1;
    private static final int WORK = 0;
    private static final int OUT = 1;
    private static final int FAILED = 2;

    /** As the turn of a job that is inside. */
    private static final long CANCELLED = -1;

    private static final Value EXPIRED = Value.json("\"lease expired\"");

    private final Primitive.Jobs jobs;
    private final Tickets tickets;

    JobsModel(Primitive.Jobs jobs, Tickets tickets) {
        super(jobs);
        this.jobs = jobs;
        this.tickets = tickets;
    }

    @Override
    public void check(int input, Value item) throws ExpressionFailure {
        super.check(input, item);
        if (input != RESULT) {
            var _ = key(item);
        } else if (!isResult(Values.tree(item))) {
            throw new ExpressionFailure("it is no result");
        }
    }

    @Override
    Value key(Value item) throws ExpressionFailure {
        return jobs.key().isEmpty() ? Value.NULL : super.key(item);
    }

    @Override
    public boolean hasRoom(SortedMap<Long, Entry> held, Map<Integer, Value> items) {
        return !items.containsKey(Primitive.Jobs.IN)
                || held.values().stream().filter(job -> !isCancelled(job)).count() < jobs.capacity();
    }

    @Override
    public Change push(SortedMap<Long, Entry> held, int input, Value item, long nowNs) {
        if (input != RESULT) {
            return new Change(nextId(held), Entry.inside(keyOf(item), List.of(Optional.of(item)), nowNs, NEVER));
        }
        JsonNode result = Values.exactTree(item);
        String ticket = withoutLease(value(result.path("ticket")));
        return held.entrySet().stream()
                .filter(each -> each.getValue().ticket() != null
                        && withoutLease(each.getValue().ticket()).equals(ticket))
                .map(each -> new Change(each.getKey(), answered(held, each.getKey(), result, nowNs)))
                .findFirst()
                .orElse(Change.NONE);
    }

    @Override
    public Optional<Offer> offer(SortedMap<Long, Entry> held, int output) {
        if (output != WORK) {
            return super.offer(held, output);
        }
        Set<Value> unfinished = new HashSet<>();
        for (Map.Entry<Long, Entry> each : held.entrySet()) {
            Entry job = each.getValue();
            if (job.output() == INSIDE
                    && (unfinished.add(job.key()) || jobs.key().isEmpty())
                    && job.dueNs() == NEVER) {
                String work = "{\"ticket\":%s,\"attempt\":%d,\"job\":%s}"
                        .formatted(ticket(each.getKey(), job), job.items().size(), work(job));
                return Optional.of(new Offer(each.getKey(), Value.json(work), job.sinceNs()));
            }
        }
        return Optional.empty();
    }

    @Override
    public List<Change> pop(SortedMap<Long, Entry> held, int output, Offer offer, long nowNs) {
        Entry job = requireNonNull(held.get(offer.id()));
        if (output == WORK) {
            long dueNs = after(nowNs, jobs.leaseMillis());
            return List.of(new Change(
                    offer.id(),
                    new Entry(job.key(), job.items(), INSIDE, 0, nowNs, dueNs, ticket(offer.id(), job), job.retry())));
        }
        List<Change> changes = new ArrayList<>(super.pop(held, output, offer, nowNs));
        int other = OUT + FAILED - output;
        ofKey(held.tailMap(offer.id() + 1), job.key())
                .takeWhile(later -> later.getValue().output() == HELD_BACK + other)
                .forEach(later -> changes.add(new Change(
                        later.getKey(),
                        new Entry(
                                job.key(),
                                later.getValue().items(),
                                other,
                                nextTurn(held) + changes.size(),
                                nowNs,
                                NEVER,
                                null))));
        return changes;
    }

    @Override
    List<Value> cancellable(Entry job) {
        return job.isInside() && !isCancelled(job) ? List.of(work(job)) : List.of();
    }

    @Override
    @Nullable
    Entry cancelled(Entry job) {
        return job.ticket() == null
                ? null
                : new Entry(job.key(), job.items(), INSIDE, CANCELLED, job.sinceNs(), job.dueNs(), job.ticket());
    }

    private static boolean isCancelled(Entry job) {
        return job.turn() == CANCELLED;
    }

    @Override
    public List<Change> timeouts(SortedMap<Long, Entry> held, long untilNs) {
        return super.timeouts(held, untilNs).stream()
                .map(change ->
                        isCancelled(requireNonNull(held.get(change.id()))) ? new Change(change.id(), null) : change)
                .distinct()
                .toList();
    }

    @Override
    boolean timesOutInOrder() {
        return false;
    }

    @Override
    Stream<Entry> waysToTimeOut(SortedMap<Long, Entry> held, long id) {
        Entry job = requireNonNull(held.get(id));
        Lapse lapse =
                job.ticket() != null && job.items().size() > 1 && !job.retry().confirmed()
                        ? tickets.lapse(job.ticket(), job.dueNs())
                        : Lapse.COUNTS;
        Retry again = new Retry(job.retry().uncounted() + 1, false);
        Entry free = new Entry(job.key(), job.items(), INSIDE, 0, job.dueNs(), NEVER, null, again);
        return switch (lapse) {
            case COUNTS -> Stream.of(timedOut(held, id));
            case IS_FREE -> Stream.of(free);
            case EITHER -> Stream.of(timedOut(held, id), free);
        };
    }

    @Override
    Entry timedOut(SortedMap<Long, Entry> held, long id) {
        Entry job = requireNonNull(held.get(id));
        return job.ticket() == null
                ? Entry.inside(job.key(), job.items(), job.dueNs(), NEVER)
                : failed(held, id, EXPIRED, job.dueNs(), 0);
    }

    @Override
    Value render(Entry job) {
        return Value.json("{\"job\":" + work(job)
                + (job.output() == OUT
                        ? ",\"value\":" + job.items().getLast().orElseThrow()
                        : ",\"errors\":"
                                + list(job.items().subList(1, job.items().size())))
                + "}");
    }

    private @Nullable Entry answered(SortedMap<Long, Entry> held, long id, JsonNode result, long nowNs) {
        Entry job = requireNonNull(held.get(id));
        if (isCancelled(job)) {
            return result.has("extend")
                    ? new Entry(
                            job.key(),
                            job.items(),
                            INSIDE,
                            CANCELLED,
                            nowNs,
                            after(nowNs, jobs.leaseMillis()),
                            job.ticket())
                    : null;
        }
        if (result.has("extend")) {
            boolean confirmed =
                    job.retry().confirmed() || !result.path("ticket").asText().endsWith("-0");
            Retry retry = new Retry(job.retry().uncounted(), confirmed);
            return new Entry(
                    job.key(), job.items(), INSIDE, 0, nowNs, after(nowNs, jobs.leaseMillis()), job.ticket(), retry);
        }
        return result.has("value")
                ? finished(held, id, value(result.path("value")), OUT, nowNs)
                : failed(held, id, value(result.path("error")), nowNs, (long)
                        Math.ceil(result.path("retryMs").asDouble()));
    }

    private Entry failed(SortedMap<Long, Entry> held, long id, Value error, long nowNs, long retryMillis) {
        Entry job = requireNonNull(held.get(id));
        return job.items().size() >= jobs.tries()
                ? finished(held, id, error, FAILED, nowNs)
                : Entry.inside(
                        job.key(), with(job, error), nowNs, retryMillis == 0 ? NEVER : after(nowNs, retryMillis));
    }

    private Entry finished(SortedMap<Long, Entry> held, long id, Value last, int output, long nowNs) {
        Entry job = requireNonNull(held.get(id));
        boolean free = ofKey(held.headMap(id), job.key())
                .allMatch(earlier -> earlier.getValue().output() == output);
        return new Entry(
                job.key(),
                with(job, last),
                free ? output : HELD_BACK + output,
                free ? nextTurn(held) : 0,
                nowNs,
                NEVER,
                null);
    }

    private Stream<Map.Entry<Long, Entry>> ofKey(SortedMap<Long, Entry> some, Value key) {
        return jobs.key().isEmpty()
                ? Stream.empty()
                : some.entrySet().stream().filter(each -> each.getValue().key().equals(key));
    }

    private Value ticket(long id, Entry job) {
        return tickets.of(id, work(job), job.items().size(), job.retry().uncounted());
    }

    private static String withoutLease(Value ticket) {
        return ticket.toString().replaceFirst("(-[0-9a-f]{16})-[0-9]+", "$1");
    }

    private static Value work(Entry job) {
        return job.items().getFirst().orElseThrow();
    }

    private static List<Optional<Value>> with(Entry job, Value more) {
        return Stream.concat(job.items().stream(), Stream.of(Optional.of(more))).toList();
    }

    private static Value value(JsonNode node) {
        return new Value(Json.write(node), false);
    }

    private static boolean isResult(JsonNode result) {
        JsonNode retry = result.path("retryMs");
        boolean postpones = result.has("error")
                && retry.isNumber()
                && retry.asDouble() >= 0
                && retry.asDouble() <= ConnectorLimits.MILLIS;
        return TICKET.matcher(result.path("ticket").toString()).matches()
                && result.size() == (postpones ? 3 : 2)
                && (result.has("value")
                        || result.has("error")
                        || result.path("extend").booleanValue());
    }
}
