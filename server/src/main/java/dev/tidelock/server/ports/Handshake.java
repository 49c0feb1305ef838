package dev.tidelock.server.ports;

import static dev.tidelock.engine.Opening.ANY_GENERATION;
import static dev.tidelock.engine.Opening.FIRST_GENERATION;
import static dev.tidelock.engine.Opening.NO_GENERATION;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.tidelock.client.proto.Error;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Request;
import dev.tidelock.engine.Opening;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.api.Failure;

/** Checks what an {@code open} says of its protocol, cluster and generation, and puts that in the engine's terms. */
public final class Handshake {

    static final String OTHER_CLUSTER =
            "this is not the cluster that the client was using: it may have been restored or"
                    + " adopted, and be behind the client";

    private static final int PROTOCOL = 1;

    private Handshake() {}

    static void check(Open open) {
        if (Integer.compareUnsigned(open.getProtocol(), PROTOCOL) > 0) {
            throw Failure.BAD_REQUEST.because("the client speaks protocol "
                    + Integer.toUnsignedString(open.getProtocol()) + ", and this server only up to " + PROTOCOL
                    + ": upgrade the servers to the client's release");
        }
        if (open.getResume() && open.getGeneration() == ANY_GENERATION && open.getReconnects()) {
            // Such a library would show no generation when it reconnects, and so outlive its replacement.
            throw Failure.BAD_REQUEST.because(
                    "the client is too old, as it resumes without a generation: use release 0.3.0 or later");
        }
        if (open.getResume() && (open.getGeneration() < 0 || open.getGeneration() == FIRST_GENERATION)) {
            throw Failure.BAD_REQUEST.because("a new generation must be from 2 to " + Long.MAX_VALUE);
        }
        if (open.getWithdraw()
                && (open.getResume() || open.getSession() == 0 || open.getGeneration() == ANY_GENERATION)) {
            throw Failure.BAD_REQUEST.because("`withdraw` needs `session` and `generation`, and no `resume`");
        }
    }

    /** A first stream has nothing to repeat, and since 0.3.0 a library's later ones show their generation. */
    public static void checkFirstRequest(Open open, Request first) {
        if (mayHideReconnect(open)
                && (first.getPutsList().stream().anyMatch(run -> run.getWaitedMs() != 0)
                        || first.getTakesList().stream().anyMatch(run -> run.getWaitedMs() != 0))) {
            throw Failure.BAD_REQUEST.because("the client is too old, as it repeats requests without a generation,"
                    + " and their outcomes are unknown: use release 0.3.0 or later");
        }
    }

    /** Whether it is either a reconnect by a library of 0.2.0, or a first opening by one of 0.3.0. They have the same bytes. */
    static boolean mayHideReconnect(Open open) {
        return isUnversionedLibrary(open) && open.getGeneration() == ANY_GENERATION;
    }

    /** Adds the way on to the error of an opening that lacked {@code follows}, for a client that may know nothing of it. */
    static Error explain(Error error) {
        return error.toBuilder()
                .setMessage(error.getMessage() + ", and this stream shows no generation. Send that of `opened`, or this"
                        + " error's as `follows`. A library must be of release 0.3.0 or later")
                .build();
    }

    /** It cannot send {@code follows}, but sends no request before {@code opened} either. */
    private static boolean isUnversionedLibrary(Open open) {
        return open.getProtocol() == 0 && open.getReconnects();
    }

    static boolean isOfOtherCluster(Open open, String clusterId) {
        return !open.getCluster().isEmpty() && !open.getCluster().equals(clusterId);
    }

    static ApiException otherCluster() {
        return Failure.STALE.because(OTHER_CLUSTER + ". Resume the name, and go on from its next seq");
    }

    static Opening opening(Open open, Opening.Kind kind, String clusterId) {
        boolean foreign = isOfOtherCluster(open, clusterId);
        if (!open.getResume() && open.getGeneration() != ANY_GENERATION) {
            long shown = foreign ? NO_GENERATION : open.getGeneration();
            Opening.Kind purpose = open.getWithdraw() ? Opening.Kind.WITHDRAWAL : kind;
            return new Opening(purpose, false, shown, ANY_GENERATION, mask(open, clusterId), open.getSession());
        }
        long follows = foreign ? NO_GENERATION : open.getFollows();
        if (follows == ANY_GENERATION && (kind.isStream() ? !isUnversionedLibrary(open) : open.getResume())) {
            follows = FIRST_GENERATION;
        }
        return new Opening(
                kind, open.getResume(), open.getGeneration(), follows, mask(open, clusterId), open.getSession());
    }

    /**
     * A library of release 0.3.0 sends back its generation, but not its cluster. So it is given a generation XORed with
     * this, which is good in no other cluster.
     */
    static long mask(Open open, String clusterId) {
        return isUnversionedLibrary(open)
                ? Hashing.farmHashFingerprint64().hashString(clusterId, UTF_8).asLong()
                : 0;
    }
}
