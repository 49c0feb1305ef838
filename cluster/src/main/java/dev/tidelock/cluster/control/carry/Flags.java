package dev.tidelock.cluster.control.carry;

import static java.util.Objects.requireNonNull;

import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Overrides;
import dev.tidelock.compiler.compare.Succession;
import dev.tidelock.compiler.compare.Succession.Holder;
import dev.tidelock.compiler.compare.Succession.Match;
import dev.tidelock.model.NearNames;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Checks the names in an operator's {@code --keep} and {@code --drop}. Each means one buffer or cell, as `inspect` lists them. */
final class Flags {
    private final Overrides overrides;
    private final Succession succession;

    /** By buffer and cell. */
    private final Map<String, Match> matches = new LinkedHashMap<>();

    Flags(Overrides overrides, Succession succession) {
        this.overrides = overrides;
        this.succession = succession;
        for (Match match : succession.matches()) {
            match.before().slots().forEach(slot -> matches.put(slot.name(), match));
        }
    }

    void requireClear() {
        List<String> kept = overrides.kept();
        Stream.concat(kept.stream(), dropped().stream()).forEach(this::requireKnown);
        for (String name : kept) {
            if (overrides.drop().contains(name)) {
                throw badRequest("--keep and --drop both name "
                        + Difference.called(holder(name).kind(), name));
            }
        }
        for (String entry : overrides.keep()) {
            int sign = entry.indexOf('=');
            if (sign >= 0
                    && !entry.substring(sign + 1).equals(overrides.namedHeirs().get(entry.substring(0, sign)))) {
                throw badRequest("--keep names two heirs for " + entry.substring(0, sign));
            }
        }
    }

    private void requireKnown(String name) {
        if (!matches.containsKey(name)) {
            throw badRequest("the running connector has no buffer or cell '" + name + "'"
                    + matches.values().stream()
                            .map(Match::before)
                            .filter(row -> row.name().equals(name))
                            .findFirst()
                            .map(row -> ". That row of fifos has the " + Difference.called(row) + "; name each")
                            .orElseGet(() -> NearNames.suggest(name, matches.keySet().stream())));
        }
    }

    /**
     * See {@link Inheritance#contestedNames}.
     *
     * @param kept the matches whose contents go to their heirs
     */
    Set<String> contested(List<Match> kept) {
        Set<String> contested = new LinkedHashSet<>();
        Stream.of(overrides.kept(), dropped(), overrides.namedHeirs().values())
                .flatMap(Collection::stream)
                .filter(succession::namesRow)
                .forEach(contested::add);
        dropped().stream().filter(name -> holder(name).slots().size() > 1).forEach(contested::add);
        overrides.namedHeirs().forEach((name, heir) -> {
            Holder before = holder(name);
            boolean amongSeveral = kept.stream()
                    .filter(match -> match.before().equals(before))
                    .anyMatch(match -> requireNonNull(match.heir()).slots().size() > 1);
            // That release ignores a NEW which the old holder has as its name too.
            Holder successor = requireNonNull(matches.get(name)).heir();
            boolean ignored = before.names().contains(heir) && successor != null && !successor.hasSlot(heir);
            if (amongSeveral || before.slots().size() > 1 || ignored) {
                contested.add(name);
            }
        });
        return contested;
    }

    /** Every release purges just the buffer that is named. */
    private List<String> dropped() {
        return overrides.purge() == null ? overrides.drop() : List.of();
    }

    private Holder holder(String name) {
        return requireNonNull(matches.get(name)).before();
    }

    private static ClusterException badRequest(String message) {
        return new ClusterException(ClusterException.Kind.BAD_REQUEST, message);
    }
}
