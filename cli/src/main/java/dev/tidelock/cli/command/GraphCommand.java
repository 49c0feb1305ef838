package dev.tidelock.cli.command;

import com.google.common.io.MoreFiles;
import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.draw.Drawing;
import dev.tidelock.model.Connector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "graph",
        header = {
            "Draw a connector with its regions and cuts.",
            "",
            "  tidelock graph examples/alternator.treo > alternator.svg",
            "  tidelock graph examples/alternator.treo --format dot | dot -Tpng > alternator.png"
        })
final class GraphCommand implements Callable<Integer> {
    enum Format {
        SVG,
        DOT
    }

    @Mixin
    ConnectorSource source;

    @Option(
            names = "--format",
            paramLabel = "svg|dot",
            description = "Default: dot for an output named *.dot, else svg.")
    @Nullable
    Format format;

    @Option(
            names = {"-o", "--output"},
            paramLabel = "FILE",
            description = "Write the picture here instead of to stdout.")
    @Nullable
    Path file;

    @Mixin
    Output output;

    @Override
    public Integer call() throws IOException {
        Connector connector = source.compile();
        List<Plan.Place> places = source.planWithoutCluster(connector).nodes();
        boolean dot = format == null
                ? file != null && MoreFiles.getFileExtension(file).equals("dot")
                : format == Format.DOT;
        String picture =
                dot ? Drawing.dot(source.name(), connector, places) : Drawing.svg(source.name(), connector, places);
        String formatName = dot ? "dot" : "svg";
        if (file == null) {
            output.report(Map.of("format", formatName, "picture", picture), () -> Output.line(picture.stripTrailing()));
        } else {
            String written = Files.writeString(file, picture).toString();
            output.report(Map.of("format", formatName, "file", written), () -> Output.note("Wrote " + written));
        }
        return 0;
    }
}
