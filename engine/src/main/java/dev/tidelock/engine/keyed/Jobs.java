package dev.tidelock.engine.keyed;

import static dev.tidelock.model.Primitive.Jobs.FAILED;
import static dev.tidelock.model.Primitive.Jobs.IN;
import static dev.tidelock.model.Primitive.Jobs.OUT;
import static dev.tidelock.model.Primitive.Jobs.RESULT;
import static dev.tidelock.model.Primitive.Jobs.WORK;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Sets;
import dev.tidelock.automaton.cel.JobResult;
import dev.tidelock.automaton.cel.Keys;
import dev.tidelock.engine.buffer.Sought;
import dev.tidelock.engine.keyed.Whereabouts.Fate;
import dev.tidelock.engine.proto.Messages.RetryAnswer;
import dev.tidelock.engine.proto.Messages.WorkReport;
import dev.tidelock.engine.store.KeyQueue;
import dev.tidelock.engine.store.TableRow;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Jobs wait in the inlet, and are numbered by their places there. The table's cursor scans it only as far as workers need. Each job that it has
 * passed has a row, whose marks are its {@link State}, its attempts and its ticket's serial. A row's items are the job and its errors,
 * but a key's third and further jobs go to its {@linkplain QueuesByKey queue} instead, with their numbers as tags, and get their rows as the
 * earlier ones finish. Before level 3, each job that waits for its key has a row without items, and stays in the inlet.
 * A cancel must find all jobs of its key, so a buffer that can have one scans the whole inlet.
 *
 * <pre>
 *   WAITING -> OFFERED -> LEASED -> FINISHED -> LEAVING
 *      ^----------'---------'
 * </pre>
 */
final class Jobs implements Cancellable {
    /** From this level of formats on, there are queues by key. */
    private static final int QUEUES_LEVEL = 3;

    /** Before that level, so many jobs may wait for their keys before the scan stops. */
    private static final int LOOKAHEAD = 32_768;

    /** So many unfinished jobs of one key have rows. The next is thus read from the disk while the one before it runs. */
    private static final int ROWS_OF_A_KEY = 2;

    /** If it can be cancelled, so many jobs may wait for the scan. */
    private static final int UNSORTED_PLACES = 4096;

    private static final int MOST_OFFERED = 4096;
    private static final int RESULT_PLACES = 1 << 16;

    /** Jobs that are over stay on disk behind one that waits. Past this much, or at a limit of storage, that one moves into its row. */
    private static final long PINNED_BYTES = 64 << 20;

    /** Finished jobs go to their outlet so much at a time. */
    private static final long MOST_RELEASED_BYTES = 4 << 20;

    // Past either of these, a job's latest error replaces the one before.
    private static final int MOST_ERRORS = 1000;
    private static final int MOST_ERROR_BYTES = 1 << 20;

    /** A job's nth error needs no room on the disk if it is within an nth of this. All such errors of a job make at most 30 KiB. */
    private static final int SMALL_ERROR_BYTES = 4096;

    private static final Value EXPIRED = Value.json("\"lease expired\"");

    /** From this level of formats on, a retry may go uncounted. */
    private static final int CONFIRM_LEVEL = 3;

    /** The top bit of a ticket's serial: the job's last lease ran out, so it may have killed its worker. */
    private static final long LAPSED = Long.MIN_VALUE;

    /** Rows store the codes. */
    private enum State {
        /** For its key, for a worker, or until its time. A fourth mark is then the pause that ends at that time, which 0.4.0 leaves out. */
        WAITING,
        /** It is in the outlet for {@code work}, which has its jobs oldest first. Its row's time is the lease that its ticket tells, in milliseconds. */
        OFFERED,
        /** Since its time. A fourth mark is the lease that its ticket tells, which 0.4.0 leaves out, and a fifth its {@link Standing}. That of a first attempt is a sixth, since 0.6.0 would take it for a retry's. */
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

        /** While it is offered or leased. Its worker renews by this, so a change does not shorten it. */
        long toldLeaseMillis;

        /** While it is postponed. */
        long pauseNanos;

        /** While it is offered or leased. */
        Standing standing = Standing.COUNTED;

        /** While its attempt is unclaimed, and has outlasted a lease or been told of. A new leader begins again. */
        @Nullable
        AttemptSearch search;

        /** What was found of the attempt before, if that was searched for. */
        @Nullable
        Whereabouts earlier;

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

        boolean mayLeaveBy(long output) {
            return leaving == 0 || exit == output;
        }
    }

    /** A result, by its index in their queue. */
    private record Deferred(long index, int bytes, boolean isError) {}

    private final Primitive.Jobs definition;
    private final Table table;
    private final @Nullable Keys keys;
    private final long leaseNanos;
    private final Queue inlet;
    private final Queue results;
    private final Queue work;
    private final DeepReader cache;
    private final DeepReader resultCache;
    private final WorkTrail trail;
    private final QueuesByKey queued;
    private final CancelledLeases cancelled;

    private final Map<Long, Job> unfinished = new HashMap<>();
    private final Map<String, Line> lines = new HashMap<>();

    /** The keys whose queues have jobs that should have rows, and are being read. */
    private final Set<String> refilling = new LinkedHashSet<>(0);

    private final NavigableSet<Job> ready = new TreeSet<>(Comparator.comparingLong(job -> job.id));
    private final PriorityQueue<Job> postponed = new PriorityQueue<>(Comparator.comparingLong(this::retryNanos));
    private final Deque<Job> offered = new ArrayDeque<>();

    /** In the order in which their leases end. */
    private final SequencedSet<Job> leased =
            new TreeSet<>(Comparator.<Job>comparingLong(this::leaseEndNanos).thenComparingLong(job -> job.id));

