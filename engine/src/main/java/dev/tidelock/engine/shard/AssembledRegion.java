package dev.tidelock.engine.shard;

import dev.tidelock.engine.PartReport;
import dev.tidelock.engine.commit.CommitProtocol;
import dev.tidelock.engine.commit.Topology;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.negotiate.Negotiation;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import dev.tidelock.model.Primitive;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Joins a region's ends, its {@link Negotiation} and its {@link CommitProtocol}. One that is not cut only plans.
 *
 * <p>A <i>pipe</i> only passes one source's items to one sink. It is <i>dormant</i>, with neither protocol and no automaton, until both
 * ends are ready for the first time. Most regions of a wide connector are pipes, and those three are most of their memory.
 */
sealed class AssembledRegion extends Region implements Topology permits ServedRegion {
    private @Nullable CommitProtocol commit;
    private @Nullable Negotiation negotiation;

    AssembledRegion(LivePart part, Fragment fragment, int firstEnd) {
        super(part, fragment, firstEnd);
        if (!isPipe(fragment)) {
            var _ = negotiation();
        }
    }

    private static boolean isPipe(Fragment fragment) {
        List<End> ends = fragment.ends();
        List<Fragment.Atom> atoms = fragment.atoms();
        if (ends.size() != 2 || atoms.size() > 1 || !fragment.cuts().isEmpty()) {
            return false;
        }
        int first = ends.getFirst().kind().source() ? 0 : 1;
        End source = ends.get(first);
        End sink = ends.get(1 - first);
        boolean joined = atoms.isEmpty()
                ? source.node() == sink.node()
                : atoms.getFirst()
                        .equals(new Fragment.Atom(
                                new Primitive.Sync(), List.of(source.node()), List.of(sink.node()), List.of()));
        return joined && source.kind().source() && sink.kind().sink();
    }

    CommitProtocol commit() {
        if (commit == null) {
            commit = new CommitProtocol(this, this);
        }
        return commit;
    }

    Negotiation negotiation() {
        if (negotiation == null) {
            negotiation = new Negotiation(this, commit());
        }
        return negotiation;
    }

    /** See {@link CommitProtocol#stop}. */
    void stop() {
        if (commit != null) {
            commit.stop();
        }
    }

    private boolean isDormant() {
        return negotiation == null;
    }

    @Override
    public void wake(LiveEnd end) {
        if (isDormant()) {
            schedule();
        } else if (end.fold == null) {
            negotiation().wake(end);
        }
    }

    @Override
    public void report(LiveEnd end) {
        part.noteNews();
        if (end.fold != null) {
            end.fold.noteChange((OwnEnd) end);
        } else if (negotiation != null) {
            negotiation.report(end);
        }
    }

    @Override
    public void report(Lane lane) {
        part.noteNews();
        if (lane.end.fold != null) {
            lane.end.fold.noteChange(lane);
        } else if (negotiation != null) {
            negotiation.report(lane);
        }
    }

    List<PartReport.Blockage> blockages() {
        return negotiation == null ? List.of() : negotiation.blockages();
    }

    @Override
    public void roomChanged() {
        if (commit != null) {
            commit.coordinator.reconsider();
        }
    }

    @Override
    public boolean coordinatesOthers() {
        return negotiation != null && negotiation.seesOthers();
    }

    @Override
    public @Nullable Piece piece(int shard) {
        return negotiation().piece(shard);
    }

    @Override
    public @Nullable List<Integer> routeTo(int shard) {
        return negotiation().routeTo(shard);
    }

    @Override
    public List<Integer> path() {
        return negotiation().path();
    }

    @Override
    public void expectRepeat(LiveEnd port, LongSupplier since, BooleanSupplier isExpected) {
        negotiation().expectRepeat(port, since, isExpected);
    }

    @Override
    public void askForVerdict(Lane lane) {
        negotiation().askForVerdict(lane);
    }

    @Override
    public boolean awaitsVerdict(Lane lane) {
        return lane.end.fold == null ? negotiation().awaitsVerdict(lane) : lane.end.fold.awaitsVerdict(lane);
    }

    @Override
    public boolean isRevoked(LiveEnd end, int coordinator) {
        return negotiation().isRevoked(end, coordinator);
    }

    @Override
    public void noteSettled() {
        negotiation().noteSettled();
    }

    @Override
    public boolean reaches(int shard) {
        return piece(shard) != null || path().contains(shard);
    }

    @Override
    protected boolean isSearching() {
        return negotiation().isSearching();
    }

    @Override
    protected boolean holdsStepsBack() {
        return negotiation != null && negotiation.holdsStepsBack();
    }

    @Override
    protected void run() {
        if (isDormant()
                && !(own.ends.getFirst().hasSupply() && own.ends.getLast().hasSupply())) {
            return;
        }
        commit().coordinator.decideReadyRounds();
        commit().admitShares();
        negotiation().plan();
        part.saveStepCount();
    }
}
