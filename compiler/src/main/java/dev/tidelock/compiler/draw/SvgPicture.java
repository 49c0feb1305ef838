package dev.tidelock.compiler.draw;

import com.google.common.xml.XmlEscapers;
import com.google.errorprone.annotations.FormatMethod;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Draws a diagram from left to right. */
final class SvgPicture {
    private static final int MARGIN = 24;
    private static final int TOP = 96;
    private static final int ROW_HEIGHT = 44;
    private static final int COLUMN_GAP = 44;
    private static final int SHAPE_HEIGHT = 22;
    private static final int DOT_SIZE = 10;
    private static final int CHARACTER_WIDTH = 7;
    private static final int MIN_WIDTH = 720;

    private final Diagram diagram;
    private final Layers layers;
    private final int[] columnCentres;
    private final int[] columnWidths;
    private final int width;
    private final StringBuilder svg = new StringBuilder();

    SvgPicture(Diagram diagram) {
        this.diagram = diagram;
        layers = new Layers(diagram);
        columnCentres = new int[layers.columns.size()];
        columnWidths = new int[columnCentres.length];
        int left = MARGIN;
        for (int column = 0; column < columnCentres.length; column++) {
            int widest = layers.columns.get(column).stream()
                    .mapToInt(this::width)
                    .max()
                    .orElse(0);
            columnWidths[column] = widest;
            columnCentres[column] = left + widest / 2;
            left += widest + COLUMN_GAP;
        }
        width = Math.max(MIN_WIDTH, left);
    }

    String render(String name) {
        int bottom = IntStream.range(0, layers.rowOf.length).map(this::y).max().orElse(TOP);
        write("""
        <svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %1$d %2$d" width="%1$d" height="%2$d" \
        font-family="monospace" font-size="11">
        <defs><marker id="head" viewBox="0 0 8 8" refX="8" refY="4" markerWidth="7" markerHeight="7" \
        markerUnits="userSpaceOnUse" orient="auto"><path d="M0 0L8 4L0 8z" fill="#444"/></marker></defs>
        <rect width="100%%" height="100%%" fill="#fff"/>
        <text x="24" y="28" font-size="16" font-weight="bold">%3$s</text>
        <text x="24" y="46" fill="#555">a colour for each region; white boxes are buffers; ? put, ! take; \
        <tspan fill="%4$s">dashed wires are cut</tspan></text>
        """, width, bottom + 2 * ROW_HEIGHT, escaped(name), Diagram.CUT_COLOUR);
        IntStream.range(0, diagram.arrows.size()).forEach(this::drawArrow);
        boolean severalShards = diagram.shapes.stream()
                        .map(shape -> shape.place().shard())
                        .distinct()
                        .count()
                > 1;
        for (int shape = 0; shape < diagram.shapes.size(); shape++) {
            drawShape(shape, severalShards);
        }
        return svg.append("</svg>\n").toString();
    }

    private void drawArrow(int index) {
        List<Integer> route = layers.routes.get(index);
        write("<path d=\"M%d %d", x(route.getFirst()) + width(route.getFirst()) / 2, y(route.getFirst()));
        for (int leg = 1; leg < route.size(); leg++) {
            int from = route.get(leg - 1);
            int to = route.get(leg);
            int fromX = x(from) + columnWidths[layers.columnOf[from]] / 2;
            int toX = x(to) - columnWidths[layers.columnOf[to]] / 2;
            boolean closesCycle = toX < fromX;
            int reach = closesCycle ? COLUMN_GAP : (toX - fromX) / 2;
            int below = Math.max(y(from), y(to)) + 2 * ROW_HEIGHT;
            write(
                    "H%dC%d %d %d %d %d %d",
                    fromX,
                    fromX + reach,
                    closesCycle ? below : y(from),
                    toX - reach,
                    closesCycle ? below : y(to),
                    toX,
                    y(to));
        }
        write(
                "H%d\" fill=\"none\" marker-end=\"url(#head)\" %s/>\n",
                x(route.getLast()) - width(route.getLast()) / 2,
                diagram.arrows.get(index).cut()
                        ? "class=\"cut\" stroke=\"" + Diagram.CUT_COLOUR
                                + "\" stroke-width=\"2\" stroke-dasharray=\"6 4\""
                        : "stroke=\"#666\"");
    }

    private void drawShape(int index, boolean withShard) {
        Diagram.Shape shape = diagram.shapes.get(index);
        boolean node = shape.kind() == Diagram.Kind.PORT || shape.kind() == Diagram.Kind.NODE;
        int height = shape.kind() == Diagram.Kind.HIDDEN_NODE ? DOT_SIZE : SHAPE_HEIGHT;
        write("<g transform=\"translate(%d %d)\"><title>%s</title>", x(index), y(index), escaped(shape.detail()));
        write(
                "<rect x=\"%d\" y=\"%d\" width=\"%d\" height=\"%d\" rx=\"%d\" fill=\"%s\" stroke=\"#333\" stroke-width=\"%d\"/>",
                -width(index) / 2,
                -height / 2,
                width(index),
                height,
                node || shape.label().isEmpty() ? height / 2 : 0,
                shape.colour(),
                shape.kind() == Diagram.Kind.PORT ? 2 : 1);
        write("<text y=\"4\" text-anchor=\"middle\">%s</text>", escaped(shape.label()));
        if (withShard && node) {
            write(
                    "<text y=\"22\" text-anchor=\"middle\" font-size=\"9\" fill=\"#555\">shard %d</text>",
                    shape.place().shard());
        }
        svg.append("</g>\n");
    }

    private int width(int shape) {
        String label = shape < diagram.shapes.size() ? diagram.shapes.get(shape).label() : "";
        return label.isEmpty() ? DOT_SIZE : CHARACTER_WIDTH * label.length() + SHAPE_HEIGHT;
    }

    private int x(int shape) {
        return columnCentres[layers.columnOf[shape]];
    }

    private int y(int shape) {
        return TOP + (int) Math.round(layers.rowOf[shape] * ROW_HEIGHT);
    }

    @FormatMethod
    private void write(String format, Object... values) {
        svg.append(String.format(Locale.ROOT, format, values));
    }

    private static String escaped(String text) {
        return XmlEscapers.xmlContentEscaper().escape(text);
    }
}
