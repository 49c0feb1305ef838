package dev.tidelock.engine.keyed;

import static dev.tidelock.model.Primitive.Jobs.FAILED;
import static dev.tidelock.model.Primitive.Jobs.IN;
import static dev.tidelock.model.Primitive.Jobs.OUT;
import static dev.tidelock.model.Primitive.Jobs.RESULT;
import static dev.tidelock.model.Primitive.Jobs.WORK;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Streams;
import com.google.common.primitives.ImmutableLongArray;
import dev.tidelock.automaton.JobResult;
import dev.tidelock.automaton.Keys;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Items;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Jobs wait in the inlet, and are numbered by their places there. The table's cursor scans it only as far as workers need. Each job that it has
 * passed has a row, whose marks are its {@link State}, its attempts and its ticket's serial. A row's items are the job and its errors,
 * but a job that waits for its key has none, and stays in the inlet.
 *
 * <pre>
 *   WAITING -> OFFERED -> LEASED -> FINISHED -> LEAVING
 *      ^----------'---------'
 * </pre>
 */
final class Jobs implements Kind {
    /** So many jobs may wait for their keys before the scan stops. */
    static final int LOOKAHEAD = 32_768;

    private static final int MOST_OFFERED = 4096;
    private static final int RESULT_PLACES = 1 << 16;

    /** Jobs that are over stay on disk behind one that waits. Past this much, that one moves into its row. */
    private static final long PINNED_BYTES = 64 << 20;

    /** Finished jobs go to their outlet so much at a time. The rest follow as those of their key are taken. */
    private static final long MOST_RELEASED_BYTES = 4 << 20;

    // Past either of these, a job's latest error replaces the one before.
    private static final int MOST_ERRORS = 1000;
    private static final int MOST_ERROR_BYTES = 1 << 20;

    private static final Value EXPIRED = Value.json("\"lease expired\"");

    /** Rows store the codes. */
    private enum State {
        /** For its key, for a worker, or until its time. */
        WAITING,
        /** It is in the outlet for {@code work}, which has its jobs oldest first. */
        OFFERED,
        /** Since its time. */
        LEASED,
        /** Its one item is what is to leave. An earlier job of its key has yet to leave by the other output. */
        FINISHED,
        /** It is in an outlet, at the index that its time gives. Only a job with a key keeps its row so long. */
        LEAVING;

        static final List<State> BY_CODE = List.of(WAITING, OFFERED, LEASED, FINISHED, LEAVING);
    }

    private static final class Job {
        final long id;
        final Line line;
        State state = State.WAITING;
        long attempts;
        long time;

        /** Its ticket's serial, and once it is finished the end by which it leaves. */
        long serial;

        Job(long id, Line line) {
            this.id = id;
            this.line = line;
        }
    }

    /** The jobs of one key, oldest first. A job without a key has a line to itself. */
    private static final class Line {
        final String key;
        final Deque<Job> unfinished = new ArrayDeque<>(1);
        final Deque<Job> finished = new ArrayDeque<>(1);
        int leaving;
        long exit;

        Line(String key) {
            this.key = key;
        }
    }

    private final Primitive.Jobs definition;
    private final Table table;
    private final @Nullable Keys keys;
    private final long leaseNanos;
    private final Queue inlet;
    private final Queue results;
    private final Queue work;
    private final DeepReader cache;

    private final Map<Long, Job> unfinished = new HashMap<>();
    private final Map<String, Line> lines = new HashMap<>();
    private final PriorityQueue<Job> ready = new PriorityQueue<>(Comparator.comparingLong(job -> job.id));
    private final PriorityQueue<Job> postponed = new PriorityQueue<>(Comparator.comparingLong(job -> job.time));
    private final Deque<Job> offered = new ArrayDeque<>();

    /** In the order in which their leases end. */
    private final SequencedSet<Job> leased = new LinkedHashSet<>();

    /** Those whose values are only in the inlet, oldest first. */
    private final SequencedSet<Job> passedOver = new LinkedHashSet<>();

