package dev.tidelock.model;

import com.google.common.base.Splitter;
import java.util.List;

/** A pattern for names, in which {@code *} stands for any text and all else is literal. */
public final class Wildcard {
    private final List<String> pieces;

    public Wildcard(String pattern) {
        pieces = Splitter.on('*').splitToList(pattern);
    }

    /** Takes each piece at its first fit, and so cannot backtrack as a regular expression can. */
    public boolean matches(String name) {
        if (pieces.size() == 1) {
            return name.equals(pieces.getFirst());
        }
        if (!name.startsWith(pieces.getFirst())) {
            return false;
        }
        int from = pieces.getFirst().length();
        for (String piece : pieces.subList(1, pieces.size() - 1)) {
            int found = name.indexOf(piece, from);
            if (found < 0) {
                return false;
            }
            from = found + piece.length();
        }
        return name.length() - from >= pieces.getLast().length() && name.endsWith(pieces.getLast());
    }
}
