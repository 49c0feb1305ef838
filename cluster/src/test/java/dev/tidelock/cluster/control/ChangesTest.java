package dev.tidelock.cluster.control;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Catalogs;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.RecentCall;
import dev.tidelock.cluster.control.Arrivals.Arrival;
import dev.tidelock.cluster.rpc.Waiting;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ChangesTest {
    private Catalog catalog = Catalogs.crowd(2);
    private final Map<Long, Long> heardNanos = new HashMap<>();
    private Changes changes = new Changes(this::update, heardNanos::get);

    @Test
    void aRepeatGoesOnUntilALaterCallHasTheSameSubject() {
        assertThat(answer("first", "s0", this::act)).isEqualTo("acted");
        answer("elsewhere", "s1", this::act);
        failOver();
        assertThat(answer("first", "s0", this::act)).isEqualTo("acted");

        answer("second", "s0", this::act);
        failOver();

        assertThat(answer("first", "s0", this::act)).isEqualTo("UNCERTAIN");
    }

    @Test
    void aCallThatWasRefusedStaysRefused() {
        assertThat(answer("first", "s0", this::refuse)).isEqualTo("REFUSED");
        assertThat(answer("first", "s0", this::act)).isEqualTo("REFUSED");
        failOver();

        assertThat(answer("first", "s0", this::act)).isEqualTo("REFUSED");
        assertThat(answer("second", "s0", this::act)).isEqualTo("acted");
    }

    @Test
    void anUnknownCallThatIsOlderThanTheLastDoesNothing() {
        answer("repeat", "s0", this::act);

        assertThat(answer("held", Duration.ofHours(1), "s0", this::act)).isEqualTo("UNCERTAIN");
        assertThat(answer("held elsewhere", Duration.ofHours(1), "s1", this::act))
                .isEqualTo("acted");
        failOver();
        assertThat(answer("held", Duration.ofHours(1), "s0", this::act)).isEqualTo("UNCERTAIN");
    }

    @Test
    void aCallThatWasHeldOnlyBrieflyStaysOutAfterAFailover() {
        long heldNanos = System.nanoTime() - SECONDS.toNanos(1);
        answer("repeat", "s0", this::act);
        failOver();

        assertThat(answer("held", since(heldNanos), "s0", this::act)).isEqualTo("UNCERTAIN");
    }

    @Test
    void aCallThatWasHeldOnItsWayToTheLeaderDoesNothing() {
        Changes.Moment sent = changes.now().earlier(SECONDS.toNanos(1));
        answer("repeat", "s0", this::act);

        assertThat(answer(new Changes.Copy("held", 0, sent, 1, ByteString.EMPTY), "s0", this::act))
                .isEqualTo("UNAVAILABLE");
        assertThat(answer(new Changes.Copy("held", 0, sent, 99, ByteString.EMPTY), "s0", this::act))
                .isEqualTo("UNCERTAIN");
    }

    @Test
    void aCallThatCameAfterTheLastOutlastsALongElection() {
        answer("first", "s0", this::act);
        heardNanos.replaceAll((_, nanos) -> nanos - HOURS.toNanos(2));
        failOver();

        assertThat(answer("second", Duration.ofHours(1), "s0", this::act)).isEqualTo("acted");
    }

    @Test
    void aHeldCallStaysOutWhenTheCatalogHasForgottenItsRival() {
        for (int call = 0; call <= RecentCall.KEPT; call++) {
            answer("call " + call, call == 0 ? "s0" : "s1", this::act);
        }
        failOver();

        assertThat(answer("held", Duration.ofHours(1), "s0", this::act)).isEqualTo("UNCERTAIN");
    }

    @Test
    void onlyCallsThatAskTheSameMayActOutOfOrder() {
        var arrivals = new Arrivals(List.of(), _ -> 0);
        ByteString deploy = ByteString.copyFromUtf8("deploy");
        ByteString undeploy = ByteString.copyFromUtf8("undeploy");
        arrivals.add("c", Arrival.of(MILLISECONDS.toNanos(200), deploy));

        assertThat(arrivals.hasLater("c", Arrival.of(0, deploy))).isFalse();
        assertThat(arrivals.hasLater("c", Arrival.of(0, undeploy))).isTrue();
        arrivals.add("c", Arrival.of(MILLISECONDS.toNanos(300), undeploy));
        assertThat(arrivals.hasLater("c", Arrival.of(0, undeploy))).isTrue();
    }

    @Test
    void aRefusalAfterATryThatChangedTheSubjectIsUnknown() {
        Supplier<String> lost = () -> {
            throw Waiting.unavailable("the catalog changed leader");
        };
        answer("idle", "s1", lost);
        answer("active", "s0", () -> {
            update(edit -> edit.put(
                    new Enrolment(new Server("s0", "a", "m", "", "", "", 0.1), Enrolment.State.REMOVED, "0.2.0")));
            return lost.get();
        });
        failOver();

        assertThat(answer("active", "s0", this::refuse)).isEqualTo("UNCERTAIN");
        assertThat(answer("idle", "s1", this::refuse)).isEqualTo("REFUSED");
    }

    @Test
    void theCatalogKeepsOnlyTheLatestCalls() {
        for (int call = 0; call < 2 * RecentCall.KEPT; call++) {
            answer("call " + call, "s0", this::act);
        }

        assertThat(RecentCall.in(catalog))
                .hasSize(RecentCall.KEPT)
                .first()
                .matches(call -> call.number() == RecentCall.KEPT);
    }

    private Object answer(String id, String server, Supplier<String> work) {
        return answer(id, Duration.ZERO, server, work);
    }

    private Object answer(String id, Duration age, String server, Supplier<String> work) {
        long nanos = age.toNanos();
        return answer(new Changes.Copy(id, nanos, changes.now().earlier(nanos), 1, ByteString.EMPTY), server, work);
    }

    private Object answer(Changes.Copy copy, String server, Supplier<String> work) {
        try {
            return changes.answer(copy, Changes.Subject.server(server), work);
        } catch (ClusterException e) {
            return e.kind().name();
        }
    }

    private static Duration since(long nanos) {
        return Duration.ofNanos(System.nanoTime() - nanos);
    }

    private String act() {
        return "acted";
    }

    private String refuse() {
        throw new ClusterException(ClusterException.Kind.REFUSED, "no");
    }

    private void failOver() {
        changes = new Changes(this::update, heardNanos::get);
    }

    private void update(Consumer<Edit> change) {
        catalog = Catalogs.edited(catalog, change);
        heardNanos.putIfAbsent(catalog.version(), System.nanoTime());
    }
}
