package dev.tidelock.engine.port;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.tidelock.engine.Bearer;
import dev.tidelock.engine.store.Effect;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the token of a client's saved requests that name none, as level 1 stored them. Its note may be stale, so it counts only for the
 * very requests that it was written for.
 */
final class LatestToken {
    private LatestToken() {}

    static @Nullable Bearer read(ClientLane lane) {
        long digest = note(lane, Effect.OldNote.Kind.TOKEN_REQUESTS);
        return digest == 0 || digest != digest(lane)
                ? null
                : new Bearer(note(lane, Effect.OldNote.Kind.TOKEN), note(lane, Effect.OldNote.Kind.TOKEN_EXPIRY));
    }

    private static long note(ClientLane lane, Effect.OldNote.Kind kind) {
        return lane.port.store.generations().notes().old(lane.id, kind);
    }

    /** 0 if there are none. */
    private static long digest(ClientLane lane) {
        List<Effect.Await> runs = lane.ledger.savedRequests().stream()
                .filter(run -> run.terms().bearer() == null)
                .toList();
        Hasher hasher = Hashing.murmur3_128().newHasher();
        runs.forEach(run -> hasher.putLong(run.lastSeq())
                .putLong(run.terms().ticket())
                .putLong(run.terms().timeoutNanos()));
        return runs.isEmpty() ? 0 : (hasher.hash().asLong() >>> 1) | 1;
    }
}
