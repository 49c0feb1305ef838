package dev.tidelock.cli.command;

import dev.tidelock.model.Release;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The top of the command line. */
@Command(
        name = "tidelock",
        versionProvider = RootCommand.Version.class,
        synopsisSubcommandLabel = "COMMAND",
        header = {
            "Tidelock is a cluster that runs Reo connectors.",
            "",
            "  tidelock demo                          watch a cluster survive a crash",
            "  tidelock up                            start a local cluster",
            "  tidelock deploy examples/queue.treo    run a connector",
            "  tidelock put queue/in '{\"order\": 1}'",
            "  tidelock take queue/out"
        },
        footer = {
            "",
            "`tidelock COMMAND --help` has examples and options.",
            "Exit codes: 0 done, 1 failed or refused, 2 bad input, 3 outcome unknown or cluster unreachable."
        })
public final class RootCommand {
    private static final int HELP_WIDTH = 100;

    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            UpCommand.class,
            DownCommand.class,
            CheckCommand.class,
            GraphCommand.class,
            DeployCommand.class,
            UndeployCommand.class,
            PurgeCommand.class,
            DeadCommand.class,
            MoveCommand.class,
            PutCommand.class,
            TakeCommand.class,
            SeekCommand.class,
            ForgetCommand.class,
            StatusCommand.class,
            TopCommand.class,
            WhyCommand.class,
            TraceCommand.class,
            HistoryCommand.class,
            InspectCommand.class,
            CollectCommand.class,
            BenchCommand.class,
            VerifyCommand.class,
            FaultCommand.class,
            ServerCommand.class,
            CredentialsCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            BalancerCommand.class,
            CopiesCommand.class,
            DemoteCommand.class,
            UpgradeCommand.class,
            DrainCommand.class,
            RemoveCommand.class,
            RecoverCommand.class,
            DismissCommand.class,
            AdoptCommand.class,
            CompletionCommand.class,
            ProxyCommand.class,
            TrainCommand.class);

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            order = Integer.MAX_VALUE,
            description = "Show this help.")
    boolean help;

    @Option(names = "--version", versionHelp = true, description = "Show the version.")
    boolean version;

    private RootCommand() {}

    /** Runs one command and returns its exit code. */
    public static int run(String... arguments) {
        if (arguments.length == 0 || arguments[0].equals("help")) {
            return run(Stream.concat(Stream.of(arguments).skip(1), Stream.of("--help"))
                    .toArray(String[]::new));
        }
        // Reading every command's annotations would cost a short command a large part of its time.
        List<Class<?>> named = COMMANDS.stream()
                .filter(command -> command.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        return commandLine(named.isEmpty() ? COMMANDS : named).execute(arguments);
    }

    static CommandLine whole() {
        return commandLine(COMMANDS);
    }

    private static CommandLine commandLine(List<Class<?>> commands) {
        CommandLine line = new CommandLine(new RootCommand());
        commands.forEach(line::addSubcommand);
        styleHelp(line);
        return line.registerConverter(Duration.class, Durations::parse)
                .registerConverter(String.class, RootCommand::requireDecoded)
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setOverwrittenOptionsAllowed(true)
                .setUsageHelpWidth(HELP_WIDTH)
                .setUsageHelpLongOptionsMaxWidth(26)
                .setParameterExceptionHandler(Errors::onBadUsage)
                .setExecutionExceptionHandler((error, _, parsed) -> Errors.report(error, parsed.originalArgs()));
    }

    /** The JVM puts U+FFFD in place of bytes that it cannot decode, which would make different names one. */
    private static String requireDecoded(String argument) {
        if (argument.contains("\uFFFD")) {
            throw new CommandLine.TypeConversionException(
                    "it is not text in this locale's encoding, or has U+FFFD; a value can be passed on stdin");
        }
        return argument;
    }

    private static void styleHelp(CommandLine line) {
        line.getCommandSpec()
                .usageMessage()
                .sortOptions(false)
                .abbreviateSynopsis(true)
                .synopsisHeading("%nUsage: ")
                .optionListHeading("%n")
                .parameterListHeading("%n")
                .commandListHeading("%nCommands:%n");
        line.getSubcommands().values().forEach(RootCommand::styleHelp);
    }

    static final class Version implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"Tidelock " + Release.VERSION};
        }
    }
}
