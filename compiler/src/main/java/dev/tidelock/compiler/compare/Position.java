package dev.tidelock.compiler.compare;

import com.google.common.collect.Sets;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * Where a holder's items are against all that differs between two connectors.
 *
 * @param behind what one of them, or a copy of it, may have passed
 * @param ahead what one of them may yet pass
 * @param beforePartners what lies on the way of the items that they will meet
 */
public record Position(Set<EditKind> behind, Set<EditKind> ahead, Set<EditKind> beforePartners) {
    public static final Position APART = new Position(Set.of(), Set.of(), Set.of());
    static final Position WITHIN = new Position(Set.of(EditKind.OTHER), Set.of(EditKind.OTHER), Set.of());

    /** Whether items that have also passed these edits of earlier changes could end as in no one connector. */
    public boolean isPartway(Set<EditKind> earlier) {
        // Any other edit behind may be the very one that lies before the partners.
        Set<EditKind> readers = Sets.difference(behind, Set.of(EditKind.OTHER));
        return clash(behind, ahead, EditKind::allows)
                || clash(readers, beforePartners, EditKind::allows)
                || clash(earlier, Sets.union(ahead, beforePartners), EditKind::allowsLater);
    }

    /** For items that an operator lets through whatever lies ahead. */
    public Position cleared() {
        return new Position(behind, Set.of(), Set.of());
    }

    private static boolean clash(Set<EditKind> passed, Set<EditKind> coming, BiPredicate<EditKind, EditKind> allowed) {
        return !passed.stream().allMatch(edit -> coming.stream().allMatch(later -> allowed.test(edit, later)));
    }
}
