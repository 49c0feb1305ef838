package dev.tidelock.cluster.control.carry;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A row of stages from the port {@code in}, with branches to readers. An item is a list: its number, and then a mark for
 * each transformer that it has passed. Every stage keeps the order of items.
 *
 * @param hidden whether the nodes are an instance's, and not the main component's
 */
record Pipelines(List<String> trunk, List<Branch> branches, boolean hidden) {
    /** Deals to two buffers in turn, and collects from them in turn. */
    private static final String LANES = """
            lanes(a, b) {
              xrouter(a, dealt[1..2]) sequencer(dealt[1..2])
              for i = 1..2 { fifo<2>(dealt[i], ready[i]) sync(ready[i], b) }
              sequencer(ready[1..2])
            }
            """;

    /** It leaves the trunk before the last {@code skipped} stages. */
    record Branch(String reader, int skipped, List<String> stages) {}

    static Pipelines random(Random random) {
        List<Branch> branches = new ArrayList<>(List.of(new Branch("x", 0, stages(random))));
        if (random.nextBoolean()) {
            branches.add(new Branch("y", random.nextInt(3), stages(random)));
        }
        List<String> trunk = stages(random);
        if (random.nextInt(3) == 0) {
            trunk.add(random.nextInt(trunk.size() + 1), "lanes");
        }
        return new Pipelines(trunk, branches, random.nextBoolean());
    }

    Pipelines edited(Random random) {
        List<String> newTrunk = new ArrayList<>(trunk);
        List<Branch> next = new ArrayList<>();
        branches.forEach(branch -> next.add(new Branch(branch.reader, branch.skipped, new ArrayList<>(branch.stages))));
        for (int edits = 1 + random.nextInt(2); edits > 0; edits--) {
            int chosen = random.nextInt(next.size());
            Branch branch = next.get(chosen);
            List<String> row = random.nextBoolean() ? newTrunk : branch.stages;
            int place = random.nextInt(row.size() + 1);
            switch (random.nextInt(8)) {
                case 0, 1 -> row.add(place, stage(random));
                case 2 -> row.subList(place, Math.min(place + 1, row.size())).clear();
                case 3 -> Collections.shuffle(row, random);
                case 4 -> row.replaceAll(stage -> stage.replace("[1]", "[2]").replace("% 2", "% 3"));
                case 5 ->
                    Stream.of("y", "z", "w")
                            .filter(name -> next.stream().noneMatch(other -> other.reader.equals(name)))
                            .findFirst()
                            .ifPresent(name ->
                                    next.add(random.nextInt(2), new Branch(name, random.nextInt(3), stages(random))));
                case 6 -> next.removeIf(other -> other.reader.equals("y"));
                default ->
                    next.set(chosen, new Branch(branch.reader, branch.reader.equals("x") ? 0 : place, branch.stages));
            }
        }
        return new Pipelines(newTrunk, next, hidden);
    }

    Set<String> readers() {
        Set<String> readers = new TreeSet<>();
        branches.forEach(branch -> readers.add(branch.reader));
        return readers;
    }

    String text() {
        StringBuilder body = new StringBuilder(" sync(in, t0)" + row("t", trunk));
        for (Branch branch : branches) {
            String nodes = branch.reader + "_";
            body.append(" sync(t%d, %s0)".formatted(Math.max(0, trunk.size() - branch.skipped), nodes))
                    .append(row(nodes, branch.stages))
                    .append(" sync(%s%d, %s)".formatted(nodes, branch.stages.size(), branch.reader));
        }
        String ports = "(in, " + String.join(", ", readers()) + ")";
        return LANES
                + (hidden
                        ? "all" + ports + " {" + body + " } main" + ports + " { all" + ports + " }"
                        : "main" + ports + " {" + body + " }");
    }

    private static String row(String nodes, List<String> stages) {
        StringBuilder text = new StringBuilder();
        for (int index = 0; index < stages.size(); index++) {
            text.append(" %s(%s%d, %s%d)".formatted(stages.get(index), nodes, index, nodes, index + 1));
        }
        return text.toString();
    }

    private static List<String> stages(Random random) {
        List<String> stages = new ArrayList<>(List.of("fifo<2>"));
        for (int more = random.nextInt(3); more > 0; more--) {
            stages.add(random.nextInt(stages.size() + 1), stage(random));
        }
        return stages;
    }

    private static String stage(Random random) {
        return switch (random.nextInt(7)) {
            case 0, 1 -> "fifo<" + (1 + random.nextInt(3)) + ">";
            case 2 -> "syncfifo1";
            case 3, 4 -> "transformer<\"value + [" + (1 + random.nextInt(3)) + "]\">";
            default -> "filter<\"int(value[0]) % " + (2 + random.nextInt(3)) + " != 0\">";
        };
    }
}
