package dev.tidelock.compiler.draw;

import com.google.common.base.Ascii;
import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.Wiring;
import dev.tidelock.compiler.place.AtomPlaces;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Connector.Channel;
import dev.tidelock.model.Connector.Port;
import dev.tidelock.model.Expectations;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Primitive;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What a picture shows. A sync is an arrow, any other channel a box, and a hidden node on a plain path is left out. */
final class Diagram {
    static final String CUT_COLOUR = "#c62828";
    private static final List<String> REGION_COLOURS =
            List.of("#cfe3f7", "#d5efd0", "#fbe3c2", "#e5d7f4", "#faf3b8", "#c9eeea", "#f7d6e6", "#e2ddd3");
    private static final int MAX_LABEL_CHARACTERS = 32;

    enum Kind {
        PORT,
        NODE,
        HIDDEN_NODE,
        CHANNEL,
        BUFFER
    }

    /** A buffer belongs to no region, and has the place of its writer. */
    record Shape(Kind kind, String label, String detail, Plan.Place place) {
        String colour() {
            return kind == Kind.BUFFER
                    ? "#ffffff"
                    : REGION_COLOURS.get(Math.floorMod(place.region(), REGION_COLOURS.size()));
        }
    }

    record Arrow(int from, int to, boolean cut) {}

    final List<Shape> shapes = new ArrayList<>();
    final List<Arrow> arrows = new ArrayList<>();

    private final List<Shape> allShapes = new ArrayList<>();
    private final List<Arrow> allArrows = new ArrayList<>();

    Diagram(Connector connector, List<Plan.Place> places) {
        addNodes(connector, places);
        AtomPlaces atomPlaces = new AtomPlaces(
                connector, places.stream().mapToInt(Plan.Place::shard).toArray());
        for (Channel channel : connector.channels()) {
            if (channel.primitive() instanceof Primitive.Sync) {
                connect(channel.inputs().getFirst(), channel.outputs().getFirst());
                continue;
            }
            Plan.Place first = places.get(Wiring.ends(channel).getFirst());
            boolean buffer = Wiring.isBuffer(channel);
            String label = label(channel.primitive());
            int box = allShapes.size();
            allShapes.add(new Shape(
                    buffer ? Kind.BUFFER : Kind.CHANNEL,
                    Ascii.truncate(label, MAX_LABEL_CHARACTERS, "..."),
                    label + " at " + channel.origin(),
                    buffer ? first : new Plan.Place(first.region(), atomPlaces.shardOf(channel))));
            channel.inputs().forEach(node -> connect(node, box));
            channel.outputs().forEach(node -> connect(box, node));
        }
        leaveOutPlainHiddenNodes();
    }

    static String describe(Plan.Place place) {
        return "region " + place.region() + ", shard " + place.shard();
    }

    private void addNodes(Connector connector, List<Plan.Place> places) {
        Map<Integer, String> marks = new HashMap<>();
        for (Port port : connector.ports()) {
            marks.merge(port.node(), port.operation() == Operation.PUT ? "?" : "!", String::concat);
        }
        for (int node = 0; node < places.size(); node++) {
            String name = connector.nodes().get(node);
            Kind kind = marks.containsKey(node) ? Kind.PORT : Wiring.isMain(name) ? Kind.NODE : Kind.HIDDEN_NODE;
            String label = kind == Kind.HIDDEN_NODE ? "" : name + marks.getOrDefault(node, "");
            allShapes.add(new Shape(kind, label, name + ": " + describe(places.get(node)), places.get(node)));
        }
    }

    private void connect(int from, int to) {
        Shape writer = allShapes.get(from);
        boolean cut = writer.kind() != Kind.BUFFER
                && writer.place().shard() != allShapes.get(to).place().shard();
        allArrows.add(new Arrow(from, to, cut));
    }

    private void leaveOutPlainHiddenNodes() {
        int[] incoming = new int[allShapes.size()];
        int[] outgoing = new int[allShapes.size()];
        Arrow[] onward = new Arrow[allShapes.size()];
        for (Arrow arrow : allArrows) {
            incoming[arrow.to()]++;
            outgoing[arrow.from()]++;
            onward[arrow.from()] = arrow;
        }
        int[] numbers = new int[allShapes.size()];
        for (int shape = 0; shape < numbers.length; shape++) {
            boolean plain =
                    allShapes.get(shape).kind() == Kind.HIDDEN_NODE && incoming[shape] == 1 && outgoing[shape] == 1;
            numbers[shape] = plain ? -1 : shapes.size();
            if (!plain) {
                shapes.add(allShapes.get(shape));
            }
        }
        for (Arrow arrow : allArrows) {
            if (numbers[arrow.from()] >= 0) {
                Arrow last = arrow;
                boolean cut = arrow.cut();
                while (numbers[last.to()] < 0) {
                    last = onward[last.to()];
                    cut |= last.cut();
                }
                arrows.add(new Arrow(numbers[arrow.from()], numbers[last.to()], cut));
            }
        }
    }

    private static String label(Primitive primitive) {
        return switch (primitive) {
            case Primitive.Filter filter ->
                Expectations.testIn(filter.expression())
                        .map(test -> "expect " + test)
                        .orElse("if " + filter.expression());
            case Primitive.Transformer transformer -> "= " + transformer.expression();
            case Primitive.Fifo fifo ->
                "fifo<" + fifo.capacity() + ">" + (fifo.initial().isEmpty() ? "" : " full");
            case Primitive.Keyed keyed -> keyed.source();
            case Primitive.Router _ -> "xrouter";
            case Primitive.Rules rules -> rules.picksFromPool() ? "fits" : "#RBA";
            default -> Ascii.toLowerCase(primitive.getClass().getSimpleName());
        };
    }
}
