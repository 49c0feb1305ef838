package dev.tidelock.engine.buffer;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.MutableGraph;
import dev.tidelock.engine.end.OwnEnd;
import dev.tidelock.engine.end.Region;
import dev.tidelock.model.End;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Finds the buffers round which an item could travel for ever without leaving the shard. */
final class Rings {
    private Rings() {}

    /** Marks the reading end of each whole buffer that lies on a ring of regions, or between two rings. */
    static void mark(List<OwnEnd> ends) {
        MutableGraph<Region> flow =
                GraphBuilder.directed().allowsSelfLoops(true).build();
        List<BufferEnd> writingEnds = new ArrayList<>();
        for (OwnEnd end : ends) {
            if (end instanceof BufferEnd writing
                    && writing.twin != null
                    && writing.kind() == End.Kind.PUSH
                    && writing.region.emptiesBuffers) {
                flow.addNode(writing.region);
                writingEnds.add(writing);
            }
        }
        // Only a region that both empties and fills buffers is a node, so a wide fan adds no edges.
        for (BufferEnd writing : writingEnds) {
            if (writing.twin != null && flow.nodes().contains(writing.twin.region)) {
                flow.putEdge(writing.region, writing.twin.region);
            }
        }
        Deque<Region> suspects = new ArrayDeque<>(flow.nodes());
        for (Region region = suspects.poll(); region != null; region = suspects.poll()) {
            if (flow.nodes().contains(region) && (flow.inDegree(region) == 0 || flow.outDegree(region) == 0)) {
                suspects.addAll(flow.adjacentNodes(region));
                flow.removeNode(region);
            }
        }
        for (BufferEnd writing : writingEnds) {
            if (writing.twin != null) {
                writing.twin.onRing = flow.hasEdgeConnecting(writing.region, writing.twin.region);
            }
        }
    }
}
