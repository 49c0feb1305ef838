package dev.tidelock.engine.end;

import static java.util.Objects.requireNonNull;

import dev.tidelock.engine.Completion;
import dev.tidelock.engine.TracedStep;
import dev.tidelock.engine.link.Urgency;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Items;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Counter;
import dev.tidelock.engine.turn.Journal;
import dev.tidelock.model.DeadLetter;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Need;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * One shard's fragment of a synchronous region, as its ends and its protocols see it. Whoever assembles it passes on
 * what the ends say, so that they need know nothing of either protocol.
 */
public abstract class Region {
    /** What the region's search for steps says of the requests that still wait. */
    public enum Search {
        /** Nothing yet. */
        PENDING,
        /** It has served others, and may go on doing so for ever. */
        FOUND_STEPS,
        /** It has no step for them. */
        FOUND_NONE
    }

    /** See {@link #backdateTo}. */
    public static final long PRESENT = Long.MAX_VALUE;

    public final LivePart part;
    public final Context context;
    public final int id;
    public final boolean emptiesBuffers;
    public final Piece own;

    /** Whether a step may rely on what its ends lack. */
    public final boolean needsReasons;

    /** Its ends of buffers that have been long enough to use the disk. */
    public final List<OwnEnd> pagedEnds = new ArrayList<>(0);

    public final List<OwnEnd> bufferEnds = new ArrayList<>(0);

    /** So many of its ports {@linkplain LiveEnd#awaitsWord await word}. */
    public int portsAwaitingWord;

    /**
     * The last round of which it has heard came to nothing, and may be tried again. Where the absence of a request can be a reason, one
     * that is cancelled then stays until its verdict, as one does that has timed out.
     */
    public boolean expectsRetry;

    private final int firstEnd;
    private final boolean readsItems;
    private final boolean takesPuts;
    private final boolean hasRivalWriters;
    private final boolean hasRivalReaders;
    private final boolean mayRelyOnHalves;
    private final Chore run;
    private long backdatedTicket = PRESENT;
    private List<Consumer<Search>> awaitingRun = List.of();
    private List<Runnable> awaitingChange = List.of();
    private boolean awaitsLog;
    private final Runnable onLogGranted = this::logGranted;

    /** @param firstEnd the number of the fragment's first end within its part */
    protected Region(LivePart part, Fragment fragment, int firstEnd) {
        this.part = part;
        this.context = part.context;
        this.id = fragment.region();
        this.emptiesBuffers = fragment.ends().stream().anyMatch(end -> end.kind() == End.Kind.POP);
        this.own = new Piece(fragment, List.of(fragment.shard()), null);
        this.firstEnd = firstEnd;
        this.takesPuts =
                !fragment.cuts().isEmpty() || fragment.ends().stream().anyMatch(end -> end.kind() == End.Kind.PUT);
        this.hasRivalWriters = !fragment.cuts().isEmpty() || hasSeveral(fragment, End.Kind.PUT);
        this.hasRivalReaders = !fragment.cuts().isEmpty()
                || (hasSeveral(fragment, End.Kind.TAKE)
                        && !fragment.atoms().stream().allMatch(Region::onlyPassesOn));
        this.needsReasons = fragment.atoms().stream()
                .map(Fragment.Atom::primitive)
                .anyMatch(atom -> Need.of(atom).contains(Need.EXACT_CREDIT));
        this.mayRelyOnHalves = fragment.cuts().isEmpty()
                && (needsReasons || fragment.ends().stream().anyMatch(end -> end.lossy() || end.isRack()));
        this.run = new Chore(part.firing, this::runAndTell);
        this.readsItems = fragment.atoms().stream()
                .map(Fragment.Atom::primitive)
                .anyMatch(atom -> atom instanceof Primitive.Filter
                        || atom instanceof Primitive.Transformer
                        || atom instanceof Primitive.Rules
                        || atom instanceof Primitive.InletCheck);
    }

    /** The end may be able to take part in a step that it could not before. */
    protected abstract void wake(LiveEnd end);

    /** What was last offered of the end may be out of date. */
    public abstract void report(LiveEnd end);

    protected abstract void report(Lane lane);

    /** Runs the work once its buffers show every item that has been acknowledged by now. Only a served port waits for that. */
    public void whenUpToDate(Runnable work) {
        work.run();
    }

    /** The lane has gone. */
    public void forget(Lane lane) {}

    /** A sink has more or less room, for which a round may be waiting. */
    public abstract void roomChanged();

    /** Whether steps with other shards' ends are planned here. */
    public abstract boolean coordinatesOthers();

    /**
     * The lane's first request has timed out. Returns whether it must wait to be {@linkplain Lane#dismiss dismissed}, since a step
     * may yet serve it.
     */
    public abstract boolean awaitsVerdict(Lane lane);

    /** Has a closing lane dismissed or served, though the search for steps does not judge it, or rounds hold its first request. */
    public void askForVerdict(Lane lane) {}

    /** A request has had its place at the port since that ticket, and younger ones wait while its repeat is expected. */
    public void expectRepeat(LiveEnd port, LongSupplier since, BooleanSupplier isExpected) {}

