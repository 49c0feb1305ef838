package dev.tidelock.cli.command;

import dev.tidelock.cli.Failure;
import dev.tidelock.client.PortReader;
import dev.tidelock.client.PortSession;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.SessionOptions;
import dev.tidelock.client.Tidelock;
import dev.tidelock.client.TidelockException;
import dev.tidelock.keys.PartitionNames;
import java.util.List;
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
                + " outcomes to release. The name keeps its next seq, so a client that comes back goes on from there.")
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
            PortSession found = find(connection, port, options);
            List<String> ports = found.isPartitioned()
                    ? found.partitionIndexes().stream()
                            .map(index -> PartitionNames.of(port, index))
                            .toList()
                    : List.of(port);
            boolean known = false;
            for (String at : ports) {
                PortSession there = found.isPartitioned() ? find(connection, at, options) : found;
                if (there.nextSeqAtOpen() > 1) {
                    known = true;
                    int exitCode = collect(connection, there, options);
                    if (exitCode != 0) {
                        return exitCode;
                    }
                } else if (erase) {
                    // The port may know the name all the same, for a session that opened it.
                    erase(connection, at, 1);
                }
            }
            if (!known) {
                throw Failure.badInput(
                        "'" + client + "' has settled no operation at " + port + ", so there is nothing to collect."
                                + (erase ? " The name is free." : "") + " `tidelock inspect` lists the clients.");
            }
            Output.note("%s had %s, with %s.%s"
                    .formatted(
                            client,
                            Output.count(outcomes, "kept outcome"),
                            Output.count(items, "item"),
                            keep ? "" : erase ? " It is erased." : " It keeps only its next seq."));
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
        long kept = found.nextSeqAtOpen() - found.doneAtOpen() - 1;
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
            erase(connection, found.port(), found.nextSeqAtOpen());
        } else if (!keep) {
            release(connection, found.port(), found.nextSeqAtOpen() - 1);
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
            return (session instanceof PortWriter writer ? writer.appending() : session).nextSeqAtOpen();
        }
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
