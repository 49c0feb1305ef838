package dev.tidelock.server.security;

import dev.tidelock.cluster.api.SetAside;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.api.Top;
import dev.tidelock.cluster.api.Why;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cuts an answer down to what a token's grants cover. It handles every answer that speaks of more than its caller must administer.
 *
 * <p>All that is inside a connector, and its name, is for those who administer it. A token for a port sees that port and its own
 * clients. Free text may name anything, so it is passed on only to those who may see all that it is about. Each reply is built anew
 * from its fields, so that nothing is added to one without a decision here.
 */
public record Visibility(Grants grants) {
    private static final String WITHHELD = "something that only the cluster's admin is shown";

    /** Its {@code rest} must speak only of connectors that the token administers. */
    public Status.Reply of(Status.Reply all) {
        if (grants.administersCluster()) {
            return all;
        }
        List<SetAside> setAside = all.setAside().stream()
                .map(this::narrowed)
                .filter(copy -> !copy.connectors().isEmpty())
                .toList();
        return new Status.Reply(
                all.answeredBy(),
                all.level(),
                all.copies(),
                all.servers().stream().map(Visibility::withoutText).toList(),
                all.underReplicated(),
                all.unavailable(),
                withoutText(all.catalog()),
                all.shards().stream().map(Visibility::withoutText).toList(),
                all.connectors().stream()
                        .filter(connector -> grants.administers(connector.name()))
                        .toList(),
                all.unconfirmed(),
                setAside,
                setAside.stream().map(SetAside::inWords).toList(),
                all.rest());
    }

    /** Its {@code rest} must speak only of connectors that the token administers. */
    public Top.Reply of(Top.Reply all) {
        if (grants.administersCluster()) {
            return all;
        }
        return new Top.Reply(
                all.connectors().stream()
                        .filter(connector -> grants.administers(connector.name()))
                        .toList(),
                all.servers().stream().map(Visibility::withoutItems).toList(),
                all.balancing(),
                all.moves().stream()
                        .filter(move -> move.connector() != null && grants.administers(move.connector()))
                        .map(Visibility::withoutText)
                        .toList(),
                all.rest());
    }

    public Why.Reply of(Why.Reply all) {
        String connector = all.port().split("/", 2)[0];
        if (grants.administers(connector)) {
            return all;
        }
        List<Why.Cause> causes = all.causes().stream()
                .filter(cause -> !cause.kind().equals(Why.OUTSIDE_SITE))
                .map(cause -> fromOutside(connector, cause))
                .distinct()
                .toList();
        return new Why.Reply(all.port(), causes, List.of(), all.unconfirmed());
    }

    /** Of the metrics. A server's own figures name no connector, and any token may read them. */
    public boolean covers(String connector) {
        return grants.monitors(connector);
    }

    private SetAside narrowed(SetAside copy) {
        List<String> own =
                copy.connectors().stream().filter(grants::administers).toList();
        return new SetAside(copy.id(), copy.server(), copy.shard(), copy.folder(), own);
    }

    private Why.Cause fromOutside(String connector, Why.Cause cause) {
        String port = connector + "/" + cause.name();
        String text = grants.allowsEither(port) ? atPort(port, cause) : null;
        if (text != null) {
            return new Why.Cause(cause.kind(), cause.name(), cause.server(), text);
        }
        return cause.kind().equals("unreachable")
                ? new Why.Cause(cause.kind(), connector, null, "a part of " + connector + " cannot be reached")
                : new Why.Cause(
                        "hidden",
                        connector,
                        null,
                        "a cause lies inside " + connector + ", which only its admin is shown");
    }

    /** Null for a kind whose name need not be a port's. */
    private @Nullable String atPort(String port, Why.Cause cause) {
        return switch (cause.kind()) {
            case "no-put", "no-take" -> cause.text();
            case "port-full" -> port + " turns new clients away";
            case "earlier-seq" ->
                cause.client() != null && grants.lists(cause.client())
                        ? cause.text()
                        : "a request at " + port + " waits for an earlier seq, which has not arrived";
            default -> null;
        };
    }

    private static Status.ShardStatus withoutText(Status.ShardStatus shard) {
        return new Status.ShardStatus(
                shard.id(), shard.leader(), shard.copies(), withheld(shard.waitingFor()), shard.onlyMoving());
    }

    private static Status.ServerStatus withoutText(Status.ServerStatus server) {
        Status.Certificate certificate = server.certificate();
        Status.BugsMet bugs = server.bugs();
        return new Status.ServerStatus(
                server.id(),
                server.site(),
                server.machine(),
                server.address(),
                server.http(),
                server.up(),
                server.state(),
                server.reason(),
                server.version(),
                server.newestLevel(),
                certificate == null
                        ? null
                        : new Status.Certificate(certificate.expires(), withheld(certificate.problem())),
                bugs == null ? null : new Status.BugsMet(bugs.count(), WITHHELD),
                server.ifVersion());
    }

    private static Top.Move withoutText(Top.Move move) {
        return new Top.Move(
                move.secondsAgo(), move.connector(), move.shard(), move.from(), move.to(), WITHHELD, move.state());
    }

    private static Top.ServerLoad withoutItems(Top.ServerLoad server) {
        return new Top.ServerLoad(
                server.id(),
                server.site(),
                server.stepsPerSecond(),
                server.cpu(),
                server.load(),
                server.speed(),
                null,
                null);
    }

    private static @Nullable String withheld(@Nullable String text) {
        return text == null ? null : WITHHELD;
    }
}
