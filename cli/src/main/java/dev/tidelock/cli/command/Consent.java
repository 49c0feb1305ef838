package dev.tidelock.cli.command;

import dev.tidelock.cli.Failure;
import dev.tidelock.client.TidelockException;
import dev.tidelock.cluster.api.Membership;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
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

    /**
     * Shows the risk with which the cluster refuses a request that is not confirmed, and asks.
     *
     * @return that risk, or null if consent was given beforehand
     */
    @Nullable
    String acceptRisk(Runnable unconfirmed, String question) throws IOException {
        if (given) {
            return null;
        }
        try {
            unconfirmed.run();
            return "";
        } catch (TidelockException refusal) {
            String risk = String.valueOf(refusal.getMessage());
            if (!risk.endsWith(Membership.Recover.CONFIRM)) {
                throw refusal;
            }
            Output.note("Just now, " + risk.replace(Membership.Recover.CONFIRM, ""));
            if (!ask(question)) {
                throw Failure.refused("nothing was changed. --yes accepts the risk without asking.");
            }
            return risk;
        }
    }
}
