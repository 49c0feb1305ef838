package dev.tidelock.server.ports;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Recall;
import dev.tidelock.client.proto.Request;
import dev.tidelock.engine.Opening;
import dev.tidelock.engine.Session;
import dev.tidelock.server.security.Grants;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;

/**
 * What the server that took a single request asks of a leader.
 *
 * @param ticket stands for the client's connection, through every try and at every leader
 * @param arrivedNanos when it reached the cluster, by this server's {@link System#nanoTime}. It travels as an age.
 * @param withdraws whether it takes back the operation that {@code batch} recalls
 */
record Commission(PortClient client, Batch batch, long ticket, long arrivedNanos, boolean withdraws) {
    private static final int HEADER_BYTES = 2 * Long.BYTES + 1;

    static Commission of(PortClient client, Batch batch, long arrivedNanos) {
        long ticket = ThreadLocalRandom.current().nextLong(Opening.FIRST_GENERATION + 1, Long.MAX_VALUE);
        var commission = new Commission(client, batch, ticket, arrivedNanos, false);
        return client.resume() ? commission.inGeneration(ticket) : commission;
    }

    /** The server that took the request has checked its token, and servers trust each other. */
    static Commission read(ByteString bytes) {
        ByteBuffer header = bytes.substring(0, HEADER_BYTES).asReadOnlyByteBuffer();
        Request request = parse(Request.parser(), bytes.substring(HEADER_BYTES));
        PortClient client = PortClient.admit(request.getOpen(), Grants.ALL);
        return new Commission(
                client,
                new Batch(request, client),
                header.getLong(),
                System.nanoTime() - header.getLong(),
                header.get() != 0);
    }

    /** Reads no more than the header. */
    static long ticketOf(ByteString bytes) {
        return bytes.substring(0, Long.BYTES).asReadOnlyByteBuffer().getLong();
    }

    static <T> T parse(Parser<T> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("another server sent a message that cannot be read", e);
        }
    }

    ByteString toBytes() {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES)
                .putLong(ticket)
                .putLong(System.nanoTime() - arrivedNanos)
                .put((byte) (withdraws ? 1 : 0));
        return ByteString.copyFrom(header.flip()).concat(batch.request().toByteString());
    }

    Commission withTimes(long timeoutNanos, long waitedNanos) {
        return new Commission(client, batch.withTimes(timeoutNanos, waitedNanos), ticket, arrivedNanos, withdraws);
    }

    Commission inGeneration(long generation) {
        return with(
                batch.request().getOpen().toBuilder().setGeneration(generation).build());
    }

    /** It is known to have come after this generation began. */
    Commission after(long generation) {
        return client.resume()
                ? with(batch.request().getOpen().toBuilder()
                        .setFollows(generation)
                        .build())
                : inGeneration(generation);
    }

    private Commission with(Open open) {
        return new Commission(
                PortClient.admit(open, client.grants()), batch.withOpen(open), ticket, arrivedNanos, withdraws);
    }

    /** A withdrawal names its ticket, so it is good in any generation and at any age. */
    OptionalLong arrival() {
        return withdraws ? OptionalLong.empty() : OptionalLong.of(arrivedNanos);
    }

    boolean hasOperation() {
        return batch.firstSeq() > 0;
    }

    /** The recall is there for its answer, which comes only once the withdrawal has been saved. It opens as a stream does, so it leaves too. */
    Commission withdrawal() {
        Request request = Request.newBuilder()
                .setOpen(batch.request().getOpen())
                .setRecall(Recall.newBuilder().setFirstSeq(batch.firstSeq()).setCount(1))
                .setLeave(true)
                .build();
        return new Commission(client, new Batch(request, client), ticket, arrivedNanos, true)
                .inGeneration(Opening.ANY_GENERATION);
    }

    void applyTo(Session session) {
        session.identify(ticket);
        if (withdraws) {
            session.withdraw(batch.request().getRecall().getFirstSeq());
        }
        batch.applyTo(session);
    }
}
