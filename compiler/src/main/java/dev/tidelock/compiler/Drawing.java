package dev.tidelock.compiler;

import dev.tidelock.model.Connector;
import java.util.List;

/** Pictures of a connector with its regions and cuts. {@code places} is {@link Plan#nodes}. */
@SuppressWarnings("DoNotCallSuggester")
public final class Drawing {
    private Drawing() {}

    public static String dot(String name, Connector connector, List<Plan.Place> places) {
        throw new UnsupportedOperationException("drawing is not written yet");
    }

    public static String svg(String name, Connector connector, List<Plan.Place> places) {
        throw new UnsupportedOperationException("drawing is not written yet");
    }
}