    private final Map<Integer, Deque<Job>> leaving =
            ImmutableMap.of(OUT, new ArrayDeque<>(), FAILED, new ArrayDeque<>());

    private int behindTheirKeys;

    /** How many jobs to offer ahead. It follows the workers' pace, since an offer is written in vain if an older job comes first. */
    private int window = 1;

    private boolean mayOfferMore;

    Jobs(Primitive.Jobs definition, Table table) {
        this.definition = definition;
        this.table = table;
        keys = definition.key().isEmpty() ? null : new Keys(definition.key());
        leaseNanos = TimeUnit.MILLISECONDS.toNanos(definition.leaseMillis());
        inlet = table.queues.get(IN);
        results = table.queues.get(RESULT);
        work = table.queues.get(WORK);
        cache = new DeepReader(inlet, table.part);
        table.cursor = Math.max(table.cursor, inlet.items.start());
        List<Job> all = table.store.rows().stream().map(this::restore).toList();
        all.stream()
                .filter(job -> job.state == State.LEASED || job.state == State.LEAVING)
                .sorted(Comparator.comparingLong(job -> job.time))
                .forEach(job -> (job.state == State.LEASED ? leased : leavingBy(job.serial)).add(job));
    }

    @Override
    public void absorb() {
        window = !offered.isEmpty() && work.items.size() == 0 ? Math.min(MOST_OFFERED, 2 * window) : window;
        while (offered.size() > work.items.size()) {
            Job job = offered.remove();
            job.attempts++;
            lease(job);
        }
        forgetTaken(OUT);
        forgetTaken(FAILED);
        long next = results.items.start();
        for (Value result;
                next < results.items.end()
                        && (result = results.nearFront(next)) != null
                        && settle(JobResult.of(result)); ) {
            next++;
        }
        results.dropBefore(next);
    }

    @Override
    public long advance() {
        // A result that has yet to be read may have come in time.
        while (results.items.size() == 0 && leaseEndNanos() <= table.nowNanos()) {
            fail(leased.removeFirst(), EXPIRED, 0);
            if (table.isSliceOver()) {
                return AT_ONCE;
            }
        }
        while (!postponed.isEmpty() && postponed.element().time <= table.nowNanos()) {
            ready.add(postponed.remove());
        }
        if (isOvertaken() && work.undecided() == 0) {
            withdrawOffers();
        }
        boolean done = offer();
        releaseInlet();
        long dueNanos = Math.min(
                results.items.size() == 0 ? leaseEndNanos() : NEVER,
                postponed.isEmpty() ? NEVER : postponed.element().time);
        return done ? dueNanos : AT_ONCE;
    }

    @Override
    public long surplus() {
        return table.store.rows().size()
                - leavingBy(OUT).size()
                - leavingBy(FAILED).size()
                - (table.cursor - inlet.items.start());
    }

    @Override
    public boolean awaitsRounds() {
        return isStale(WORK);
    }

    @Override
    public boolean affects(int used, int other) {
        return switch (used) {
            case IN -> other == WORK;
            case RESULT -> other != IN;
            case WORK -> false;
            default -> other == IN || (other > WORK && keys != null);
        };
    }

    @Override
    public long room(int input) {
        return input == RESULT ? RESULT_PLACES - results.items.size() : definition.capacity() - table.store.held();
    }

    @Override
    public boolean hasMore(int end) {
        return end >= WORK && (results.items.size() > 0 || (end == WORK && mayOfferMore));
    }

    @Override
    public boolean isExact(int end) {
        return end != WORK || work.items.size() > 0 || !hasCandidates();
    }

    @Override
    public boolean isStale(int end) {
        return end == WORK && (results.items.size() > 0 || results.undecided() > 0 || isOvertaken());
    }

