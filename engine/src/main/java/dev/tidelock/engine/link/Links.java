package dev.tidelock.engine.link;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Parser;
import dev.tidelock.engine.proto.Messages;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** A shard's links to its neighbours: one for each, shared by all regions and buffers. */
public final class Links {
    /** Hears what happens on the links, during {@link #deliver}. */
    public interface Listener {
        /** A session has begun, and nothing that was said before it can be relied on. */
        void linkUp(int peer);

        void linkDown(int peer);

        void receive(int peer, Messages.Message message);
    }

    /** Takes the frames that are ready to go. */
    public interface Sender {
        void send(int peer, ByteString frame);
    }

    private final int shard;
    private final long term;
    private final Listener listener;
    private final Map<Integer, Link> links = new LinkedHashMap<>();
    private final Deque<ByteString> inbox = new ArrayDeque<>();
    private long epochs;

    public Links(int shard, long term, Listener listener) {
        this.shard = shard;
        this.term = term;
        this.listener = listener;
    }

    /** Keeps links to exactly these shards. */
    public void keep(Set<Integer> peers, long nowNanos) {
        links.keySet().retainAll(peers);
        peers.forEach(peer -> links.computeIfAbsent(peer, absent -> new Link(this, peer, nowNanos)));
    }

    /**
     * Sends a message with the next frame, or drops it if the link is down.
     *
     * @param urgent whether it is worth a frame of its own; if not, it waits a little for company
     */
    public void send(int peer, Messages.Message message, boolean urgent) {
        Link link = links.get(peer);
        if (link != null) {
            link.send(message, urgent);
        }
    }

    public boolean isUp(int peer) {
        Link link = links.get(peer);
        return link != null && link.isUp();
    }

    public void receive(ByteString frame) {
        inbox.add(frame);
    }

    /** Hands the frames received since the last turn to the listener, and then judges silences. */
    public void deliver(long nowNanos) {
        for (ByteString bytes = inbox.poll(); bytes != null; bytes = inbox.poll()) {
            Messages.Frame frame = parse(Messages.Frame.parser(), bytes);
            Link link = links.get(frame.getShard());
            if (link != null) {
                link.receive(frame, nowNanos);
            }
        }
        links.values().forEach(link -> link.checkSilence(nowNanos));
    }

    public void flush(long nowNanos, Sender sender) {
        links.values().forEach(link -> link.flush(nowNanos, sender));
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

    Listener listener() {
        return listener;
    }

    Messages.Epoch newEpoch() {
        return Messages.Epoch.newBuilder().setTerm(term).setNumber(++epochs).build();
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
