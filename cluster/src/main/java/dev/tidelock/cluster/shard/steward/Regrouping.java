package dev.tidelock.cluster.shard.steward;

import dev.tidelock.cluster.catalog.CatalogView;
import dev.tidelock.cluster.catalog.Shard;
import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.copy.Copies;
import dev.tidelock.cluster.shard.copy.Copy;
import dev.tidelock.cluster.shard.copy.CopyReport;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Changes which servers are the members of a shard's Raft group, when told to. */
public final class Regrouping {
    private static final Duration VIEW_PATIENCE = Duration.ofSeconds(3);

    /** Asks the leader to carry out the move that the catalog recorded at version {@code stamp}. */
    public record Move(int shard, long stamp) {}

    /** Asks a surviving copy to go on with only {@code survivors}, whose logs hold every commit if it is {@code lossless}. */
    public record Force(int shard, List<String> survivors, boolean lossless) {
        public Force(int shard, List<String> survivors) {
            this(shard, survivors, false);
        }
    }

    public static final Method<Move, Boolean> MOVE = new Method<>("regroup", Move.class, Boolean.class);
    public static final Method<Force, Boolean> FORCE = new Method<>("force", Force.class, Boolean.class);

    /** Starts an empty copy of the catalog, none of whose servers is left. It then waits to be forced. */
    public static final Method<Boolean, Boolean> START_CATALOG =
            new Method<>("start-catalog", Boolean.class, Boolean.class);

    private final String self;
    private final Copies copies;
    private final CatalogView view;

    public Regrouping(String self, Copies copies, CatalogView view) {
        this.self = self;
        this.copies = copies;
        this.view = view;
    }

    public void serve(Calls calls) {
        calls.serve(MOVE, this::move);
        calls.serve(START_CATALOG, _ -> {
            view.doubt();
            copies.start(Shard.CATALOG, List.of(self));
            return true;
        });
        calls.serve(FORCE, force -> {
            if (force.shard() == Shard.CATALOG) {
                view.doubt();
            }
            Copy copy = copies.require(force.shard());
            Waiting.result(copy.goOnWith(force.survivors()));
            copy.repair().forgetSnapshot();
            return true;
        });
    }

    private boolean move(Move move) {
        view.awaitAfter(move.stamp() - 1, VIEW_PATIENCE);
        var shards = view.get().shards();
        Shard shard = shards.get(move.shard());
        if (shard == null || shards.stamp(move.shard()) != move.stamp()) {
            throw Waiting.unavailable("the move is not the one that server " + self + " knows of");
        }
        Copy copy = copies.require(shard.id());
        CopyReport report = copy.report();
        if (!report.leading()) {
            throw Waiting.unavailable("server " + self + " does not lead " + Shard.label(shard.id()));
        }
        Optional<String> successor = Handovers.successor(self, report, shard.target());
        if (!shard.target().contains(self) && successor.isPresent()) {
            // A leader cannot remove itself.
            Waiting.result(copy.handOver(successor.get()));
            throw Waiting.unavailable("server " + successor.get() + " leads now");
        }
        Set<String> members = new HashSet<>(shard.target());
        boolean leaving = members.add(self);
        Waiting.result(copy.group().changeMembers(members));
        if (leaving) {
            throw Waiting.unavailable("server " + self + " has yet to hand over");
        }
        // The copies that leave keep their files until the catalog hears that the move is over.
        List<String> heirs = shard.target().size() < shard.copies().size()
                ? shard.target()
                : shard.joiners().stream().filter(members::contains).toList();
        if (!copy.machine().chunks().isEmpty()
                && !copies.transfers().behind(shard.id(), heirs).isEmpty()) {
            throw Waiting.unavailable("its new copies are still fetching chunks");
        }
        return true;
    }
}