    /** Whether that fragment is this one, in its sight, or above it in the tree. */
    public abstract boolean reaches(int shard);

    /** Whether a search for a step goes on outside the turns. */
    protected abstract boolean isSearching();

    /** Whether a step may be waiting for its turn, and so fire later with no change at any end. */
    protected boolean holdsStepsBack() {
        return false;
    }

    /** Decides and plans what it can. */
    protected abstract void run();

    public void schedule() {
        run.schedule();
    }

    /** Has those of these regions of its part that are due run in this order. */
    protected void reorder(Stream<Region> regions) {
        part.firing.reorder(regions.distinct()
                .map(region -> region.run)
                .filter(Chore::isQueued)
                .toList());
    }

    /** To be asked once the turn has fired. */
    public Search search() {
        return (run.isQueued() && context.firing.isBehind()) || isSearching() || isResting()
                ? Search.PENDING
                : Search.FOUND_NONE;
    }

    public void afterNextRun(Consumer<Search> listener) {
        if (awaitingRun.isEmpty()) {
            awaitingRun = new ArrayList<>();
        }
        awaitingRun.add(listener);
    }

    private void runAndTell() {
        long stepsBefore = part.steps;
        run();
        if (!awaitingRun.isEmpty()) {
            Search unfinished = part.steps == stepsBefore ? Search.PENDING : Search.FOUND_STEPS;
            Search search =
                    run.isQueued() || isSearching() || isResting() || isUnsettled() ? unfinished : Search.FOUND_NONE;
            List<Consumer<Search>> listeners = awaitingRun;
            awaitingRun = List.of();
            listeners.forEach(listener -> listener.accept(search));
        }
    }

    public boolean isCut() {
        return !own.fragment.cuts().isEmpty();
    }

    /** Whether its steps may rest on a split buffer's being full. */
    public boolean mayRelyOnHalves() {
        return mayRelyOnHalves;
    }

    /** Its next steps may take effect as early as that ticket. To those who read its buffers, they are like steps that another shard decides. */
    public void backdateTo(long ticket) {
        backdatedTicket = ticket;
        if (ticket == PRESENT) {
            bufferEnds.forEach(OwnEnd::noteUsesOver);
        }
    }

    public boolean backdates() {
        return backdatedTicket != PRESENT;
    }

    public boolean mayBackdateTo(long ticket) {
        return backdates() && backdatedTicket <= ticket;
    }

    /** Whether its fragments keep no tree, and each sees only its neighbourhood. */
    public boolean isMesh() {
        return own.fragment.neighbourhood() != null;
    }

    /** Whether a step may have to choose between two ports of that kind. Readers that only get copies never compete. */
    public boolean mayChooseAmong(End.Kind kind) {
        return kind == End.Kind.PUT ? hasRivalWriters : hasRivalReaders;
    }

    private static boolean hasSeveral(Fragment fragment, End.Kind kind) {
        int count = 0;
        for (End end : fragment.ends()) {
            count += end.kind() == kind ? 1 : 0;
        }
        return count > 1;
    }

    private static boolean onlyPassesOn(Fragment.Atom atom) {
        return switch (atom.primitive()) {
            case Primitive.Sync _, Primitive.Filter _, Primitive.Transformer _ -> true;
            default -> false;
        };
    }

    /** Whether an item's content can decide if it has a step. */
    public boolean readsItems() {
        return readsItems;
    }

    /** Whether a request may have a partner here that is still being read. */
    public boolean awaitsDisk() {
        return !pagedEnds.isEmpty() && pagedEnds.stream().anyMatch(OwnEnd::awaitsDisk);
    }

    /** See {@link OwnEnd#isUnsettled}. */
    public boolean isUnsettled() {
        return bufferEnds.stream().anyMatch(OwnEnd::isUnsettled);
    }

    /** See {@link LiveEnd#awaitsWord}. */
    public boolean awaitsWord() {
        return portsAwaitingWord > 0 || bufferEnds.stream().anyMatch(OwnEnd::awaitsWord);
    }

    /** See {@link OwnEnd#isOverdue}. */
    public boolean isOverdue() {
        return bufferEnds.stream().anyMatch(OwnEnd::isOverdue);
    }

    /** One of this fragment's ends, by the number that the log has for it. */
    public OwnEnd storedEnd(int number) {
        return (OwnEnd) own.ends.get(number - firstEnd);
    }

    /** Whether it has looked for steps since its ends last changed, and saw all that they hold. */
    public boolean hasNoStep() {
        return !isCut()
                && part.isRunning()
                && !run.isQueued()
                && !isSearching()
                && !isResting()
                && !awaitsDisk()
                && !backdates()
                && !holdsStepsBack();
    }

    /** Runs the work once, when an end may be able to take part in a step that it could not before. */
    public void onNextChange(Runnable work) {
        if (awaitingChange.isEmpty()) {
            awaitingChange = new ArrayList<>();
        }
        awaitingChange.add(work);
    }

    /** Makes a change that can enable no step, and so does not count for {@link #onNextChange}. */
    public void withdraw(Runnable change) {
        List<Runnable> kept = awaitingChange;
        awaitingChange = List.of();
        change.run();
        awaitingChange = kept;
    }

