package dev.tidelock.cli.command;

import dev.tidelock.cli.Failure;
import dev.tidelock.cluster.api.ChosenSettings;
import dev.tidelock.cluster.api.Deploy;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.model.Connector;
import dev.tidelock.model.PlacementRule;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

@Command(
        name = "deploy",
        header = {
            "Run a connector on the cluster, or change one that runs.",
            "",
            "  tidelock deploy examples/queue.treo",
            "  tidelock deploy examples/queue.treo --partitions 8 --key order.id",
            "  tidelock deploy examples/hard/funnel.treo --param n=40 --name intake --placement rules.yaml"
        },
        description = "Returns when the ports are ready. The same deploy twice changes nothing. For a change, it shows"
                + " the difference and asks first; a change that would drop an acknowledged item is refused.")
final class DeployCommand implements Callable<Integer> {
    @Mixin
    ConnectorSource source;

    @Option(names = "--name", paramLabel = "NAME", description = "The connector's name. Default: the file's.")
    @Nullable
    String givenName;

    @Option(names = "--force", description = "Deploy even with a proven deadlock.")
    boolean force;

    @Option(
            names = "--patience",
            paramLabel = "TIME",
            description = "How long younger steps may be held back for a request whose partners never wait together."
                    + " Raise it for slow partners, up to 1m. 0 turns that off. Default: as it runs, or 1s.")
    @Nullable
    Duration patience;

    @Option(
            names = "--max-bytes",
            paramLabel = "SIZE",
            converter = SizeOrNone.class,
            description =
                    "Hold its writers back once its buffers and its history hold this much, such as 50GiB. `none` leaves that to the disks. Default: as it runs, or none.")
    @Nullable
    Long maxBytes;

    @Option(
            names = "--history",
            paramLabel = "TIME",
            converter = MillisOrNone.class,
            description =
                    "Record each step that completes a put or a take, or sets an item aside, and keep it so long, such as 30d. `history` prints them. `none` records no more. Default: as it runs, or none.")
    @Nullable
    Long historyMs;

    @Option(
            names = "--history-key",
            paramLabel = "FIELD[,...]",
            description =
                    "Where values have the key that `history --key` finds, such as order.id. '' is no key. Default: as it runs, or none.")
    @Nullable
    String historyKey;

    @Option(
            names = "--keep",
            paramLabel = "BUFFER",
            description =
                    "Keep this buffer's items, though the change would be refused for them. OLD=NEW also names the buffer that gets them.")
    List<String> keep = new ArrayList<>();

    @Option(names = "--drop", paramLabel = "BUFFER", description = "Drop this buffer's items in the change.")
    List<String> drop = new ArrayList<>();

    @Option(names = "--reuse", description = "Deploy under a forgotten name, though its old requests could fire again.")
    boolean reuse;

    @Mixin
    PartitionOptions partitionOptions;

    @Mixin
    Consent consent;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public Integer call() throws IOException {
        String name = Objects.requireNonNullElse(givenName, source.name());
        ChosenSettings settings = settings();
        Deploy.Partitions partitions = partitionOptions.asked(name);
        Connector connector = source.compile();
        List<PlacementRule> rules = source.rules(connector, this::sites);
        Deploy.Reply preview =
                deploy(new Deploy(name, connector, rules, settings, force, false, keep, drop, reuse, partitions), "");
        if (preview.applied()) {
            return report(preview, preview.changed() ? "Deployed " + name : name + " is unchanged");
        }
        Output.note(name + " is running. This deploy would change it:");
        preview.difference().forEach(line -> Output.note("  " + line));
        if (!consent.ask("Apply the change?")) {
            output.report(preview, () -> {});
            Output.note(name + " was not changed. --yes applies the change without asking.");
            return Failure.REFUSED;
        }
        // An answer to the question holds only for the difference that was shown.
        String ifVersion = consent.given ? "" : preview.ifVersion();
        return report(
                deploy(
                        new Deploy(name, connector, rules, settings, force, true, keep, drop, reuse, partitions),
                        ifVersion),
                "Changed " + name);
    }

    private ChosenSettings settings() {
        try {
            return new ChosenSettings(
                    patience == null ? null : patience.toMillis(),
                    maxBytes,
                    null,
                    historyMs == null && historyKey == null
                            ? null
                            : new ChosenSettings.History(historyMs, historyKey, null));
        } catch (IllegalArgumentException e) {
            throw Failure.badInput(String.valueOf(e.getMessage()));
        }
    }

    /** Reads {@code none}, or an amount above 0. */
    private static long amountOrNone(String text, ToLongFunction<String> read) {
        if (text.equals("none")) {
            return ChosenSettings.NONE;
        }
        long amount = read.applyAsLong(text);
        if (amount <= 0) {
            throw new TypeConversionException("'" + text + "' must be above 0, or else 'none'");
        }
        return amount;
    }

    static final class SizeOrNone implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return amountOrNone(text, new ByteSize()::convert);
        }
    }

    static final class MillisOrNone implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return amountOrNone(text, time -> Durations.parse(time).toMillis());
        }
    }

    private Set<String> sites() {
        return cluster.call("status", new Status(null), Status.Reply.class).servers().stream()
                .map(Status.ServerStatus::site)
                .collect(Collectors.toSet());
    }

    private Deploy.Reply deploy(Deploy request, String ifVersion) {
        try (var _ = Slow.saying("Deploying " + request.name())) {
            return ClusterOption.readReply(cluster.callAt(ifVersion, "deploy", request), Deploy.Reply.class);
        }
    }

    private int report(Deploy.Reply reply, String lead) {
        String each = reply.partitions() == null ? "" : ", in " + Output.count(reply.partitions(), "partition");
        output.report(
                reply,
                () -> Shape.print(lead + each, reply.channels(), reply.regions(), reply.fragments(), reply.ports()));
        return 0;
    }
}
