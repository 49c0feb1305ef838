package dev.tidelock.server.ports;

import static dev.tidelock.engine.Opening.ANY_GENERATION;
import static dev.tidelock.engine.Opening.FIRST_GENERATION;
import static dev.tidelock.engine.Opening.NO_GENERATION;

import dev.tidelock.client.proto.Error;
import dev.tidelock.client.proto.Open;
import dev.tidelock.engine.Opening;
import dev.tidelock.server.api.ApiException;
import dev.tidelock.server.api.Failure;

/** Checks what an {@code open} says of its protocol, cluster and generation, and puts that in the engine's terms. */
final class Handshake {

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
        if (open.getProtocol() == 0 && open.getReconnects()) {
            throw Failure.BAD_REQUEST.because("the client library is too old: use release 0.4.0 or later."
                    + " A client of your own that sets `reconnects` must set `protocol` to " + PROTOCOL);
        }
        if (open.getResume() && (open.getGeneration() < 0 || open.getGeneration() == FIRST_GENERATION)) {
            throw Failure.BAD_REQUEST.because("a new generation must be from 2 to " + Long.MAX_VALUE);
        }
        if (open.getRenumber() && open.getResume() && open.getGeneration() == ANY_GENERATION) {
            throw Failure.BAD_REQUEST.because("`renumber` needs a `generation`");
        }
        if (open.getWithdraw()
                && (open.getResume() || open.getSession() == 0 || open.getGeneration() == ANY_GENERATION)) {
            throw Failure.BAD_REQUEST.because("`withdraw` needs `session` and `generation`, and no `resume`");
        }
    }

    /** Adds the way on to the error of an opening that lacked {@code follows}, for a client that may know nothing of it. */
    static Error explain(Error error) {
        return error.toBuilder()
                .setMessage(error.getMessage() + ", and this stream shows no generation. Send that of `opened`, or this"
                        + " error's as `follows`")
                .build();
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
            return new Opening(purpose, false, shown, ANY_GENERATION, open.getSession());
        }
        long follows = foreign ? NO_GENERATION : open.getFollows();
        if (follows == ANY_GENERATION && (kind.isStream() || open.getResume())) {
            follows = FIRST_GENERATION;
        }
        return new Opening(
                kind,
                open.getResume(),
                open.getGeneration(),
                follows,
                open.getSession(),
                Seeks.of(open),
                open.getResume() && open.getRenumber());
    }
}
