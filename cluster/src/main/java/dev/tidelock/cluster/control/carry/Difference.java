package dev.tidelock.cluster.control.carry;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.Table;
import dev.tidelock.cluster.api.Port;
import dev.tidelock.cluster.catalog.Definition;
import dev.tidelock.cluster.catalog.Heirs;
import dev.tidelock.cluster.catalog.Heirs.Heir;
import dev.tidelock.cluster.catalog.Heirs.Holding;
import dev.tidelock.compiler.compare.Succession.Holder;
import dev.tidelock.compiler.compare.Succession.Slot;
import dev.tidelock.engine.Stock;
import dev.tidelock.model.Connector;
import dev.tidelock.model.End;
import dev.tidelock.model.Expectations;
import dev.tidelock.model.Json;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.model.Primitive;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Says, for people, how one connector differs from another: a line for each thing that goes (-) or comes (+), for
 * items that are kept (=), for tokens that start afresh (~), and for items over which the change would be refused (!).
 */
public final class Difference {
    private static final int LINES_OF_A_KIND = 20;
    private static final String KEPT = "= ";

    private Difference() {}

    public static List<String> between(Definition before, Definition after) {
        List<String> lines = new ArrayList<>();
        compare(lines, before.connector(), after.connector(), Difference::ports);
        compare(lines, before.connector(), after.connector(), Difference::channels);
        compare(
                lines,
                before.placement(),
                after.placement(),
                rules -> rules.stream().map(Difference::rule));
        compare(lines, before.plan(), after.plan(), plan -> plan.settings().chosen().stream());
        return lines.isEmpty() ? List.of("the order of its ports, channels or placement rules differs") : lines;
    }

    public static List<String> ofItems(Inheritance inheritance) {
        List<String> lines = new ArrayList<>(ofHeirs(inheritance.heirs()));
        list(lines, "~ ", inheritance.restarts());
        list(lines, "! ", inheritance.losses());
        return lines;
    }

    /** Those lines of a difference, with the items where the change itself put them. They may have moved since it was shown. */
    public static List<String> asDecided(List<String> shown, Heirs decided) {
        Map<Boolean, List<String>> rest = shown.stream()
                .filter(line -> !line.startsWith(KEPT))
                .collect(Collectors.partitioningBy(line -> line.startsWith("~ ")));
        return Stream.of(rest.getOrDefault(false, List.of()), ofHeirs(decided), rest.getOrDefault(true, List.of()))
                .flatMap(List::stream)
                .toList();
    }

    private static List<String> ofHeirs(Heirs record) {
        Map<String, String> purposes = new HashMap<>();
        Table<String, String, Long> counts = HashBasedTable.create();
        for (Heir heir : record.heirs()) {
            if (heir.purpose() != null) {
                purposes.put(heir.name(), heir.purpose());
                heir.shares().stream()
                        .filter(share -> share.count() > 0)
                        .forEach(share -> counts.row(share.from()).merge(heir.name(), share.count(), Long::sum));
            }
        }
        List<String> lines = new ArrayList<>();
        list(
                lines,
                KEPT,
                record.held().stream()
                        .filter(held -> counts.containsRow(held.name()))
                        .map(held -> fate(held, counts.row(held.name()), purposes))
                        .toList());
        return lines;
    }

    /** @param counts how many of its items each heir gets, oldest first */
    private static String fate(Holding held, Map<String, Long> counts, Map<String, String> purposes) {
        boolean parted = counts.size() > 1;
        List<String> fates = new ArrayList<>();
        counts.forEach((heir, count) -> {
            String ending = count == 1 ? "s" : "";
            String verb = heir.equals(held.name()) ? "stay" + ending : "move" + ending + " to " + heir;
            fates.add((parted ? count + " " : "") + verb + ", " + purposes.get(heir));
        });
        return holds(held.kind(), held.name(), held.items())
                + (parted ? ", of which " : ", which ")
                + String.join("; and ", fates);
    }

    public static String holds(Stock stock) {
        return holds(stock.kind(), stock.name(), stock.items());
    }

    private static String holds(End.Kind kind, String name, long count) {
        return called(kind, name) + " holds " + items(count);
    }

    static String called(End.Kind kind, String name) {
        return (kind == End.Kind.CELL ? "cell " : "buffer ") + name;
    }

    /** By the names that `inspect` gives. */
    static String called(Holder holder) {
        return holder.slots().size() == 1
                ? called(holder.kind(), holder.slots().getFirst().name())
                : holder.slots().reversed().stream()
                        .map(Slot::name)
                        .collect(Collectors.joining(" and ", "buffers ", ""));
    }

    public static String items(long count) {
        return count + (count == 1 ? " item" : " items");
    }

    private static <T> void compare(List<String> lines, T before, T after, Function<T, Stream<String>> describe) {
        Multiset<String> old = LinkedHashMultiset.create(describe.apply(before).toList());
        Multiset<String> next = LinkedHashMultiset.create(describe.apply(after).toList());
        list(lines, "- ", Multisets.difference(old, next));
        list(lines, "+ ", Multisets.difference(next, old));
    }

    private static void list(List<String> lines, String sign, Collection<String> things) {
        things.stream().limit(LINES_OF_A_KIND).forEach(thing -> lines.add(sign + thing));
        if (things.size() > LINES_OF_A_KIND) {
            lines.add(sign + "and " + (things.size() - LINES_OF_A_KIND) + " more");
        }
    }

    private static Stream<String> ports(Connector connector) {
        return connector.ports().stream()
                .map(port -> Port.of(port.name(), port.operation()).operation() + " port " + port.name());
    }

    private static Stream<String> channels(Connector connector) {
        return connector.channels().stream()
                .map(channel -> primitive(channel.primitive())
                        + Stream.concat(channel.inputs().stream(), channel.outputs().stream())
                                .map(connector.nodes()::get)
                                .collect(Collectors.joining(", ", "(", ")")));
    }

    private static String primitive(Primitive primitive) {
        if (primitive instanceof Primitive.Keyed keyed) {
            return keyed.source();
        }
        Optional<String> test = primitive instanceof Primitive.Filter filter
                ? Expectations.testIn(filter.expression())
                : Optional.empty();
        if (test.isPresent()) {
            return "expect<\"" + test.get() + "\">";
        }
        if (primitive instanceof Primitive.Rules rules && rules.picksFromPool()) {
            return "ask and got of a pool";
        }
        String name = primitive.getClass().getSimpleName().toLowerCase(Locale.ROOT);
        return name
                + switch (primitive) {
                    case Primitive.Fifo fifo ->
                        "<" + fifo.capacity() + (fifo.initial().isEmpty() ? "" : ", holding " + fifo.initial()) + ">";
                    case Primitive.Filter filter -> "<\"" + filter.expression() + "\">";
                    case Primitive.Transformer transformer -> "<\"" + transformer.expression() + "\">";
                    case Primitive.Rules rules ->
                        "#" + Integer.toHexString(Json.write(rules).hashCode());
                    default -> "";
                };
    }

    private static String rule(PlacementRule rule) {
        return "placement of " + rule.nodes()
                + (rule.site() == null ? "" : ", site: " + rule.site())
                + (rule.durability() == null ? "" : ", durability: " + rule.durability())
                + (rule.spread() ? ", spread: true" : "");
    }
}