    /** Those whose values are only in the inlet, oldest first. */
    private final SequencedSet<Job> passedOver = new LinkedHashSet<>();

    private final Map<Integer, Deque<Job>> leaving =
            ImmutableMap.of(OUT, new ArrayDeque<>(), FAILED, new ArrayDeque<>());

    /** Those whose next finished jobs may enter their outlet, as soon as they have been read and it has memory. No other job finishes meanwhile. */
    private final SequencedSet<Line> releasing = new LinkedHashSet<>();

    /**
     * Jobs whose results wait for room on the disk, in the order of those. Their leases do not end. Later results go by, but stay in the queue,
     * where a new leader finds their tickets used, until these are {@linkplain #requeueDeferred copied} behind them.
     */
    private final SequencedMap<Job, Deferred> deferred = new LinkedHashMap<>();

    /** The queue keeps all its results until no deferred one lies below this index. */
    private long requeuedBelow = Long.MIN_VALUE;

    /** Leased jobs whose rows lack their standing. */
    private final List<Job> reported = new ArrayList<>(0);

    /** Those that the table may lack. */
    private final Set<String> newConfirmingPorts = new LinkedHashSet<>(0);

    private boolean maySpareRetries;
    private long nextResult;

    /** While a take that releases finished jobs waits for the results that came before it: the index past those. */
    private long resultsBeforeTake = Long.MAX_VALUE;

    private int undecidedRenewals;
    private int behindTheirKeys;

    /** How many jobs to offer ahead. It follows the workers' pace, since an offer is written in vain if an older job comes first. */
    private int window = 1;

    private boolean mayOfferMore;
    private boolean releaseIsPaused;
    private boolean deferredHasRoom;
    private boolean expiryAwaitsRounds;

    // When a lease was last found to have ended, and the index past the results that rounds held then.
    private long notedNanos = Long.MIN_VALUE;
    private long notedResults;

    /** Whether the offers' tickets tell the lease from before a change, by which workers would renew too late, or their way has another kind. */
    private boolean offersAreOutdated;

    Jobs(Primitive.Jobs definition, Table table, WorkTrail trail) {
        this.definition = definition;
        this.table = table;
        keys = definition.key().isEmpty() ? null : new Keys(definition.key());
        leaseNanos = TimeUnit.MILLISECONDS.toNanos(definition.leaseMillis());
        inlet = table.queues.get(IN);
        results = table.queues.get(RESULT);
        work = table.queues.get(WORK);
        this.trail = trail;
        cache = new DeepReader(inlet, table.part);
        resultCache = new DeepReader(results, table.part);
        queued = table.useQueuesByKey(_ -> {});
        table.store.queues().all().forEach(queue -> refilling.add(queue.key));
        table.cursor = Math.max(table.cursor, inlet.items.start());
        cancelled = new CancelledLeases(table, trail, this::freeKey);
        List<Job> all = rowsOfJobs().map(this::restore).toList();
        all.stream()
                .filter(job -> job.state == State.LEASED || job.state == State.LEAVING)
                .sorted(Comparator.comparingLong(job -> job.time))
                .forEach(job -> (job.state == State.LEASED ? leased : leavingBy(job.serial)).add(job));
        all.stream()
                .filter(job -> job.state == State.FINISHED)
                .map(job -> job.line)
                .sorted(Comparator.comparing(line -> line.leaving == 0))
                .forEach(releasing::add);
    }

    @Override
    public void noteReport(WorkReport report) {
        if (report.getKind() == WorkReport.Kind.CONFIRMING_CLIENT) {
            newConfirmingPorts.add(report.getPort());
            return;
        }
        var ticket = new JobResult.Ticket(report.getJob(), report.getSerial());
        cancelled.noteReport(ticket, report);
        Job job = holderOf(ticket);
        if (job == null || job.standing == Standing.COUNTED) {
            return;
        }
        boolean isNews;
        if (report.getKind() == WorkReport.Kind.DEAD_LETTER
                || (job.standing == Standing.UNCLAIMED && mayBeOfCopy(report))) {
            isNews = searchFor(job).hear(report);
        } else {
            boolean isFirst = job.attempts == (job.state == State.OFFERED ? 0 : 1);
            Standing next = job.standing.after(report.getKind() == WorkReport.Kind.CONFIRMING_TAKE, isFirst);
            isNews = next != job.standing;
            job.standing = next;
        }
        if (isNews && job.state == State.LEASED) {
            reported.add(job);
        }
    }

    /** Whether the take was at another port than those at which takes confirm, to which the attempt may still be on its way. */
    private boolean mayBeOfCopy(WorkReport take) {
        Set<String> confirming = Sets.union(table.store.confirmingPorts(), newConfirmingPorts);
        return take.getKind() == WorkReport.Kind.PLAIN_TAKE
                && !trail.isDirect()
                && !take.getPort().isEmpty()
                && !confirming.isEmpty()
                && !confirming.contains(take.getPort());
    }

    @Override
    public void noteAnswer(RetryAnswer answer) {
        var ticket = new JobResult.Ticket(
                answer.getQuery().getJob(), answer.getQuery().getSerial());
        cancelled.noteAnswer(ticket, answer);
        Job job = holderOf(ticket);
        if (job != null && job.search != null && job.standing == Standing.UNCLAIMED) {
            job.search.hear(answer);
            if (fateOf(job) != Fate.OPEN && leased.remove(job)) {
                // Its lease went on only while the answer was awaited.
                job.time -= Math.max(0, leaseEndNanos(job) - table.nowNanos());
                leased.add(job);
            }
        }
    }

    @Override
    public void reorderWaits() {
        List<Job> all = List.copyOf(postponed);
        postponed.clear();
        postponed.addAll(all);
    }

