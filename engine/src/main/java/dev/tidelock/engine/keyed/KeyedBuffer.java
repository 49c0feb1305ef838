package dev.tidelock.engine.keyed;

import com.google.common.collect.ImmutableSortedMap;
import dev.tidelock.automaton.search.Ends;
import dev.tidelock.engine.Admin;
import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.StorageLimit;
import dev.tidelock.engine.buffer.BufferEnd;
import dev.tidelock.engine.buffer.Coupling;
import dev.tidelock.engine.buffer.Sought;
import dev.tidelock.engine.end.Dispenser;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.proto.Messages.RetryAnswer;
import dev.tidelock.engine.proto.Messages.WorkReport;
import dev.tidelock.engine.store.ClockReadings;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.KeyedStore;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Timers;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one delay, join or jobs on a leader. To the rest of the engine it is a region between plain queues, whose work a {@link Kind} does in place
 * of an automaton. That work is no step, so the buffer must look as if it took no time:
 *
 * <ul>
 *   <li>While any is pending, the buffer is not <i>settled</i>. No end is then a reason, and no request is refused for lack of its items.
 *   <li>While a round relies on one of its ends, none is done.
 * </ul>
 */
public final class KeyedBuffer extends Region {
    /** While anything waits for the clock, that is logged this often. A failover makes it no later than that and the outage. */
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Deadlines that are closer together share a run. */
    private static final long LEAST_SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private record Bequest(Effect.Tally tally, long loggedAtNanos) {}

    /** The ends that no fragment has, in the order of their numbers. */
    public final List<BufferEnd> hiddenEnds = new ArrayList<>();

    public final KeyedStore store;

    /** By the buffer's end, and last the private one. */
    private final List<Queue> queues = new ArrayList<>();

    private final Table table;
    private final Chore runNext = new Chore(part.firing::acceptFirst, this::run);
    private final Chore absorb = new Chore(context.reporting::add, this::absorb);

    private final Kind kind;
    private final RightOfWay rightOfWay;

    /** Of a cancel, over the steps that would count as earlier though they are decided later. A history lists steps as they are decided. */
    private final RightOfWay rightOfCancels;

    private @Nullable Bequest bequest;
    private boolean settled;
    private boolean absorbed;
    private boolean working;

    /** Whether inputs have competed for a join's places since the last run. The one that was served longest ago then tries first. */
    private volatile boolean lacksPlaces;

    private long dueNanos = Kind.NEVER;
    private Timers.@Nullable Timer timer;

    /**
     * @param ends the part's, by their numbers
     * @param trail is asked for only by a jobs
     */
    public KeyedBuffer(LivePart part, KeyedStore store, List<OwnEnd> ends, Supplier<WorkTrail> trail) {
        super(
                part,
                new Fragment(
                        -1,
                        store.buffer.readerShard(),
                        0,
                        List.of(),
                        List.of(),
                        List.of(store.inner.getLast().end()),
                        List.of()),
                ends.size());
        this.store = store;
        BufferEnd privateSide = hide(store.outer.getLast());
        for (EndStore side : store.outer) {
            queues.add(new Queue(
                    side.equals(privateSide.store) ? privateSide : (BufferEnd) ends.get(side.index()),
                    hide(store.inner.get(queues.size()))));
        }
        table = new Table(store, part, queues, this::stir);
        Kind plain = Kind.of(table, trail);
        kind = store.definition.cancels()
                ? new Cancelling(table, (Cancellable) plain, queues.get(table.inputs), queues.get(queues.size() - 2))
                : plain;
        rightOfWay = new RightOfWay(
                IntStream.range(0, store.inputs())
                        .filter(kind::takesResults)
                        .mapToObj(input -> queues.get(input).outer)
                        .toList(),
                input -> input.uses + input.reserved > 0,
                runNext);
        rightOfCancels = new RightOfWay(
                IntStream.range(0, queues.size() - 1)
                        .filter(kind::goesBeforeCancels)
                        .mapToObj(end -> queues.get(end).outer)
                        .toList(),
                end -> end.uses + end.reserved + end.unreserved > 0 && !end.ownerIsLost(),
                runNext);
        couple(queues.subList(0, queues.size() - 1).stream()
                .map(queue -> queue.outer)
                .toList());
        stir();
    }

