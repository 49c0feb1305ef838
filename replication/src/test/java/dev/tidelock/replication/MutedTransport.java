package dev.tidelock.replication;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import dev.tidelock.net.Messenger;
import dev.tidelock.replication.raft.Envelope;
import dev.tidelock.replication.raft.Message;
import java.util.function.Predicate;

/** Lets a test drop a server's own requests while it goes on answering those of others. */
final class MutedTransport {
    private MutedTransport() {}

    static Messenger of(Messenger messenger, Predicate<String> mutedTo) {
        return Reflection.newProxy(
                Messenger.class,
                (_, method, arguments) -> method.getName().equals("send")
                                && mutedTo.test((String) arguments[0])
                                && isRequest((ByteString) arguments[2])
                        ? null
                        : method.invoke(messenger, arguments));
    }

    private static boolean isRequest(ByteString bytes) {
        Message message = Envelope.decode(bytes.toByteArray()).message();
        return message.awaitsReply() || message instanceof Message.VoteRequest;
    }
}
