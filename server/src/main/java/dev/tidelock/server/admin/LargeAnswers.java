package dev.tidelock.server.admin;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.memory.MemoryPlan;
import dev.tidelock.cluster.memory.SharedPool;
import dev.tidelock.cluster.memory.WorkPool;
import dev.tidelock.cluster.rpc.Deadline;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.model.Json;
import java.time.Duration;
import java.util.function.Function;

/**
 * Makes the answers that show items. Each holds its memory until it has been written as JSON and the transports have room for it. So
 * while clients read slowly, later calls wait before they have gathered anything.
 */
final class LargeAnswers {
    /** An answer up to this size needs no room. */
    private static final int SMALL_BYTES = 64 << 10;

    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration POLL = Duration.ofMillis(10);

    private LargeAnswers() {}

    static ByteString make(WorkPool.Task task, long bytes, Function<WorkPool.Lease, Object> answer) {
        MemoryPlan plan = MemoryPlan.ofServer();
        try (WorkPool.Lease memory = plan.work.new Lease(task, 0)) {
            memory.resize(bytes);
            ByteString json = Json.write(answer.apply(memory));
            if (json.size() > SMALL_BYTES) {
                Deadline deadline = Deadline.after(PATIENCE);
                awaitRoom(plan.answers, json.size(), deadline);
                awaitRoom(plan.network, json.size(), deadline);
            }
            return json;
        }
    }

    /** The transport that gets the answer counts it. One that is about as large as the pool would wait for ever on a busy server. */
    private static void awaitRoom(SharedPool pool, long bytes, Deadline deadline) {
        SharedPool.Claim room = pool.new Claim();
        while (!room.tryHold("", 0, Math.min(bytes, pool.limitBytes() / 2))) {
            if (deadline.passed()) {
                throw Waiting.unavailable(
                        "this server has no memory for the answer until its clients have read others");
            }
            Waiting.sleep(POLL);
        }
        room.release();
    }
}
