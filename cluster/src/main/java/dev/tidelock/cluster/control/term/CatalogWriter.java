package dev.tidelock.cluster.control.term;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.MoreExecutors;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.CatalogMachine;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.Footprint;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.net.environment.Threads;
import dev.tidelock.replication.Group;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Changes the catalog, for one term. Edits are decided one at a time on a catalog that runs ahead of the log, so that
 * many can wait for their commits together.
 */
public final class CatalogWriter {
    private final CatalogMachine machine;
    private final Supplier<Group> group;
    private final long term;

    /** One thread decides all the edits that have gathered. Handing a lock from caller to caller took longer than an edit does. */
    private final Executor turns = MoreExecutors.newSequentialExecutor(Threads.VIRTUAL);

    // Written only in turns.
    private volatile Catalog ahead;
    private CompletableFuture<Void> lastAppend = CompletableFuture.completedFuture(null);

    public CatalogWriter(CatalogMachine machine, Supplier<Group> group, long term) {
        this.machine = machine;
        this.group = group;
        this.term = term;
        ahead = machine.catalog();
    }

    public Catalog committed() {
        return machine.catalog();
    }

    public @Nullable Definition definition(long layout) {
        return machine.definition(layout);
    }

    public boolean hasDefinition(long layout) {
        return machine.hasDefinition(layout);
    }

    /** That of the layout which {@code next} replaces. If it is lost, one with the same digest stands in. */
    public @Nullable Definition definitionBefore(Layout before, Layout next, Definition after) {
        Definition own = definition(before.id());
        return own == null && before.digest().equals(next.digest()) ? after : own;
    }

    /** Returns once the edit, and all that it saw, has committed. If {@code decide} throws, or what it begins has no room, nothing changes. */
    public void update(Consumer<Edit> decide) {
        Consumer<Edit> ifWorking = edit -> Rollbacks.requireWorking(edit.base());
        write(
                ifWorking.andThen(decide),
                (before, after) -> Footprint.requireRoom(
                        before, after, MemoryPlan.ofServer().heapBytes()));
    }

    public void updateEvenIfStopped(Consumer<Edit> decide) {
        write(decide, (_, _) -> {});
    }

    /** {@code check} is given the catalog before and after the edit. */
    private void write(Consumer<Edit> decide, BiConsumer<Catalog, Catalog> check) {
        try {
            CompletableFuture.completedFuture(decide)
                    .thenComposeAsync(decision -> takeTurn(decision, check), turns)
                    .get();
        } catch (InterruptedException e) {
            throw Waiting.interrupted();
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
            throw Waiting.failure(e);
        }
        if (machine.catalog().version() == ahead.version()) {
            turns.execute(this::shareCommittedRows);
        }
    }

    private CompletableFuture<Void> takeTurn(Consumer<Edit> decide, BiConsumer<Catalog, Catalog> check) {
        Catalog before = ahead;
        Edit edit = new Edit(before);
        decide.accept(edit);
        if (!edit.isEmpty()) {
            CatalogMachine.Entry entry = edit.entry();
            Catalog next = before.merge(entry.delta());
            check.accept(before, next);
            byte[] record = entry.recordAfter(before).toByteArray();
            ahead = next;
            lastAppend = append(record);
        }
        return lastAppend;
    }

    /** The machine decodes its own rows from the log, so the leader would otherwise keep each row twice. */
    private void shareCommittedRows() {
        Catalog committed = machine.catalog();
        if (committed.version() == ahead.version()) {
            ahead = committed;
        }
    }

    /** With the edits that have yet to commit, which another server may hear of first. */
    Catalog ahead() {
        return ahead;
    }

    /** Returns once this server is shown to lead still, so that what it reads next is not out of date. */
    public void confirm() {
        Waiting.result(append(new byte[0]));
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