    @Override
    public Stream<Value> contents(@Nullable String key) {
        Stream<Value> finished = Stream.of(OUT, FAILED)
                .filter(_ -> key == null)
                .flatMap(exit ->
                        table.queues.get(exit).loaded().map(output -> JsonText.withState(nameOf(exit), output)));
        Stream<Value> scanned = table.store.rows().stream()
                .filter(row ->
                        key == null ? stateOf(row) != State.LEAVING : row.key().equals(key))
                .map(this::describe);
        Stream<Value> unscanned = LongStream.range(table.cursor, Math.min(inlet.items.end(), table.cursor + LOOKAHEAD))
                .takeWhile(id -> inlet.items.unloadedAt(id) == null)
                .mapToObj(inlet.items::at)
                .filter(job -> key == null || keyOf(job).equals(key))
                .map(job -> new JsonText("{\"state\":\"waiting\",\"attempts\":0,\"job\":")
                        .item(job)
                        .close());
        return Streams.concat(finished, scanned, unscanned);
    }

    @Override
    public Map<String, Long> census() {
        return ImmutableMap.of(
                "leased",
                (long) leased.size(),
                "postponed",
                (long) postponed.size(),
                "behind an earlier one of their key",
                table.store.rows().size()
                        - unfinished.size()
                        - leavingBy(OUT).size()
                        - leavingBy(FAILED).size()
                        + (long) behindTheirKeys,
                "queued",
                offered.size() + ready.size() + inlet.items.end() - table.cursor,
                "waiting at out",
                table.queues.get(OUT).items.size(),
                "waiting at failed",
                table.queues.get(FAILED).items.size());
    }

    private Job restore(Effect.Row row) {
        Job job = new Job(row.id(), lineOf(row.key()));
        job.state = stateOf(row);
        job.attempts = row.marks().get(1);
        job.serial = row.marks().get(2);
        job.time = row.timeNanos();
        switch (job.state) {
            case WAITING, OFFERED, LEASED -> {
                if (enlist(job) && job.state != State.LEASED) {
                    (job.state == State.OFFERED ? offered : job.time > table.nowNanos() ? postponed : ready).add(job);
                }
                if (row.items().isEmpty()) {
                    passedOver.add(job);
                }
            }
            case FINISHED -> job.line.finished.add(job);
            case LEAVING -> {
                job.line.leaving++;
                job.line.exit = job.serial;
            }
        }
        return job;
    }

    /** Returns whether it is the first of its key. */
    private boolean enlist(Job job) {
        unfinished.put(job.id, job);
        job.line.unfinished.add(job);
        behindTheirKeys += job.line.unfinished.size() > 1 ? 1 : 0;
        return job.line.unfinished.size() == 1;
    }

    /** Returns false if it ran out of time. */
    private boolean offer() {
        boolean sliceOver = false;
        while (!sliceOver && mayOffer() && !isOvertaken() && offered.size() < window && work.wantsMore()) {
            Job oldest = ready.peek();
            Value value = oldest == null ? cache.at(table.cursor) : valueOf(oldest);
            if (value == null) {
                break;
            }
            Job job = oldest == null ? new Job(table.cursor++, lineOf(keyOf(value))) : ready.remove();
            if (oldest != null || enlist(job)) {
                job.serial = table.newSerial();
                boolean stored = oldest != null && !passedOver.remove(job);
                save(job, State.OFFERED, stored ? itemsOf(job).size() : 0, stored ? List.of() : List.of(value));
                offered.add(job);
                work.add(new JsonText("{\"ticket\":\""
                                + new JobResult.Ticket(job.id, job.serial).text(definition.leaseMillis())
                                + "\",\"attempt\":" + (job.attempts + 1) + ",\"job\":")
                        .item(value)
                        .close());
            } else {
                save(job, State.WAITING, 0, List.of());
                passedOver.add(job);
            }
            sliceOver = table.isSliceOver();
        }
        mayOfferMore = mayOffer();
        return !sliceOver;
    }

    private boolean hasCandidates() {
        return !ready.isEmpty() || (table.cursor < inlet.items.end() && behindTheirKeys < LOOKAHEAD);
    }

