package dev.tidelock.server.security;

import dev.tidelock.server.api.ApiException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Checks a token for as long as something waits in its name, since a client that only waits sends nothing to check. */
public final class GrantWatch {
    /** With the age that a reading of {@link RevokedTokens} may have, this stays under a second. */
    private static final long PERIOD_MILLIS = 400;

    private GrantWatch() {}

    /** Tells {@code onRefusal}, on {@code thread}, of each check that fails. Returns what ends the watch. */
    public static Runnable start(AccessGrant grant, ScheduledExecutorService thread, Consumer<ApiException> onRefusal) {
        if (grant.equals(AccessGrant.OPEN)) {
            return () -> {};
        }
        Runnable check = () -> {
            try {
                var _ = grant.grants();
            } catch (ApiException e) {
                onRefusal.accept(e);
            }
        };
        Future<?> checks = thread.scheduleWithFixedDelay(check, PERIOD_MILLIS, PERIOD_MILLIS, TimeUnit.MILLISECONDS);
        Runnable forget = grant.onRevocation(() -> CompletableFuture.runAsync(
                () -> {
                    if (!checks.isCancelled()) {
                        check.run();
                    }
                },
                thread));
        return () -> {
            checks.cancel(false);
            forget.run();
        };
    }
}
