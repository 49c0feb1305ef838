package dev.tidelock.treo;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The values of parameters and variables, innermost first. The components of the file lie behind them all. */
final class Scope {
    private final Unit unit;
    private final @Nullable Scope parent;
    private final Map<String, Datum> values;

    Scope(Unit unit) {
        this(unit, null, Map.of());
    }

    private Scope(Unit unit, @Nullable Scope parent, Map<String, Datum> values) {
        this.unit = unit;
        this.parent = parent;
        this.values = values;
    }

    Unit unit() {
        return unit;
    }

    Scope with(String name, Datum value) {
        return new Scope(unit, this, Map.of(name, value));
    }

    /** An inner scope, which its maker fills with {@link #put}. */
    Scope child() {
        return new Scope(unit, this, new HashMap<>());
    }

    /** Returns the value that the name had in this very scope, if any. */
    @Nullable
    Datum put(String name, Datum value) {
        return values.put(name, value);
    }

    @Nullable
    Datum find(String name) {
        for (Scope scope = this; scope != null; scope = scope.parent) {
            Datum value = scope.values.get(name);
            if (value != null) {
                return value;
            }
        }
        return null;
    }

    /** What was bound inside {@code outer}, on the way to this scope. */
    Map<String, Datum> boundSince(@Nullable Scope outer) {
        Map<String, Datum> bound = new HashMap<>();
        for (Scope scope = this; scope != null && !scope.equals(outer); scope = scope.parent) {
            scope.values.forEach(bound::putIfAbsent);
        }
        return bound;
    }

    Set<String> visibleNames() {
        Set<String> names = unit.visibleNames();
        names.addAll(boundSince(null).keySet());
        return names;
    }
}