    /** Short of memory, it still works off the jobs that have rows, one at a time. */
    private boolean mayOffer() {
        boolean hasMemory = !table.isFull()
                && !table.queues.get(OUT).isOverLimit()
                && !table.queues.get(FAILED).isOverLimit();
        return hasMemory
                ? hasCandidates()
                : !ready.isEmpty() && offered.isEmpty() && leased.isEmpty() && !awaitsReader(ready.element());
    }

    /** Its result may have to stay in its row until its key's earlier ones have been taken. */
    private boolean awaitsReader(Job job) {
        return job.line.leaving > 0 && table.isOverfull();
    }

    private boolean isOvertaken() {
        return !ready.isEmpty() && !offered.isEmpty() && ready.element().id < offered.getLast().id;
    }

    /** Their indexes are not used again, so a round that was planned on them falls short. */
    private void withdrawOffers() {
        work.dropBefore(work.items.end());
        offered.forEach(job -> save(job, State.WAITING));
        ready.addAll(offered);
        offered.clear();
        window = Math.max(1, window / 2);
    }

    private void releaseInlet() {
        for (Value value; pinsTooMuch() && (value = valueOf(passedOver.getFirst())) != null; ) {
            save(passedOver.removeFirst(), State.WAITING, 0, List.of(value));
            if (table.isSliceOver()) {
                break;
            }
        }
        inlet.dropBefore(passedOver.isEmpty() ? table.cursor : passedOver.getFirst().id);
        cache.trim();
    }

    private boolean pinsTooMuch() {
        return !passedOver.isEmpty()
                && !table.isFull()
                && (table.cursor - passedOver.getFirst().id - passedOver.size())
                                * (inlet.items.bytes() / inlet.items.size())
                        > PINNED_BYTES;
    }

    /** Returns false if the ticket's take is in doubt here, though its worker may have heard of it. */
    private boolean settle(JobResult result) {
        Job job = unfinished.get(result.ticket().job());
        if (job == null || job.serial != result.ticket().serial() || job.state == State.WAITING) {
            return true;
        }
        if (job.state == State.OFFERED) {
            return work.undecided() == 0;
        }
        leased.remove(job);
        if (result.value() != null) {
            finish(job, OUT, output(job).text(",\"value\":").item(result.value()));
        } else if (result.error() != null) {
            fail(job, Value.copyOf(result.error().bytes(), false), TimeUnit.MILLISECONDS.toNanos(result.retryMillis()));
        } else {
            lease(job);
        }
        return true;
    }

    private void lease(Job job) {
        job.time = table.nowNanos();
        save(job, State.LEASED);
        leased.add(job);
    }

    private long leaseEndNanos() {
        return leased.isEmpty() ? NEVER : leased.getFirst().time + leaseNanos;
    }

    private void fail(Job job, Value error, long pauseNanos) {
        List<Value> errors =
                new ArrayList<>(itemsOf(job).subList(1, itemsOf(job).size()));
        if (errors.size() >= MOST_ERRORS
                || errors.stream().mapToLong(Value::size).sum() > MOST_ERROR_BYTES) {
            errors.removeLast();
        }
        errors.add(error);
        if (job.attempts >= definition.tries()) {
            finish(job, FAILED, output(job).text(",\"errors\":").list(errors));
        } else {
            job.time = table.nowNanos() + pauseNanos;
            save(job, State.WAITING, errors.size(), List.of(error));
            (pauseNanos == 0 ? ready : postponed).add(job);
        }
    }

    private JsonText output(Job job) {
        return new JsonText("{\"job\":").item(itemsOf(job).getFirst());
    }

    private void finish(Job job, int exit, JsonText output) {
        Line line = job.line;
        unfinished.remove(line.unfinished.remove().id);
        if (!line.unfinished.isEmpty()) {
            behindTheirKeys--;
            ready.add(line.unfinished.element());
        }
        job.serial = exit;
        if (line.finished.isEmpty() && mayLeave(job)) {
            leave(job, output.close());
        } else {
            line.finished.add(job);
            save(job, State.FINISHED, 0, List.of(output.close()));
        }
    }

