package dev.tidelock.engine.link;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Parser;
import dev.tidelock.engine.Turn;
import dev.tidelock.engine.proto.Messages;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** A shard's links to its neighbours: one for each, shared by all regions and buffers. */
public final class Links {
    public static final int NOT_PASSED = -1;

    /** Hears what happens on the links, during {@link #deliver}. */
    public interface Listener {
        /** A session has begun, and nothing that was said before it can be relied on. */
        void linkUp(int peer);

        void linkDown(int peer);

        /** A peer with which there was no session has fallen {@linkplain #isSilent silent}. */
        default void linkStaysDown(int peer) {}

        void receive(int peer, Messages.Message message);
    }

    public final SentCargoes cargoes = new SentCargoes();

    private final int shard;
    private final long term;
    private final Listener listener;
    private final IntPredicate suspected;
    private final Map<Integer, Link> links = new LinkedHashMap<>();
    private final Deque<ByteString> inbox = new ArrayDeque<>();
    private long epochs;

    public Links(int shard, long term, Listener listener, IntPredicate suspected) {
        this.suspected = suspected;
        this.shard = shard;
        this.term = term;
        this.listener = listener;
    }

    /** Keeps links to exactly these shards. */
    public void keep(Set<Integer> peers, long nowNanos) {
        links.keySet().retainAll(peers);
        peers.forEach(peer -> links.computeIfAbsent(peer, absent -> new Link(this, peer, nowNanos)));
    }

    /** What is sent until the next {@link #flush} may go as a {@link Greeting}. */
    public void beginGreetings() {
        links.values().forEach(Link::beginGreeting);
    }

    /** Sends a message with the next frame, or drops it if the link is down. */
    public void send(int peer, Messages.Message message, Urgency urgency) {
        sendAlong(List.of(peer), message, urgency);
    }

    /**
     * Sends a message to the first shard of the way. Those before the last would only pass it on, so their listeners may
     * or may not hear it.
     */
    public void sendAlong(List<Integer> way, Messages.Message message, Urgency urgency) {
        Link link = links.get(way.getFirst());
        if (link != null) {
            link.send(message, way, urgency);
        }
    }

    /** See {@link dev.tidelock.engine.Engine#pass}. */
    public int pass(byte[] frame, int offset, long nowNanos) {
        Label label = Label.in(frame, offset);
        if (label == null) {
            return NOT_PASSED;
        }
        int nextHop = label.nextHop();
        Link from = links.get(label.shard());
        Link onward = links.get(nextHop);
        return from != null && onward != null && from.pass(label, onward, nowNanos) ? nextHop : NOT_PASSED;
    }

    /** Whether more items may be offered to the peer. If not, the sender is run when they may. */
    public boolean hasRoomForOffer(int peer, Runnable sender) {
        Link link = links.get(peer);
        return link == null || link.offers.hasRoomFor(sender);
    }

    public boolean isUp(int peer) {
        Link link = links.get(peer);
        return link != null && link.isUp();
    }

    /** Whether the peer has left heartbeats unanswered, and the host suspects it. */
    public boolean isSilent(int peer) {
        Link link = links.get(peer);
        return link != null && link.isSilent();
    }

    public void receive(ByteString frame) {
        inbox.add(frame);
    }

    /** Hands the frames received since the last turn to the listener, and then judges silences. */
    public void deliver(long nowNanos) {
        for (ByteString bytes = inbox.poll(); bytes != null; bytes = inbox.poll()) {
            Messages.Frame frame = read(bytes);
            Link link = links.get(frame.getShard());
            if (link != null) {
                link.receive(frame, nowNanos);
            }
        }
        links.values().forEach(link -> link.checkSilence(nowNanos));
    }

    public void flush(long nowNanos, Consumer<Turn.Frame> sender) {
        links.values().forEach(link -> link.flush(nowNanos, sender));
        cargoes.endTurn();
    }

    /** When a frame is next due, or {@code latestNanos} if that is sooner. */
    public long dueNanos(long latestNanos) {
        long dueNanos = latestNanos;
        for (Link link : links.values()) {
            dueNanos = link.dueNanos() - dueNanos < 0 ? link.dueNanos() : dueNanos;
        }
        return dueNanos;
    }

    int shard() {
        return shard;
    }

    boolean suspects(int peer) {
        return suspected.test(peer);
    }

    Listener listener() {
        return listener;
    }

    Messages.Epoch newEpoch() {
        return Messages.Epoch.newBuilder().setTerm(term).setNumber(++epochs).build();
    }

    /** The hops with which both ways begin. */
    public static List<Integer> commonWay(List<Integer> one, List<Integer> other) {
        int hops = 0;
        while (hops < Math.min(one.size(), other.size()) && one.get(hops).equals(other.get(hops))) {
            hops++;
        }
        return hops == one.size() ? one : one.subList(0, hops);
    }

    /** Decodes a frame, be it a parcel or not. */
    public static Messages.Frame read(ByteString bytes) {
        Messages.Frame frame = parse(Messages.Frame.parser(), bytes);
        return frame.getLabel().isEmpty() ? frame : Label.open(frame);
    }

    /** The result refers to {@code bytes} rather than copying from them. */
    public static <T> T parse(Parser<T> parser, ByteString bytes) {
        try {
            CodedInputStream in = bytes.newCodedInput();
            in.enableAliasing(true);
            return parser.parseFrom(in);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
