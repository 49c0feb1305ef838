package dev.tidelock.replication.jraft;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import dev.tidelock.net.Stalls;
import dev.tidelock.net.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * One group's messages on the transport. A message is the length of the group's id (1 byte), the id, a type (1 byte)
 * and the library's protobuf. Replies have an empty id, the gate's question has no protobuf, and a pulse has only
 * a term, after one more byte if it offers to doze. That byte comes back from a follower that agrees.
 */
final class Wire {
    /** Heartbeats, votes and questions, which must not queue behind records. */
    static final int CONTROL_CHANNEL = Transport.APPLICATION_CHANNELS;

    static final int SNAPSHOT_CHANNEL = CONTROL_CHANNEL + 1;

    /** A server's groups take these in turn, so that one group's huge record does not hold up another's. */
    static final int FIRST_RECORD_CHANNEL = SNAPSHOT_CHANNEL + 1;

    static final int RECORD_CHANNELS = 64;

    private static final byte QUESTION = -1;
    private static final byte PULSE = -2;
    private static final Duration CONTROL_TIMEOUT = Duration.ofSeconds(2);
    private static final byte[] NO_GROUP = {0};

    /** A type's number is its place here, so add only at the end. */
    private static final List<Message> TYPES = List.of(
            RpcRequests.AppendEntriesRequest.getDefaultInstance(),
            RpcRequests.AppendEntriesResponse.getDefaultInstance(),
            RpcRequests.RequestVoteRequest.getDefaultInstance(),
            RpcRequests.RequestVoteResponse.getDefaultInstance(),
            RpcRequests.TimeoutNowRequest.getDefaultInstance(),
            RpcRequests.TimeoutNowResponse.getDefaultInstance(),
            RpcRequests.InstallSnapshotRequest.getDefaultInstance(),
            RpcRequests.InstallSnapshotResponse.getDefaultInstance(),
            RpcRequests.GetFileRequest.getDefaultInstance(),
            RpcRequests.GetFileResponse.getDefaultInstance(),
            RpcRequests.ErrorResponse.getDefaultInstance());

    final int recordChannel;
    private final Transport transport;
    private final byte[] prefix;
    private final Map<String, Executor> lanes = new ConcurrentHashMap<>();

    Wire(Transport transport, String groupId, int groupNumber) {
        this.transport = transport;
        this.prefix = ((char) groupId.length() + groupId).getBytes(US_ASCII);
        this.recordChannel = FIRST_RECORD_CHANNEL + Math.floorMod(groupNumber, RECORD_CHANNELS);
    }

    String self() {
        return transport.serverId();
    }

    Stalls stalls() {
        return transport.stalls();
    }

    /** Runs what comes from one peer in order, off the network threads and apart from what comes from others. */
    Executor lane(String serverId) {
        return lanes.computeIfAbsent(serverId, _ -> MoreExecutors.newSequentialExecutor(Workers.POOL));
    }

    CompletableFuture<byte[]> call(String serverId, int channel, Message request, Duration timeout) {
        return transport.request(serverId, channel, encode(prefix, request), timeout);
    }

    /** The transport's request id is the nonce that keeps an old answer from counting. */
    CompletableFuture<Answer> question(String serverId) {
        byte[] question = Arrays.copyOf(prefix, prefix.length + 1);
        question[prefix.length] = QUESTION;
        return transport
                .request(serverId, CONTROL_CHANNEL, question, CONTROL_TIMEOUT)
                .thenApply(Answer::decode);
    }

    /** Succeeds if the server follows this one in the term, with whether it now dozes. */
    CompletableFuture<Boolean> pulse(String serverId, long term, boolean doze) {
        byte[] offer = new byte[doze ? 1 : 0];
        ByteBuffer pulse = ByteBuffer.allocate(prefix.length + 1 + offer.length + Long.BYTES);
        return transport
                .request(
                        serverId,
                        CONTROL_CHANNEL,
                        pulse.put(prefix).put(PULSE).put(offer).putLong(term).array(),
                        Duration.ofNanos(stalls().patienceNanos(CONTROL_TIMEOUT.toNanos())))
                .thenApply(reply -> reply.length > 0);
    }

    static boolean offersToDoze(byte[] pulse) {
        return pulse.length > 2 + pulse[0] + Long.BYTES;
    }

    static boolean isPulse(byte[] message) {
        return message[1 + message[0]] == PULSE;
    }

    static long pulseTerm(byte[] pulse) {
        return ByteBuffer.wrap(pulse).getLong(pulse.length - Long.BYTES);
    }

    static String groupId(byte[] message) {
        return new String(message, 1, message[0], US_ASCII);
    }

    static boolean isQuestion(byte[] message) {
        return message[1 + message[0]] == QUESTION;
    }

    static byte[] encodeReply(Message reply) {
        return encode(NO_GROUP, reply);
    }

    private static byte[] encode(byte[] prefix, Message message) {
        int size = message.getSerializedSize();
        byte[] bytes = Arrays.copyOf(prefix, prefix.length + 1 + size);
        int type = 0;
        while (!TYPES.get(type).getClass().isInstance(message)) {
            type++;
        }
        bytes[prefix.length] = (byte) type;
        try {
            message.writeTo(CodedOutputStream.newInstance(bytes, prefix.length + 1, size));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes;
    }

    /** The result shares the array. */
    static Message decode(byte[] message) {
        int start = 2 + message[0];
        CodedInputStream input = UnsafeByteOperations.unsafeWrap(message, start, message.length - start)
                .newCodedInput();
        input.enableAliasing(true);
        try {
            return TYPES.get(message[start - 1]).getParserForType().parseFrom(input);
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }
}