    @Override
    public void absorb() {
        window = !offered.isEmpty() && work.items.size() == 0 ? Math.min(MOST_OFFERED, 2 * window) : window;
        while (offered.size() > work.items.size()) {
            Job job = offered.remove();
            job.attempts++;
            lease(job);
        }
        saveReports();
        nextResult = Math.max(nextResult, results.items.start());
        do {
            boolean forgotOut = forgetTaken(OUT);
            if (forgetTaken(FAILED) && forgotOut) {
                resultsBeforeTake = Long.MAX_VALUE;
            }
            releaseFinished();
            deferredHasRoom = !settleDeferred();
            for (Value result;
                    !deferredHasRoom
                            && hasNewResults()
                            && nextResult < resultsBeforeTake
                            && mayFinish()
                            && (result = resultAt(nextResult)) != null
                            && receive(JobResult.of(result), result.size()); ) {
                nextResult++;
            }
        } while (nextResult >= resultsBeforeTake);
        if (requeueDeferred()) {
            results.dropBefore(firstUnsettled());
        }
        resultCache.trim();
        if (results.items.size() > 0 && table.pager.isAsked()) {
            readAhead(results.items
                    .loaded()
                    .flatMap(result -> Stream.ofNullable(
                            unfinished.get(JobResult.of(result).ticket().job()))));
        }
    }

    @Override
    public long advance() {
        if (!maySpareRetries && table.part.context.host.level() >= CONFIRM_LEVEL) {
            maySpareRetries = true;
            trail.layAfar();
            saveReports();
        }
        expiryAwaitsRounds = false;
        while (mayEndLeases() && leaseEndNanos() <= table.nowNanos() && mayFinish()) {
            expiryAwaitsRounds = isAmidStep() || mayHaveResultInDoubt();
            if (expiryAwaitsRounds) {
                break;
            }
            if (!endLease(leased.getFirst())) {
                readAhead(leased.stream().takeWhile(job -> leaseEndNanos(job) <= table.nowNanos()));
                break;
            }
            if (table.isSliceOver()) {
                return AT_ONCE;
            }
        }
        while (!postponed.isEmpty() && retryNanos(postponed.element()) <= table.nowNanos()) {
            Job due = postponed.remove();
            due.time = retryNanos(due);
            due.pauseNanos = 0;
            ready.add(due);
        }
        long cancelledDueNanos = mayEndLeases() ? cancelled.advance() : NEVER;
        refilling.removeIf(this::refill);
        if (mustWithdraw() && work.undecided() == 0) {
            withdrawOffers();
        }
        boolean done = offer() && sortInlet();
        releaseInlet();
        boolean watchesLeases = mayEndLeases() && !expiryAwaitsRounds;
        long dueNanos = Math.min(
                watchesLeases ? leaseEndNanos() : NEVER, postponed.isEmpty() ? NEVER : retryNanos(postponed.element()));
        dueNanos = Math.min(dueNanos, cancelledDueNanos);
        boolean looksAgain = releaseIsPaused || !deferred.isEmpty() || (!watchesLeases && awaitsSealing());
        return done ? Math.min(dueNanos, looksAgain ? table.nowNanos() + SEALING_NANOS : NEVER) : AT_ONCE;
    }

    @Override
    public long surplus() {
        return table.store.rows().size()
                - leavingBy(OUT).size()
                - leavingBy(FAILED).size()
                - cancelled.size()
                - (table.cursor - inlet.items.start());
    }

    /** No step that leases or answers a job is planned once a cancel is, so those that are under way all come before it. */
    @Override
    public boolean gather(String key, Piece piece) {
        if (table.cursor < table.cancels.limit(IN) || hasNewResults()) {
            return false;
        }
        Line line = lines.get(key);
        Job first = line == null ? null : line.unfinished.peek();
        if (first != null
                && (deferred.containsKey(first)
                        || results.undecided() > 0
                        || (first.state == State.OFFERED && work.undecided() > 0))) {
            return false;
        }
        if (first != null && first.state == State.OFFERED) {
            withdrawOffers();
        }
        boolean fits = line == null || line.unfinished.stream().allMatch(job -> piece.add(table.row(job.id), 1));
        for (KeyQueue queue; fits && (queue = queued.of(key)) != null; ) {
            Job next = promote(queue);
            if (next == null) {
                return false;
            }
            fits = piece.add(table.row(next.id), 1);
        }
        return true;
    }

    /** A step that leases or answers one job and brings another could not come before the cancel whole, nor after it. */
    @Override
    public boolean holdsOffCancels() {
        return inlet.undecided() > 0
                && Stream.of(work, results)
                        .anyMatch(other -> other.undecided() > 0 && other.outer.region.equals(inlet.outer.region));
    }

    @Override
    public List<Value> cancel(TableRow row, List<Value> items) {
        Job job = requireNonNull(unfinished.get(row.id));
        if (leased.remove(job)) {
            cancelled.add(
                    new JobResult.Ticket(job.id, job.serial),
                    job.line.key,
                    table.deadlineNanos(job.time, leaseEndNanos(job)),
                    leaseEndNanos(job) - job.time,
                    job.standing == Standing.UNCLAIMED ? searchFor(job) : null);
        } else {
            var _ = ready.remove(job) || postponed.remove(job);
            table.drop(job.id);
        }
        Line line = job.line;
        endFirst(line);
        if (queued.of(line.key) != null) {
            refilling.add(line.key);
        }
        if (line.unfinished.isEmpty() && line.finished.isEmpty() && line.leaving == 0) {
            lines.remove(line.key);
        }
        return items;
    }

    @Override
    public @Nullable String refusal(int input, Value item) {
        if (input != RESULT || cancelled.size() == 0) {
            return null;
        }
        JobResult result = JobResult.of(item);
        return result.isRenewal() && cancelled.has(result.ticket()) ? "cancelled" : null;
    }

