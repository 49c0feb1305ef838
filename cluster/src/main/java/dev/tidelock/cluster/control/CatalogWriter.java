package dev.tidelock.cluster.control;

import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogMachine;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.Footprint;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.rpc.Codec;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.replication.Group;
import dev.tidelock.replication.raft.Position;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Changes the catalog, for one term. Edits are decided one at a time on a catalog that runs ahead of the log, so that
 * many can wait for their commits together.
 */
final class CatalogWriter {
    private final CatalogMachine machine;
    private final Supplier<Group> group;
    private final long term;

    // Guarded by this.
    private Catalog ahead;
    private CompletableFuture<Void> lastAppend = CompletableFuture.completedFuture(null);

    CatalogWriter(CatalogMachine machine, Supplier<Group> group, long term) {
        this.machine = machine;
        this.group = group;
        this.term = term;
        ahead = machine.catalog();
    }

    Catalog committed() {
        return machine.catalog();
    }

    @Nullable
    Definition definition(long layout) {
        return machine.definition(layout);
    }

    boolean hasDefinition(long layout) {
        return machine.hasDefinition(layout);
    }

    /** That of the layout which {@code next} replaces. If it is lost, one with the same digest stands in. */
    @Nullable
    Definition definitionBefore(Layout before, Layout next, Definition after) {
        Definition own = definition(before.id());
        return own == null && before.digest().equals(next.digest()) ? after : own;
    }

    /** Returns once the edit, and all that it saw, has committed. If {@code decide} throws, or what it begins has no room, nothing changes. */
    void update(Consumer<Edit> decide) {
        CompletableFuture<Void> saved;
        synchronized (this) {
            Edit edit = new Edit(ahead);
            decide.accept(edit);
            CatalogMachine.Entry entry = edit.entry();
            Footprint.requireRoom(ahead, entry.delta(), Runtime.getRuntime().maxMemory());
            saved = edit.isEmpty() ? lastAppend : append(entry);
        }
        Waiting.result(saved);
    }

    /**
     * Takes the rows that the views have later, and goes on beyond every version that a lost part of the log gave out. A
     * version names a deployment, so none may be used twice. The clock keeps two restores of one backup apart.
     */
    void resume(List<Catalog> views) {
        long beyondLostVersions = 1_000_000;
        long viewed = views.stream().mapToLong(Catalog::version).max().orElse(0);
        Position upgraded = Position.EMPTY;
        CompletableFuture<Void> saved;
        synchronized (this) {
            long version = Math.max(
                    Math.max(viewed, ahead.version()) + beyondLostVersions,
                    TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()));
            saved = append(new CatalogMachine.Entry(ahead.resumedAt(version, views, upgraded), Map.of()));
        }
        Waiting.result(saved);
    }

    /** Whether the view has anything that {@link #resume} would take. */
    synchronized boolean lacks(Catalog view) {
        return view.version() > ahead.version() || ahead.lacks(view);
    }

    /** See {@link Catalog#lastSharedWith}. */
    OptionalLong lastSharedWith(long viewed) {
        Catalog latest;
        synchronized (this) {
            latest = ahead;
        }
        return latest.lastSharedWith(viewed);
    }

    /** Returns once this server is shown to lead still, so that what it reads next is not out of date. */
    void confirm() {
        Waiting.result(append(new byte[0]));
    }

    private CompletableFuture<Void> append(CatalogMachine.Entry entry) {
        lastAppend = append(Codec.write(entry).toByteArray());
        ahead = ahead.merge(entry.delta());
        return lastAppend;
    }

    private CompletableFuture<Void> append(byte[] record) {
        CompletableFuture<Void> saved = new CompletableFuture<>();
        group.get().append(term, record, committed -> {
            if (committed) {
                saved.complete(null);
            } else {
                saved.completeExceptionally(Waiting.unavailable("the catalog changed leader"));
            }
        });
        return saved;
    }
}
