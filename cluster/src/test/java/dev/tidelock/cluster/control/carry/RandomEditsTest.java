package dev.tidelock.cluster.control.carry;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.model.Buffer;
import dev.tidelock.model.PlacementRule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Random connectors, edited and placed at random. What must happen is known from how they were made. */
class RandomEditsTest {
    private static final int SEEDS = 400;

    /** Each has its state behind hidden nodes, so that an end's name says which instance has it and where. */
    private static final List<String> BODIES = List.of(
            "sync(in, x) fifo<9>(x, y) sync(y, out)",
            "filter<\"value == '\" + who + \"'\">(in, x) fifo<9>(x, y) transformer<\"value\">(y, out)",
            "sync(in, x) for i = 1..3 fifo<3>(h[i], h[i+1]) sync(x, h[1]) sync(h[4], out)",
            "sync(in, x) fifo<9>(x, y) transformer<\"1\">(y, z) fifo<9>(z, w) transformer<\"1\">(w, v) fifo<9>(v, u) sync(u, out)",
            "sync(in, x) variable(x, y) sync(y, out)",
            "sync(in, x) shiftlossyfifo1(x, y) fifo<9>(y, z) sync(z, out)",
            "xrouter(in, r[1..3]) for i = 1..3 { fifo<9>(r[i], s[i]) sync(s[i], out) }",
            "sync(in, x) fifo<9>(x, y) xrouter(y, back, z) fifo<9>(back, x) sync(z, out)",
            "lossy(in, x) fifo<9>(x, y) sync(y, z) syncdrain(y, t) fifofull<0>(s, t) fifo1(t, q) filter<\"true\">(q, s) sync(z, out)");

    private static final Pattern OWN_INSTANCE = Pattern.compile("(?:nest\\d+#\\d+/)*kind\\d+#\\d+/");

    /** {@code depth} components are wrapped around it. */
    private record Tenant(String name, int kind, int depth) {}

    /** With a hub, all hang off a hidden node behind a shared buffer. */
    private record Topic(List<Tenant> tenants, boolean hub) {
        String text() {
            StringBuilder text = new StringBuilder();
            for (int kind = 0; kind < BODIES.size(); kind++) {
                text.append("kind%d<who:string>(in, out) { %s }%n".formatted(kind, BODIES.get(kind)));
                for (int depth = 1; depth <= 2; depth++) {
                    text.append("%s<who:string>(in, out) { %s<who>(in, out) }%n"
                            .formatted(component(kind, depth), component(kind, depth - 1)));
                }
            }
            text.append(tenants.stream().map(Tenant::name).collect(Collectors.joining(", ", "main(in, ", ") {")));
            text.append(hub ? " fifo<9>(in, shared) filter<\"true\">(shared, hub)" : "");
            tenants.forEach(tenant -> text.append(" %s<\"%s\">(%s, %s)"
                    .formatted(
                            component(tenant.kind(), tenant.depth()),
                            tenant.name(),
                            hub ? "hub" : "in",
                            tenant.name())));
            return text + " }";
        }

        /** The buffer's or cell's name with its tenant in the place of its instance. */
        String role(String end) {
            Matcher instance = OWN_INSTANCE.matcher(end);
            if (!instance.find()) {
                return end;
            }
            String[] outermost = instance.group().split("[#/]", -1);
            Tenant tenant = tenants.stream()
                    .filter(each -> component(each.kind(), each.depth()).equals(outermost[0]))
                    .toList()
                    .get(Integer.parseInt(outermost[1]) - 1);
            return instance.replaceAll(tenant.name() + ":");
        }

        private static String component(int kind, int depth) {
            return depth == 0 ? "kind" + kind : "nest" + depth + kind;
        }
    }

    @Test
    void itemsStayWithTheirTenantsWhileOthersComeGoAndMove() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            List<Tenant> tenants = tenants(random, "old", 2 + random.nextInt(5));
            List<Tenant> next = new ArrayList<>(tenants.subList(0, 1 + random.nextInt(tenants.size())));
            List<String> gone = tenants.stream()
                    .skip(next.size())
                    .map(tenant -> tenant.name() + ":")
                    .toList();
            next.replaceAll(tenant -> new Tenant(tenant.name(), tenant.kind(), random.nextInt(3)));
            List<Tenant> added = tenants(random, "new", random.nextInt(3));
            next.addAll(added);
            Collections.shuffle(tenants, random);
            Collections.shuffle(next, random);
            boolean hub = random.nextBoolean();
            Topic before = new Topic(tenants, hub);
            Topic after = new Topic(next, hub);
            boolean goneHold = random.nextInt(4) == 0;
            // The shared buffer may gain readers or lose them, but not both.
            boolean hubHolds = gone.isEmpty() || added.isEmpty();
            Definition old = Bequest.define(before.text());
            List<String> holding = Bequest.holders(old).stream()
                    .filter(end -> !end.endsWith("dead-letter") && (hubHolds || !end.equals("in->shared")))
                    .filter(end -> goneHold || gone.stream().noneMatch(before.role(end)::startsWith))
                    .toList();

