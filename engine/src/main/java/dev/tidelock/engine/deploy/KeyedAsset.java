package dev.tidelock.engine.deploy;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.tidelock.engine.Move;
import dev.tidelock.engine.Portion;
import dev.tidelock.engine.Stake;
import dev.tidelock.engine.Stock;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.Items;
import dev.tidelock.engine.store.KeyQueue;
import dev.tidelock.engine.store.KeyedStore;
import dev.tidelock.engine.store.LogStore;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.model.End;
import dev.tidelock.model.Primitive;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A keyed buffer, which goes to its heir whole or without any item. Each kind answers in switches that have no default. */
record KeyedAsset(PartStore part, KeyedStore keyed) implements Asset {
    /** Its items leave in no fixed order, so all count as ones that the deployment may have begun with. */
    @Override
    public Stock stock() {
        return new Stock(
                End.Kind.POP,
                keyed.buffer.name(),
                keyed.held(),
                keyed.heapBytes(),
                -keyed.held(),
                false,
                keyed.sum(Items::diskBytes),
                span(),
                List.of());
    }

    @Override
    public List<Stake> stakes() {
        return switch (keyed.definition) {
            case Primitive.Log _ -> stakesOf(requireNonNull(keyed.log));
            case Primitive.Jobs _ -> stakesOfJobs();
            case Primitive.Delay _, Primitive.Join _, Primitive.Mailbox _, Primitive.Bag _, Primitive.Pool _ ->
                List.of();
        };
    }

    /** It takes a scan of the rows, which is spared while its jobs forbid just as much. */
    private List<Stake> stakesOfJobs() {
        long attempts = keyed.held() > 0
                ? 0
                : keyed.rows().stream()
                        .filter(row -> row.isCancelledLease() && !row.key.isEmpty())
                        .count();
        return attempts == 0 ? List.of() : List.of(new Stake(Stake.Kind.CANCELLED_ATTEMPTS, null, attempts));
    }

    private List<Stake> stakesOf(LogStore log) {
        List<Stake> stakes = new ArrayList<>();
        if (inlet().end() > 0 || !log.cursors().isEmpty()) {
            stakes.add(new Stake(Stake.Kind.OFFSETS, null, log.cursors().size()));
        }
        if (keyed.held() > 0 && log.isAllTaken()) {
            stakes.add(new Stake(Stake.Kind.REPLAY, null, keyed.held()));
        }
        return stakes;
    }

    @Override
    public Iterable<Effect> handOn(Move move, Portion portion) {
        int face = move.end();
        if (move.count() > 0 || keyed.held() == 0) {
            return Iterables.concat(keyed.describeFor(face), blockedItems(face));
        }
        return switch (keyed.definition) {
            case Primitive.Log _ -> emptiedLog(face, requireNonNull(keyed.log));
            case Primitive.Jobs _ -> emptiedJobs(face);
            case Primitive.Delay _, Primitive.Join _, Primitive.Mailbox _, Primitive.Bag _, Primitive.Pool _ ->
                List.of();
        };
    }

    private List<Effect> blockedItems(int face) {
        return IntStream.range(keyed.inputs(), keyed.outer.size() - 1)
                .mapToObj(output -> BlockedItems.handOn(
                        part, keyed.outer.get(output), KeyedStore.queueAt(face, output), _ -> true, index -> index))
                .flatMap(List::stream)
                .toList();
    }

    /** Its offsets go on, and the subscribers that it holds items for move to the end. */
    private List<Effect> emptiedLog(int face, LogStore log) {
        List<Effect> effects = new ArrayList<>(List.of(keyed.describeEmptyInlet(face)));
        keyed.describeTable(face, effects::add);
        effects.add(new Effect.LogTimes(face, Math.max(log.droppedMillis(), log.newestMillis()), log.newestMillis()));
        log.cursors().stream()
                .filter(Effect.Subscribe::holds)
                .forEach(cursor -> effects.add(new Effect.Advance(face, cursor.client(), inlet().end())));
        return effects;
    }

    /** Its jobs' numbers go on, since the rows that stay have some. */
    private List<Effect> emptiedJobs(int face) {
        List<Effect> effects = new ArrayList<>(List.of(keyed.describeEmptyInlet(face)));
        keyed.describeTable(face, effect -> {
            if (outlivesJobs((Effect.OnTable) effect)) {
                effects.add(effect);
            }
        });
        effects.add(new Effect.Tally(face, keyed.tally().timeNanos(), 0, inlet().end()));
        return effects;
    }

    private static boolean outlivesJobs(Effect.OnTable effect) {
        return switch (effect) {
            case Effect.ConfirmingPort _, Effect.Arrears _ -> true;
            case Effect.Row row -> row.row().isCancelledLease();
            case Effect.Tally _,
                    Effect.PageOut _,
                    Effect.DropRow _,
                    Effect.DropRows _,
                    Effect.Arrival _,
                    Effect.DropArrivals _,
                    Effect.CancelMark _,
                    Effect.LateItems _,
                    Effect.Misfits _,
                    Effect.OnQueue _,
                    Effect.OnLog _ -> false;
        };
    }

    private Items inlet() {
        return keyed.outer.getFirst().items();
    }

    /** A delay numbers its items as they leave, and a log as they come. Jobs and groups have the ids of their rows, and none on their way in or out. */
    private Stock.@Nullable Span span() {
        if (keyed.definition instanceof Primitive.Delay) {
            long front = keyed.face().items().start();
            return new Stock.Span(front, front + keyed.held());
        }
        if (keyed.log != null) {

            return new Stock.Span(inlet().start(), inlet().end());
        }
        boolean jobs = keyed.definition instanceof Primitive.Jobs;
        boolean unnumbered = IntStream.range(jobs ? 1 : 0, keyed.outer.size() - 1)
                .anyMatch(end -> keyed.definition.counts(end)
                        && keyed.outer.get(end).items().size() > 0);
        if (unnumbered
                || keyed.definition.cancels()
                || (!jobs && keyed.queues().items() > 0)
                || keyed.rows().hasShelves()
                || keyed.queues().hasShelves()) {
            return null;
        }
        // A job's row gets its place in the inlet as its id.
        Items inlet = inlet();
        long next = jobs ? inlet.end() : keyed.tally().cursor();
        long first = keyed.queues().all().stream()
                .mapToLong(KeyQueue::leastTag)
                .reduce(
                        keyed.rows().stream()
                                .mapToLong(row -> row.id)
                                .findFirst()
                                .orElse(next),
                        Math::min);
        return new Stock.Span(Math.min(jobs ? inlet.start() : next, first), next);
    }
}
