package dev.tidelock.cli.command;

import com.google.common.io.MoreFiles;
import dev.tidelock.compiler.Plan;
import dev.tidelock.compiler.place.PlacementFile;
import dev.tidelock.compiler.place.Planner;
import dev.tidelock.compiler.place.ShardSlot;
import dev.tidelock.model.Connector;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.treo.Treo;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that say which connector to compile and how to place it. */
final class ConnectorSource {
    @Parameters(paramLabel = "FILE", description = "A Treo file. Its main component is the one named like the file.")
    Path file;

    @Option(names = "-I", paramLabel = "DIR", description = "Also look for imports here.")
    List<Path> includes = new ArrayList<>();

    @Option(names = "--param", paramLabel = "NAME=VALUE", description = "Bind a parameter of the main component.")
    Map<String, String> params = new LinkedHashMap<>();

    @Option(names = "--placement", paramLabel = "FILE", description = "Placement rules, in YAML.")
    @Nullable
    Path placement;

    String name() {
        return MoreFiles.getNameWithoutExtension(file);
    }

    /** Warnings go to standard error. */
    Connector compile() {
        Treo.Compiled compiled = compileWithWarnings();
        compiled.warnings().forEach(warning -> Output.note("warning: " + warning));
        return compiled.connector();
    }

    Treo.Compiled compileWithWarnings() {
        return Treo.compileWithWarnings(file, includes, params);
    }

    /** {@code sites} gives the cluster's sites, or none to accept any. */
    List<PlacementRule> rules(Connector connector, Supplier<Set<String>> sites) {
        return placement == null ? List.of() : PlacementFile.read(placement, connector, sites.get());
    }

    Plan planWithoutCluster(Connector connector) {
        List<PlacementRule> rules = rules(connector, Set::of);
        return Planner.plan(name(), 1, connector, rules, ShardSlot.madeUp(rules));
    }
}
