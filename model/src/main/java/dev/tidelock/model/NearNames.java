package dev.tidelock.model;

import com.google.common.base.Ascii;
import java.util.Collection;
import java.util.Comparator;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.apache.commons.text.similarity.DamerauLevenshteinDistance;

/** Finds what a mistyped name was meant to be. */
public final class NearNames {
    private NearNames() {}

    public static String suggest(String name, Collection<String> candidates) {
        return suggest(name, candidates.stream());
    }

    /** The end of a message, such as "; did you mean 'sync'?". Empty if no candidate is close. */
    public static String suggest(String name, Stream<String> candidates) {
        DamerauLevenshteinDistance distance = new DamerauLevenshteinDistance(Math.clamp(name.length() / 3, 1, 3));
        ToIntFunction<String> edits = other -> distance.apply(Ascii.toLowerCase(name), Ascii.toLowerCase(other));
        return candidates
                .filter(other -> !other.equals(name) && edits.applyAsInt(other) >= 0)
                .sorted()
                .min(Comparator.comparingInt(edits))
                .map(near -> "; did you mean '" + near + "'?")
                .orElse("");
    }
}
