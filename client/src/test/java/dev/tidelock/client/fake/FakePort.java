package dev.tidelock.client.fake;

import com.google.protobuf.ByteString;
import dev.tidelock.client.proto.Completed;
import dev.tidelock.client.proto.NotCompleted;
import dev.tidelock.client.proto.Response;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The clients of one port: their kept outcomes, which survive a failover, and their waiting operations. */
final class FakePort {
    record Waiting(FakeStream stream, @Nullable ByteString value, long deadlineNanos) {}

    static final class Client {
        long nextSeq = 1;
        long done;
        final TreeMap<Long, Response> kept = new TreeMap<>();
        final Map<Long, Waiting> waiting = new HashMap<>();

        @Nullable
        Waiting head() {
            return waiting.get(nextSeq);
        }

        /** Completes the first waiting operation, and returns its value if it is a put. */
        ByteString complete(long step, @Nullable ByteString taken) {
            Completed.Builder completed =
                    Completed.newBuilder().setFirstSeq(nextSeq).addSteps(step);
            if (taken != null) {
                completed.addValues(taken);
            }
            ByteString value = settle(
                            Response.newBuilder().addCompleted(completed).build())
                    .value();
            return value == null ? ByteString.EMPTY : value;
        }

        void refuse(String reason) {
            settle(Response.newBuilder()
                    .addNotCompleted(NotCompleted.newBuilder().setSeq(nextSeq).setRefused(reason))
                    .build());
        }

        private Waiting settle(Response outcome) {
            Waiting operation = Objects.requireNonNull(waiting.remove(nextSeq));
            kept.put(nextSeq++, outcome);
            operation.stream().answer(outcome);
            return operation;
        }
    }

    final boolean puts;
    final Map<String, Client> clients = new HashMap<>();

    FakePort(boolean puts) {
        this.puts = puts;
    }

    @Nullable
    Client ready() {
        return clients.values().stream()
                .filter(client -> client.head() != null)
                .min((a, b) -> Long.compare(a.nextSeq, b.nextSeq))
                .orElse(null);
    }
}
