package dev.tidelock.verify.search;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterators;
import dev.tidelock.model.Primitive;
import dev.tidelock.verify.meaning.Values;
import dev.tidelock.verify.meaning.Wiring;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Looks for an order of one connector's recorded steps, with hidden moves between them, that the semantics allows and
 * that respects real time and each client's seq. It goes depth first, makes forced moves without branching, and
 * remembers the states that it has left.
 */
public final class Search {
    /** Hidden moves alone can go on for ever, so runs of them are bounded, and the bound is raised when it was met. */
    private static final int FIRST_HIDDEN_BOUND = 8;

    /** Many groups or leases may run out together. */
    private static final int FIRST_BOUND_WITH_TIMEOUTS = 512;

    /** Older choices than this forget their list of options, and make it again if the search comes back to them. */
    private static final int OPEN_CHOICES = 1000;

    /** How a search ended. */
    public enum Verdict {
        EXPLAINED,
        IMPOSSIBLE,
        /** The steps can be explained, but not that the readers then waited in vain. */
        LOST,
        UNDECIDED
    }

    /**
     * The end of a search.
     *
     * @param text where it got stuck, unless it succeeded
     */
    public record Result(Verdict verdict, String text) {}

    private record Made(Move move, int positionBefore, List<Client> lanesAdvanced) {}

    private static final class Choice {
        final int movesBefore;
        final int hiddenRun;
        int tried;

        @Nullable
        Iterator<List<Move>> options;

        Choice(int movesBefore, int hiddenRun) {
            this.movesBefore = movesBefore;
            this.hiddenRun = hiddenRun;
        }
    }

    private final Layout layout;
    private final Store store;
    private final Schedule schedule;
    private final Enumerator enumerator;
    private final Foresight foresight;
    private final Options options;
    private final SeenTickets tickets;
    private final @Nullable Rest rest;
    private final List<Made> made = new ArrayList<>();
    private final BitSet dirtyRegions = new BitSet();
    private final boolean fatesAreGuesses;
    private boolean followsFates;
    private long movesMade;
    private int mostPlaced = -1;
    private String obstacle = "";
    private boolean boundMet;

    /**
     * Prepares a search. This takes over the clients and items, so there can be only one for them.
     *
     * @param arrivalBoundNs a request that got its answer is taken to have been waiting from this long after it was sent
     * @param drained whether, at the end, the readers waited until nothing more arrived
     */
    public Search(Wiring wiring, Items items, List<Client> clients, long arrivalBoundNs, boolean drained) {
        layout = new Layout(wiring);
        tickets = new SeenTickets(wiring, clients);
        schedule = new Schedule(wiring, clients, arrivalBoundNs);
        store = new Store(wiring, items, tickets, clients);
        fatesAreGuesses = wiring.has(Values::regroups) && !Fates.areCertain(wiring, clients);
        SeenStamps stamps = new SeenStamps(wiring, items, clients);
        enumerator = new Enumerator(layout, store, items, stamps);
        foresight = new Foresight(layout, schedule);
        Context context = new Context(layout, schedule, enumerator, wiring.has(Values::makes));
        options = new Options(layout, store, schedule, enumerator, foresight, context);
        options.incomplete = !tickets.areAllPlaced() || !stamps.areAllPlaced();
        rest = drained ? new Rest(layout, store, schedule, enumerator, options) : null;
    }

    /** Lets those items leave their buffers and cells at any time, since an operator has ordered them set aside. */
    public void allowLetters(List<Item> ordered) {
        options.ordered = List.copyOf(ordered);
        options.incomplete |= ordered.stream().anyMatch(letter -> tickets.mayBeUncounted(letter.value()));
    }

    /**
     * Searches until it has done {@code spareWork} more than a straight run through the history would need.
     *
     * @param fresh whether the connector is known to have been new when the history began
     */
    public Result run(long spareWork, boolean fresh) {
        long allowance = spareWork + (long) schedule.total() * (200 + 4L * layout.wiring.channelCount());
        Result fromNew = runWithin(work() + allowance);
        if (fresh || fromNew.verdict() == Verdict.EXPLAINED || !layout.wiring.has(Search::remembersUse)) {
            return fromNew;
        }
        long workLimit = work() + allowance;
        List<Result> results = new ArrayList<>(List.of(fromNew));
        new EarlierUse(layout, store, schedule, enumerator).any(() -> {
            results.add(runWithin(workLimit));
            return results.getLast().verdict() == Verdict.EXPLAINED
                    || results.getLast().verdict() == Verdict.UNDECIDED;
        });
        // The last has the furthest obstacle, as that is kept from one attempt to the next.
        return fromNew.verdict() == Verdict.UNDECIDED && results.getLast().verdict() != Verdict.EXPLAINED
                ? fromNew
                : results.getLast();
    }

    private static boolean remembersUse(Primitive primitive) {
        return switch (primitive) {
            case Primitive.Fifo fifo -> !fifo.initial().isEmpty();
            case Primitive.Rules automaton -> !automaton.cells().isEmpty();
            default -> false;
        };
    }

    private Result runWithin(long workLimit) {
        followsFates = true;
        Result result = deepen(workLimit);
        followsFates = !fatesAreGuesses || result.verdict() == Verdict.EXPLAINED;
        return followsFates ? result : deepen(workLimit);
    }

