package dev.tidelock.server.api;

import java.util.Comparator;
import java.util.stream.Stream;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** Suggests what a mistyped name was meant to be. */
public final class NearName {
    private NearName() {}

    /** Text to append to a message; empty if no candidate is near. */
    public static String hint(String name, Stream<String> candidates) {
        var distance = new LevenshteinDistance(Math.clamp(name.length() / 3, 2, 4));
        record Scored(String name, int edits) {}
        return candidates
                .map(candidate -> new Scored(candidate, distance.apply(name, candidate)))
                .filter(scored -> scored.edits() > 0)
                .min(Comparator.comparingInt(Scored::edits).thenComparing(Scored::name))
                .map(scored -> "; did you mean '" + scored.name() + "'?")
                .orElse("");
    }
}
