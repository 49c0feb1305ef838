package dev.tidelock.cluster.control.carry;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.catalog.Intent;
import dev.tidelock.compiler.compare.Succession;
import dev.tidelock.compiler.compare.Succession.Holder;
import dev.tidelock.compiler.compare.Succession.Match;
import dev.tidelock.compiler.compare.Succession.Slot;
import dev.tidelock.model.NearNames;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** An operator's {@code --keep} and {@code --drop}. Each name means one buffer or cell, as `inspect` lists them. */
final class Flags {
    /** See {@link Intent.Flagged#kept}. */
    final List<String> kept;

    /** See {@link Intent.Flagged#namedHeirs}. */
    final Map<String, String> namedHeirs;

    private final List<String> dropped;
    private final Succession succession;

    /** By old buffer and cell. */
    private final Map<String, Match> matches = new LinkedHashMap<>();

    /** Throws if a name is unknown, or the flags contradict each other. Only a deploy has any. */
    Flags(Intent intent, Succession succession) {
        Intent.Flagged flags = intent instanceof Intent.Flagged given ? given : Intent.Flagged.NONE;
        this.succession = succession;
        kept = flags.kept();
        namedHeirs = flags.namedHeirs();
        dropped = flags.drop();
        for (Match match : succession.matches()) {
            match.before().slots().forEach(slot -> matches.put(slot.name(), match));
        }
        Stream.concat(kept.stream(), dropped.stream()).forEach(this::requireKnown);
        for (String name : kept) {
            if (dropped.contains(name)) {
                throw badRequest("--keep and --drop both name "
                        + Difference.called(match(name).before().kind(), name));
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

    /** See {@link Inheritance#contestedNames}. They do not depend on what is held, which may change until the connector is paused. */
    Set<String> contested() {
        Set<String> contested = new LinkedHashSet<>();
        Stream.of(kept, dropped, namedHeirs.values())
                .flatMap(Collection::stream)
                .filter(succession::namesRow)
                .forEach(contested::add);
        dropped.stream().filter(name -> slots(name).size() > 1).forEach(contested::add);
        kept.stream().filter(name -> !kept.containsAll(slots(name))).forEach(contested::add);
        namedHeirs.forEach((name, heir) -> {
            // That release ignores a NEW which the old holder has as its name too.
            Holder successor = match(name).heir();
            boolean ignored =
                    match(name).before().names().contains(heir) && successor != null && !successor.hasSlot(heir);
            if (slots(name).size() > 1 || succession.isPartOfNewRow(heir) || ignored) {
                contested.add(name);
            }
        });
        return contested;
    }

    /** Of the row that has that buffer. */
    private List<String> slots(String name) {
        return Lists.transform(match(name).before().slots(), Slot::name);
    }

    private Match match(String name) {
        return requireNonNull(matches.get(name));
    }

    private static ClusterException badRequest(String message) {
        return new ClusterException(ClusterException.Kind.BAD_REQUEST, message);
    }
}
