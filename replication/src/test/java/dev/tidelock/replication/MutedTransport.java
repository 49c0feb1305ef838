package dev.tidelock.replication;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Lets a test fail all of a server's own requests while it goes on answering those of others. */
final class MutedTransport {
    private MutedTransport() {}

    static Transport of(Transport transport, BooleanSupplier muted) {
        return Reflection.newProxy(
                Transport.class,
                (_, method, arguments) -> method.getName().equals("request") && muted.getAsBoolean()
                        ? CompletableFuture.failedFuture(new IOException("muted by the test"))
                        : method.invoke(transport, arguments));
    }
}
