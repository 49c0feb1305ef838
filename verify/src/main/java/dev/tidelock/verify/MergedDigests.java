package dev.tidelock.verify;

import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import dev.tidelock.verify.meaning.Wiring;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** The digests of all processes for one connector, laid out for the audits. */
final class MergedDigests {
    /** The puts of one writer and kind, and what should become of them. */
    record Source(long stream, Digest.Puts writer, Digest.Kind kind, Route route) {}

    final String name;
    final Wiring wiring;
    final UpstreamSources upstreamSources;
    final List<Digest> digests;
    final boolean drained;
    /** By {@link ItemId#stream}. */
    final Map<Long, Source> sources = new LinkedHashMap<>();

    private final List<List<Digest.Takes>> readers = new ArrayList<>();
    private final BitSet cloggedBuffers = new BitSet();
    private final Map<String, Long> buffered = new HashMap<>();

    MergedDigests(String name, Wiring wiring, Routes routes, List<Digest> digests, boolean drained) {
        this.name = name;
        this.wiring = wiring;
        this.digests = digests;
        this.drained = drained;
        upstreamSources = new UpstreamSources(wiring);
        for (int port = 0; port < wiring.portCount(); port++) {
            readers.add(new ArrayList<>());
        }
        for (Digest digest : digests) {
            digest.readers().forEach(reader -> readers.get(reader.port()).add(reader));
            digest.writers().forEach(writer -> addSources(writer, routes));
            digest.buffered().forEach((buffer, fill) -> buffered.merge(buffer, fill, Math::max));
        }
        if (drained) {
            findClogs(routes);
        } else {
            cloggedBuffers.set(0, wiring.channelCount());
        }
    }

    private void addSources(Digest.Puts writer, Routes routes) {
        for (int index = 0; index < writer.kinds().size(); index++) {
            Digest.Kind kind = writer.kinds().get(index);
            Route route =
                    routes.kind(wiring.portNode(writer.port()), kind.fields()).route();
            long stream = ItemId.stream(writer.number(), index);
            if (sources.put(stream, new Source(stream, writer, kind, route)) != null) {
                throw new IllegalArgumentException("two writers of " + name + " have the number " + writer.number());
            }
        }
    }

    /** An item that cannot leave a buffer holds up the others in it, and so in time those in the buffers before it. */
    private void findClogs(Routes routes) {
        List<Route> all = new ArrayList<>(
                sources.values().stream().map(Source::route).distinct().toList());
        for (int channel = 0; channel < wiring.channelCount(); channel++) {
            if (wiring.primitive(channel) instanceof Primitive.Fifo fifo) {
                for (Value token : fifo.initial()) {
                    all.add(routes.kind(wiring.node(wiring.inputs(channel)[0]), token)
                            .route());
                }
            }
        }
        int known = -1;
        while (known != cloggedBuffers.cardinality()) {
            known = cloggedBuffers.cardinality();
            for (Route route : all) {
                boolean unread = route.arrivals().keySet().stream()
                        .anyMatch(port -> readers.get(port).isEmpty());
                if (unread || !route.drains() || mayLinger(route)) {
                    cloggedBuffers.or(route.buffers());
                }
            }
        }
    }

    /** Whether such items may rightly still be in a buffer. */
    boolean mayLinger(Route route) {
        return cloggedBuffers.intersects(route.buffers());
    }

    /** The most items that can still be on their way to the ports, whether rightly or not. */
    long mayHold(BitSet ports, boolean lingering) {
        return lingering ? upstreamSources.capacity(ports) : stillBuffered(ports);
    }

    /** How many items the cluster said were in buffers before the ports, after the run. */
    long stillBuffered(BitSet ports) {
        return buffered.entrySet().stream()
                .filter(fill -> fill.getValue() > 0 && upstreamSources.mayFeed(fill.getKey(), ports))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    List<Digest.Takes> readers(int port) {
        return readers.get(port);
    }

    List<Digest.Takes> readers(BitSet ports) {
        return ports.stream().mapToObj(readers::get).flatMap(List::stream).toList();
    }

    long total(BitSet ports, ToLongFunction<Digest.Takes> measure) {
        return readers(ports).stream().mapToLong(measure).sum();
    }

    String place(int port) {
        return name + "/" + wiring.portName(port);
    }

    String place(BitSet ports) {
        int others = ports.cardinality() - 1;
        return place(ports.nextSetBit(0)) + (others == 0 ? "" : " and " + others + " other ports");
    }

    String writer(Source source) {
        return "client " + source.writer().client() + " at "
                + place(source.writer().port());
    }
}
