package dev.tidelock.engine.negotiate;

import static java.util.Objects.requireNonNull;

import dev.tidelock.automaton.match.Rack;
import dev.tidelock.automaton.search.Automaton;
import dev.tidelock.automaton.search.Ends;
import dev.tidelock.engine.end.Custody;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.RackLane;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.turn.Chain;
import dev.tidelock.model.End;
import dev.tidelock.model.Value;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A region's automaton over the fragments that one leader sees, with their ends as that leader may use them. */
final class View implements Ends {
    final Automaton automaton;
    final Finder finder;
    final Scope scope;
    final Attempts attempts;
    final Survey survey;
    final Waits waits;
    final Blockages blockages;
    final Sleepers sleepers;
    final HalfDoubts halfDoubts;

    final List<LiveEnd> bufferEnds;
    final boolean hasRacks;
    final boolean hasFarCells;

    private final Negotiation negotiation;
    private final Chain self;
    private final LiveEnd[] ends;

    /** Null unless another thread has the automaton. */
    private @Nullable BitSet heldWakes;

    private boolean discarded;

    View(Negotiation negotiation) {
        Region region = negotiation.region;
        List<Piece> pieces = List.copyOf(negotiation.mirrors.pieces());
        this.negotiation = negotiation;
        this.self = region.part.self;
        this.blockages = new Blockages(negotiation.savedBlockages);

        this.ends = pieces.stream().flatMap(piece -> piece.ends.stream()).toArray(LiveEnd[]::new);
        for (int index = 0; index < ends.length; index++) {
            ends[index].viewIndex = index;
        }
        this.automaton =
                Automaton.of(pieces.stream().map(piece -> piece.fragment).toList(), this);
        this.bufferEnds = Arrays.stream(ends)
                .filter(end -> end.kind() == End.Kind.PUSH || end.kind() == End.Kind.POP)
                .toList();
        this.hasRacks = bufferEnds.stream().anyMatch(end -> end.rackLane() != null);
        this.hasFarCells = ends().anyMatch(end -> end.kind() == End.Kind.CELL && !end.piece.isOwn());
        this.sleepers = new Sleepers(this, region, pieces);
        this.finder = new Finder(region, this, negotiation.undecidedTakes);
        this.scope = new Scope(this, pieces, negotiation.borrower::noteShared);
        this.attempts = new Attempts(this, negotiation.absentRivals, negotiation.lender, negotiation.bidder());
        this.survey = new Survey(negotiation, this);
        this.waits = new Waits(region, this);
        this.halfDoubts = new HalfDoubts(this, region);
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

    /** The lane of a search's choice. All of a rack's are in one. */
    @Nullable
    Lane lane(int end, int choice) {
        return ends[end].choice(ends[end].definition.isRack() ? 0 : choice);
    }

    void wake(int end) {
        finder.noteNews();
        sleepers.noteChange(end);
        if (heldWakes == null) {
            automaton.wake(end);
        } else {
            heldWakes.set(end);
        }
    }

    /** Whether a step that is planned now may use the end or rely on it. */
    boolean holds(LiveEnd end) {
        Chain owner = end.knownOwner();
        return end.custody == Custody.HERE && (owner == null || owner.equals(self)) && !end.isBlockedBriefly();
    }

    /** Whether the search has had the end as it is. In a mesh, no end is asked for until a step has been found. */
    boolean isSearched(LiveEnd end) {
        return end.custody == Custody.BESIDE ? end.knownOwner() == null && !end.isBlocked() : holds(end);
    }

    /** Whether another fragment goes first at the end, for a request that has waited since that ticket. */
    boolean isOutranked(int end, long sinceTicket) {
        return ends[end].custody == Custody.ABOVE || Bidder.olderRival(ends[end], sinceTicket) != null;
    }

    /** See {@link Negotiation#answersFor}. */
    boolean answersFor(LiveEnd end) {
        return negotiation.answersFor(end);
    }

    /** Whether it is held here, or would be soon after an ask. */
    private boolean isWithinReach(LiveEnd end) {
        Chain owner = end.knownOwner();
        return end.custody != Custody.ABOVE
                && (!end.isBlocked() || end.isBlockedBriefly())
                && (owner == null || owner.equals(self) || givesWay(end, owner));
    }

    private boolean givesWay(LiveEnd end, Chain owner) {
        return end.region.isMesh()
                ? owner.shard() != self.shard() && !end.ownerIsLost()
                : !end.piece.isOwn() && negotiation.isBelow(owner.shard());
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

    boolean isDiscarded() {
        return discarded;
    }

    void discard() {
        discarded = true;
        finder.cancel();
        sleepers.discard();
        for (LiveEnd end : ends) {
            end.viewIndex = -1;
        }
    }

    @Override
    public boolean ready(int end) {
        return !attempts.hides(end) && ends[end].hasSupply() && isWithinReach(ends[end]);
    }

    @Override
    public int cellRoom(int end) {
        return ends[end].cellRoom();
    }

    @Override
    public boolean keepsOut(int sink, int origin, @Nullable Value item) {
        return ends[sink].takesOnlyBacklog && (origin < 0 || !ends[origin].givesBacklog) && !ends[sink].awaits(item);
    }

    @Override
    public int groupRoom(int end, Value item) {
        return ends[end].groupRoom(item);
    }

    @Override
    public boolean drops(int end) {
        return !ends[end].isWanted();
    }

    /** A step that relies on an end that is not held here is only attempted, and is sought again when the loan has come. */
    @Override
    public boolean certain(int index) {
        LiveEnd end = ends[index];
        if (!isWithinReach(end) || attempts.withholds(index)) {
            return false;
        }
        return end.isCertain() || (!holds(end) && end.knownOwner() != null);
    }

    @Override
    public boolean unstable(int end) {
        return ends[end].unstable && ends[end].reasons == 0;
    }

    @Override
    public int overdueSink() {
        return waits.overdueSink();
    }

    @Override
    public long since(int end) {
        Lane first = ends[end].choice(0);
        return first == null ? ends[end].servedTicket : first.since;
    }

    @Override
    public long since(int end, int choice) {
        return requireNonNull(lane(end, choice)).since;
    }

    @Override
    public @Nullable Value item(int end, int choice) {
        Lane lane = ends[end].choice(choice);
        return lane == null ? null : lane.item(lane.cursor);
    }

    @Override
    public @Nullable Rack rack(int end) {
        RackLane lane = ends[end].rackLane();
        return lane == null ? null : lane.rack();
    }

    @Override
    public int awake(int end) {
        return ends[end].awakeLanes();
    }

    @Override
    public @Nullable Value cell(int end) {
        return ends[end].content();
    }
}
