package dev.tidelock.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.model.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Random connectors are run by the reference semantics until they hold items, and then rewired at random. Unless the
 * change is refused, each reader must get of each item what the old connector or the new would have given it, in order.
 */
class RandomRewiringTest {
    private static final int SEEDS = Integer.getInteger("seeds", 500);
    private static final int ITEMS = 10;

    @Test
    void heldItemsEndAsInTheOldConnectorOrTheNew() {
        int carried = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            carried += change(seed) ? 1 : 0;
        }

        assertThat(carried).as("changes that kept items").isGreaterThan(SEEDS / 4);
    }

    /** Whether it kept any items. */
    private static boolean change(int seed) {
        Random random = new Random(seed);
        Pipelines before = Pipelines.random(random);
        Pipelines after = before.edited(random);
        Definition old = Bequest.define(before.text());
        Definition next = Bequest.define(after.text());
        List<Value> items = IntStream.range(0, ITEMS)
                .mapToObj(id -> Value.json("[" + id + "]"))
                .toList();
        Reenactment run = new Reenactment(old, random);
        int early = run.feed(items.subList(0, random.nextInt(5)), before.readers());
        int put = early + run.feed(items.subList(early, early + 1 + random.nextInt(5)), Set.of());
        Bequest change = new Bequest(old, run::contents, next);
        if (!change.inheritance.losses().isEmpty()) {
            return false;
        }

        Reenactment rest = new Reenactment(next, random);
        change.contents.forEach(rest::fill);
        rest.feed(items.subList(put, ITEMS), after.readers());
        Map<String, List<String>> asOld = alone(old, before, items);
        Map<String, List<String>> asNew = alone(next, after, items);
        String context = "seed " + seed + ":\n" + before.text() + "\n" + after.text() + "\n" + change.contents;
        for (String reader : after.readers()) {
            List<String> got = new ArrayList<>(run.taken.getOrDefault(reader, List.of()));
            got.addAll(rest.taken.getOrDefault(reader, List.of()));
            assertThat(got.stream().map(RandomRewiringTest::id).toList())
                    .as(context)
                    .isSorted();
            for (int id = 0; id < ITEMS; id++) {
                List<String> oldWay = only(id, asOld.getOrDefault(reader, List.of()));
                List<String> newWay = only(id, asNew.getOrDefault(reader, List.of()));
                assertThat(only(id, got)).as(reader + " in " + context).isIn(id < put ? oldWay : newWay, newWay);
            }
        }
        return change.contents.values().stream().flatMap(List::stream).anyMatch(item -> item.startsWith("["));
    }

    private static Map<String, List<String>> alone(Definition definition, Pipelines pipelines, List<Value> items) {
        Reenactment run = new Reenactment(definition, new Random(0));
        assertThat(run.feed(items, pipelines.readers())).isEqualTo(ITEMS);
        return run.taken;
    }

    private static List<String> only(int id, List<String> items) {
        return items.stream().filter(item -> id(item) == id).toList();
    }

    private static int id(String item) {
        return item.charAt(1) - '0';
    }
}
