package dev.tidelock.cluster.control.deploy;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.api.ChosenSettings;
import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.catalog.Digests;
import dev.tidelock.compiler.Separability;
import dev.tidelock.model.Recording;
import dev.tidelock.model.Settings;
import org.jspecify.annotations.Nullable;

/**
 * A deploy that has been checked, as it goes to the catalog's leader.
 *
 * @param request with all its settings, as they are if nothing runs under its name
 * @param digest see {@link dev.tidelock.cluster.catalog.Layout#digest}
 * @param asked null from release 0.6.0, and once the settings are final
 */
public record CheckedDeploy(
        Deploy request, String digest, @Nullable Asked asked) {
    /** @param meaning see {@link Digests#ofMeaning} */
    record Asked(String meaning, ChosenSettings settings) {}

    public static CheckedDeploy of(Deploy request, String meaning) {
        return of(request, meaning, request.fullSettings(), new Asked(meaning, request.settings()));
    }

    private static CheckedDeploy of(Deploy request, String meaning, Settings settings, @Nullable Asked asked) {
        Recording history = settings.history();
        Settings full = history == null
                ? settings
                : settings.withHistory(new Recording(
                        history.keepMs(), history.key(), new Separability(request.connector(), null).resultPorts()));
        return new CheckedDeploy(request.with(full), Digests.ofDeploy(meaning, request.placement(), full), asked);
    }

    /** With the running value of each setting that was not named. */
    CheckedDeploy over(Settings running) {
        if (asked == null) {
            return this;
        }
        Settings settings = asked.settings().over(running);
        if (settings.history() == null && asked.settings().namesHistoryKey()) {
            throw new ClusterException(ClusterException.Kind.BAD_REQUEST, "--history-key goes with --history");
        }
        return running.chosen().isEmpty() ? this : of(request, asked.meaning(), settings, null);
    }
}