    /** Results that it cannot settle, and jobs that it has yet to look at. One that it has passed over waits for its key. */
    @Override
    public long hiddenAgeMillis() {
        return Math.max(results.ageMillis(), table.cursor < inlet.items.end() ? inlet.ageMillis() : 0);
    }

    @Override
    public boolean takesResults(int input) {
        return input == RESULT;
    }

    @Override
    public boolean awaitsRounds() {
        return expiryAwaitsRounds || isStale(WORK) || resultsBeforeTake != Long.MAX_VALUE;
    }

    @Override
    public boolean mayHold(Sought attempt) {
        return table.rowsMayHold(attempt)
                || attempt.mayLieIn(" by key", queued.leastTag(keys, attempt.item()), table.cursor);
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
        return input == RESULT
                ? RESULT_PLACES - results.items.size()
                : Math.min(definition.capacity() - table.store.heldInPlaces(), roomToSort());
    }

    /** Each job that it must sort may need a row. */
    private long roomToSort() {
        return !definition.cancels()
                ? Long.MAX_VALUE
                : table.isFull() ? 0 : UNSORTED_PLACES - (inlet.items.end() - table.cursor);
    }

    @Override
    public boolean hasMore(int end) {
        return end >= WORK
                && (hasResultsToSettle()
                        || (end == WORK ? mayOfferMore : !releasing.isEmpty() || resultsBeforeTake != Long.MAX_VALUE));
    }

    @Override
    public boolean isExact(int end) {
        return end == IN ? roomToSort() > 0 : end != WORK || work.items.size() > 0 || !hasCandidates();
    }

    @Override
    public boolean isStale(int end) {
        return end == WORK && (hasResultsToSettle() || awaitsUndecidedResults() || mustWithdraw());
    }

    /** A renewal frees no job. Within one region it is awaited all the same, or {@link #isAmidStep} might never end. */
    private boolean awaitsUndecidedResults() {
        return results.undecided() > (work.outer.region.equals(results.outer.region) ? 0 : undecidedRenewals);
    }

    @Override
    public void expect(int input, Value item, int change) {
        if (input == RESULT && JobResult.of(item).isRenewal()) {
            undecidedRenewals += change;
        }
    }

    @Override
    public void list(@Nullable String key, Listing listing) {
        for (int exit : key == null ? List.of(OUT, FAILED) : List.<Integer>of()) {
            Queue outlet = table.queues.get(exit);
            listing.scan(outlet, outlet.items.start(), _ -> true, output -> JsonText.withState(nameOf(exit), output));
        }
        rowsOfJobs()
                .filter(row -> key == null ? stateOf(row) != State.LEAVING : row.key.equals(key))
                .limit(listing.limit)
                .forEach(row -> list(row, listing));
        queued.list(key, listing, (_, job) -> showWaiting(job));
        listing.scan(inlet, table.cursor, job -> key == null || keyOf(job).equals(key), Jobs::showWaiting);
    }

    private void list(TableRow row, Listing listing) {
        State state = stateOf(row);
        if (state == State.LEAVING) {
            int exit = (int) row.mark(2);
            listing.add(table.queues.get(exit), row.timeNanos, output -> JsonText.withState(nameOf(exit), output));
        } else if (state == State.FINISHED) {
            listing.add(row, items -> JsonText.withState("finished", items.getFirst()));
        } else if (row.itemCount() == 0) {
            listing.add(inlet, row.id, Jobs::showWaiting);
        } else {
            String word = state == State.LEASED
                    ? "leased"
                    : retryNanos(requireNonNull(unfinished.get(row.id))) > table.nowNanos() ? "postponed" : "waiting";
            listing.add(row, items -> show(word, row.mark(1), items));
        }
    }

    @Override
    public Map<String, Long> census() {
        return ImmutableMap.of(
                "leased",
                (long) leased.size() + deferred.size(),
                "postponed",
                (long) postponed.size(),
                "behind an earlier one of their key",
                table.store.rows().size()
                        - cancelled.size()
                        - leavingBy(OUT).size()
                        - leavingBy(FAILED).size()
                        + table.store.queues().items()
                        - leased.size()
                        - deferred.size()
                        - postponed.size()
                        - offered.size()
                        - ready.size(),
                "queued",
                offered.size() + ready.size() + inlet.items.end() - table.cursor,
                "waiting at out",
                table.queues.get(OUT).items.size(),
                "waiting at failed",
                table.queues.get(FAILED).items.size());
    }

    private Stream<TableRow> rowsOfJobs() {
        return table.store.rows().stream().filter(row -> !row.isCancelledLease());
    }

