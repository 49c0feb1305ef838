package dev.tidelock.engine.shard;

import dev.tidelock.engine.commit.CommitProtocol;
import dev.tidelock.engine.commit.Topology;
import dev.tidelock.engine.end.Hold;
import dev.tidelock.engine.end.Lane;
import dev.tidelock.engine.end.LiveEnd;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.engine.end.Region;
import dev.tidelock.engine.negotiate.Negotiation;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.model.Fragment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Joins a region's ends, its {@link Negotiation} and its {@link CommitProtocol}. One that is not cut only plans. */
final class AssembledRegion extends Region implements Topology {
    final CommitProtocol commit;
    final Negotiation negotiation;

    AssembledRegion(LivePart part, Fragment fragment, int firstEnd) {
        super(part, fragment, firstEnd);
        this.commit = new CommitProtocol(this, this);
        this.negotiation = new Negotiation(this, commit);
    }

    @Override
    public void wake(LiveEnd end) {
        if (end.fold == null) {
            negotiation.wake(end);
        }
    }

    @Override
    public void report(LiveEnd end) {
        if (end.fold == null) {
            negotiation.report(end);
        } else {
            end.fold.noteChange((OwnEnd) end);
        }
    }

    @Override
    public void report(Lane lane) {
        if (lane.end.fold == null) {
            negotiation.report(lane);
        } else {
            lane.end.fold.noteChange(lane);
        }
    }

    @Override
    public void roomChanged() {
        commit.coordinator.reconsider();
    }

    @Override
    public boolean coordinatesOthers() {
        return negotiation.seesOthers();
    }

    @Override
    public @Nullable Piece piece(int shard) {
        return negotiation.piece(shard);
    }

    @Override
    public List<Integer> path() {
        return negotiation.path();
    }

    @Override
    public void askForVerdict(Lane lane) {
        negotiation.askForVerdict(lane);
    }

    @Override
    public boolean awaitsVerdict(Lane lane) {
        return lane.end.fold == null ? negotiation.awaitsVerdict(lane) : lane.end.fold.awaitsVerdict(lane);
    }

    @Override
    public boolean isRevoked(LiveEnd end, int coordinator) {
        return negotiation.isRevoked(end, coordinator);
    }

    @Override
    public void noteSettled() {
        negotiation.noteSettled();
    }

    @Override
    public void noteSpoilt(List<Hold> holds) {
        negotiation.noteSpoilt(holds);
    }

    @Override
    public boolean reaches(int shard) {
        return piece(shard) != null || path().contains(shard);
    }

    @Override
    protected boolean isSearching() {
        return negotiation.isSearching();
    }

    @Override
    protected void run() {
        commit.coordinator.decideReadyRounds();
        commit.admitShares();
        negotiation.plan();
        part.saveStepCount();
    }
}
