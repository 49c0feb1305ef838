package dev.tidelock.automaton.match;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LevelTreeTest {
    private record Thing(long key, long number, double level) {}

    @Test
    void itFindsWhatAScanFindsAndItsSnapshotsNeverChange() {
        var random = new SplittableRandom(1);
        var tree = new LevelTree<Thing>();
        List<Thing> things = new ArrayList<>();
        LevelTree<Thing> snapshot = tree.snapshot();
        List<Thing> thingsThen = List.of();
        for (int number = 0; number < 24_000; number++) {
            // It grows to three levels and empties again, twice.
            if (!things.isEmpty() && random.nextInt(4) < (number % 12_000 < 5000 ? 1 : 3)) {
                Thing gone = things.remove(random.nextInt(things.size()));
                tree.remove(gone.key, gone.number);
            } else {
                things.add(new Thing(random.nextInt(4), number, random.nextExponential()));
                tree.add(things.getLast().key, number, things.getLast().level, things.getLast());
            }
            if (number % 100 == 0) {
                snapshot = tree.snapshot();
                thingsThen = List.copyOf(things);
            }
            var wanted = new Thing(random.nextInt(5), number - random.nextInt(6000), random.nextInt(8));
            assertFirst(tree, things, wanted);
            assertFirst(snapshot, thingsThen, wanted);
        }
    }

    private static void assertFirst(LevelTree<Thing> tree, List<Thing> things, Thing wanted) {
        assertThat(Optional.ofNullable(tree.first(wanted.key, wanted.number, wanted.level)))
                .isEqualTo(things.stream()
                        .filter(thing ->
                                thing.key == wanted.key && thing.number > wanted.number && thing.level >= wanted.level)
                        .findFirst());
    }
}
