package dev.tidelock.cli.command;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import picocli.CommandLine.Option;

/** The question before a risky change. */
final class Consent {
    @Option(
            names = {"-y", "--yes"},
            description = "Go ahead without asking.")
    boolean given;

    /** With no answer, as in a script whose stdin is empty, the answer is no. */
    boolean ask(String question) throws IOException {
        if (given) {
            return true;
        }
        System.err.print(question + " [y/N] ");
        String answer = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine();
        if (answer == null) {
            System.err.println();
            return false;
        }
        return answer.strip().matches("(?i)y(es)?");
    }
}
