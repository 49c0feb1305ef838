package dev.tidelock.engine.negotiate;

import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.Automaton;
import dev.tidelock.automaton.Ends;
import dev.tidelock.automaton.Step;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Overdue;
import dev.tidelock.engine.end.Partners;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.turn.Chain;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Value;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A region's automaton over the fragments that one leader sees, with their ends as that leader may use them. */
final class View implements Ends {
    final Automaton automaton;
    final Finder finder;
    final Handback handback;
    final boolean hasShortcuts;

    private final Chain self;
    private final LiveEnd[] ends;
    private final List<Piece> pieces;
    private final Map<Integer, Automaton> branches = new HashMap<>(0);

    /** The ends that a {@link Gathering} or a {@link Handback} keeps from all steps for now. */
    private final BitSet withheld = new BitSet();

    /** Null unless another thread has the automaton. */
    private @Nullable BitSet heldWakes;

    View(Region region, Collection<Piece> pieces) {
        this.self = region.part.self;
        this.pieces = List.copyOf(pieces);
        this.ends = pieces.stream().flatMap(piece -> piece.ends.stream()).toArray(LiveEnd[]::new);
        for (int index = 0; index < ends.length; index++) {
            ends[index].viewIndex = index;
        }
        this.automaton =
                Automaton.of(pieces.stream().map(piece -> piece.fragment).toList(), this);
        this.finder = new Finder(region, this);
        this.handback = new Handback(region.context, this);
        this.hasShortcuts = pieces.stream().anyMatch(piece -> piece.throughChild != null);
    }

    int size() {
        return ends.length;
    }

    LiveEnd end(int index) {
        return ends[index];
    }

    Stream<LiveEnd> ends() {
        return Arrays.stream(ends);
    }

    /** Has only the steps that lie wholly behind one child, and is only for questions. Its ends have the same numbers. */
    Automaton ofBranch(int child) {
        return branches.computeIfAbsent(
                child,
                _ -> Automaton.of(
                        pieces.stream()
                                .map(piece -> !piece.isOwn() && piece.branch() == child
                                        ? piece.fragment
                                        : unwired(piece.fragment))
                                .toList(),
                        this));
    }

    private static Fragment unwired(Fragment fragment) {
        return new Fragment(
                fragment.region(),
                fragment.shard(),
                fragment.rank(),
                fragment.nodes(),
                fragment.atoms(),
                fragment.ends(),
                List.of());
    }

    /**
     * A request whose timeout had passed when the step's last partner came, or null. A sink's request is chosen only when the
     * step is decided, so any of them counts.
     *
     * @param lanes the lane of each of the step's uses
     * @param chosen a sink's lane that has been chosen already
     */
    @Nullable
    Overdue overdueIn(Step step, IntFunction<@Nullable Lane> lanes, @Nullable Lane chosen) {
        Partners partners = null;
        for (int use = 0; use < step.uses(); use++) {
            LiveEnd end = ends[step.end(use)];
            if (end.hasOverdue()) {
                partners = partners == null ? partnersIn(step, lanes) : partners;
                Lane lane = lanes.apply(use);
                boolean known = !end.kind().sink() || Objects.equals(lane, chosen);
                Overdue overdue = end.overdueFor(known ? lane : null, partners.since(end));
                if (overdue != null) {
                    return overdue;
                }
            }
        }
        return null;
    }

    private Partners partnersIn(Step step, IntFunction<@Nullable Lane> lanes) {
        Partners partners = new Partners();
        for (int use = 0; use < step.uses(); use++) {
            partners.add(ends[step.end(use)], lanes.apply(use), step.optionalItem(step.end(use)) != null);
        }
        return partners;
    }

    void wake(int end) {
        if (heldWakes == null) {
            automaton.wake(end);
        } else {
            heldWakes.set(end);
        }
    }

    void withhold(int end, boolean withholds) {
        if (withheld.get(end) != withholds) {
            withheld.set(end, withholds);
            wake(end);
        }
    }

    /** Whether it is ready, unless it is withheld. */
    boolean isAvailable(int end) {
        return !ends[end].leftToParent && ends[end].isReadyFor(self);
    }

    void holdWakes() {
        heldWakes = new BitSet();
    }

    /** Returns whether there were any. */
    boolean releaseWakes() {
        BitSet held = requireNonNull(heldWakes);
        heldWakes = null;
        held.stream().forEach(automaton::wake);
        return !held.isEmpty();
    }

    void discard() {
        finder.cancel();
        for (LiveEnd end : ends) {
            end.viewIndex = -1;
        }
    }

    @Override
    public boolean ready(int end) {
        return !withheld.get(end) && isAvailable(end);
    }

    @Override
    public int cellRoom(int end) {
        return ends[end].cellRoom();
    }

    @Override
    public boolean drops(int end) {
        return !ends[end].isWanted();
    }

    @Override
    public boolean certain(int end) {
        return !withheld.get(end) && !ends[end].leftToParent && ends[end].admits(self) && ends[end].isCertain();
    }

    @Override
    public long since(int end) {
        Lane first = ends[end].first();
        return first == null ? ends[end].servedTicket : first.since;
    }

    @Override
    public long since(int end, int choice) {
        return requireNonNull(ends[end].choice(choice)).since;
    }

    @Override
    public @Nullable Value item(int end, int choice) {
        Lane lane = ends[end].choice(choice);
        return lane == null ? null : lane.item(lane.cursor);
    }

    @Override
    public @Nullable Value cell(int end) {
        return ends[end].content();
    }
}
