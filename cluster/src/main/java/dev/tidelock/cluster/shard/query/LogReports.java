package dev.tidelock.cluster.shard.query;

import dev.tidelock.cluster.rpc.Calls;
import dev.tidelock.cluster.rpc.Method;
import dev.tidelock.cluster.rpc.Waiting;
import dev.tidelock.cluster.shard.copy.Copies;
import dev.tidelock.replication.raft.LogReport;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;

/** Asks a shard's copies what their logs hold. They need no leader to answer. */
public final class LogReports {
    private static final Duration PATIENCE = Duration.ofSeconds(3);
    private static final Method<Integer, LogReport> REPORT = new Method<>("log-report", Integer.class, LogReport.class);

    private LogReports() {}

    public static void serve(Calls calls, Copies copies) {
        calls.serve(
                REPORT, shard -> Waiting.result(copies.require(shard).group().reportLog()));
    }

    /** By server, of those that answer. One of 0.5.0 does not. */
    public static Map<String, LogReport> ask(Calls calls, int shard, Collection<String> servers) {
        return calls.answers(servers, server -> calls.call(server, REPORT, shard, PATIENCE));
    }
}
