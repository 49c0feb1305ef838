package dev.tidelock.cli.command;

import dev.tidelock.cluster.api.Balance;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "balancer",
        header = {
            "Turn the balancer off or on, or ask which it is.",
            "",
            "  tidelock balancer off",
            "  tidelock balancer"
        },
        description = "It is on in a new cluster. The choice outlasts restarts. While it is off, connectors stay where"
                + " they are, and `move` still works.")
final class BalancerCommand implements Runnable {
    enum Setting {
        ON,
        OFF
    }

    @Parameters(arity = "0..1", paramLabel = "on|off", description = "Without it, nothing changes.")
    @Nullable
    Setting setting;

    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    @Override
    public void run() {
        Balance request = new Balance(setting == null ? null : setting == Setting.ON);
        Balance.Reply reply = cluster.call("balancer", request, Balance.Reply.class);
        output.report(reply, () -> Output.line("The balancer is " + (reply.on() ? "on." : "off.")));
    }
}
