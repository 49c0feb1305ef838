package dev.tidelock.cluster.control.level;

import dev.tidelock.cluster.MemberConfig;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.model.Release;
import dev.tidelock.net.Greeting;
import dev.tidelock.net.Levels;
import dev.tidelock.net.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Looks for servers that still run at a level which this release does not write, and beside which it therefore does not start. */
final class OldServers {
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private OldServers() {}

    /** Fails with an {@link IOException} as soon as one of the view's cluster answers, or of any if the view is empty. It only asks who they are. */
    static CompletableFuture<Void> requireNone(Transport transport, MemberConfig config, Catalog view) {
        var verdict = new CompletableFuture<Void>();
        CompletableFuture<?>[] inquiries = addresses(config, view).stream()
                .map(address -> transport.inquire(address, PATIENCE).thenAccept(other -> {
                    if (isOld(other, view)) {
                        verdict.completeExceptionally(refusal(other));
                    }
                }))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(inquiries).whenComplete((_, _) -> verdict.complete(null));
        return verdict;
    }

    /** A server at another address than its view's may have a copy of the folder, whose cluster is not its concern. */
    private static List<String> addresses(MemberConfig config, Catalog view) {
        List<Enrolment> members = view.hasElsewhere(config.self()) ? List.of() : view.members();
        return Stream.concat(
                        config.founders().stream(),
                        members.stream()
                                .map(Enrolment::server)
                                .filter(Server::hasAddresses)
                                .map(Server::peer))
                .distinct()
                .filter(address -> !address.equals(config.self().peer()))
                .toList();
    }

    private static boolean isOld(Greeting other, Catalog view) {
        return other.levels().areTooOld()
                && !other.clusterId().isEmpty()
                && (view.version() == 0 || other.clusterId().equals(view.clusterId()));
    }

    private static IOException refusal(Greeting other) {
        return new IOException(("server %s runs at level %d of the formats, and release %s joins only from level %d on."
                        + " Bring all servers to 0.5.0 and run `tidelock upgrade --finish`, or stop them all before you start any on %3$s")
                .formatted(other.serverId(), other.levels().required(), Release.VERSION, Levels.LEAST_WRITTEN));
    }
}
