package dev.tidelock.cli.command;

import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "completion",
        header = {"Print a completion script for bash and zsh.", "", "  source <(tidelock completion)"})
final class CompletionCommand implements Runnable {
    enum Dialect {
        BASH,
        ZSH
    }

    @Parameters(arity = "0..1", paramLabel = "bash|zsh", description = "Optional: one script serves both.")
    Dialect dialect = Dialect.BASH;

    @Override
    public void run() {
        System.out.print(AutoComplete.bash("tidelock", RootCommand.whole()));
    }
}
