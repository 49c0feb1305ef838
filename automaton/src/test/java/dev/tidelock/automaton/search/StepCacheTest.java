package dev.tidelock.automaton.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Primitive;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StepCacheTest {
    private static final List<String> CONSTANTS = List.of("0", "2", "2.0", "2.5", "7", "'a'", "'b'");
    private static final List<String> CONTENTS = List.of(
            "-1",
            "-0.0",
            "0",
            "1",
            "2",
            "2.0",
            "2.25",
            "2.5",
            "3",
            "7",
            "8",
            "9007199254740993",
            "true",
            "false",
            "null",
            "[]",
            "\"a\"",
            "\"b\"",
            "\"c\"");

    @Test
    void anAutomatonWithAPastAgreesWithANewOne() {
        for (int seed = 0; seed < 150; seed++) {
            Rig seasoned = sorter(seed);
            SplittableRandom random = new SplittableRandom(~seed);
            for (int i = 0; i < 100; i++) {
                String item = Stream.of("x", "y")
                        .filter(_ -> random.nextInt(10) > 0)
                        .map(field -> '"' + field + "\":" + pick(CONTENTS, random))
                        .collect(Collectors.joining(",", "{", "}"));
                assertThat(pass(seasoned, item)).as("seed %d, %s", seed, item).isEqualTo(pass(sorter(seed), item));
            }
        }
    }

    @Test
    void aKnownStepWaitsForItsSinks() {
        Rig rig =
                new Rig().add(new Primitive.Filter("value.x > 1"), "in", "out").ports("in", "out");
        assertThat(rig.request("out").put("in", "{\"x\":2}").fire()).isEqualTo("in out={x:2}");

        assertThat(rig.put("in", "{\"x\":3}").fire()).isEqualTo("idle");
        assertThat(rig.request("out").fire()).isEqualTo("in out={x:3}");
    }

    @Test
    void aNewNumberOfAKnownIntervalNeedsNoSearch() {
        Rig rig = new Rig();
        for (int i = 0; i < 2000; i++) {
            rig.add(new Primitive.Filter("value.x > " + i % 4), "n" + i, "n" + (i + 1));
        }
        rig.ports("n0", "n2000").request("n2000 n2000").put("n0", "{\"x\":5}").put("n0", "{\"x\":6.5}");
        assertThat(rig.advance()).isTrue();

        AtomicLong questions = new AtomicLong();
        assertThat(rig.automaton().next(rig.step, _ -> questions.incrementAndGet() < 0))
                .isTrue();
        assertThat(questions).as("one comes for each 1,024 wires coloured").hasValue(0);
    }

    private static String pass(Rig rig, String item) {
        Stream.of("a", "b", "c").filter(sink -> !rig.ready(rig.end(sink))).forEach(rig::request);
        return rig.put("in", item).fire() + " " + rig.step.refusal();
    }

    private static Rig sorter(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        return new Rig()
                .add(filter(random), "in", "a")
                .add(filter(random), "in", "inner")
                .add(filter(random), "inner", "b")
                .add(filter(random), "inner", "c")
                .ports("in", "a b c");
    }

    private static Primitive filter(SplittableRandom random) {
        return new Primitive.Filter(
                switch (random.nextInt(6)) {
                    case 0 -> comparison(random) + " && " + comparison(random);
                    case 1 -> "!(" + comparison(random) + " || " + comparison(random) + ")";
                    default -> comparison(random);
                });
    }

    private static String comparison(SplittableRandom random) {
        String field = random.nextInt(4) == 0 ? "value.y" : "value.x";
        return random.nextInt(12) == 0
                ? field
                : field + pick(List.of(" == ", " != ", " < ", " <= ", " > ", " >= "), random) + pick(CONSTANTS, random);
    }

    private static String pick(List<String> options, SplittableRandom random) {
        return options.get(random.nextInt(options.size()));
    }
}