    private static boolean mayLeave(Job job) {
        return job.line.leaving == 0 || job.line.exit == job.serial;
    }

    private void leave(Job job, Value output) {
        Queue outlet = table.queues.get((int) job.serial);
        job.time = outlet.items.end();
        outlet.add(output);
        if (keys == null) {
            table.drop(job.id);
            return;
        }
        job.line.leaving++;
        job.line.exit = job.serial;
        leavingBy(job.serial).add(job);
        save(job, State.LEAVING, 0, List.of());
    }

    private void forgetTaken(int exit) {
        Deque<Job> jobs = leavingBy(exit);
        long releasedBytes = 0;
        while (jobs.size() > table.queues.get(exit).items.size()) {
            Line line = jobs.element().line;
            table.drop(jobs.remove().id);
            line.leaving--;
            while (!line.finished.isEmpty()
                    && mayLeave(line.finished.element())
                    && (line.leaving == 0 || releasedBytes < MOST_RELEASED_BYTES)) {
                Job next = line.finished.remove();
                Value output = itemsOf(next).getFirst();
                releasedBytes += output.size();
                leave(next, output);
            }
            if (line.leaving == 0 && line.unfinished.isEmpty()) {
                lines.remove(line.key);
            }
        }
    }

    private Deque<Job> leavingBy(long exit) {
        return requireNonNull(leaving.get((int) exit));
    }

    private void save(Job job, State state) {
        save(job, state, itemsOf(job).size(), List.of());
    }

    private void save(Job job, State state, int keptItems, List<Value> items) {
        job.state = state;
        table.put(
                job.id,
                job.line.key,
                job.time,
                ImmutableLongArray.of(State.BY_CODE.indexOf(state), job.attempts, job.serial),
                keptItems,
                items);
    }

    private static State stateOf(Effect.Row row) {
        return State.BY_CODE.get((int) row.marks().get(0));
    }

    private List<Value> itemsOf(Job job) {
        return table.store.row(job.id).items();
    }

    private @Nullable Value valueOf(Job job) {
        return itemsOf(job).isEmpty() ? cache.at(job.id) : itemsOf(job).getFirst();
    }

    private String keyOf(Value job) {
        return keys == null ? "" : keys.of(job);
    }

    private Line lineOf(String key) {
        return keys == null ? new Line(key) : lines.computeIfAbsent(key, Line::new);
    }

    private String nameOf(int exit) {
        return definition.outputNames().get(exit - WORK);
    }

    /** What lies on disk is shown by its key alone. */
    private Value describe(Effect.Row row) {
        State state = stateOf(row);
        if (state == State.FINISHED) {
            return JsonText.withState("finished", row.items().getFirst());
        }
        boolean leaves = state == State.LEAVING;
        int end = leaves ? (int) row.marks().get(2) : IN;
        String word = leaves
                ? nameOf(end)
                : state == State.LEASED ? "leased" : row.timeNanos() > table.nowNanos() ? "postponed" : "waiting";
        Items queue = table.queues.get(end).items;
        long index = leaves ? row.timeNanos() : row.id();
        if (row.items().isEmpty() && (index < queue.start() || queue.unloadedAt(index) != null)) {
            return JsonText.withState(word, new JsonText("{\"key\":" + row.key()).close());
        }
        List<Value> items = row.items().isEmpty() ? List.of(queue.at(index)) : row.items();
        JsonText job = new JsonText("{\"attempts\":" + row.marks().get(1) + ",\"job\":").item(items.getFirst());
        if (items.size() > 1) {
            job.text(",\"errors\":").list(items.subList(1, items.size()));
        }
        return JsonText.withState(word, leaves ? items.getFirst() : job.close());
    }
}
