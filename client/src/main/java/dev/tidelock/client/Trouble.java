package dev.tidelock.client;

import com.google.common.util.concurrent.RateLimiter;
import dev.tidelock.client.proto.Redirect;
import java.util.concurrent.TimeUnit;
import java.util.logging.Logger;

/**
 * Why a {@link Link} gets no answers, in words for an error. Owned by the connection's loop.
 *
 * <p>A search has many failures, and the latest is seldom the cause. Three outrank it: streams that keep being reset, a server without room, and
 * a leader that others name but that cannot be reached. A call without a timeout never fails, so those are also logged.
 */
final class Trouble {
    private static final Logger LOG = Logger.getLogger(Trouble.class.getPackageName());
    /** A process may have thousands of sessions with one trouble. */
    private static final RateLimiter WARNINGS = RateLimiter.create(0.1);

    private static final int RESETS_IN_A_ROW = 3;
    private static final long ROW_ENDS_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final String port;
    private String latest = "no server has answered";
    private String leader = "";
    private String leaderCause = "";
    private String full = "";
    private String fullCause = "";
    private String resetAddress = "";
    private String resetCause = "";
    private int resets;
    private long resetAtNanos;
    private boolean warned;

    Trouble(String port) {
        this.port = port;
    }

    /** While no stream is open. */
    String words() {
        if (!full.isEmpty() && (leader.isEmpty() || leader.equals(full))) {
            return full + " has no room for the session: " + fullCause;
        }
        if (leader.isEmpty() || keepsBeingReset()) {
            return wordsOr(latest);
        }
        return "redirected to the port's leader at " + leader + ", which cannot be reached (" + leaderCause
                + "); no other server has relayed the stream";
    }

    String wordsOr(String otherwise) {
        return keepsBeingReset()
                ? "the stream to " + resetAddress + " was reset " + resets + " times in a row (" + resetCause
                        + "); a proxy on the way may limit a request's size or duration"
                : otherwise;
    }

    void redirected(String address, Redirect redirect) {
        if (!redirect.getLeader().equals(leader)) {
            leader = redirect.getLeader();
            leaderCause = "no answer";
        }
        if (leader.isEmpty()) {
            latest = redirect.getFallbacksCount() == 0
                    ? address + " cannot serve the port now; `status` may say why"
                    : "the port's shard has no leader";
        }
    }

    void rejected(String address, String cause, boolean forRoom) {
        full = forRoom ? address : "";
        fullCause = cause;
        latest = address + ": " + cause;
        if (address.equals(leader)) {
            leader = "";
        }
    }

    void broke(String address, String cause) {
        full = address.equals(full) ? "" : full;
        latest = address + ": " + cause;
        if (address.equals(leader)) {
            leaderCause = cause;
        }
    }

    /** An open stream has ended without a last word from its server. */
    void reset(String address, String cause) {
        resets = address.equals(resetAddress) && isResetRecent() ? resets + 1 : 1;
        resetAddress = address;
        resetCause = cause.lines().findFirst().orElse("");
        resetAtNanos = System.nanoTime();
        if (keepsBeingReset()) {
            warn();
        }
    }

    void searchIsLong() {
        if (!leader.isEmpty() || !full.isEmpty()) {
            warn();
        }
    }

    void searchEnded() {
        full = "";
        leader = "";
    }

    void operationAnswered() {
        resets = 0;
        warned = false;
    }

    private boolean keepsBeingReset() {
        return resets >= RESETS_IN_A_ROW && isResetRecent();
    }

    private boolean isResetRecent() {
        return System.nanoTime() - resetAtNanos < ROW_ENDS_NANOS;
    }

    private void warn() {
        if (!warned && WARNINGS.tryAcquire()) {
            warned = true;
            LOG.warning("Still trying at " + port + ": " + words());
        }
    }
}
