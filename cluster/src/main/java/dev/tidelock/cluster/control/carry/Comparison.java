package dev.tidelock.cluster.control.carry;

import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.compiler.compare.Succession;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The share of an {@link Inheritance} that rests on the two definitions alone, and so can be worked out while the connector runs. */
public final class Comparison {
    public final Definition after;

    /** Null if there is no definition to compare with. */
    final @Nullable Succession succession;

    final Set<Layouts.EndName> newEnds;

    /** @param before null if only the ports' stocks are to be kept, or if it is no longer known */
    public Comparison(@Nullable Definition before, Definition after) {
        this.after = after;
        succession = before == null
                ? null
                : new Succession(before.connector(), before.plan(), after.connector(), after.plan());
        newEnds = Layouts.ends(after.plan()).keySet();
    }
}
