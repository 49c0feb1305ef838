package dev.tidelock.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.api.SetAside;
import dev.tidelock.cluster.api.Status;
import dev.tidelock.cluster.api.Top;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Answers of a cluster in trouble, whose free text may name any connector. */
class VisibilityTest {
    private final Visibility tenant = new Visibility(new Grants(List.of(), List.of(), List.of(), List.of("own/*")));

    @Test
    void aTenantSeesThatTheClusterIsUnwellButNoWordsOfIt() {
        var shard = new Status.ShardStatus(1, null, List.of("s1"), "`recover`, since secret is out of step", false);
        var certificate = new Status.Certificate("2037", "cannot read /secret");
        var bugs = new Status.BugsMet(1, "Could not change secret");
        var server =
                new Status.ServerStatus("s1", "a", "m", "", "", true, "active", null, "", 3, certificate, bugs, "0");
        var copy = new SetAside("1f", "s1", 1, "groups/shard-1", List.of("own", "secret"));
        var all = new Status.Reply(
                "s1",
                3,
                3,
                List.of(server),
                1,
                1,
                shard,
                List.of(shard),
                List.of(),
                false,
                List.of(copy),
                List.of(copy.inWords()),
                null);

        Status.Reply seen = tenant.of(all);

        assertThat(seen.toString()).doesNotContain("secret");
        assertThat(seen.problems()).singleElement().asString().contains("operations of own may");
        assertThat(seen.shards().getFirst().waitingFor()).isNotNull();
        assertThat(new Visibility(Grants.ALL).of(all)).isEqualTo(all);
    }

    @Test
    void aTenantSeesItsOwnMovesWithoutTheirReasons() {
        List<Top.Move> moves = List.of(
                new Top.Move(1, "own", 1, "s1", "s2", "to make room for secret", "done"),
                new Top.Move(1, "secret", 1, "s1", "s2", "", "done"),
                new Top.Move(1, null, 1, "s1", "s2", "secret is busy", "done"));

        assertThat(tenant.of(new Top.Reply(List.of(), List.of(), true, moves, null))
                        .moves())
                .singleElement()
                .asString()
                .doesNotContain("secret");
    }
}
