package dev.tidelock.cli;

import dev.tidelock.cli.command.RootCommand;

/** What bin/tidelock starts. */
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit(RootCommand.run(arguments));
    }
}
