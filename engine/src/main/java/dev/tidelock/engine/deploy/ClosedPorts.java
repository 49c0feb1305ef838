package dev.tidelock.engine.deploy;

import dev.tidelock.engine.KeptClient;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.EndStore;
import dev.tidelock.engine.store.Ledger;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.Stage;
import dev.tidelock.engine.store.StoredGenerations;
import dev.tidelock.model.End;
import dev.tidelock.model.Operation;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Lists and changes what a part keeps of ports that no longer run: its orphans, and all its ports once it has ended. */
public final class ClosedPorts {
    /** From this level of formats on, an orphan can be replaced. */
    public static final int LEVEL = 4;

    private ClosedPorts() {}

    public static List<KeptClient> clients(PartStore part, Predicate<String> wanted, int most) {
        Stream<EndStore> orphans = part.orphans().stream()
                .map(orphan -> PartStore.reopen(orphan).ends().getFirst());
        return Stream.concat(ended(part), orphans)
                .flatMap(port -> port.ledgers().stream()
                        .filter(ledger -> ledger.done() + 1 < ledger.nextSeq() && wanted.test(ledger.client()))
                        .map(ledger -> describe(port, ledger)))
                .limit(most)
                .toList();
    }

    /** Says done for the client, up to {@code seq} or its last outcome. */
    public static void release(
            PartStore part, End.Kind kind, String name, String client, long seq, Consumer<Effect> out) {
        BiConsumer<EndStore, Consumer<Effect>> change = (port, write) -> port.ledgers().stream()
                .filter(ledger -> ledger.client().equals(client))
                .filter(ledger -> Math.min(seq, ledger.nextSeq() - 1) > ledger.done())
                .toList()
                .forEach(ledger -> write.accept(
                        new Effect.Done(port.index(), ledger.lane(), Math.min(seq, ledger.nextSeq() - 1))));
        ended(part)
                .filter(port -> port.end().kind() == kind && port.end().name().equals(name))
                .forEach(port -> change.accept(port, out));
        amend(
                part.orphans().stream()
                        .filter(orphan -> orphan.kind() == kind && orphan.name().equals(name))
                        .toList(),
                change,
                out);
    }

    /**
     * Does for the orphans what {@link dev.tidelock.engine.Admin#endGenerations} does for the ports that run.
     *
     * @param unique gives even numbers that no generation has
     */
    public static void endGenerations(PartStore part, LongSupplier unique, Consumer<Effect> out) {
        amend(
                List.copyOf(part.orphans()),
                (port, write) -> {
                    StoredGenerations generations = port.generations();
                    for (Ledger ledger : port.ledgers()) {
                        int lane = ledger.lane();
                        boolean resumed = generations.wasResumed(lane);
                        long next = generations.isEphemeral(lane) && !resumed
                                ? -(unique.getAsLong() | 1)
                                : unique.getAsLong();
                        write.accept(new Effect.Generation(port.index(), lane, next, resumed ? 1 : 0));
                        if (ledger.nextSeq() > 1) {
                            write.accept(new Effect.EarlierNumbers(port.index(), lane));
                        }
                    }
                    if (port.hasRetiredNames()) {
                        write.accept(new Effect.Era(port.index(), unique.getAsLong()));
                    }
                },
                out);
    }

    private static void amend(
            List<Effect.Orphan> orphans, BiConsumer<EndStore, Consumer<Effect>> change, Consumer<Effect> out) {
        for (Effect.Orphan orphan : orphans) {
            PartStore scratch = PartStore.reopen(orphan);
            EndStore port = scratch.ends().getFirst();
            change.accept(port, scratch::applyUnlogged);
            out.accept(new PortAsset(port, 0).orphan());
        }
    }

    private static Stream<EndStore> ended(PartStore part) {
        return part.ends().stream()
                .filter(stored ->
                        part.stage() == Stage.DISCARDED && stored.end().kind().port());
    }

    private static KeptClient describe(EndStore port, Ledger ledger) {
        boolean takes = port.end().kind() == End.Kind.TAKE;
        return new KeptClient(
                port.end().name(),
                takes ? Operation.TAKE : Operation.PUT,
                ledger.client(),
                ledger.done(),
                ledger.nextSeq(),
                ledger.keptBytes());
    }
}
