package dev.tidelock.cluster.control.carry;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Intent;
import dev.tidelock.cluster.catalog.Layout;
import dev.tidelock.compiler.compare.Succession;
import dev.tidelock.model.Buffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Checks {@code -Dchanges} random changes: what the new parts are sent must be what the difference and the flags said. */
class ShownHeirsTest {
    private static final int CHANGES = Integer.getInteger("changes", 2000);
    private static final Pattern LINE =
            Pattern.compile("([=~]) (?:buffer|cell) (\\S+) holds (\\d+) items?, (?:of )?which (.*)");
    private static final Pattern FATE = Pattern.compile("(?:(\\d+) )?(?:stays?|moves? to (\\S+)), .*");

    @Test
    void everyAcceptedChangeDoesWhatItShowed() {
        int dropping = 0;
        int naming = 0;
        for (int seed = 0; seed < CHANGES; seed++) {
            var change = new FlaggedChange(seed);
            Bequest done = change.carryOut();
            if (done.inheritance.losses().isEmpty()) {
                try {
                    check(change, done);
                } catch (AssertionError e) {
                    throw new AssertionError("seed " + seed + ": " + change, e);
                }
                Intent.Flagged flags = change.flags;
                dropping += done.inheritance.lineage().dropped() > 0 ? 1 : 0;
                naming += flags.keep().stream()
                                .anyMatch(flag -> flag.contains("=")
                                        && !change.held
                                                .getOrDefault(flag.split("=", -1)[0], List.of())
                                                .isEmpty())
                        ? 1
                        : 0;
            }
        }
        assertThat(dropping).isGreaterThan(CHANGES / 20);
        assertThat(naming).isGreaterThan(CHANGES / 50);
    }

    private static void check(FlaggedChange change, Bequest done) {
        Intent.Flagged flags = change.flags;
        Set<String> tokens = tokens(change);
        Map<String, String> places = done.places();
        Table<String, String, Integer> sent = TreeBasedTable.create();
        Map<String, Integer> missing = new TreeMap<>();
        change.held.forEach((name, items) -> {
            for (String item : items) {
                String place = places.get(item);
                if (place != null) {
                    sent.row(name).merge(place, 1, Integer::sum);
                } else if (!tokens.contains(name) || flags.drop().contains(name)) {
                    missing.merge(name, 1, Integer::sum);
                }
            }
        });

        assertThat(missing.keySet()).as("what is gone").isSubsetOf(flags.drop());
        assertThat(sent.rowKeySet()).as("what is kept").noneMatch(flags.drop()::contains);
        for (String flag : flags.keep()) {
            String[] names = flag.split("=", -1);
            if (names.length > 1 && !tokens.contains(names[0])) {
                assertThat(sent.row(names[0]).keySet()).as(flag).isSubsetOf(names[1]);
            }
        }
        Table<String, String, Integer> shown = TreeBasedTable.create();
        Map<String, Integer> shownDropped = new TreeMap<>();
        Difference.ofItems(done.inheritance).forEach(line -> read(line, shown, shownDropped));
        tokens.stream()
                .filter(name -> !shown.containsRow(name))
                .forEach(name -> sent.row(name).clear());
        assertThat(shown).isEqualTo(sent);
        assertThat(shownDropped).isEqualTo(missing);
        Map<String, Buffer> buffers = change.after.buffers();
        done.contents.forEach((place, items) -> {
            if (buffers.containsKey(place) && !Layout.BufferPlace.isForDeadLetters(place)) {
                assertThat(items).hasSizeLessThanOrEqualTo(buffers.get(place).capacity());
            }
            change.held
                    .values()
                    .forEach(own -> assertThat(
                                    items.stream().filter(own::contains).toList())
                            .isSorted());
        });
    }

    private static void read(String line, Table<String, String, Integer> kept, Map<String, Integer> dropped) {
        Matcher whole = LINE.matcher(line);
        if (!whole.matches()) {
            assertThat(line).startsWith("~");
        } else if (whole.group(1).equals("~")) {
            dropped.put(whole.group(2), Integer.valueOf(whole.group(3)));
        } else {
            for (String fate : whole.group(4).split("; and ", -1)) {
                Matcher share = FATE.matcher(fate);
                assertThat(share.matches()).as(line).isTrue();
                kept.put(
                        whole.group(2),
                        Objects.requireNonNullElse(share.group(2), whole.group(2)),
                        Integer.valueOf(Objects.requireNonNullElse(share.group(1), whole.group(3))));
            }
        }
    }

    /** The buffers and cells that no put can reach. They hold the connector's own tokens, which may start afresh. */
    private static Set<String> tokens(FlaggedChange change) {
        Definition old = change.before;
        return new Succession(old.connector(), old.plan(), old.connector(), old.plan())
                .matches().stream()
                        .filter(match -> !match.mayHoldItems(Set.of()))
                        .flatMap(match -> match.before().slots().stream())
                        .map(Succession.Slot::name)
                        .collect(Collectors.toSet());
    }
}
