package dev.tidelock.cli.command;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import dev.tidelock.cli.Failure;
import dev.tidelock.client.TidelockException;
import dev.tidelock.cluster.api.Revoke;
import dev.tidelock.server.security.Authority;
import dev.tidelock.server.security.RevokedTokens;
import dev.tidelock.server.security.ServerCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The list of revoked tokens in the authority's folder. It outlives the cluster, whose backups lack the later ones. */
record RevocationRecord(Path file) {
    static final String WHERE = "Default: the folder of TIDELOCK_CA, then " + CredentialsCommand.Folder.DEFAULT;

    /** Empty if no folder was given, and neither of the usual ones holds the authority. */
    static Optional<RevocationRecord> find(@Nullable Path given, ClusterOption cluster) {
        if (given != null && !Authority.exists(given)) {
            throw Failure.badInput(given + " holds no authority");
        }
        return Stream.of(
                        Stream.ofNullable(given),
                        Stream.ofNullable(authority(cluster))
                                .map(certificate -> certificate.toAbsolutePath().getParent()),
                        Stream.of(Path.of(CredentialsCommand.Folder.DEFAULT)))
                .flatMap(folders -> folders)
                .filter(Authority::exists)
                .findFirst()
                .map(folder -> new RevocationRecord(folder.resolve(ServerCredentials.REVOKED)));
    }

    /** The recorded ids, for a cluster that goes back to an earlier state. If it has tokens and there is no record, this says so. */
    static Set<String> read(@Nullable Path given, ClusterOption cluster) {
        if (authority(cluster) == null) {
            return Set.of();
        }
        Optional<RevocationRecord> record = find(given, cluster).filter(found -> Files.exists(found.file));
        if (record.isEmpty()) {
            Output.note(
                    "note: found no record of revoked tokens. Any that were revoked after the state that the cluster goes on from work"
                            + " again until you revoke them again.");
        }
        return record.map(RevocationRecord::ids).orElse(Set.of());
    }

    /** For before the cluster goes back, so that those tokens never work again, whatever becomes of this command. */
    static void announce(Set<String> ids, ClusterOption cluster) {
        try {
            ids.forEach(id -> cluster.call("revoke", new Revoke(id, true)));
        } catch (TidelockException e) {
            // Servers before 0.7.0 lack the field.
            if (e.code() != TidelockException.Code.BAD_REQUEST) {
                throw e;
            }
        }
    }

    static void apply(Set<String> ids, ClusterOption cluster) {
        ids.forEach(id -> cluster.call("revoke", new Revoke(id)));
        if (!ids.isEmpty()) {
            Output.note("Applied the record of " + Output.count(ids.size(), "revoked token") + ".");
        }
    }

    void add(String id) throws IOException {
        if (!ids().contains(id)) {
            // An editor may have left the last line open.
            Files.writeString(file, (Files.exists(file) && endsOpen() ? "\n" : "") + id + "\n", CREATE, APPEND, SYNC);
        }
    }

    private boolean endsOpen() throws IOException {
        return !Files.readString(file).endsWith("\n");
    }

    private Set<String> ids() {
        try {
            return new TreeSet<>(RevokedTokens.read(file));
        } catch (IOException e) {
            throw Failure.badInput(String.valueOf(e.getMessage()));
        }
    }

    private static @Nullable Path authority(ClusterOption cluster) {
        return cluster.options(Duration.ZERO).authority();
    }
}
