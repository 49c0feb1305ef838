package dev.tidelock.cli.command;

import dev.tidelock.bench.WorkloadException;
import dev.tidelock.cli.Failure;
import dev.tidelock.client.TidelockException;
import dev.tidelock.compiler.PlanException;
import dev.tidelock.model.Json;
import dev.tidelock.treo.TreoException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns what a command throws into a message and an exit code. */
final class Errors {
    private Errors() {}

    static int onBadUsage(ParameterException error, String[] arguments) {
        print(describe(error), List.of(arguments));
        UnmatchedArgumentException.printSuggestions(error, System.err);
        Output.note("`" + error.getCommandLine().getCommandSpec().qualifiedName() + " --help` shows how to use it.");
        return Failure.BAD_INPUT;
    }

    private static String describe(ParameterException error) {
        CommandLine command = error.getCommandLine();
        if (error instanceof UnmatchedArgumentException unmatched
                && !unmatched.isUnknownOption()
                && !command.getSubcommands().isEmpty()) {
            return "`%s` has no command '%s'"
                    .formatted(
                            command.getCommandSpec().qualifiedName(),
                            unmatched.getUnmatched().getFirst());
        }
        return String.valueOf(error.getMessage());
    }

    static int report(Exception error, List<String> arguments) {
        Failure failure = expected(error);
        if (failure == null) {
            print("this is a bug in Tidelock; please report it with the trace below: " + error, arguments);
            error.printStackTrace(System.err);
            // Whatever the command asked of the cluster may or may not have happened.
            return Failure.UNKNOWN;
        }
        print(String.valueOf(failure.getMessage()), arguments);
        return failure.exitCode();
    }

    private static void print(String message, List<String> arguments) {
        Output.note("error: " + message);
        if (arguments.contains("--json")) {
            Output.line(Json.write(Map.of("error", message)).toStringUtf8());
        }
    }

    private static @Nullable Failure expected(@Nullable Throwable error) {
        String message = error == null ? "" : String.valueOf(error.getMessage());
        return switch (error) {
            case Failure failure -> failure;
            case TreoException _, PlanException _, WorkloadException _ -> Failure.badInput(message);
            case TidelockException fromCluster -> of(fromCluster);
            case UncheckedIOException wrapper -> expected(wrapper.getCause());
            case NoSuchFileException _ -> Failure.badInput(message + ": no such file or folder");
            case AccessDeniedException _ -> Failure.badInput(message + ": permission denied");
            case FileAlreadyExistsException _ -> Failure.badInput(message + ": a file of that name is in the way");
            case IOException _ -> Failure.badInput(message);
            case null, default -> null;
        };
    }

    private static Failure of(TidelockException error) {
        String message = String.valueOf(error.getMessage());
        return switch (error.code()) {
            case BAD_REQUEST, NOT_FOUND, WRONG_DIRECTION, WRONG_PARTITION, GONE, TOO_LARGE -> Failure.badInput(message);
            case UNAUTHENTICATED -> Failure.refused(message + "\n  TIDELOCK_TOKEN must hold a token of this cluster.");
            case FORBIDDEN, CONFLICT, TOO_MANY -> Failure.refused(message);
            case UNREACHABLE ->
                Failure.unknown(
                        message.contains("relayed the stream")
                                ? message + "\n  `status` shows whether the servers reach each other."
                                : message
                                        + "\n  `tidelock up` starts a local cluster; --cluster or TIDELOCK_CLUSTER names"
                                        + " another. One with TLS needs TIDELOCK_CA.");
            case SUPERSEDED, FORGOTTEN, OTHER_CLUSTER, REPARTITIONED, CLOSED, INTERNAL -> Failure.unknown(message);
        };
    }
}