    /** To be called before the part enters another stage. */
    public void beforeStage() {
        absorb();
        if (part.isRunning()) {
            table.noteStop();
        }
        stir();
    }

    /** Its contents are being given to the buffer with that face in another deployment. */
    public void noteHeir(int face) {
        Effect.Tally own = store.tally();
        bequest = new Bequest(
                new Effect.Tally(face, own.timeNanos(), own.surplus(), own.cursor()), table.loggedAtNanos());
    }

    /** Tells an heir on another shard the time. The logged tally must follow it, since that says when the pause began. */
    public Effect.Tally presentTally(int face) {
        return new Effect.Tally(face, table.nowNanos(), 0, 0);
    }

    /** Before the first run: goes on with the other's clock, if it is the other's heir. */
    public void succeed(KeyedBuffer other) {
        if (other.bequest != null && other.bequest.tally.equals(store.tally())) {
            table.countFrom(other.bequest.loggedAtNanos);
            makeUpFor(other.table.arrearsNanos());
        }
    }

    /** Before the first run: counts the time since this copy heard the clock, apart from an outage that was longer than a tick. */
    public void noteVacancy(long sinceNanos) {
        OptionalLong heardNanos = store.heard.lastHeardNanos();
        if (part.isRunning() && heardNanos.isPresent()) {
            long vacantNanos = context.nowNanos - sinceNanos;
            long outageNanos = vacantNanos > ClockReadings.OUTAGE_NANOS ? vacantNanos : 0;
            table.countFrom(Math.min(heardNanos.getAsLong() + outageNanos, context.nowNanos));
            makeUpFor(store.heard.arrears());
        }
    }

    private void makeUpFor(ImmutableSortedMap<Long, Long> arrearsNanos) {
        if (store.held() > 0) {
            table.makeUpFor(arrearsNanos);
            kind.reorderWaits();
        }
    }

    /** For a jobs: word from its trail. */
    public void noteReport(WorkReport report) {
        kind.noteReport(report);
        noteNews();
    }

    /** See {@link Kind#mayHold}. */
    public boolean mayHold(Sought attempt) {
        return kind.mayHold(attempt);
    }

    /** For a jobs: see {@link WorkTrail#ask}. */
    public void noteAnswer(RetryAnswer answer) {
        kind.noteAnswer(answer);
        noteNews();
    }

    private void noteNews() {
        if (part.isRunning()) {
            noteWork();
        }
    }

    /** See {@link Kind#list}. */
    public void list(@Nullable String key, Admin.@Nullable Bookmark from, int limit, Consumer<Admin.Found> saved) {
        Listing listing = new Listing(table, from, limit, saved);
        kind.list(key, listing);
        listing.collect();
    }

    /** From 0 to 1. It counts as full while its table has no memory. */
    public double fullness() {
        return table.isFull() ? 1 : Math.min(1, (double) store.heldInPlaces() / store.buffer.capacity());
    }

    /** For its first output to report. Only what is ready to leave has an age. */
    public PartReport.@Nullable Delay delay(BufferEnd firstOutput) {
        return firstOutput.delay(
                kind.waitsByDesign() ? 0 : store.held() > 0 ? store.held() : kind.unacknowledgedItems(),
                queues.subList(store.inputs(), queues.size() - 1).stream()
                        .mapToLong(Queue::ageMillis)
                        .reduce(kind.hiddenAgeMillis(), Math::max),
                table.isFull() || hiddenEnds.stream().anyMatch(BufferEnd::isHeldBack));
    }

    /** Null unless one of those limits holds back any of its queues. */
    public @Nullable StorageLimit storageLimit() {
        return hiddenEnds.stream()
                .flatMap(end -> Stream.ofNullable(end.storageLimit()))
                .findFirst()
                .orElse(null);
    }

    /** What it holds, such as "3 open, 1 waiting at late". Empty if nothing. */
    public String summary() {
        return kind.census().entrySet().stream()
                .filter(count -> count.getValue() > 0)
                .map(count -> count.getValue() + " " + count.getKey())
                .collect(Collectors.joining(", ", "", table.isFull() ? "; it has no memory for more" : ""));
    }

