package dev.tidelock.cluster.control.rollout;

import static java.util.Objects.requireNonNull;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Changing;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Deployment;
import dev.tidelock.cluster.catalog.Deployments;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.catalog.Pruning;
import dev.tidelock.cluster.catalog.State;
import dev.tidelock.cluster.control.term.CatalogWriter;
import dev.tidelock.cluster.rpc.Waiting;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A connector's row, as its rollout reads and writes it. Before level 3 the catalog keeps less than is written here. The rest is
 * then known only to this object, and a successor does without.
 */
final class RolloutRow {
    /** @param stamp the version of the catalog that wrote it */
    private record Known(Deployment row, long stamp) {}

    /** What is got ready for a new layout before the ports pause. The tickets are as in {@link PartOrders#sendAhead}. */
    private record Groundwork(long layout, Definition definition, Map<Integer, Long> tickets) {}

    private final String name;
    private final CatalogWriter writer;
    private volatile Known known;

    /** Null unless this rollout has begun a change that has yet to end. */
    private @Nullable Groundwork groundwork;

    RolloutRow(String name, CatalogWriter writer) {
        this.name = name;
        this.writer = writer;
        known = committed();
    }

    String name() {
        return name;
    }

    /** Takes up what others have written, such as a forced undeploy. Orders and writes then go on from that. */
    Deployment read() {
        known = latestKnown();
        return known.row;
    }

    /** For other threads. */
    Deployment latest() {
        return latestKnown().row;
    }

    long stamp() {
        return known.stamp;
    }

    boolean isSuperseded() {
        return latestKnown().stamp != known.stamp;
    }

    Catalog catalog() {
        return writer.committed();
    }

    int level() {
        return writer.committed().level();
    }

    Deployment in(State next) {
        return known.row.in(next);
    }

    /** See {@link Deployment#endedBy}. */
    Deployment endedBy(State next, long ownSteps) {
        return known.row.endedBy(next, ownSteps);
    }

    /** Returns false, and writes nothing, if another has written since it was read. */
    boolean write(Deployment next, @Nullable Definition redefined) {
        if (redefined != null || !(next.state() instanceof Changing)) {
            groundwork = null;
        }
        var stamp = new AtomicLong();
        writer.update(edit -> {
            if (edit.base().deployments().stamp(name) == known.stamp) {
                stamp.set(edit.version());
                edit.put(next.atLevel(edit.base().level()));
                if (next.keepsNothing()) {
                    Pruning.review(edit);
                }
                if (redefined != null) {
                    edit.put(next.layout().id(), redefined);
                }
            }
        });
        if (stamp.get() != 0) {
            known = new Known(next, stamp.get());
        }
        return stamp.get() != 0;
    }

    /** Gives another name's stopped row a new version of its layout, unless that row has changed meanwhile. */
    void writeStopped(Deployment other, Layout amended) {
        if (!amended.equals(other.layout())) {
            writer.update(edit -> {
                Deployment present = edit.base().deployments().get(other.name());
                if (present != null && present.isStopped() && present.layout().id() == amended.id()) {
                    edit.put(present.withLayout(amended));
                }
            });
        }
    }

    /** As {@link #write}, for work that goes on afterwards. Returns the new stamp. */
    long amend(State next) {
        if (!write(in(next), null)) {
            throw Waiting.unavailable("a forced undeploy has overtaken it");
        }
        return known.stamp;
    }

    /**
     * Returns a stamp above those of all orders so far, and below those of all that follow, also by a later leader. So shards obey
     * an order with it between the two, or not at all.
     */
    long interimStamp() {
        long interim = amend(known.row.state());
        var _ = amend(known.row.state());
        return interim;
    }

    boolean hasDefinition(Layout layout) {
        return writer.hasDefinition(layout.id());
    }

    /** Null if it was lost with the catalog. */
    @Nullable
    Definition findDefinition(Layout layout) {
        return groundwork != null && groundwork.layout == layout.id()
                ? groundwork.definition
                : writer.definition(layout.id());
    }

    void keepGroundwork(Layout next, Definition definition, Map<Integer, Long> tickets) {
        groundwork = new Groundwork(next.id(), definition, tickets);
    }

    Map<Integer, Long> tickets(Layout layout) {
        return groundwork != null && groundwork.layout == layout.id() ? groundwork.tickets : Map.of();
    }

    Definition definition(Layout layout) {
        Definition definition = findDefinition(layout);
        if (definition == null) {
            throw Waiting.unavailable("its definition was lost when the catalog was recovered");
        }
        return definition;
    }

    /** See {@link CatalogWriter#definitionBefore}. */
    @Nullable
    Definition oldDefinition(Changing change, Definition after) {
        return writer.definitionBefore(change.old(), change.next(), after);
    }

    private Known latestKnown() {
        Known own = known;
        return writer.committed().deployments().stamp(name) > own.stamp ? committed() : own;
    }

    private Known committed() {
        Deployments rows = writer.committed().deployments();
        return new Known(requireNonNull(rows.get(name)), rows.stamp(name));
    }
}
