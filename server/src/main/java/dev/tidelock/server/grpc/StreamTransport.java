package dev.tidelock.server.grpc;

import dev.tidelock.server.api.AnswerClaim;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * What a {@link PortStream} needs of the way by which its client came, beyond the call itself. That is a gRPC
 * connection, one of {@link FramedSessions}, or another server's {@link Relay}.
 *
 * @param room for its large responses
 * @param onSlowUpload see {@link CallWatch#onSlowUpload}
 * @param heardAtNanos when anything last came that way. Any thread may ask.
 */
record StreamTransport(
        Unsent unsent,
        AnswerClaim room,
        Consumer<Runnable> onSlowUpload,
        Supplier<CallWatch.Ending> ending,
        LongSupplier heardAtNanos,
        SessionRoom.Share sessions) {}