    public PartReport.Keyed report() {
        return new PartReport.Keyed(
                !store.definition.key().isEmpty(),
                table.failedJobs,
                table.expiredLeases,
                table.lateGroups,
                table.unclaimedItems,
                kind.reportLog());
    }

    public boolean holdsGroups() {
        return store.definition instanceof Primitive.Join;
    }

    @Override
    protected void run() {
        table.startClock();
        if (!part.isRunning() || isReliedOn()) {
            absorb();
            return;
        }
        working = true;
        absorbed = true;
        kind.absorb();
        dueNanos = kind.advance();
        settled = dueNanos != Kind.AT_ONCE;
        boolean pagesMore = kind.hasRows() && table.pager.review(settled);
        settled &= !pagesMore;
        conclude();
        if (lacksPlaces) {
            lacksPlaces = false;
            reorder(queues.subList(0, store.inputs()).stream()
                    .map(inlet -> inlet.outer)
                    .sorted(Comparator.comparingLong(input -> input.servedTicket))
                    .map(input -> input.region));
        }
        if (settled) {
            setTimer();
        } else {
            schedule();
        }
    }

    private void absorb() {
        if (absorbed || !part.isAlive()) {
            return;
        }
        if (isReliedOn()) {
            kind.saveUnabsorbed();
        } else {
            working = true;
            absorbed = true;
            kind.absorb();
            conclude();
        }
    }

    private void conclude() {
        table.save(kind.surplus());
        boolean isRelieved = false;
        for (Queue queue : queues) {
            isRelieved |= queue.review();
        }
        working = false;
        if (isRelieved) {
            // The inputs' room was judged before that.
            stir();
        }
    }

    /** See {@link Kind#dispenser}. */
    public @Nullable Dispenser dispenser() {
        return kind.dispenser();
    }

    /** A step has changed what it holds. */
    public void noteWork() {
        absorbed = false;
        absorb.schedule();
        stir();
    }

    /** There may be work. */
    private void stir() {
        if (!working) {
            settled = false;
            runNext.schedule();
        }
    }

    private boolean isReliedOn() {
        for (int end = 0; end < queues.size(); end++) {
            if (queues.get(end).outer.reasons > 0 && !isOnlyRoomForResults(end)) {
                return true;
            }
        }
        return false;
    }

    /**
     * A bad result relies on its input's room, which no work here takes away, and a stream of them must not stop that work. But no lease
     * may end inside a step that also takes from an output.
     */
    private boolean isOnlyRoomForResults(int end) {
        Region region = queues.get(end).outer.region;
        return end < store.inputs()
                && kind.takesResults(end)
                && kind.room(end) > 0
                && queues.subList(store.inputs(), queues.size()).stream()
                        .noneMatch(output -> output.outer.region.equals(region) && output.outer.uses > 0);
    }

    /** The ticks of all buffers on a shard fall together, so that they share a record. */
    private void setTimer() {
        if (dueNanos == Kind.NEVER) {
            return;
        }
        long untilTickNanos = TICK_NANOS - Math.floorMod(context.nowNanos, TICK_NANOS);
        long sleepNanos = Math.max(LEAST_SLEEP_NANOS, Math.min(untilTickNanos, dueNanos - table.nowNanos()));
        if (timer != null && timer.nanosLeft(context.nowNanos) <= sleepNanos) {
            return;
        }
        if (timer != null) {
            timer.cancel();
        }
        timer = context.timers.after(sleepNanos, this::tick);
    }

    private void tick() {
        timer = null;
        if (part.isRunning()) {
            if (table.nowNanos() - store.tally().timeNanos() > TICK_NANOS / 2) {
                table.saveClock();
                // The other copies count from when they hear it, so its record must not linger.
                context.afterCommit(() -> {});
            }
            if (dueNanos <= table.nowNanos()) {
                stir();
            } else {
                setTimer();
            }
        }
    }

