package dev.tidelock.net.tcp;

import com.google.common.io.ByteArrayDataInput;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * Finds a third server through which to reach one that cannot be dialled. A scout goes there and back by way of the
 * third, so a server that is down costs a few small messages, and no {@link Relay}. It belongs to the loop.
 */
final class RelayFinder {
    static final int CHANNEL = Frame.CHANNELS - 1;

    private static final int SENT_AT_ONCE = 3;

    private record Scout(String origin, String target, boolean returning) {
        Frame encode() {
            ByteArrayDataOutput output = ByteStreams.newDataOutput();
            output.writeUTF(origin);
            output.writeUTF(target);
            output.writeBoolean(returning);
            return new Frame(CHANNEL, ByteString.copyFrom(output.toByteArray()));
        }

        static Scout decode(byte[] bytes) {
            ByteArrayDataInput input = ByteStreams.newDataInput(bytes);
            return new Scout(input.readUTF(), input.readUTF(), input.readBoolean());
        }
    }

    private final String self;
    private final Map<String, Peer> peers;

    RelayFinder(String self, Map<String, Peer> peers) {
        this.self = self;
        this.peers = peers;
    }

    void seek(String target) {
        List<Peer> neighbours = new ArrayList<>(peers.values());
        Collections.shuffle(neighbours);
        neighbours.stream()
                .filter(neighbour -> neighbour.steadyAddress() != null)
                .limit(SENT_AT_ONCE)
                .forEach(neighbour -> neighbour.send(new Scout(self, target, false).encode()));
    }

    void hear(String from, byte[] bytes) {
        Scout scout = Scout.decode(bytes);
        if (!scout.returning()) {
            boolean arrived = scout.target().equals(self);
            send(arrived ? from : scout.target(), new Scout(scout.origin(), scout.target(), arrived));
            return;
        }
        Peer sender = peers.get(from);
        Peer target = peers.get(scout.target());
        String address = sender == null ? null : sender.steadyAddress();
        if (address == null || target == null) {
            return;
        }
        if (scout.origin().equals(self)) {
            target.dialThrough(from, address);
        } else {
            send(scout.origin(), scout);
        }
    }

    private void send(String to, Scout scout) {
        Peer peer = peers.get(to);
        if (peer != null) {
            peer.send(scout.encode());
        }
    }
}
