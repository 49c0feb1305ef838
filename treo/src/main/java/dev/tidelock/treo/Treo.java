package dev.tidelock.treo;

import dev.tidelock.model.Connector;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Compiles Treo source to a flat connector. Every fault in the input is a {@link TreoException}. */
@SuppressWarnings("DoNotCallSuggester")
public final class Treo {
    private Treo() {}

    /** Compiles the component named like {@code file}, binding its parameters to {@code params}. */
    public static Connector compile(Path file, List<Path> includes, Map<String, String> params) {
        throw new UnsupportedOperationException("the front end is not written yet");
    }

    /** Compiles the component {@code main} of {@code text}, which may import only from the library. */
    public static Connector compileText(String main, String text, Map<String, String> params) {
        throw new UnsupportedOperationException("the front end is not written yet");
    }
}
