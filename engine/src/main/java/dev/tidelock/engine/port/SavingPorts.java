package dev.tidelock.engine.port;

import dev.tidelock.automaton.Absences;
import dev.tidelock.engine.end.Piece;
import dev.tidelock.model.Cut;
import dev.tidelock.model.End;
import dev.tidelock.model.Fragment;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which of a fragment's ports save their requests. The compiler lists them, but release 0.1 stored no list. Such a
 * fragment, if it is cut, saves at every port until it hears that its region is <i>plain</i>: it has no priority, and no
 * lossy that is not folded into a sink.
 */
public final class SavingPorts {
    /** Null while it depends on rules that lie elsewhere. */
    private final @Nullable Set<String> listed;

    private boolean plain;

    public SavingPorts(Fragment fragment, @Nullable Set<String> listedInPart) {
        listed = listedInPart == null && fragment.cuts().isEmpty() ? Absences.portsIn(List.of(fragment)) : listedInPart;
    }

    boolean contains(End port) {
        return listed == null ? port.lossy() || !plain : listed.contains(port.name());
    }

    public boolean isPlain() {
        return plain;
    }

    /** Returns whether it is news. */
    public boolean notePlain() {
        boolean news = !plain;
        plain = true;
        return news;
    }

    /** Whether these pieces show what this fragment could not know by itself. */
    public boolean showPlain(Collection<Piece> pieces) {
        if (listed != null || plain) {
            return false;
        }
        List<Cut> halves =
                pieces.stream().flatMap(piece -> piece.fragment.cuts().stream()).toList();
        boolean whole = 2 * halves.stream().map(Cut::wire).distinct().count() == halves.size();
        return whole && pieces.stream().noneMatch(piece -> Absences.hasRivals(piece.fragment));
    }
}
