package dev.tidelock.server.api;

import dev.tidelock.cluster.memory.MemoryPlan;
import io.netty.util.concurrent.EventExecutor;

/**
 * The connection that waits for the answer to a single request.
 *
 * @param room for a large answer; the connection releases it once that is written
 */
public record Requester(EventExecutor thread, AnswerClaim room) {
    /** An answer up to this size needs no room, as it costs no more than its connection. */
    public static final int SMALL_ANSWER_BYTES = 16 << 10;

    /** For the server's own questions, whose answers take no room. */
    public static Requester ofSmallAnswers(EventExecutor thread) {
        return new Requester(
                thread, new AnswerClaim(MemoryPlan.ofServer().answers, new Outlet(), () -> true, () -> {}));
    }
}
