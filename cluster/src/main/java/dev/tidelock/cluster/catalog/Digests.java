package dev.tidelock.cluster.catalog;

import com.google.common.hash.Hashing;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Json;
import dev.tidelock.model.PlacementRule;
import java.util.List;

/** Tells whether two deploys are the same. Layouts store the result, so it must not change between releases. */
public final class Digests {
    private Digests() {}

    public static String ofMeaning(Connector connector) {
        return digest(withoutOrigins(connector));
    }

    /** See {@link Layout#digest}. */
    public static String ofDeploy(String meaning, List<PlacementRule> placement) {
        return digest(List.of(meaning, placement));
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
