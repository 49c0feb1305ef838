package dev.tidelock.cluster.control.carry;

import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Intent;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.PlacementRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A random change with random {@code --keep} and {@code --drop}, of a connector whose buffers hold items with labels of their own. */
final class FlaggedChange {
    /** What may come between two fifos. A subscriber that comes or goes makes them one row for the rules, and a transformer two. */
    private static final List<String> JOINTS = List.of(
            "sync(%1$s, %2$s)",
            "sync(%1$s, %2$s) sync(%1$s, tap%3$d)",
            "sync(%1$s, %2$s) fifo<2>(%1$s, tap%3$d)",
            "transformer<\"value + 1\">(%1$s, %2$s)",
            "transformer<\"value + 2\">(%1$s, %2$s)");

    final Definition before;
    final Definition after;
    final Intent.Flagged flags;

    /** By old buffer and cell, oldest first. */
    final Map<String, List<String>> held = new TreeMap<>();

    private final Random random;
    private final String story;

    FlaggedChange(long seed) {
        random = new Random(Long.hashCode(seed * 0x9E3779B97F4A7C15L));
        Definition next;
        if (random.nextInt(3) == 0) {
            Sketch sketch = Sketch.aroundQueue(random);
            Sketch edited = sketch.edited();
            before = Bequest.define(sketch.connector());
            next = Bequest.define(edited.connector());
            story = sketch + " to " + edited;
        } else {
            List<Integer> joints = new ArrayList<>(
                    random.ints(random.nextInt(2, 5), 0, JOINTS.size()).boxed().toList());
            boolean twin = random.nextInt(4) == 0;
            String old = row(joints, twin);
            random.ints(random.nextInt(3), 0, joints.size())
                    .boxed()
                    .toList()
                    .forEach(joint -> joints.set(joint, random.nextInt(JOINTS.size())));
            String edited = row(joints, twin);
            before = placed(old);
            next = placed(edited);
            story = old + " to " + edited;
        }
        Map<String, Buffer> buffers = before.buffers();
        for (String name : names(before)) {
            int most = buffers.containsKey(name) ? Math.min(3, buffers.get(name).capacity()) : 1;
            held.put(
                    name,
                    IntStream.range(0, random.nextInt(most + 1))
                            .mapToObj(item -> name + " " + item)
                            .toList());
        }
        flags = flags(names(next));
        after = new Definition(next.connector(), next.placement(), next.plan(), flags);
    }

    Bequest carryOut() {
        return new Bequest(before, name -> held.getOrDefault(name, List.of()), after);
    }

    @Override
    public String toString() {
        return story + " with " + held + " and " + flags + ", for " + names(after);
    }

    /** The twin is a fifo beside the row, which a plan that cuts the row gives the row's own name. */
    private String row(List<Integer> joints, boolean twin) {
        var ports = new StringBuilder("in, out");
        var channels = new StringBuilder();
        int last = joints.size() - 1;
        for (int index = 0; index <= last; index++) {
            String joint = JOINTS.get(joints.get(index))
                    .formatted(index == 0 ? "in" : "b" + index, index == last ? "out" : "a" + index, index);
            ports.append(joint.contains("tap") ? ", tap" + index : "");
            channels.append(joint)
                    .append(
                            index == last
                                    ? ""
                                    : " fifo<%d>(a%d, b%d) ".formatted(random.nextInt(2, 6), index, index + 1));
        }
        return "main(%s) { %s %s }".formatted(ports, channels, twin ? "fifo<3>(a0, b%d)".formatted(last) : "");
    }

    private Definition placed(String text) {
        return random.nextBoolean()
                ? Bequest.define(text)
                : Bequest.define(text, new PlacementRule("*", null, null, true));
    }

    private Intent.Flagged flags(List<String> heirs) {
        List<String> keep = new ArrayList<>();
        List<String> drop = new ArrayList<>();
        for (String name : held.keySet()) {
            switch (random.nextInt(7)) {
                case 0 -> drop.add(name);
                case 1, 2 -> keep.add(name);
                case 3 -> keep.add(heirs.isEmpty() ? name : name + "=" + heirs.get(random.nextInt(heirs.size())));
                default -> {}
            }
        }
        return new Intent.Flagged(keep, drop);
    }

    /** Of the buffers and cells, as {@code inspect} lists them. */
    private static List<String> names(Definition definition) {
        return Bequest.holders(definition).stream()
                .filter(name -> name.contains(":$") || definition.buffers().containsKey(name))
                .toList();
    }
}
