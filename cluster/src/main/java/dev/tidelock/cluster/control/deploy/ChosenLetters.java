package dev.tidelock.cluster.control.deploy;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.tidelock.cluster.api.Dead;
import dev.tidelock.cluster.catalog.Intent;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.cluster.shard.query.Letters;
import dev.tidelock.model.DeadLetter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Finds the dead letters that an operator has named. */
final class ChosenLetters {
    private final Set<String> sought;
    private final Set<String> named;
    private final boolean retry;

    ChosenLetters(List<String> ids, List<String> foundBefore, boolean retry) {
        this.sought = new LinkedHashSet<>(ids);
        foundBefore.forEach(sought::remove);
        this.named = Set.copyOf(ids);
        this.retry = retry;
    }

    /** Those of the first run that has any which were not found before. Empty at the end. */
    List<Intent.Letter> next(Layout running, Letters letters) {
        long deployment = running.id();
        List<Intent.Letter> found = new ArrayList<>();
        while (found.isEmpty() && !sought.isEmpty() && letters.hasMore()) {
            String buffer = letters.buffer();
            for (Letters.Sealed letter : letters.next()) {
                if (!sought.remove(letter.id())) {
                    continue;
                }
                DeadLetter.Cause cause = letter.open().cause();
                if (!retry) {
                    found.add(new Intent.Letter(deployment, buffer, letter.number(), null));
                } else if (cause != null) {
                    requireNonNull(running.lineage())
                            .wayBack(cause.buffer(), cause.deployment(), cause.number(), deployment)
                            .ifPresent(way -> found.add(
                                    new Intent.Letter(deployment, buffer, letter.number(), way.end(), way.past())));
                }
            }
        }
        return found;
    }

    List<String> found() {
        return List.copyOf(Sets.difference(named, sought));
    }

    /** A letter that was found and not moved has stayed only if no reader has taken it since. */
    Dead.Outcome outcome(long done, Letters letters) {
        long unmoved = named.size() - sought.size() - done;
        long stayed = 0;
        while (stayed < unmoved && letters.hasMore()) {
            stayed += letters.next().stream()
                    .filter(letter -> named.contains(letter.id()))
                    .count();
        }
        return new Dead.Outcome(done, stayed, List.copyOf(sought));
    }
}
