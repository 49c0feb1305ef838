package dev.tidelock.cluster.shard.warm;

import dev.tidelock.engine.Engine;
import dev.tidelock.engine.Turn;
import dev.tidelock.engine.shard.CommittedState;
import dev.tidelock.model.Part;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Moves an empty part between scratch engines, with its neighbours around it. That compiles their
 * expressions and links the code of a move, which a real move's pause would otherwise wait for.
 */
public final class TrialMove {
    private static final long TICK_NANOS = Duration.ofMillis(20).toNanos();
    private static final int MOST_TICKS = 50;

    private final Map<Integer, Engine> engines = new HashMap<>();

    private TrialMove() {}

    /** Returns whether the part arrived, which it does if all its neighbours are among {@code others}. */
    public static boolean run(Part part, List<Part> others) {
        return new TrialMove().move(part, others);
    }

    private boolean move(Part part, List<Part> others) {
        int source = part.shard();
        int target = Integer.MAX_VALUE;
        long deployment = part.deployment();
        for (Part other : others) {
            engine(other.shard()).admin().install(other, List.of(), () -> {});
            engine(other.shard()).admin().mover().locate(deployment, source, 0, source, target, () -> {});
        }
        CompletableFuture<Boolean> arrived = new CompletableFuture<>();
        engine(source).admin().install(part, List.of(), () -> {});
        engine(target).admin().mover().expect(part, 1, source, _ -> {});
        engine(source).admin().mover().send(deployment, target, arrived::complete);
        for (int tick = 0; tick < MOST_TICKS && !arrived.isDone(); tick++) {
            for (Engine engine : engines.values()) {
                perform(engine.turn(tick * TICK_NANOS));
            }
        }
        return arrived.getNow(false);
    }

    private void perform(Turn turn) {
        for (Turn.Frame frame : turn.frames()) {
            Engine receiver = engines.get(frame.shard());
            if (receiver != null) {
                receiver.receive(frame.bytes());
            }
        }
        if (turn.record() != null) {
            turn.onCommit();
        }
    }

    private Engine engine(int shard) {
        return engines.computeIfAbsent(shard, _ -> CommittedState.empty(shard).lead(1, 0));
    }
}
