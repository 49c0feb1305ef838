package dev.tidelock.cli.command;

import dev.tidelock.cli.local.Partitions;
import dev.tidelock.cli.proxy.Network.Link;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "fault",
        header = {
            "Partition a local cluster, or heal it.",
            "",
            "  tidelock fault partition a b,c",
            "  tidelock fault partition s1 s2,s3 --one-way",
            "  tidelock fault heal"
        },
        description = "Needs a cluster started with --faults or --rtt. Clients still reach every server.")
final class FaultCommand {
    @Command(
            name = "partition",
            header = {"Silence the traffic between two sides.", "", "  tidelock fault partition a b,c"},
            description = "Partitions add up until `fault heal` or `down`.")
    void partition(
            @Parameters(paramLabel = "SIDE", description = "Server ids or sites, with commas.") String side,
            @Parameters(paramLabel = "OTHER_SIDE", description = "Likewise.") String otherSide,
            @Option(names = "--one-way", description = "Silence only what the first side sends.") boolean oneWay,
            @Mixin FolderOption directory,
            @Mixin Output output)
            throws IOException {
        Set<Link> blocked = Partitions.add(directory.existing(), names(side), names(otherSide), oneWay);
        report(
                output,
                blocked,
                oneWay ? otherSide + " no longer hears " + side : side + " is cut off from " + otherSide);
    }

    @Command(
            name = "heal",
            header = {"End all partitions.", "", "  tidelock fault heal"})
    void heal(@Mixin FolderOption directory, @Mixin Output output) throws IOException {
        report(output, Partitions.heal(directory.existing()), "Healed");
    }

    private static List<String> names(String side) {
        return List.of(side.split(",", -1));
    }

    private static void report(Output output, Set<Link> blocked, String text) {
        List<Link> sorted = blocked.stream()
                .sorted(Comparator.comparing(Link::from).thenComparing(Link::to))
                .toList();
        output.report(Map.of("blocked", sorted), () -> Output.line(text + "."));
    }
}