            Bequest change = new Bequest(
                    old,
                    end -> holding.contains(end) ? List.of(before.role(end)) : List.of(),
                    Bequest.define(after.text()));

            String context = "seed " + seed;
            assertThat(change.inheritance.losses().isEmpty())
                    .as(context + ": " + change.inheritance.losses())
                    .isEqualTo(!goneHold || gone.isEmpty());
            change.contents.forEach(
                    (end, items) -> assertThat(items).as(context).allMatch(after.role(end)::equals, after.role(end)));
            if (change.inheritance.losses().isEmpty()) {
                assertThat(change.places()).as(context).hasSameSizeAs(holding);
            }
        }
    }

    @Test
    void aChangeOfPlacementAloneKeepsEveryItemInOrder() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            int hops = 2 + random.nextInt(7);
            String text =
                    "main(in, a, b) { sync(in, p[0]) sync(in, q[0]) transformer<\"value.x\">(p[%d], a) lossy(q[%<d], b)"
                                    .formatted(hops)
                            + IntStream.range(0, hops)
                                    .mapToObj(hop -> " fifo<%d>(p[%d], p[%d]) fifo<%d>(q[%2$d], q[%3$d])"
                                            .formatted(1 + random.nextInt(3), hop, hop + 1, 1 + random.nextInt(3)))
                                    .collect(Collectors.joining())
                            + " }";
            Definition before = Bequest.define(text, pins(random, hops));
            Definition after = Bequest.define(text, pins(random, hops));
            Map<String, List<String>> items = new HashMap<>();
            buffers(before)
                    .forEach((name, buffer) -> items.put(
                            name,
                            IntStream.range(0, random.nextInt(1 + Math.min(buffer.capacity(), 30)))
                                    .mapToObj(index -> name + "#" + index)
                                    .toList()));

            Bequest change = new Bequest(before, name -> requireNonNull(items.get(name)), after);

            assertThat(change.places())
                    .as("seed " + seed)
                    .hasSize(items.values().stream().mapToInt(List::size).sum());
            for (String line : List.of("p[", "q[")) {
                assertThat(inOrder(change.contents, line)).as("seed " + seed).isEqualTo(inOrder(items, line));
            }
            buffers(after)
                    .forEach((name, buffer) -> assertThat(change.contents.getOrDefault(name, List.of()))
                            .hasSizeLessThanOrEqualTo(buffer.capacity()));
        }
    }

    private static List<Tenant> tenants(Random random, String prefix, int count) {
        // Few kinds at a time, so that tenants often differ in nothing but their ports.
        int first = random.nextInt(BODIES.size());
        return IntStream.range(0, count)
                .mapToObj(index ->
                        new Tenant(prefix + index, (first + random.nextInt(2)) % BODIES.size(), random.nextInt(3)))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private static PlacementRule[] pins(Random random, int hops) {
        return IntStream.rangeClosed(0, 2 * hops + 1)
                .filter(_ -> random.nextInt(3) == 0)
                .mapToObj(node -> new PlacementRule(
                        (node % 2 == 0 ? "p[" : "q[") + node / 2 + "]",
                        Character.toString('a' + random.nextInt(3)),
                        null,
                        false))
                .toArray(PlacementRule[]::new);
    }

    private static Map<String, Buffer> buffers(Definition definition) {
        Map<String, Buffer> buffers = new TreeMap<>();
        definition.plan().parts().forEach(part -> part.buffers().forEach(buffer -> buffers.put(buffer.name(), buffer)));
        return buffers;
    }

    /** As the line's reader would get them. */
    private static List<String> inOrder(Map<String, List<String>> contents, String line) {
        return new TreeMap<>(contents)
                .reversed().entrySet().stream()
                        .filter(entry -> entry.getKey().startsWith(line)
                                && !entry.getKey().endsWith("dead-letter"))
                        .flatMap(entry -> entry.getValue().stream())
                        .toList();
    }
}