    void noteChange() {
        if (!awaitingChange.isEmpty()) {
            awaitingChange.forEach(Runnable::run);
            awaitingChange = List.of();
        }
    }

    public boolean isResting() {
        return awaitsLog || part.isResting(run);
    }

    /**
     * Whether it may plan more steps now. If not, it rests until it may. Only steps that may take puts wait for the part's
     * share of the log, since the others make room in buffers.
     */
    public boolean mayPlan() {
        if (takesPuts && !awaitsLog) {
            awaitsLog = !part.logShare.hasRoom(onLogGranted);
        }
        return !isResting();
    }

    private void logGranted() {
        awaitsLog = false;
        schedule();
    }

    /** Its steps have added so much to the record, or to rounds. */
    public void notePlanned(long bytes) {
        if (takesPuts) {
            part.logShare.spend(bytes);
        }
    }

    /** See {@link LivePart#noteStep}. */
    public void stepPlanned(boolean servesPort, boolean advancesItem) {
        part.noteStep(run, servesPort, advancesItem);
    }

    /** Makes a step happen that needs only free ends of this fragment. */
    public void fire(List<Hold> holds) {
        if (!pagedEnds.isEmpty()) {
            referToSealedItems(holds);
        }
        for (Hold hold : holds) {
            if (hold.role() == Hold.Role.USE) {
                ((OwnEnd) hold.end()).fire(hold);
            }
        }
        stepHappened(holds);
    }

    /** Tells each port that gets an item of a chunk unchanged where that lies. */
    @SuppressWarnings("ReferenceEquality")
    private static void referToSealedItems(List<Hold> holds) {
        for (Hold pop : holds) {
            Items.InChunk sealed = pop.isUseOf(End.Kind.POP)
                    ? ((OwnEnd) pop.end()).store.items().firstInChunk()
                    : null;
            if (sealed != null) {
                for (Hold take : holds) {
                    if (take.isUseOf(End.Kind.TAKE) && take.value() == pop.value()) {
                        OwnEnd port = (OwnEnd) take.end();
                        port.reference = new Effect.TakeSealed(
                                port.store.index(),
                                requireNonNull(take.lane()).id,
                                take.stepId(),
                                sealed.chunk(),
                                sealed.index());
                    }
                }
            }
        }
    }

    /** The refusal of a put is agreed on like a step, but is none. */
    public void stepHappened(List<Hold> holds) {
        stepHappened(holds, Map.of());
    }

    /** The same, with the ports that the step uses inside each fold, for traces. */
    public void stepHappened(List<Hold> holds, Map<LiveEnd, List<TracedStep.Use>> hidden) {
        for (Hold hold : holds) {
            if (hold.refusal() != null) {
                return;
            }
        }
        long stepId = holds.isEmpty() ? 0 : holds.getFirst().stepId();
        if (part.witness.records()) {
            holds.forEach(this::noteIfSetAside);
        }
        if (!part.tracers.isEmpty() && !holds.isEmpty()) {
            List<TracedStep.Use> uses = holds.stream()
                    .filter(hold -> hold.role() != Hold.Role.REASON)
                    .flatMap(hold -> hidden
                            .getOrDefault(
                                    hold.end(),
                                    List.of(new TracedStep.Use(
                                            hold.end().kind(),
                                            hold.end().definition.name(),
                                            hold.value())))
                            .stream())
                    .map(use -> use.kind().port() ? use.by(part.witness.at(use.name())) : use)
                    .toList();
            TracedStep step = new TracedStep(
                    part.tracers.steps() + 1, stepId, Journal.isNegotiated(stepId), part.timeOfDay.peek(), uses);
            context.afterCommit(() -> part.tracers.tell(step));
        }
        countSteps(stepId, 1);
    }

    private void noteIfSetAside(Hold hold) {
        Value sealed = hold.value();
        if (sealed != null
                && hold.role() != Hold.Role.REASON
                && hold.end().kind() == End.Kind.PUSH
                && hold.end().definition.node() == End.NO_NODE) {
            DeadLetter letter = DeadLetter.open(sealed);
            if (letter.cause() != null) {
                part.witness.note(new Completion(
                        Completion.Kind.ASIDE,
                        letter.cause().buffer(),
                        "",
                        0,
                        hold.stepId(),
                        1,
                        List.of(letter.item())));
            }
        }
    }

    void countSteps(long firstId, int count) {
        if (Journal.isNegotiated(firstId)) {
            context.count(Counter.NEGOTIATED_STEPS, count);
        }
        context.count(Counter.STEPS, count);
        part.steps += count;
        part.tracers.countSteps(count);
        part.witness.stepsHappened(firstId, count);
    }

    public void send(int neighbour, Messages.Message.Builder message) {
        sendAlong(List.of(neighbour), message, Urgency.NOW);
    }

    public void sendAlong(List<Integer> way, Messages.Message.Builder message, Urgency urgency) {
        context.links.sendAlong(
                part.partLocations.shardsAlong(way), part.address(message.setRegion(id), way.getFirst()), urgency);
    }
}
