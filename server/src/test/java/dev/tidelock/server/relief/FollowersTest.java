package dev.tidelock.server.relief;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.cluster.Server;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FollowersTest {
    private final List<Server> copies = List.of(server("self", "c"), server("far", "b"), server("near", "a"));
    private final Followers followers = new Followers(copies.getFirst(), () -> this.nowNanos);
    private long nowNanos;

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
        followers.giveBack(first, false);
        assertThat(assign("", 1).server().id()).isEqualTo("near");
    }

    @Test
    void readersGoBackOneAtATimeToAFollowerThatHadFailedThem() {
        List<Followers.Place> places = allFourAtNear();
        assertThat(followers.beginMove(places.get(0), copies)).isFalse();

        for (Followers.Place place : places.subList(0, 2)) {
            nowNanos += Followers.FIRST_PAUSE_NANOS;
            assertThat(followers.beginMove(place, copies)).isTrue();
            assertThat(followers.beginMove(places.get(2), copies)).isFalse();
            followers.giveBack(place, false);
            assertThat(assign("", 10).server().id()).isEqualTo("far");
        }

        nowNanos += Followers.FIRST_PAUSE_NANOS;
        assertThat(followers.beginMove(places.get(2), copies)).isFalse();
    }

    @Test
    void aFollowerThatKeepsFailingIsTriedEverLessOften() {
        Followers.Place place = allFourAtNear().getFirst();
        int tries = 0;
        for (; nowNanos < 30 * Followers.FIRST_PAUSE_NANOS; nowNanos += Followers.FIRST_PAUSE_NANOS) {
            if (followers.beginMove(place, copies)) {
                tries++;
                followers.giveBack(place, false);
                followers.giveBack(assign("", 10), true);
                place = assign("far", 10);
            }
        }
        assertThat(tries).isEqualTo(4);
    }

    @Test
    void readersThatBeganAtOtherRatesAreLevelledByTheirPresentOnes() {
        Followers.Place early = assign("", 30);
        List<Followers.Place> later =
                Stream.generate(() -> assign("", 10)).limit(3).toList();
        assertThat(followers.beginMove(later.getFirst(), copies)).isFalse();

        var _ = followers.resize(early, 10);

        assertThat(followers.beginMove(later.getFirst(), copies)).isTrue();
    }

    @Test
    void aLoneCopyHasNone() {
        assertThat(followers.assign(copies.subList(0, 1), "a", "", 10)).isEmpty();
    }

    private List<Followers.Place> allFourAtNear() {
        followers.giveBack(assign("near", 10), true);
        return Stream.generate(() -> assign("far", 10)).limit(4).toList();
    }

    private Followers.Place assign(String failed, long bytes) {
        return followers.assign(copies, "a", failed, bytes).orElseThrow();
    }

    private static Server server(String id, String site) {
        return new Server(id, site, id, id + ":1", "", "", 0);
    }
}
