package dev.tidelock.cluster.control.carry;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.model.Value;
import dev.tidelock.verify.reference.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Random connectors are run by the reference semantics, and changed at random several times while they hold items. */
class RandomRewiringTest {
    private static final int SEEDS = Integer.getInteger("seeds", 500);
    private static final int CHANGES = 4;
    private static final List<Value> ITEMS =
            IntStream.range(0, 10).mapToObj(id -> Value.json("[" + id + "]")).toList();

    private static final List<String> PLACES = List.of("fifo1", "fifofull<0>", "syncfifo1", "syncfifo1full<0>");

    /** In the first, permits go round. In the second, each item becomes a credit as it leaves. */
    private static final List<String> RINGS = List.of(
            "main(in, out) { %s syncdrain(in, p%d) fifo<9>(p%<d, h) sync(h, out) sync(h, p0) }",
            "main(in, out) { %s syncdrain(in, p%d) fifo<9>(in, h) sync(h, out) sync(h, p0) }");

    /** @param until the number of the first item that was put after this connector had gone */
    private record Era(Map<String, List<String>> alone, Set<String> readers, int until) {}

    /** All readers together get of each item, in order, what one connector since its put would have given them. Only a reader that is newer than that connector may follow another. */
    @Test
    void heldItemsEndAsInOneOfTheConnectors() {
        assertThat(IntStream.range(0, SEEDS).filter(seed -> rewire(seed) > 1).count())
                .as("series in which several changes kept items")
                .isGreaterThan(SEEDS / 4);
    }

    @Test
    void aRingHasTheTokensOfItsLatestConnector() {
        assertThat(IntStream.range(0, SEEDS).map(RandomRewiringTest::reseed).sum())
                .as("changes of the number")
                .isGreaterThan(SEEDS / 4);
    }

    /** Returns how many changes kept items. */
    private static int rewire(int seed) {
        Random random = new Random(seed);
        Pipelines now = Pipelines.random(random);
        Career career = new Career(Bequest.define(now.text()), random);
        StringBuilder story = new StringBuilder(now.text());
        List<Era> eras = new ArrayList<>();
        int put = feed(career.run(), ITEMS.subList(0, random.nextInt(5)), now.readers());
        int carried = 0;
        for (int round = 0; round < CHANGES; round++) {
            Set<String> readers = new HashSet<>(now.readers());
            readers.removeIf(_ -> random.nextInt(5) > 0);
            int more = round == 0 ? 1 + random.nextInt(5) : random.nextInt(2);
            put += feed(career.run(), ITEMS.subList(put, Math.min(put + more, ITEMS.size())), readers);
            Pipelines next = now.edited(random);
            Definition before = career.running();
            if (career.change(Bequest.define(next.text()))) {
                story.append("\n").append(next.text()).append("\n").append(career);
                eras.add(new Era(alone(before, now), now.readers(), put));
                now = next;
                carried += career.held().findAny().isPresent() ? 1 : 0;
            }
        }
        feed(career.run(), ITEMS.subList(put, ITEMS.size()), now.readers());
        eras.add(new Era(alone(career.running(), now), now.readers(), ITEMS.size()));

        String context = "seed " + seed + ":\n" + story;
        Set<String> readers = now.readers();
        Map<String, List<String>> got = byReader(readers, career.taken());
        got.values()
                .forEach(items -> assertThat(
                                items.stream().map(RandomRewiringTest::id).toList())
                        .as(context)
                        .isSorted());
        for (int item = 0; item < ITEMS.size(); item++) {
            int id = item;
            List<Era> since = eras.stream().filter(era -> id < era.until()).toList();
            for (String reader : readers) {
                assertThat(fate(id, Set.of(reader), got))
                        .as(context)
                        .isIn(since.stream()
                                .map(era -> fate(id, Set.of(reader), era.alone()))
                                .toList());
            }
            assertThat(IntStream.range(0, since.size()))
                    .as("one connector for item " + id + " with " + context)
                    .anyMatch(index -> {
                        Set<String> lasting = new HashSet<>(readers);
                        since.subList(index, since.size()).forEach(era -> lasting.retainAll(era.readers()));
                        return fate(id, lasting, got)
                                .equals(fate(id, lasting, since.get(index).alone()));
                    });
        }
        return carried;
    }

    /** Returns how many changes gave it another number of tokens. */
    private static int reseed(int seed) {
        Random random = new Random(seed);
        String ring = RINGS.get(seed % RINGS.size());
        List<String> now = edited(edited(List.of(PLACES.get(seed % 4 < 2 ? 1 : 3)), random), random);
        Career career = new Career(Bequest.define(text(ring, now)), random);
        int reseeded = 0;
        for (int round = 0; round < CHANGES; round++) {
            feed(career.run(), ITEMS.subList(0, random.nextInt(4)), random.nextBoolean() ? Set.of("out") : Set.of());
            List<String> next = edited(now, random);
            if (career.change(Bequest.define(text(ring, next)))) {
                reseeded += tokens(next) == tokens(now) ? 0 : 1;
                now = next;
            }
        }
        feed(career.run(), List.of(), Set.of("out"));

        assertThat(feed(career.run(), ITEMS, Set.of()))
                .as("seed " + seed + ":\n" + career)
                .isEqualTo(tokens(now));
        return reseeded;
    }

    private static List<String> edited(List<String> places, Random random) {
        List<String> next = new ArrayList<>(places);
        int place = random.nextInt(next.size());
        switch (random.nextInt(4)) {
            case 0 -> next.remove(place);
            case 1 -> next.set(place, PLACES.get(random.nextInt(PLACES.size())));
            default -> next.add(place + random.nextInt(2), PLACES.get(random.nextInt(PLACES.size())));
        }
        return tokens(next) == 0 ? places : next;
    }

    private static long tokens(List<String> places) {
        return places.stream().filter(place -> place.contains("full")).count();
    }

    private static String text(String ring, List<String> places) {
        return ring.formatted(
                IntStream.range(0, places.size())
                        .mapToObj(index -> "%s(p%d, p%d)".formatted(places.get(index), index, index + 1))
                        .collect(Collectors.joining(" ")),
                places.size());
    }

    private static Map<String, List<String>> alone(Definition definition, Pipelines pipelines) {
        Reenactment run = new Reenactment(definition.connector(), new Random(0));
        assertThat(feed(run, ITEMS, pipelines.readers())).isEqualTo(ITEMS.size());
        return byReader(pipelines.readers(), run.taken);
    }

    /** Puts to {@code in} and takes at the readers until nothing can fire. Returns how many items went in. */
    private static int feed(Reenactment run, List<Value> items, Set<String> readers) {
        Queue<Request> puts = new ArrayDeque<>(Lists.transform(items, item -> Request.put("in", "writer", item)));
        assertThat(run.run(puts, readers, Integer.MAX_VALUE)).isTrue();
        return items.size() - puts.size();
    }

    private static Map<String, List<String>> byReader(Set<String> readers, List<Reenactment.Exit> taken) {
        return Maps.toMap(
                readers,
                reader -> taken.stream()
                        .filter(exit -> exit.place().equals(reader))
                        .map(exit -> exit.value().toString())
                        .toList());
    }

    private static Map<String, List<String>> fate(int id, Set<String> readers, Map<String, List<String>> taken) {
        return Maps.toMap(readers, reader -> only(id, taken.getOrDefault(reader, List.of())));
    }

    private static List<String> only(int id, List<String> items) {
        return items.stream().filter(item -> id(item) == id).toList();
    }

    private static int id(String item) {
        return item.charAt(1) - '0';
    }
}
