package dev.tidelock.cli.command;

import dev.tidelock.cluster.api.Membership;
import picocli.CommandLine.Mixin;

/** What the commands that move copies or leads between servers share. */
final class MembershipChange {
    @Mixin
    ClusterOption cluster;

    @Mixin
    Output output;

    void make(String method, Object request, String work) {
        try (var _ = Slow.saying(work)) {
            Membership.Reply reply = cluster.call(method, request, Membership.Reply.class);
            output.report(reply, () -> Output.line(reply.message()));
        }
    }
}
