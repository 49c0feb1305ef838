package dev.tidelock.compiler.draw;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.Plans;
import dev.tidelock.model.Connector;
import java.io.StringReader;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.w3c.dom.Document;
import org.xml.sax.InputSource;

class DrawingTest {
    private static final Connector CONNECTOR =
            Plans.compile("t(a, b) { filter<\"value < 1 && '\\\\' != '</svg>'\">(a, x) sync(x, b) fifo1(x, a) }");
    private static final Plan PLAN = Plans.plan(CONNECTOR, Plans.at("x", "a"), Plans.at("b", "b"));

    private static Document parse(String svg) throws Exception {
        return DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(new InputSource(new StringReader(svg)));
    }

    @Test
    void svgIsWellFormedAndShowsTheCut() throws Exception {
        String svg = Drawing.svg("<t>", CONNECTOR, PLAN.nodes());

        assertThat(parse(svg).getDocumentElement().getTextContent()).contains("<t>", "'</svg>'", "fifo<1>", "shard 1");
        assertThat(svg).containsOnlyOnce("class=\"cut\"");
    }

    @Test
    void dotBoxesEachFragmentAndQuotesText() {
        assertThat(Drawing.dot("t\"", CONNECTOR, PLAN.nodes()))
                .startsWith("digraph \"t\\\"\" {")
                .contains("cluster_0_0", "cluster_0_1", "'\\\\\\\\'")
                .containsOnlyOnce("label=cut");
    }

    @Test
    void drawsALongRing() throws Exception {
        Connector ring = Plans.compile("t() { fifo1(x[i], x[(i+1) % 20000]) | i : <0..19999> }");

        Document picture = parse(Drawing.svg("ring", ring, Plans.plan(ring).nodes()));

        assertThat(picture.getElementsByTagName("g").getLength()).isEqualTo(40_000);
    }
}