    private BufferEnd hide(EndStore stored) {
        hiddenEnds.add(new BufferEnd(stored, this, hiddenEnds.size(), store.buffer));
        own.ends.add(hiddenEnds.getLast());
        return hiddenEnds.getLast();
    }

    private void couple(List<BufferEnd> outer) {
        for (int end = 0; end < outer.size(); end++) {
            int used = end;
            outer.get(end).region.pagedEnds.add(outer.get(end));
            outer.get(end)
                    .couple(
                            new Side(end),
                            IntStream.range(0, outer.size())
                                    .filter(other -> other != used && kind.affects(used, other))
                                    .mapToObj(outer::get)
                                    .toList());
        }
    }

    @Override
    protected void wake(LiveEnd end) {
        stir();
    }

    @Override
    public void report(LiveEnd end) {}

    @Override
    protected void report(Lane lane) {
        stir();
    }

    @Override
    public void roomChanged() {}

    @Override
    public boolean coordinatesOthers() {
        return false;
    }

    @Override
    public boolean awaitsVerdict(Lane lane) {
        return false;
    }

    @Override
    public boolean reaches(int shard) {
        return false;
    }

    @Override
    protected boolean isSearching() {
        return false;
    }

    private final class Side implements Coupling {
        private final int end;

        Side(int end) {
            this.end = end;
        }

        @Override
        public long room() {
            return Math.max(0, kind.room(end));
        }

        @Override
        public int groupRoom(Value item) {
            int room = end < store.inputs() ? kind.groupRoom(end, item) : Ends.AMPLE;
            if (room != Ends.AMPLE) {
                lacksPlaces = true;
            }
            return room;
        }

        @Override
        public IntSupplier groupGauge(Value item) {
            return kind.groupGauge(end, item);
        }

        @Override
        public boolean isPartner(Value item) {
            return kind.isPartner(end, item);
        }

        @Override
        public @Nullable String refusal(Value item) {
            return kind.refusal(end, item);
        }

        @Override
        public boolean isAtLimit() {
            for (int behind = store.inputs(); behind < queues.size() && !kind.takesResults(end); behind++) {
                if (queues.get(behind).outer.storageLimit() != null) {
                    return true;
                }
            }
            return false;
        }

        @Override
        public boolean isScarce() {
            return kind.isScarce();
        }

        @Override
        public boolean isCrowded() {
            return !settled || kind.isCrowded();
        }

        @Override
        public boolean hasMore() {
            return !settled || kind.hasMore(end);
        }

        @Override
        public boolean isExact() {
            return settled && kind.isExact(end);
        }

        @Override
        public boolean isStale() {
            return kind.isStale(end) || awaitsEarlierSteps();
        }

        private boolean awaitsEarlierSteps() {
            return end == table.inputs
                    && store.definition.cancels()
                    && table.part.witness.records()
                    && rightOfCancels.hasRounds();
        }

        @Override
        public boolean givesWay() {
            return rightOfWay.stops(queues.get(end).outer) || rightOfCancels.stops(queues.get(end).outer);
        }

        @Override
        public void needRefused() {
            if (awaitsEarlierSteps()) {
                rightOfCancels.claim(queues.get(end).outer);
            } else if (isStale()) {
                rightOfWay.claim(queues.get(end).outer);
            }
        }

        @Override
        public void needMet() {
            rightOfWay.giveUp(queues.get(end).outer);
            rightOfCancels.giveUp(queues.get(end).outer);
        }

        @Override
        public void expect(Value item, int change) {
            kind.expect(end, item, change);
        }

        @Override
        public void used(long stepId, @Nullable Value item) {
            kind.used(end, stepId, item);
            noteWork();
        }

        @Override
        public boolean takesRuns() {
            return end < store.inputs() && kind.takesRuns(end);
        }

        @Override
        public void usedInRun() {
            noteWork();
        }

        @Override
        public void holdsChanged() {
            BufferEnd outer = queues.get(end).outer;
            // Work may have waited for a reason to let go, or for a round that came to nothing.
            if ((!outer.isHeld() && (!settled || kind.awaitsRounds())) || rightOfCancels.isClaimed()) {
                absorb.schedule();
                stir();
            }
        }
    }
}
