package dev.tidelock.replication.jraft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.common.io.ByteArrayDataInput;
import com.google.common.io.ByteArrayDataOutput;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The servers that hold a group's copies, sorted.
 *
 * @param outgoing during a change, the members from before it, whose majority also counts; otherwise empty
 */
record Members(List<String> current, List<String> outgoing) {
    Members {
        current = current.stream().distinct().sorted().toList();
        outgoing = outgoing.stream().distinct().sorted().toList();
    }

    static Members of(Collection<String> serverIds) {
        return new Members(List.copyOf(serverIds), List.of());
    }

    static Members ofPeers(List<PeerId> current, @Nullable List<PeerId> outgoing) {
        return new Members(serverIds(current), outgoing == null ? List.of() : serverIds(outgoing));
    }

    List<String> all() {
        return Stream.concat(current.stream(), outgoing.stream())
                .distinct()
                .sorted()
                .toList();
    }

    Configuration configuration() {
        return new Configuration(peers(current));
    }

    /** The library names a peer by host and port. Our host is the server's id, so addresses can change. */
    static PeerId peer(String serverId) {
        return new PeerId(URLEncoder.encode(serverId, UTF_8), 1);
    }

    static List<PeerId> peers(List<String> serverIds) {
        return serverIds.stream().map(Members::peer).toList();
    }

    static String serverId(Endpoint endpoint) {
        return URLDecoder.decode(endpoint.getIp(), UTF_8);
    }

    private static List<String> serverIds(List<PeerId> peers) {
        return peers.stream().map(peer -> serverId(peer.getEndpoint())).toList();
    }

    void writeTo(ByteArrayDataOutput output) {
        for (List<String> ids : List.of(current, outgoing)) {
            output.writeShort(ids.size());
            ids.forEach(output::writeUTF);
        }
    }

    static Members readFrom(ByteArrayDataInput input) {
        return new Members(readIds(input), readIds(input));
    }

    private static List<String> readIds(ByteArrayDataInput input) {
        int count = input.readUnsignedShort();
        return Stream.generate(input::readUTF).limit(count).toList();
    }
}
