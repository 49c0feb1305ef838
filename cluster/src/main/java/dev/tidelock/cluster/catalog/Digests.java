package dev.tidelock.cluster.catalog;

import com.google.common.hash.Hashing;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Json;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.model.Settings;
import java.util.List;
import java.util.stream.Stream;

/** Tells whether two deploys are the same. Layouts store the result, so it must not change between releases. */
public final class Digests {
    private Digests() {}

    public static String ofMeaning(Connector connector) {
        return digest(withoutOrigins(connector));
    }

    /** See {@link Layout#digest}. */
    public static String ofDeploy(String meaning, List<PlacementRule> placement, Settings settings) {
        return digest(Stream.concat(Stream.of(meaning, placement), settings.chosen().stream())
                .toList());
    }

    /** The same text in another folder, or with a comment added, is the same connector. */
    private static Connector withoutOrigins(Connector connector) {
        return new Connector(
                connector.nodes(),
                connector.ports(),
                connector.channels().stream()
                        .map(channel ->
                                new Connector.Channel(channel.primitive(), channel.inputs(), channel.outputs(), ""))
                        .toList());
    }

    private static String digest(Object value) {
        return Hashing.sha256().hashBytes(Json.write(value).toByteArray()).toString();
    }
}
