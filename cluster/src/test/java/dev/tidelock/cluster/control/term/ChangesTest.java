package dev.tidelock.cluster.control.term;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.AdminCall;
import dev.tidelock.cluster.ClusterException;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.StaleVersionException;
import dev.tidelock.cluster.catalog.Catalog;
import dev.tidelock.cluster.catalog.Catalogs;
import dev.tidelock.cluster.catalog.Edit;
import dev.tidelock.cluster.catalog.Enrolment;
import dev.tidelock.cluster.catalog.RecentCall;
import dev.tidelock.cluster.catalog.Subject;
import dev.tidelock.cluster.control.Controller;
import dev.tidelock.cluster.rpc.Codec;
import dev.tidelock.cluster.rpc.Waiting;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ChangesTest {
    private record Call(Subject subject, Changes.Copy copy) {}

    private Catalog catalog = Catalogs.crowd(2);
    private Changes changes = new Changes(this::update, () -> {});
    private int acts;

    @Test
    void aRepeatGetsItsFirstAnswerWhateverCameLater() {
        Call first = call("first", "s0");
        assertThat(answer(first, this::act)).isEqualTo("act 1");
        assertThat(answer(call("second", "s0"), this::act)).isEqualTo("act 2");
        failOver();

        assertThat(answer(first, this::act)).isEqualTo("act 1");
        assertThat(acts).isEqualTo(2);
    }

    @Test
    void anUnfinishedCallGoesOnUntilALaterOneHasTheSameSubject() {
        Call first = call("first", "s0");
        Call overtaken = call("overtaken", "s1");
        answer(first, this::loseLead);
        answer(overtaken, this::loseLead);
        failOver();
        answer(call("later", "s1"), this::act);

        assertThat(answer(first, this::act)).isEqualTo("act 2");
        assertThat(answer(overtaken, this::act)).isEqualTo("UNCERTAIN");
    }

    @Test
    void aCallThatWasRefusedStaysRefused() {
        Call first = call("first", "s0");
        assertThat(answer(first, this::refuse)).isEqualTo("REFUSED");

        assertThat(answer(first, this::act)).isEqualTo("REFUSED");
        failOver();
        assertThat(answer(first, this::act)).isEqualTo("REFUSED");
        assertThat(answer(call("second", "s0"), this::act)).isEqualTo("act 1");
    }

    @Test
    void aHeldCallDoesNothingAfterAnotherAboutItsSubject() {
        Call held = call("held", "s0");
        Call elsewhere = call("elsewhere", "s1");
        answer(call("later", "s0"), this::act);

        assertThat(answer(held, this::act)).isEqualTo("stale");
        assertThat(answer(elsewhere, this::act)).isEqualTo("act 2");
        failOver();
        assertThat(answer(held, this::act)).isEqualTo("stale");
    }

    @Test
    void norDoesARepeatThatTheCatalogHasForgotten() {
        Call first = call("first", "s0");
        answer(first, this::act);
        for (int more = 0; more < 2 * RecentCall.KEPT; more++) {
            answer(call("", "s1"), this::act);
        }
        failOver();

        assertThat(RecentCall.in(catalog)).hasSize(RecentCall.KEPT);
        assertThat(answer(first, this::act)).isEqualTo("stale");
        assertThat(acts).isEqualTo(1 + 2 * RecentCall.KEPT);
    }

    @Test
    void callsWorkInTheOrderInWhichTheyWereLetIn() {
        var letIn = new CompletableFuture<Boolean>();
        var second = new CompletableFuture<ByteString>();
        String first = answer(call("first", "s0"), () -> {
            Call next = call("second", "s0");
            Thread.startVirtualThread(() -> second.complete(
                    changes.answer(next.copy(), next.subject(), () -> letIn.complete(true), _ -> act())));
            letIn.join();
            assertThat(Waiting.done(second, Duration.ofMillis(200))).isFalse();
            return act();
        });

        assertThat(first).isEqualTo("act 1");
        assertThat(Codec.unpack(second.join(), String.class)).isEqualTo("act 2");
    }

    @Test
    void aRefusalAfterATryThatChangedTheSubjectIsUnknown() {
        Call idle = call("idle", "s1");
        Call active = call("active", "s0");
        answer(idle, this::loseLead);
        answer(active, () -> {
            update(edit -> edit.put(
                    new Enrolment(new Server("s0", "a", "m", "", "", "", 0.1), Enrolment.State.REMOVED, "0.2.0")));
            return loseLead();
        });
        failOver();

        assertThat(answer(active, this::refuse)).isEqualTo("UNCERTAIN");
        assertThat(answer(idle, this::refuse)).isEqualTo("REFUSED");
    }

    /** Its caller would make the call anew, and it would act twice. */
    @Test
    void aDeposedLeaderCallsNoRepeatStale() {
        Catalog deposedAt = catalog;
        answer(call("first", "s0"), this::act);
        Call second = call("second", "s0");
        answer(second, this::act);

        catalog = deposedAt;
        changes = new Changes(this::update, this::loseLead);

        assertThat(answer(second, this::act)).isEqualTo("UNAVAILABLE");
    }

    /** One that is meant for the server as it is now. */
    private Call call(String id, String server) {
        Subject subject = Subject.server(server);
        var call = new AdminCall(id, subject.versionIn(catalog));
        return new Call(subject, Changes.Copy.of(Controller.DRAIN, call, ByteString.copyFromUtf8(server)));
    }

    private String answer(Call call, Supplier<String> work) {
        try {
            return Codec.unpack(changes.answer(call.copy(), call.subject(), () -> {}, _ -> work.get()), String.class);
        } catch (ClusterException e) {
            return e instanceof StaleVersionException ? "stale" : e.kind().name();
        }
    }

    private String act() {
        return "act " + ++acts;
    }

    private String refuse() {
        throw new ClusterException(ClusterException.Kind.REFUSED, "no");
    }

    private String loseLead() {
        throw Waiting.unavailable("the catalog changed leader");
    }

    private void failOver() {
        changes = new Changes(this::update, () -> {});
    }

    private synchronized void update(Consumer<Edit> change) {
        catalog = Catalogs.edited(catalog, change);
    }
}
