package dev.tidelock.server.ports;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnknownFieldSet;
import dev.tidelock.client.proto.Error;
import dev.tidelock.client.proto.NotCompleted;
import dev.tidelock.client.proto.Open;
import dev.tidelock.client.proto.Recall;
import dev.tidelock.client.proto.Request;
import dev.tidelock.client.proto.Response;
import dev.tidelock.engine.Bearer;
import dev.tidelock.engine.Opening;
import dev.tidelock.engine.Session;
import dev.tidelock.engine.Tenant;
import dev.tidelock.net.environment.Chance;
import dev.tidelock.server.security.Grants;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the server that took a single request asks of a leader.
 *
 * @param ticket stands for the client's connection, through every try and at every leader
 * @param withdraws whether it takes back the operations that {@code batch} recalls
 * @param again whether an earlier try may have reached a leader
 */
record LeaderRequest(
        PortClient client, @Nullable Bearer bearer, Batch batch, long ticket, boolean withdraws, boolean again) {
    private static final int HEADER_BYTES = Long.BYTES + 1;

    // Fields that only servers add to a request.
    private static final int AGAIN_FIELD = 1000;
    private static final int BEARER_FIELD = 1001;
    private static final int TENANT_FIELD = 1002;

    static LeaderRequest of(PortClient client, @Nullable Bearer bearer, Batch batch) {
        return new LeaderRequest(client, bearer, batch, Chance.random().nextLong(1, Long.MAX_VALUE), false, false);
    }

    /** The server that took the request has checked its token, and servers trust each other. */
    static LeaderRequest read(ByteString bytes) {
        ByteBuffer header = bytes.substring(0, HEADER_BYTES).asReadOnlyByteBuffer();
        Request request = parse(Request.parser(), bytes.substring(HEADER_BYTES));
        PortClient client = PortClient.admit(request.getOpen(), Grants.ALL).by(tenantOf(request));
        return new LeaderRequest(
                client,
                bearerOf(request),
                new Batch(request, client),
                header.getLong(),
                header.get() != 0,
                request.getUnknownFields().hasField(AGAIN_FIELD));
    }

    private static @Nullable Bearer bearerOf(Request request) {
        List<Long> numbers = request.getUnknownFields().getField(BEARER_FIELD).getFixed64List();
        return numbers.isEmpty() ? null : new Bearer(numbers.get(0), numbers.get(1));
    }

    private static Tenant tenantOf(Request request) {
        List<Long> numbers = request.getUnknownFields().getField(TENANT_FIELD).getFixed64List();
        return numbers.isEmpty() ? Tenant.NONE : new Tenant(numbers.get(0), numbers.get(1) != 0);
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
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).putLong(ticket).put((byte) (withdraws ? 1 : 0));
        var added = UnknownFieldSet.newBuilder();
        if (bearer != null) {
            added.addField(
                    BEARER_FIELD,
                    UnknownFieldSet.Field.newBuilder()
                            .addFixed64(bearer.id())
                            .addFixed64(bearer.expiresMillis())
                            .build());
        }
        Tenant tenant = client.tenant();
        if (!tenant.equals(Tenant.NONE)) {
            added.addField(
                    TENANT_FIELD,
                    UnknownFieldSet.Field.newBuilder()
                            .addFixed64(tenant.id())
                            .addFixed64(tenant.isConfined() ? 1 : 0)
                            .build());
        }
        if (again) {
            added.mergeVarintField(AGAIN_FIELD, 1);
        }
        return ByteString.copyFrom(header.flip())
                .concat(batch.request().toByteString())
                .concat(added.build().toByteString());
    }

    LeaderRequest withTimes(long timeoutNanos, long waitedNanos, boolean triedBefore) {
        return new LeaderRequest(
                client, bearer, batch.withTimes(timeoutNanos, waitedNanos), ticket, withdraws, triedBefore);
    }

    LeaderRequest following(long generation) {
        Open open = client.open().toBuilder().setFollows(generation).build();
        return new LeaderRequest(
                PortClient.admit(open, client.grants()).by(client.tenant()),
                bearer,
                batch.withOpen(open),
                ticket,
                withdraws,
                again);
    }

    Opening.Kind kind() {
        return hasOperation() ? Opening.Kind.OPERATION : Opening.Kind.CALL;
    }

    /** The first rejection, if the response rejects every operation. */
    @Nullable
    Error rejectionIn(Response response) {
        boolean all = hasOperation()
                && response.getNotCompletedCount() == batch().operations()
                && response.getNotCompletedList().stream().allMatch(NotCompleted::hasRejected);
        return all ? response.getNotCompleted(0).getRejected() : null;
    }

    boolean hasOperation() {
        return batch.firstSeq() > 0;
    }

    /**
     * It names its ticket, so it is good in any generation. The recall is there for its answer, which comes only once the
     * withdrawal has been saved.
     */
    LeaderRequest withdrawal() {
        Request request = Request.newBuilder()
                .setOpen(client.open().toBuilder().clearGeneration().clearCluster())
                .setRecall(Recall.newBuilder().setFirstSeq(batch.firstSeq()).setCount(batch.operations()))
                .build();
        PortClient anyGeneration =
                PortClient.admit(request.getOpen(), client.grants()).by(client.tenant());
        return new LeaderRequest(anyGeneration, null, new Batch(request, anyGeneration), ticket, true, false);
    }

    void applyTo(Session session) {
        session.identify(ticket);
        if (bearer != null) {
            session.authorize(bearer);
        }
        Recall recall = batch.request().getRecall();
        for (int i = 0; withdraws && i < recall.getCount(); i++) {
            session.withdraw(recall.getFirstSeq() + i);
        }
        batch.applyTo(session);
    }
}
