package dev.tidelock.compiler.draw;

import dev.tidelock.compiler.Plan;
import dev.tidelock.model.Connector;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Pictures of a connector. Each region has a colour, and a wire that is cut between shards is dashed and red. {@code
 * places} is {@link Plan#nodes}.
 */
public final class Drawing {
    private Drawing() {}

    /** For Graphviz, with a box around each fragment. */
    public static String dot(String name, Connector connector, List<Plan.Place> places) {
        Diagram diagram = new Diagram(connector, places);
        Map<Plan.Place, StringBuilder> fragments = new LinkedHashMap<>();
        StringBuilder dot = new StringBuilder("digraph " + quoted(name) + " {\n  rankdir=LR;\n")
                .append("  node [fontname=\"sans-serif\", fontsize=11, style=filled, height=0.3];\n");
        for (int index = 0; index < diagram.shapes.size(); index++) {
            Diagram.Shape shape = diagram.shapes.get(index);
            String outline = switch (shape.kind()) {
                case PORT -> "ellipse, penwidth=2";
                case NODE -> "ellipse";
                case HIDDEN_NODE -> "point, height=0.1";
                case CHANNEL, BUFFER -> "box";
            };
            (shape.kind() == Diagram.Kind.BUFFER
                            ? dot
                            : fragments.computeIfAbsent(shape.place(), _ -> new StringBuilder()))
                    .append("  v%s [label=%s, tooltip=%s, shape=%s, fillcolor=\"%s\"];\n"
                            .formatted(index, quoted(shape.label()), quoted(shape.detail()), outline, shape.colour()));
        }
        fragments.forEach((place, members) -> dot.append("  subgraph cluster_%s_%s { label=%s; color=gray;\n%s  }\n"
                .formatted(place.region(), place.shard(), quoted(Diagram.describe(place)), members)));
        for (Diagram.Arrow arrow : diagram.arrows) {
            String style = arrow.cut() ? " [style=dashed, color=\"" + Diagram.CUT_COLOUR + "\", label=cut]" : "";
            dot.append("  v%s -> v%s%s;\n".formatted(arrow.from(), arrow.to(), style));
        }
        return dot.append("}\n").toString();
    }

    /** A complete picture, which needs no other program. */
    public static String svg(String name, Connector connector, List<Plan.Place> places) {
        return new SvgPicture(new Diagram(connector, places)).render(name);
    }

    private static String quoted(String text) {
        return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"").replaceAll("\\p{Cc}", " ") + '"';
    }
}
