package dev.tidelock.engine.port;

import dev.tidelock.engine.Chunk;
import dev.tidelock.engine.Opening;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.engine.store.OrphanedClient;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.RetiredNames;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.model.End;
import dev.tidelock.model.Operation;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a part keeps of one client at a port that no longer runs. */
record Remains(Operation operation, long generation, Ledger ledger, Effect.@Nullable Tenancy tenancy) {
    private static @Nullable Remains find(PartStore part, String port, Operation operation, String client) {
        End.Kind kind = kindOf(operation);
        for (EndStore stored : part.ends()) {
            End end = stored.end();
            for (Ledger ledger : end.kind() == kind && end.name().equals(port) ? stored.ledgers() : List.<Ledger>of()) {
                if (ledger.client().equals(client)) {
                    return new Remains(
                            operation,
                            stored.generations().of(ledger.lane()),
                            stored.ledger(ledger.lane()),
                            stored.generations().tenancy(ledger.lane()));
                }
            }
        }
        for (Effect.Orphan orphan : part.orphans()) {
            if (orphan.kind() == kind && orphan.name().equals(port)) {
                for (OrphanedClient kept : OrphanedClient.in(orphan, client::equals)) {
                    return new Remains(operation, kept.generation(), kept.ledger, kept.tenancy());
                }
            }
        }
        return null;
    }

    /**
     * As {@link #find}, and also for a name that has retired. That may take reads of the disk, after which one of the two is told.
     *
     * @param found is given null if the port keeps nothing that a request could repeat
     */
    static void seek(
            Context context,
            PartStore part,
            String port,
            Operation operation,
            String client,
            Consumer<@Nullable Remains> found,
            Runnable unreadable) {
        Remains kept = find(part, port, operation, client);
        RetiredNames names = kept == null ? retiredAt(part, port, operation) : null;
        if (names == null) {
            found.accept(kept);
            return;
        }
        Consumer<Optional<Effect.Retire>> withRow = row -> found.accept(row.filter(known -> known.done() > 0)
                .map(names::inPresentEra)
                .map(known -> new Remains(
                        operation,
                        known.generation(),
                        new Ledger(new Effect.AddClient(known.end(), 0, client, known.done())),
                        null))
                .orElse(null));
        read(
                context,
                names.runsFor(RetiredNames.hash(client)).iterator(),
                Optional.ofNullable(names.loose(client)),
                client,
                withRow,
                unreadable);
    }

    private static void read(
            Context context,
            Iterator<Chunk> runs,
            Optional<Effect.Retire> row,
            String client,
            Consumer<Optional<Effect.Retire>> found,
            Runnable unreadable) {
        if (row.isPresent() || !runs.hasNext()) {
            found.accept(row);
        } else {
            context.disk()
                    .read(
                            runs.next(),
                            run -> read(
                                    context,
                                    runs,
                                    RetiredNames.find(client, RetiredNames.unpack(run)),
                                    client,
                                    found,
                                    unreadable),
                            unreadable);
        }
    }

    private static @Nullable RetiredNames retiredAt(PartStore part, String port, Operation operation) {
        End.Kind kind = kindOf(operation);
        return Stream.concat(
                        part.ends().stream()
                                .filter(stored -> stored.end().kind() == kind
                                        && stored.end().name().equals(port)
                                        && stored.hasRetiredNames())
                                .map(EndStore::retired),
                        part.orphans().stream()
                                .filter(orphan ->
                                        orphan.kind() == kind && orphan.name().equals(port))
                                .map(orphan -> RetiredNames.describedBy(orphan.state())))
                .findFirst()
                .orElse(null);
    }

    private static End.Kind kindOf(Operation operation) {
        return operation == Operation.PUT ? End.Kind.PUT : End.Kind.TAKE;
    }

    /** Whether the stream is of a session that another has replaced, and so must not get that one's items. */
    boolean supersedes(Opening opening) {
        return opening.kind().isStream() && !Generations.continues(opening, generation);
    }
}
