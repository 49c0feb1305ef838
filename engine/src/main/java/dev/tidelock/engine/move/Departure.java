package dev.tidelock.engine.move;

import dev.tidelock.engine.Mover;
import dev.tidelock.engine.part.LivePart;
import dev.tidelock.engine.part.PartLocations;
import dev.tidelock.engine.proto.Messages;
import dev.tidelock.engine.store.Effect;
import dev.tidelock.engine.store.PartStore;
import dev.tidelock.engine.store.Stage;
import dev.tidelock.engine.turn.Chore;
import dev.tidelock.engine.turn.Context;
import dev.tidelock.engine.turn.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The source's side of a move. The part runs on while a {@link PartTransfer} brings the target up to date. Then it is sealed,
 * and once that is saved the target is told to start. Before the seal nothing is logged here, and the source may give up.
 */
final class Departure {
    /** A feed gets this long to show headway. That covers a failover at the target. */
    private static final long PATIENCE_MILLIS = 4000;

    final int target;
    final PartStore store;
    private final Moves moves;
    private final Context context;
    private final PartLocations partLocations;
    private final List<Consumer<Boolean>> waiters = new ArrayList<>();
    private final Chore pump;
    private final Chore watch;

    /** Null once it has left. */
    private @Nullable LivePart running;
    /** Null while the link is down, and when there is nothing more to send. */
    private @Nullable PartTransfer partTransfer;

    private boolean sealSaved;
    private boolean headway;
    private boolean arrived;
    private boolean closed;

    private Departure(Moves moves, PartStore store, int target) {
        this.moves = moves;
        this.context = moves.context;
        this.store = store;
        this.target = target;
        this.partLocations = new PartLocations(store);
        this.pump = new Chore(context.closing::add, this::pump);
        this.watch = new Chore(context.timers.afterMillis(PATIENCE_MILLIS), this::watch);
        watch.schedule();
    }

    static Departure begin(Moves moves, LivePart part, int target) {
        Departure departure = new Departure(moves, part.store, target);
        departure.running = part;
        part.tap(departure::forward);
        departure.restart();
        return departure;
    }

    /** For a part that left in an earlier term. */
    static Departure resume(Moves moves, PartStore part) {
        moves.context.count(Counter.RESUMED_DEPARTURES);
        Departure departure = new Departure(moves, part, part.location().other());
        departure.sealSaved = true;
        departure.sight(false);
        return departure;
    }

    boolean hasLeft() {
        return running == null;
    }

    /** The neighbours still hear what the part said last. */
    Stream<Integer> peers() {
        return Stream.concat(Stream.of(target), partLocations.peers());
    }

    void await(Consumer<Boolean> waiter) {
        waiters.add(waiter);
        if (arrived) {
            answer(true);
        }
    }

    /** Whatever was sent before may have been lost. */
    void restart() {
        partTransfer = !arrived && context.links.isUp(target) && !moves.isHalted(store)
                ? new PartTransfer(context, store, target, moves.newAttempt())
                : null;
        pump.schedule();
    }

    void receive(Messages.Receipt receipt) {
        PartTransfer current = partTransfer;
        if (current == null || receipt.getAttempt() != current.attempt) {
            return;
        }
        if (receipt.getRunning()) {
            sight(true);
            if (receipt.getSaved()) {
                arrived = true;
                partTransfer = null;
                answer(true);
            }
            return;
        }
        if (receipt.getFull() && !hasLeft()) {
            moves.callOff(store.part().deployment());
            return;
        }
        headway |= receipt.getLinked() || hasLeft();
        boolean caughtUp = current.acknowledge(receipt.getNumber());
        if (caughtUp && receipt.getLinked() && running != null && running.isRunning()) {
            seal(running);
        }
        pump.schedule();
    }

    /** Lets the part run on, or erases it if it has left. */
    void close() {
        closed = true;
        partTransfer = null;
        if (running == null) {
            context.journal.write(store, new Effect.Remove());
        } else {
            running.tap(null);
        }
        answer(hasLeft());
    }

    private void forward(Effect effect) {
        // Each end has a stage and a location of its own.
        boolean own = effect instanceof Effect.Enter
                || (effect instanceof Effect.Locate location
                        && location.origin() == store.part().shard());
        if (partTransfer != null && !own) {
            partTransfer.add(effect);
            pump.schedule();
        }
    }

    private void seal(LivePart part) {
        context.count(Counter.PARTS_LEFT);
        Effect.Locate own = store.location();
        part.write(new Effect.Locate(own.origin(), own.moves(), own.shard(), target));
        running = null;
        moves.residents.seal(part.deployment());
        context.afterCommit(() -> {
            sealSaved = true;
            pump.schedule();
        });
        sight(false);
    }

    private void pump() {
        if (partTransfer == null) {
            return;
        }
        partTransfer.send(sealSaved);
        if (store.stage() != Stage.LEFT && partTransfer.isOverwhelmed()) {
            moves.callOff(store.part().deployment());
        }
    }

    private void watch() {
        if (closed || arrived) {
            return;
        }
        if (!headway && !hasLeft()) {
            moves.callOff(store.part().deployment());
            return;
        }
        if (!headway) {
            restart();
        }
        headway = false;
        watch.schedule();
    }

    private void sight(boolean runs) {
        Effect.Locate own = store.location();
        moves.sight(new Mover.Sighting(store.part().deployment(), own.origin(), own.moves() + 1, target, runs));
    }

    private void answer(boolean moved) {
        List<Consumer<Boolean>> due = List.copyOf(waiters);
        waiters.clear();
        context.afterCommit(() -> due.forEach(waiter -> waiter.accept(moved)));
    }
}