    private Job restore(TableRow row) {
        Job job = new Job(row.id, lineOf(row.key));
        job.state = stateOf(row);
        job.attempts = row.mark(1);
        job.serial = row.mark(2);
        job.time = timeOf(row);
        long fourth = row.marks().length > 3 ? row.mark(3) : 0;
        job.toldLeaseMillis = job.state == State.OFFERED ? row.timeNanos : job.state == State.LEASED ? fourth : 0;
        job.pauseNanos = job.state == State.WAITING ? fourth : 0;
        int marks = row.marks().length;
        job.standing = marks > 4 ? Standing.BY_CODE.get((int) row.mark(marks - 1)) : Standing.COUNTED;
        offersAreOutdated |= job.state == State.OFFERED
                && (row.timeNanos != definition.leaseMillis()
                        || (job.attempts == 0 && (job.standing == Standing.COUNTED) != trail.isDirect()));
        switch (job.state) {
            case WAITING, OFFERED, LEASED -> {
                if (enlist(job) && job.state != State.LEASED) {
                    (job.state == State.OFFERED ? offered : job.time > table.nowNanos() ? postponed : ready).add(job);
                }
                if (row.itemCount() == 0) {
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

    /** Returns whether it is the first of its key, and may run. */
    private boolean enlist(Job job) {
        unfinished.put(job.id, job);
        job.line.unfinished.add(job);
        behindTheirKeys += job.line.unfinished.size() > 1 ? 1 : 0;
        return job.line.unfinished.size() == 1 && !awaitsCancelled(job);
    }

    /** Whether a cancelled attempt of its key may still run. A leader of 0.6.0 may have begun it all the same. */
    private boolean awaitsCancelled(Job job) {
        return hasNotBegun(job) && cancelled.holds(job.line.key);
    }

    private static boolean hasNotBegun(Job job) {
        return job.state == State.WAITING && job.attempts == 0;
    }

    private void freeKey(String key) {
        Line line = lines.get(key);
        Job next = line == null ? null : line.unfinished.peek();
        if (next != null && hasNotBegun(next)) {
            ready.add(next);
        }
    }

    /** Returns false if it ran out of time. */
    private boolean offer() {
        boolean sliceOver = false;
        while (!sliceOver
                && !table.cancels.isPending()
                && mayOffer()
                && !mustWithdraw()
                && !awaitsQueue()
                && offered.size() < window
                && work.wantsMore()) {
            Job oldest = ready.isEmpty() ? null : ready.first();
            Value value = oldest == null ? cache.at(table.cursor) : valueOf(oldest);
            if (value == null) {
                if (oldest != null && !passedOver.contains(oldest)) {
                    readAhead(ready.stream().limit(window));
                }
                break;
            }
            Job job = oldest == null ? new Job(table.cursor++, lineOf(keyOf(value))) : ready.removeFirst();
            if (oldest == null && mustQueue(job.line)) {
                inlet.recall(job.id);
                var _ = queued.add(job.line.key, job.id, value);
            } else if (oldest != null || enlist(job)) {
                job.serial = table.newSerial() | (job.serial & LAPSED);
                job.standing = maySpareRetries && (job.attempts > 0 || !trail.isDirect())
                        ? Standing.UNCLAIMED
                        : Standing.COUNTED;
                job.search = null;
                job.toldLeaseMillis = definition.leaseMillis();
                if (oldest == null || passedOver.remove(job)) {
                    inlet.recall(job.id);
                    save(job, State.OFFERED, 0, List.of(value));
                } else {
                    table.recall(table.row(job.id));
                    save(job, State.OFFERED);
                }
                offered.add(job);
                work.add(table.render(workOf(job, job.attempts + 1, value)));
            } else if (hasQueues()) {
                inlet.recall(job.id);
                save(job, State.WAITING, 0, List.of(value));
            } else {
                save(job, State.WAITING, 0, List.of());
                passedOver.add(job);
            }
            sliceOver = table.isSliceOver();
        }
        mayOfferMore = mayOffer() || awaitsQueue();
        return !sliceOver;
    }

    /** If it can be cancelled, moves the inlet's jobs to their keys. Returns false if it ran out of time. */
    private boolean sortInlet() {
        for (Value value;
                definition.cancels()
                        && table.cursor < table.cancels.limit(IN)
                        && !table.pager.isBehind()
                        && (value = cache.at(table.cursor)) != null; ) {
            Job job = new Job(table.cursor++, lineOf(keyOf(value)));
            inlet.recall(job.id);
            if (mustQueue(job.line)) {
                var _ = queued.add(job.line.key, job.id, value);
            } else {
                addWaiting(job, value);
            }
            if (table.isSliceOver()) {
                return false;
            }
        }
        return true;
    }

    private void addWaiting(Job job, Value value) {
        if (enlist(job)) {
            ready.add(job);
        }
        save(job, State.WAITING, 0, List.of(value));
    }

    private JsonText workOf(Job job, long attempt, Value value) {
        String ticket = new JobResult.Ticket(job.id, job.serial).text(job.toldLeaseMillis);
        return new JsonText("{\"ticket\":\"" + ticket + "\",\"attempt\":" + attempt + ",\"job\":").item(value);
    }

    private boolean hasCandidates() {
        return !ready.isEmpty()
                || awaitsQueue()
                || (table.cursor < inlet.items.end() && (behindTheirKeys < LOOKAHEAD || hasQueues()));
    }

    private boolean hasQueues() {
        return table.part.context.host.level() >= QUEUES_LEVEL;
    }

    private boolean mustQueue(Line line) {
        return keys != null
                && (queued.of(line.key) != null || (line.unfinished.size() >= ROWS_OF_A_KEY && hasQueues()));
    }

    /** Gives rows to the first jobs of the key's queue. Returns false while those are on disk. */
    private boolean refill(String key) {
        for (KeyQueue queue;
                (queue = queued.of(key)) != null && lineOf(key).unfinished.size() < ROWS_OF_A_KEY; ) {
            if (promote(queue) == null) {
                return false;
            }
        }
        return true;
    }

    /** Gives a row to the queue's first job. Null while that is on disk. */
    private @Nullable Job promote(KeyQueue queue) {
        List<KeyQueue.Entry> first = queued.front(queue, 1, 0);
        if (first.isEmpty()) {
            return null;
        }
        Job job = new Job(first.getFirst().tag(), lineOf(queue.key));
        queued.recall(queue, 1);
        addWaiting(job, first.getFirst().item());
        queued.drop(queue, 1);
        return job;
    }

    /** Whether a job that may be the oldest to be given is still being read from its key's queue. */
    private boolean awaitsQueue() {
        return !refilling.isEmpty()
                && refilling.stream()
                        .anyMatch(key -> queued.of(key) != null
                                && (!lines.containsKey(key)
                                        || lineOf(key).unfinished.isEmpty()));
    }

    /** Short of memory, it still works off the jobs that have rows, one at a time. */
    private boolean mayOffer() {
        // The rows of one that can be cancelled are its backlog, and an offer adds none.
        boolean hasMemory = !(definition.cancels() ? table.isOverfull() : table.isFull())
                && !table.queues.get(OUT).isOverLimit()
                && !table.queues.get(FAILED).isOverLimit()
                && table.queues.get(OUT).hasRoomForResults()
                && table.queues.get(FAILED).hasRoomForResults()
                && (table.queues.getLast().hasRoomForResults() || hasOnlyQueuedOnDisk());
        return hasMemory
                ? hasCandidates()
                : !ready.isEmpty() && offered.isEmpty() && leased.isEmpty() && !awaitsReader(ready.first());
    }

    /** Jobs that wait for their keys take as much room in the inlet, so they are no reason to begin fewer. */
    private boolean hasOnlyQueuedOnDisk() {
        return table.store.pagedBytes() == 0 && table.store.queues().pagedBytes() > 0;
    }

    /** Its result may have to stay in its row until its key's earlier ones have been taken. */
    private boolean awaitsReader(Job job) {
        return job.line.leaving > 0 && table.isOverfull();
    }

    private boolean mustWithdraw() {
        return offersAreOutdated
                || (!offered.isEmpty()
                        && (awaitsQueue() || (!ready.isEmpty() && ready.first().id < offered.getLast().id)));
    }

    /** Their indexes are not used again, so a round that was planned on them falls short. */
    private void withdrawOffers() {
        work.dropBefore(work.items.end());
        offered.forEach(job -> save(job, State.WAITING));
        ready.addAll(offered);
        offered.clear();
        offersAreOutdated = false;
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
        long pinned = passedOver.isEmpty() ? 0 : table.cursor - passedOver.getFirst().id - passedOver.size();
        return pinned > 0
                && !table.isFull()
                && (inlet.isAtLimit()
                        || pinned * (inlet.items.bytes() / inlet.items.size())
                                > Math.min(PINNED_BYTES, table.part.backlog.maxBytes() / 16));
    }

    private boolean hasNewResults() {
        return Math.max(nextResult, results.items.start()) < results.items.end();
    }

    private boolean hasResultsToSettle() {
        return hasNewResults() || deferredHasRoom;
    }

    /** A result that has yet to be read may have come in time, and so may one that deferred results keep out. */
    private boolean mayEndLeases() {
        return !hasNewResults() && !table.cancels.isPending() && (deferred.isEmpty() || !keepsResultsOut());
    }

    /** Null while it is on disk. */
    private @Nullable Value resultAt(long index) {
        return deferred.isEmpty() ? results.nearFront(index) : resultCache.at(index);
    }

    /** Returns false while the job is on disk, or the ticket's take is in doubt here, though its worker may have heard of it. */
    private boolean receive(JobResult result, int bytes) {
        Job job = holderOf(result.ticket());
        if (job == null) {
            cancelled.noteResult(result);
            return true;
        }
        if (deferred.containsKey(job)) {
            // It must not come to lie before the copy of the result that used its ticket.
            requeuedBelow = firstUnsettled() < requeuedBelow ? nextResult + 1 : requeuedBelow;
            return true;
        }
        if (job.state == State.OFFERED) {
            return work.undecided() == 0;
        }
        if (needsDisk(job, result) && !hasDiskFor(job, result.error() != null)) {
            leased.remove(job);
            deferred.put(job, new Deferred(nextResult, bytes, result.error() != null));
            return true;
        }
        return settle(job, result);
    }

    /** Null if the attempt is over. */
    private @Nullable Job holderOf(JobResult.Ticket ticket) {
        Job job = unfinished.get(ticket.job());
        return job != null && job.serial == ticket.serial() && job.state != State.WAITING ? job : null;
    }

    private void saveReports() {
        if (maySpareRetries) {
            newConfirmingPorts.forEach(table::noteConfirmingPort);
            newConfirmingPorts.clear();
        }
        for (Job job : reported) {
            if ((job.standing == Standing.UNCONFIRMED || !trail.isDirect()) && leased.remove(job)) {
                // It may have spent its lease in a buffer.
                lease(job);
            } else {
                save(job, State.LEASED);
            }
        }
        reported.clear();
        cancelled.saveReports();
    }

    private long firstUnsettled() {
        return deferred.isEmpty()
                ? nextResult
                : deferred.firstEntry().getValue().index();
    }

    /** The queue shrinks only at its front, so this copies deferred results to its end. Returns false while some have yet to be. */
    private boolean requeueDeferred() {
        if (!deferred.isEmpty()
                && table.part.isRunning()
                && !table.cancels.isPending()
                && !hasResultsToSettle()
                && results.undecided() == 0) {
            if (firstUnsettled() >= requeuedBelow && deferredPinTooMuch()) {
                requeuedBelow = nextResult;
            }
            for (Value result;
                    firstUnsettled() < requeuedBelow
                            && !results.awaitsSealing()
                            && (result = resultAt(firstUnsettled())) != null; ) {
                results.recall(firstUnsettled());
                var first = deferred.pollFirstEntry();
                deferred.put(
                        first.getKey(),
                        new Deferred(
                                nextResult++, result.size(), first.getValue().isError()));
                results.add(result);
            }
        }
        return firstUnsettled() >= requeuedBelow;
    }

    /** Whether the settled results among them outweigh them, or help to keep workers out. */
    private boolean deferredPinTooMuch() {
        return nextResult - firstUnsettled() > deferred.size()
                && (keepsResultsOut()
                        || results.items.bytes()
                                > 2
                                        * deferred.values().stream()
                                                .mapToLong(Deferred::bytes)
                                                .sum());
    }

    private boolean keepsResultsOut() {
        return room(RESULT) <= 0 || results.isAtLimit() || results.isOverLimit();
    }

    /** Returns false if one that has room is left. */
    private boolean settleDeferred() {
        for (var entries = deferred.entrySet().iterator(); entries.hasNext(); ) {
            var entry = entries.next();
            if (hasDiskFor(entry.getKey(), entry.getValue().isError())) {
                Value result = mayFinish() ? resultAt(entry.getValue().index()) : null;
                if (result == null || !settle(entry.getKey(), JobResult.of(result))) {
                    return false;
                }
                entries.remove();
            }
        }
        return true;
    }

    /** Returns false while the job is on disk. */
    private boolean settle(Job job, JobResult result) {
        if (result.error() != null) {
            return fail(
                    job,
                    Value.copyOf(result.error().bytes(), false),
                    TimeUnit.MILLISECONDS.toNanos(result.retryMillis()),
                    false);
        }
        if (result.value() == null) {
            leased.remove(job);
            job.standing = result.confirms() ? Standing.COUNTED : job.standing;
            lease(job);
            return true;
        }
        Value value = valueOf(job);
        if (value != null) {
            finish(job, OUT, output(value).text(",\"value\":").item(result.value()));
        }
        return value != null;
    }

    private boolean needsDisk(Job job, JobResult result) {
        return result.error() == null
                ? result.value() != null
                : result.error().size() > SMALL_ERROR_BYTES / table.row(job.id).itemCount();
    }

    private boolean hasDiskFor(Job job, boolean isError) {
        int exit = isError ? FAILED : OUT;
        boolean leaves = (exit == OUT || job.attempts >= definition.tries())
                && job.line.finished.isEmpty()
                && job.line.mayLeaveBy(exit);
        return !(leaves ? table.queues.get(exit) : table.queues.getLast()).fillsDisk();
    }

    /** Whether an undecided step may both take a job and answer one. No lease may end between its two halves. */
    private boolean isAmidStep() {
        return work.outer.region.equals(results.outer.region) && work.undecided() > 0 && results.undecided() > 0;
    }

    /** Another shard may have acknowledged a result that was prepared here before the first lease ended. Later ones are not awaited. */
    private boolean mayHaveResultInDoubt() {
        long heldResults = results.items.end() + results.outer.uses;
        if (notedNanos < leaseEndNanos()) {
            notedNanos = table.nowNanos();
            notedResults = heldResults;
        }
        notedResults = Math.min(notedResults, heldResults);
        return results.items.end() < notedResults;
    }

    private boolean mayFinish() {
        return releasing.isEmpty() && !awaitsSealing();
    }

    /** Results then stay in their own queue, which holds their writers back. */
    private boolean awaitsSealing() {
        return table.pager.isBehind()
                || table.queues.get(OUT).awaitsSealing()
                || table.queues.get(FAILED).awaitsSealing();
    }

    /** A job is being read from the disk, and these are likely to be next. */
    private void readAhead(Stream<Job> jobs) {
        var _ = jobs.allMatch(job -> {
            TableRow row = table.row(job.id);
            return table.pager.want(row, job.attempts < definition.tries() ? 1 : row.itemCount());
        });
    }

    private void lease(Job job) {
        job.search = job.standing == Standing.UNCLAIMED ? job.search : null;
        job.time = table.nowNanos();
        save(job, State.LEASED);
        leased.add(job);
    }

    private long retryNanos(Job job) {
        return table.dueNanos(job.time - job.pauseNanos, job.time);
    }

    private long leaseEndNanos() {
        return leased.isEmpty() ? NEVER : table.deadlineNanos(leased.getFirst().time, leaseEndNanos(leased.getFirst()));
    }

    private long leaseEndNanos(Job job) {
        return job.time + Math.max(leaseNanos, TimeUnit.MILLISECONDS.toNanos(job.toldLeaseMillis));
    }

    /** An attempt that lies in a buffer keeps its lease, or that would fill with dead tickets. Returns false while the job is on disk. */
    private boolean endLease(Job job) {
        if (job.standing != Standing.UNCLAIMED) {
            return expire(job, job.standing != Standing.UNCONFIRMED);
        }
        if (fateOf(job) == Fate.OPEN) {
            Value value = valueOf(job);
            if (value == null) {
                return false;
            }
            searchFor(job).look(workOf(job, job.attempts, value).close().join());
        }
        Fate fate = fateOf(job);
        if (fate == Fate.OPEN
                || (fate == Fate.GONE && isLastTry(job) && searchFor(job).repeat())) {
            leased.remove(job);
            lease(job);
            return true;
        }
        return expire(job, fate != Fate.MISSED);
    }

    private Fate fateOf(Job job) {
        return searchFor(job).whereabouts().fate(job.attempts == 1, isLastTry(job), job.earlier);
    }

    private boolean isLastTry(Job job) {
        return job.attempts >= definition.tries();
    }

    private AttemptSearch searchFor(Job job) {
        if (job.search == null) {
            job.search = new AttemptSearch(trail, table.store, new JobResult.Ticket(job.id, job.serial));
        }
        return job.search;
    }

    /** Returns false while what is to leave is on disk. */
    private boolean expire(Job job, boolean counts) {
        if (!counts) {
            table.part.context.count(Counter.UNCOUNTED_RETRIES);
            job.attempts--;
            requeue(job, 0, true);
            save(job, State.WAITING);
        } else if (!fail(job, EXPIRED, 0, maySpareRetries)) {
            return false;
        }
        table.expiredLeases++;
        return true;
    }

    private void requeue(Job job, long pauseNanos, boolean lapsed) {
        leased.remove(job);
        job.time = table.nowNanos() + pauseNanos;
        job.pauseNanos = pauseNanos;
        job.serial = lapsed ? LAPSED : 0;
        job.earlier = job.search == null ? null : job.search.whereabouts();
        job.search = null;
        (pauseNanos == 0 ? ready : postponed).add(job);
    }

    /** Returns false while what is to leave is on disk. */
    private boolean fail(Job job, Value error, long pauseNanos, boolean lapsed) {
        TableRow row = table.row(job.id);
        boolean replaces = row.itemCount() > MOST_ERRORS || row.bytesFrom(1) > MOST_ERROR_BYTES;
        int keptItems = row.itemCount() - (replaces ? 1 : 0);
        if (job.attempts < definition.tries()) {
            requeue(job, pauseNanos, lapsed);
            save(job, State.WAITING, keptItems, List.of(error));
            return true;
        }
        List<Value> items = table.pager.itemsOf(row, keptItems);
        if (items != null) {
            List<Value> errors = new ArrayList<>(items.subList(1, keptItems));
            errors.add(error);
            finish(job, FAILED, output(items.getFirst()).text(",\"errors\":").list(errors));
            table.failedJobs++;
        }
        return items != null;
    }

    private static JsonText output(Value job) {
        return new JsonText("{\"job\":").item(job);
    }

    private void finish(Job job, int exit, JsonText output) {
        leased.remove(job);
        job.search = null;
        table.recall(table.row(job.id));
        Line line = job.line;
        endFirst(line);
        job.serial = exit;
        if (line.finished.isEmpty() && mayLeave(job)) {
            leave(job, table.render(output));
        } else {
            line.finished.add(job);
            save(job, State.FINISHED, 0, List.of(table.render(output)));
        }
        if (!refill(line.key)) {
            refilling.add(line.key);
        }
    }

    private void endFirst(Line line) {
        unfinished.remove(line.unfinished.remove().id);
        if (!line.unfinished.isEmpty()) {
            behindTheirKeys--;
            if (!awaitsCancelled(line.unfinished.element())) {
                ready.add(line.unfinished.element());
            }
        }
    }

    private static boolean mayLeave(Job job) {
        return job.line.mayLeaveBy(job.serial);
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

    /** Returns false if it must go on later, since jobs that earlier results finish are to reach their outlets first. */
    private boolean forgetTaken(int exit) {
        Deque<Job> jobs = leavingBy(exit);
        while (!jobs.isEmpty()
                && jobs.element().time < table.queues.get(exit).items.start()) {
            Line line = jobs.element().line;
            if (line.leaving == 1 && !line.finished.isEmpty()) {
                resultsBeforeTake = Math.min(resultsBeforeTake, results.items.end() + results.outer.uses);
                if (nextResult < resultsBeforeTake) {
                    return false;
                }
            }
            table.drop(jobs.remove().id);
            line.leaving--;
            if (!line.finished.isEmpty()) {
                // A line that is being released keeps its turn.
                if (line.exit != line.finished.element().serial) {
                    releasing.remove(line);
                }
                releasing.add(line);
            } else if (line.leaving == 0 && line.unfinished.isEmpty()) {
                lines.remove(line.key);
            }
        }
        return true;
    }

    private void releaseFinished() {
        releaseIsPaused = false;
        for (long releasedBytes = 0; !releasing.isEmpty(); releasing.removeFirst()) {
            Line line = releasing.getFirst();
            while (!line.finished.isEmpty() && mayLeave(line.finished.element())) {
                releaseIsPaused = line.leaving > 0 && (releasedBytes >= MOST_RELEASED_BYTES || awaitsSealing());
                if (releaseIsPaused) {
                    return;
                }
                Value output = valueOf(line.finished.element());
                if (output == null) {
                    readAhead(line.finished.stream());
                    return;
                }
                releasedBytes += output.size();
                leave(line.finished.remove(), output);
            }
        }
    }

    private Deque<Job> leavingBy(long exit) {
        return requireNonNull(leaving.get((int) exit));
    }

    private void save(Job job, State state) {
        save(job, state, table.row(job.id).itemCount(), List.of());
    }

    private void save(Job job, State state, int keptItems, List<Value> items) {
        job.state = state;
        long code = State.BY_CODE.indexOf(state);
        long fourth = state == State.LEASED ? job.toldLeaseMillis : job.pauseNanos;
        boolean mayGoUncounted = job.standing != Standing.COUNTED && (state == State.OFFERED || state == State.LEASED);
        boolean isFirst = job.attempts == (state == State.OFFERED ? 0 : 1);
        long standing = Standing.BY_CODE.indexOf(job.standing);
        long[] marks = Arrays.copyOf(
                new long[] {code, job.attempts, job.serial, fourth, isFirst ? 0 : standing, standing},
                !mayGoUncounted ? (fourth > 0 ? 4 : 3) : isFirst ? 6 : 5);
        long time = state == State.OFFERED ? definition.leaseMillis() : job.time;
        table.put(new TableRow(job.id, job.line.key, time, marks, items), keptItems);
    }

    private static long timeOf(TableRow row) {
        return stateOf(row) == State.OFFERED ? 0 : row.timeNanos;
    }

    private static State stateOf(TableRow row) {
        return State.BY_CODE.get((int) row.mark(0));
    }

    /** Its first item. Null while that is on disk. */
    private @Nullable Value valueOf(Job job) {
        TableRow row = table.row(job.id);
        if (row.itemCount() == 0) {
            return cache.at(job.id);
        }
        List<Value> items = table.pager.itemsOf(row, 1);
        return items == null ? null : items.getFirst();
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

    private static Value showWaiting(Value job) {
        return show("waiting", 0, List.of(job));
    }

    private static Value show(String state, long attempts, List<Value> items) {
        JsonText job = new JsonText("{\"attempts\":" + attempts + ",\"job\":").item(items.getFirst());
        if (items.size() > 1) {
            job.text(",\"errors\":").list(items.subList(1, items.size()));
        }
        return JsonText.withState(state, job.close().join());
    }
}
