package dev.tidelock.cli.command;

import dev.tidelock.cli.Failure;
import dev.tidelock.client.PortReader;
import dev.tidelock.client.PortSession;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.SessionOptions;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What {@code put} and {@code take} share: who operates, with which number, and for how long. */
final class OperationOptions {
    @Option(names = "--timeout", paramLabel = "TIME", description = "Give up after this long. Default: never.")
    @Nullable
    Duration timeout;

    @Option(
            names = "--client",
            paramLabel = "NAME",
            description = "A durable name, which goes on where it left off. Default: a new one, erased afterwards.")
    @Nullable
    String client;

    @Option(
            names = "--seq",
            paramLabel = "N",
            description = "With --client: the operation's number. The same number again gets the same outcome.")
    @Nullable
    Long seq;

    @Option(
            names = "--stay",
            description = "With --client: a saved request waits on if the connection closes or this command is killed.")
    boolean stay;

    @Option(
            names = "--partition",
            paramLabel = "I",
            split = ",",
            description = "Use only these partitions. Lines of stdin that belong to others are passed over.")
    Set<Integer> partitions = new TreeSet<>();

    /** Only {@code take} has that option. */
    boolean confirm;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    Tidelock connect() {
        return Tidelock.connect(cluster.options(Objects.requireNonNullElse(timeout, Duration.ZERO)));
    }

    /** For a numbered stream, this ends the name's other runs, and waits until none of their puts is in doubt. */
    PortWriter writer(Tidelock connection, String port, boolean single) {
        SessionOptions asked = session();
        SessionOptions options = seq == null || single ? asked : chosen(SessionOptions.named(asked.client()));
        return open(options, session -> connection.writer(port, session), session -> connection.reader(port, session));
    }

    /** Numbered puts keep their outcomes, since only against those can the cluster compare a repeat. */
    PortWriter streamWriter(Tidelock connection, PortWriter whole, int partition) {
        PortWriter resumed = whole.partition(partition);
        if (seq == null) {
            return resumed.appending();
        }
        requireReplayable(resumed);
        resumed.close();
        SessionOptions numbered = session().startingAt(Math.max(seq, resumed.doneAtOpen() + 1));
        return connection
                .writer(whole.port(), whole.isPartitioned() ? numbered.inPartitions(Set.of(partition)) : numbered)
                .partition(partition);
    }

    /** A name's numbers stand for other lines once the partitions have changed. */
    private static void requireReplayable(PortWriter writer) {
        try {
            var _ = writer.nextSeqAtOpen();
        } catch (TidelockException e) {
            throw e.code() == TidelockException.Code.REPARTITIONED
                    ? Failure.refused(String.valueOf(e.getMessage()))
                    : e;
        }
    }

    PortReader reader(Tidelock connection, String port) {
        return open(
                confirm ? session().confirming() : session(),
                session -> connection.reader(port, session),
                session -> connection.writer(port, session));
    }

    private static <T> T open(
            SessionOptions session, Function<SessionOptions, T> asked, Function<SessionOptions, PortSession> opposite) {
        try {
            return asked.apply(session);
        } catch (TidelockException e) {
            if (e.code() == TidelockException.Code.WRONG_DIRECTION && session.forgetOnClose()) {
                // The port now remembers the name, which only a session that opens can erase.
                opposite.apply(session).close();
            }
            throw e;
        }
    }

    /** Numbered operations keep their outcomes. */
    SessionOptions session() {
        if (client == null && seq != null) {
            throw Failure.badInput("--seq numbers the operations of one client, so it needs --client");
        }
        if (client == null && stay) {
            throw Failure.badInput("--stay keeps outcomes for a client to come back to, so it needs --client");
        }
        try {
            if (client == null) {
                return chosen(
                        SessionOptions.throwaway("cli-" + HexFormat.of().toHexDigits(new SecureRandom().nextLong())));
            }
            SessionOptions named = chosen(SessionOptions.named(client).staying(stay));
            return seq == null ? named : named.startingAt(seq).keepingOutcomes();
        } catch (IllegalArgumentException e) {
            throw Failure.badInput(String.valueOf(e.getMessage()));
        }
    }

    /** A command writes all that it takes, so it takes nothing ahead. */
    private SessionOptions chosen(SessionOptions options) {
        return (partitions.isEmpty() ? options : options.inPartitions(partitions)).takingAhead(false);
    }

    /** Numbered operations say no {@code done}, so no wait would bring them within the cluster's limit. */
    void requireRoom(PortSession session, long count) {
        if (seq != null && seq - session.doneAtOpen() > SessionOptions.KEPT_OUTCOMES - count + 1) {
            throw Failure.refused(
                    "a seq may be at most %d past the client's done, which is %d. To release the kept outcomes: %s"
                            .formatted(
                                    SessionOptions.KEPT_OUTCOMES,
                                    session.doneAtOpen(),
                                    cluster.commandLine(
                                            List.of("collect", session.port(), "--client", session.client()))));
        }
    }

    int reportRefused(String operation, PortSession session, Events.Refused refused) {
        output.report(Answer.refused(session, refused), () -> {});
        Output.note("refused (%s): the %s on %s did not happen and never will."
                .formatted(refused.reason(), operation, session.port()));
        return Failure.REFUSED;
    }

    int reportUnknown(String operation, PortSession session, Events.Unknown unknown, String repeat) {
        output.report(Answer.unknown(session, unknown, repeat), () -> {});
        Output.note("unknown: the %s on %s may or may not have happened (%s)."
                .formatted(operation, session.port(), unknown.reason()));
        Output.note(unknown.displaced() ? displaced(session) : "  Repeating it is safe: " + repeat);
        return Failure.UNKNOWN;
    }

    static String displaced(PortSession session) {
        return "  No repeat is safe, since the numbers of '" + session.client()
                + "' may now stand for other operations."
                + " If another run has taken over that name, give runs that overlap different names.";
    }

    /** The command that repeats the session's operation {@code repeatedSeq}. */
    String repeat(PortSession session, long repeatedSeq, String... command) {
        List<String> words = new ArrayList<>(List.of(command));
        words.addAll(List.of("--client", session.client(), "--seq", Long.toString(repeatedSeq)));
        if (confirm) {
            words.add("--confirm");
        }
        return cluster.commandLine(words);
    }
}
