package dev.tidelock.sim.cluster;

import com.google.protobuf.ByteString;
import dev.tidelock.engine.ShardState;
import dev.tidelock.engine.SpillSpace;
import dev.tidelock.engine.shard.CommittedState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Cuts backups at random moments, and replaces the cluster by each at the instant that the backup stands for. Clients and the
 * operator go on as they were. So the whole history must be one that a single cluster allows, and whatever the backup lacks
 * or has twice breaks a promise.
 */
final class Restorer {
    private static final long LONGEST_GAP_NANOS = 600 * Clock.MILLISECOND;
    private static final long LONGEST_SKEW_NANOS = 120 * Clock.MILLISECOND;
    private static final int LARGEST_PIECE_BYTES = 4000;

    private record Capture(Shard shard, Leadership leader, long term, ByteString state, Runnable release) {}

    private final World world;
    private final SplittableRandom random;
    private final boolean holds;
    private final List<Capture> captures = new ArrayList<>();
    private boolean active = true;

    /** Without {@code holds}, a shard goes on committing after its capture, which must make the simulation fail. */
    Restorer(World world, SplittableRandom random, boolean holds) {
        this.world = world;
        this.random = random;
        this.holds = holds;
        cutLater();
    }

    void stop() {
        active = false;
        release();
    }

    private void cutLater() {
        after(random.nextLong(LONGEST_GAP_NANOS), () -> {
            long skewNanos = 1 + random.nextLong(LONGEST_SKEW_NANOS);
            world.shards.values().forEach(shard -> after(random.nextLong(skewNanos), () -> capture(shard)));
            after(skewNanos, this::conclude);
        });
    }

    private void capture(Shard shard) {
        shard.leader()
                .ifPresent(leader -> captures.add(new Capture(
                        shard, leader, shard.term(), shard.snapshot(), holds ? leader.holdCommits() : () -> {})));
    }

    private void conclude() {
        if (captures.size() == world.shards.size()
                && captures.stream().allMatch(capture -> capture.leader().isInOffice())) {
            world.count(world.operator.isBusy() ? "restore during a move or change" : "restore");
            world.savedRequestOracle.allGivenUp();
            captures.forEach(this::restore);
        } else {
            world.count("cut is voided");
        }
        release();
        cutLater();
    }

    private void restore(Capture capture) {
        try {
            ShardState.Loader loader = CommittedState.empty(capture.shard().id, SpillSpace.NONE, world.chunks)
                    .load();
            for (ByteString rest = capture.state(); !rest.isEmpty(); ) {
                int bytes = 1 + random.nextInt(Math.min(rest.size(), LARGEST_PIECE_BYTES));
                loader.add(rest.substring(0, bytes));
                rest = rest.substring(bytes);
            }
            capture.shard().restore(loader.finish(capture.term()), random.nextLong(LONGEST_SKEW_NANOS));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void release() {
        captures.forEach(capture -> capture.release().run());
        captures.clear();
    }

    private void after(long delayNanos, Runnable work) {
        world.clock.after(delayNanos, () -> {
            if (active) {
                work.run();
            }
        });
    }
}
