package dev.tidelock.server.ports;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.client.proto.Open;
import dev.tidelock.cluster.Directory.Route;
import dev.tidelock.engine.Problem;
import dev.tidelock.engine.Tenant;
import dev.tidelock.keys.Routing;
import dev.tidelock.model.Operation;
import dev.tidelock.model.Partitioning;
import dev.tidelock.model.Value;
import dev.tidelock.server.security.Grants;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RouteCheckTest {
    /** A writer that routes shows an epoch, and one that has named its partition shows 0. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TICKET | 0 | {"ticket": "0-0000000000000001"} |
            TICKET | 0 | {"ticket": "0-0000000000000002"} | WRONG_PARTITION
            TICKET | 7 | {"ticket": "0-0000000000000002"} | WRONG_PARTITION
            TICKET | 0 | {"other": "0-0000000000000002"}  |
            TICKET | 7 | {"other": "0-0000000000000002"}  | NO_KEY
            NAMED  | 0 | "order"                          |
            NAMED  | 7 | "order"                          | NO_KEY
            """)
    void aPutIsRejectedWhereItsItemOrItsWritersRouteShowsItAstray(
            Routing.By by, long epoch, String item, @Nullable Problem problem) {
        Open open = Open.newBuilder()
                .setPort("w@1/p")
                .setClient("c")
                .setPartitionEpoch(epoch)
                .build();
        var grants = new Grants(List.of("*"), List.of("*"), List.of(), List.of(), List.of());
        RouteCheck check = RouteCheck.of(
                new PortClient("w@1", "p", "c", Operation.PUT, open, grants, true, false, Tenant.NONE),
                new Route(1, Operation.PUT, null, new Partitioning(4, "id", 7, Map.of("p", by))));

        RouteCheck.Misroute misroute = check == null ? null : check.judge(Value.json(item));

        assertThat(misroute == null ? null : misroute.problem()).isEqualTo(problem);
    }
}
