package dev.tidelock.cli.command;

import dev.tidelock.cli.Failure;
import dev.tidelock.client.PortReader;
import dev.tidelock.client.PortSession;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.SessionOptions;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import dev.tidelock.cluster.api.Port;
import dev.tidelock.keys.PartitionNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "collect",
        header = {
            "Recover the kept items of a client that is gone.",
            "",
            "  tidelock inspect queue                              lists the clients",
            "  tidelock collect queue/out --client billing-3 > recovered.jsonl",
            "  tidelock put queue/in < recovered.jsonl"
        },
        description = "Prints, one a line, the items that the client took but did not say `done` for; it may have"
                + " handled some of them. Then it says `done` for them. At an input there are no items, only"
                + " outcomes to release. The name keeps its next seq, so a client that comes back goes on from there."
                + " It also finds what is left at a port that no longer runs, or at a partition that is gone.")
final class CollectCommand implements Callable<Integer> {
    @Parameters(paramLabel = "CONNECTOR/PORT", description = "The port.")
    String port;

    @Option(names = "--client", required = true, paramLabel = "NAME", description = "The client that is gone.")
    String client;

    @Option(names = "--keep", description = "Only print the items, and change nothing.")
    boolean keep;

    @Option(
            names = "--erase",
            description = "Also erase the name, which must never be used again: it would start anew at seq 1.")
    boolean erase;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    private long outcomes;
    private long items;
    private boolean known;
    private boolean runs;
    private Set<Port> closedPorts = Set.of();
    private final List<String> down = new ArrayList<>();

    @Override
    public Integer call() throws InterruptedException {
        if (keep && erase) {
            throw Failure.badInput("--keep cannot go with --erase");
        }
        OperationOptions options = new OperationOptions();
        options.client = client;
        options.cluster = cluster;
        options.output = output;
        try (Tidelock connection = cluster.connect()) {
            // What is closed is older than what runs.
            var closed = new ClosedOutcomes(connection, port, client, output.json, keep);
            int exitCode = unlessDown(port, closed::collect);
            outcomes = closed.outcomes;
            items = closed.items;
            known = outcomes > 0;
            closedPorts = closed.ports;
            exitCode = exitCode == 0 ? collectWhereItRuns(connection, options) : exitCode;
            if (exitCode != 0) {
                return exitCode;
            }
            if (!known && down.isEmpty()) {
                throw Failure.badInput(
                        "'" + client + "' has settled no operation at " + port + ", so there is nothing to collect."
                                + (erase ? " The name is free." : "") + " `tidelock inspect` lists the clients.");
            }
            String had = "%s had %s, with %s."
                    .formatted(client, Output.count(outcomes, "kept outcome"), Output.count(items, "item"));
            if (!down.isEmpty()) {
                throw Failure.unknown(had + " It may have more, so run this again. " + String.join("; ", down));
            }
            Output.note(had + (keep ? "" : erase && runs ? " It is erased." : " It keeps only its next seq."));
            return 0;
        }
    }

    private int collectWhereItRuns(Tidelock connection, OperationOptions options) throws InterruptedException {
        PortSession found;
        try {
            found = find(connection, port, options);
        } catch (TidelockException e) {
            if (!known || e.code() != TidelockException.Code.NOT_FOUND) {
                throw e;
            }
            return 0;
        }
        runs = true;
        if (!found.isPartitioned()) {
            return collectAt(connection, found, options);
        }
        for (int index : found.partitionIndexes()) {
            String at = PartitionNames.of(port, index);
            int exitCode = unlessDown(at, () -> collectAt(connection, find(connection, at, options), options));
            if (exitCode != 0) {
                return exitCode;
            }
        }
        return 0;
    }

    private int collectAt(Tidelock connection, PortSession found, OperationOptions options)
            throws InterruptedException {
        // A session that only reads opens at a closed port too.
        if (closedPorts.contains(new Port(found.port(), found instanceof PortWriter ? "put" : "take"))) {
            return 0;
        }
        if (nextSeq(found) > 1) {
            known = true;
            return collect(connection, found, options);
        }
        if (erase) {
            // The port may know the name all the same, for a session that opened it.
            erase(connection, found.port(), 1);
        }
        return 0;
    }

    private interface Step {
        int run() throws InterruptedException;
    }

    /** A partition that is down holds up no other. One that is undeployed has closed ports. */
    private int unlessDown(String at, Step step) throws InterruptedException {
        try {
            return step.run();
        } catch (TidelockException e) {
            switch (e.code()) {
                case UNREACHABLE -> down.add(at + " does not answer: " + e.getMessage());
                case NOT_FOUND -> {}
                default -> throw e;
            }
            return 0;
        }
    }

    /** A session that has closed again, and tells what was kept. */
    private PortSession find(Tidelock connection, String at, OperationOptions options) {
        SessionOptions named = options.session();
        PortSession found = open(connection, at, keep ? named.keepingOutcomes() : named);
        found.close();
        return found;
    }

    private int collect(Tidelock connection, PortSession found, OperationOptions options) throws InterruptedException {
        long kept = nextSeq(found) - found.doneAtOpen() - 1;
        outcomes += kept;
        if (found instanceof PortReader && kept > 0) {
            SessionOptions reading = options.session().startingAt(found.doneAtOpen() + 1);
            PortReader reader = connection.reader(found.port(), keep ? reading.keepingOutcomes() : reading);
            try (Events events = new Events(connection, reader)) {
                TakeStream stream = new TakeStream(reader, events, options, kept, true, keep);
                int exitCode = stream.run();
                if (exitCode != 0) {
                    return exitCode;
                }
                items += stream.written();
            }
        }
        if (erase) {
            erase(connection, found.port(), nextSeq(found));
        } else if (!keep) {
            release(connection, found.port(), nextSeq(found) - 1);
        }
        return 0;
    }

    private void release(Tidelock connection, String at, long lastSeq) {
        try (PortSession session =
                open(connection, at, SessionOptions.named(client).keepingOutcomes())) {
            session.releaseThrough(lastSeq);
        }
    }

    private void erase(Tidelock connection, String at, long nextSeq) {
        if (nextSeq(connection, at, SessionOptions.named(client)) != nextSeq) {
            throw Failure.refused(client + " is still at work on " + at + ", so it was not erased");
        }
        // Closing a throwaway name erases it, but gives up silently if the cluster does not answer; so look again.
        nextSeq(connection, at, SessionOptions.throwaway(client).startingAt(nextSeq));
        if (nextSeq(connection, at, SessionOptions.throwaway(client)) != 1) {
            throw Failure.unknown(client + " has no items left, but may not have been erased. Run this again.");
        }
    }

    private long nextSeq(Tidelock connection, String at, SessionOptions options) {
        try (PortSession session = open(connection, at, options)) {
            return nextSeq(session);
        }
    }

    /** Nothing is replayed here, so a writer's numbers may be from another division. */
    private static long nextSeq(PortSession session) {
        return (session instanceof PortWriter writer ? writer.appending() : session).nextSeqAtOpen();
    }

    private PortSession open(Tidelock connection, String at, SessionOptions session) {
        try {
            return connection.reader(at, session);
        } catch (TidelockException e) {
            if (e.code() != TidelockException.Code.WRONG_DIRECTION) {
                throw e;
            }
            return connection.writer(at, session);
        }
    }
}
