package dev.tidelock.server.relief;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.Server;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FollowersTest {
    private final List<Server> copies = List.of(server("self", "c"), server("far", "b"), server("near", "a"));
    private final Followers followers = new Followers(copies.getFirst());

    @Test
    void readersAreSharedByTheirBytesBeginningAtTheirOwnSite() {
        assertThat(Stream.of(30, 10, 10, 15, 10)
                        .map(bytes -> assign("", bytes).server().id()))
                .containsExactly("near", "far", "far", "far", "near");
    }

    @Test
    void aFollowerThatFailedIsPassedOverAndAPlaceGivenBackIsFree() {
        Followers.Place first = assign("", 10);
        assertThat(assign("far", 1).server().id()).isEqualTo("near");
        assign("", 5);
        followers.giveBack(first);
        assertThat(assign("", 1).server().id()).isEqualTo("near");
    }

    @Test
    void aLoneCopyHasNone() {
        assertThat(followers.assign(copies.subList(0, 1), "a", "", 10)).isEmpty();
    }

    private Followers.Place assign(String failed, long bytes) {
        return followers.assign(copies, "a", failed, bytes).orElseThrow();
    }

    private static Server server(String id, String site) {
        return new Server(id, site, id, id + ":1", "", "", 0);
    }
}