    private Result deepen(long workLimit) {
        for (int bound = layout.wiring.has(Values::regroups) ? FIRST_BOUND_WITH_TIMEOUTS : FIRST_HIDDEN_BOUND;
                ;
                bound *= 4) {
            boundMet = false;
            if (explore(bound, workLimit)) {
                return new Result(Verdict.EXPLAINED, "");
            }
            String progress = "after " + mostPlaced + " of " + schedule.total() + " steps, " + obstacle;
            if (work() > workLimit) {
                return new Result(Verdict.UNDECIDED, "the search ran out of time; at best, " + progress);
            }
            if (!boundMet && options.incomplete) {
                return new Result(Verdict.UNDECIDED, "a region has too many ways to fire; at best, " + progress);
            }
            if (!boundMet && mostPlaced == schedule.total() && rest != null) {
                return new Result(rest.unsure ? Verdict.UNDECIDED : Verdict.LOST, progress);
            }
            if (!boundMet) {
                return new Result(Verdict.IMPOSSIBLE, progress);
            }
        }
    }

    private long work() {
        return movesMade + options.work + enumerator.work() + store.keyed.work();
    }

    /** Returns to the state in which it began if it fails. */
    private boolean explore(int hiddenBound, long workLimit) {
        Map<Long, Integer> shortestHiddenRuns = new HashMap<>();
        List<Choice> choices = new ArrayList<>();
        int start = made.size();
        int hiddenRun = 0;
        dirtyRegions.set(0, layout.regions.size());
        while (work() <= workLimit) {
            int placedBefore = schedule.placed();
            makeForcedMoves();
            if (schedule.placed() == schedule.total() && (rest == null || rest.reached())) {
                return true;
            }
            if (schedule.placed() == schedule.total() && rest != null && mostPlaced < schedule.total()) {
                mostPlaced = schedule.total();
                obstacle = requireNonNullElse(rest.due, "items may still be under way");
            }
            hiddenRun = schedule.placed() > placedBefore ? 0 : hiddenRun;
            long state = store.hash() + schedule.hash();
            if (hiddenRun < shortestHiddenRuns.getOrDefault(state, Integer.MAX_VALUE)) {
                shortestHiddenRuns.put(state, hiddenRun);
                choices.add(new Choice(made.size(), hiddenRun));
                if (choices.size() > OPEN_CHOICES) {
                    choices.get(choices.size() - 1 - OPEN_CHOICES).options = null;
                }
            }
            hiddenRun = takeNextOption(choices, hiddenBound);
            if (hiddenRun < 0) {
                break;
            }
        }
        undoTo(start);
        return false;
    }

    /** Backtracks as far as it must. Returns the length of the run of hidden moves then, or -1 if no option is left. */
    private int takeNextOption(List<Choice> choices, int hiddenBound) {
        while (!choices.isEmpty()) {
            Choice choice = choices.getLast();
            undoTo(choice.movesBefore);
            options.objection = null;
            if (choice.options == null) {
                choice.options = options.all().iterator();
                Iterators.advance(choice.options, choice.tried);
            }
            while (choice.options.hasNext()) {
                List<Move> option = choice.options.next();
                choice.tried++;
                boolean hidden = option.stream().allMatch(move -> move.firing() == null);
                if (!hidden || choice.hiddenRun < hiddenBound) {
                    option.forEach(this::make);
                    if (followsFates && !store.keyed.followsFates()) {
                        undoTo(choice.movesBefore);
                        continue;
                    }
                    return hidden ? choice.hiddenRun + 1 : 0;
                }
                boundMet = true;
            }
            noteObstacle();
            choices.removeLast();
        }
        return -1;
    }

    private void noteObstacle() {
        if (schedule.placed() > mostPlaced) {
            mostPlaced = schedule.placed();
            Firing next = schedule.regionsWithReady().stream()
                    .mapToObj(schedule::due)
                    .flatMap(List::stream)
                    .min(Comparator.comparingLong(firing -> firing.latestNs))
                    .orElse(null);
            obstacle = next == null
                    ? schedule.mostOverdue() + " was answered, but by seq it follows a step that cannot come first"
                    : next + " cannot fire" + (options.objection == null ? "" : ": " + options.objection);
        }
    }

    private void makeForcedMoves() {
        int placedAtSweep = -1;
        while (schedule.placed() > placedAtSweep) {
            // Placing a step lets time go on, which may be all that a step elsewhere was waiting for.
            placedAtSweep = schedule.placed();
            dirtyRegions.or(schedule.regionsWithReady());
            for (int region = dirtyRegions.nextSetBit(0); region >= 0; region = dirtyRegions.nextSetBit(0)) {
                dirtyRegions.clear(region);
                Move move = options.forced(region);
                // A put that need not have happened could leave an item that the readers never got.
                if (move != null && (rest == null || move.firing() != null || options.guesses(move) == 0)) {
                    make(move);
                }
            }
        }
    }

    private void make(Move move) {
        movesMade++;
        made.add(new Made(move, schedule.position(), foresight.apply(move)));
        store.apply(move);
        schedule.apply(move);
        dirtyRegions.set(move.region());
        move.pops().forEach(pop -> dirtyRegions.set(layout.writerOf(pop.buffer())));
        move.pushes().forEach(push -> dirtyRegions.set(layout.readerOf(push.buffer())));
    }

    private void undoTo(int moves) {
        while (made.size() > moves) {
            Made last = made.removeLast();
            schedule.undo(last.move(), last.positionBefore());
            store.undo(last.move());
            last.lanesAdvanced().forEach(reader -> reader.laneCursor--);
        }
    }
}
