package dev.tidelock.cluster.catalog;

import static dev.tidelock.cluster.catalog.Catalogs.edited;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Resources;
import com.google.protobuf.ByteString;
import dev.tidelock.cluster.rpc.Codec;
import dev.tidelock.net.Levels;
import java.io.IOException;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Release 0.5.0 wrote the sample of format 3. That of format 4 is the same catalog after `upgrade --finish`. */
class FactsTest {
    private static final long MARK = 3_135_354_885L;

    private static ByteString sample(int format) throws IOException {
        return ByteString.copyFrom(Resources.toByteArray(Resources.getResource("formats/catalog-" + format + ".json")));
    }

    private static Catalog catalog(int format) throws IOException {
        return Codec.read(sample(format), Catalog.class);
    }

    private static JsonNode json(Catalog catalog) {
        return Codec.read(Codec.write(catalog), JsonNode.class);
    }

    private static Catalog sent(Catalog catalog) {
        return Codec.unpack(Codec.pack(catalog), Catalog.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void everyFactIsRead(int format) throws IOException {
        Catalog catalog = catalog(format);
        History history = catalog.history();

        assertThat(catalog.level()).isEqualTo(format - 1);
        assertThat(catalog.balancing()).isFalse();
        assertThat(catalog.isDemoted("s 1")).isTrue();
        assertThat(catalog.whyStopped()).isEqualTo("a view is later");
        assertThat(history.latestMark()).isEqualTo(MARK);
        assertThat(history.contains(2)).isFalse();
        assertThat(history.awaits("s1")).isFalse();
        assertThat(history.awaits("s2")).isTrue();
        assertThat(history.recoveredAt(3)).isEqualTo(MARK);
        assertThat(history.resumedAt(3)).isEqualTo(7);
        assertThat(history.clusterIds()).containsExactly("first", "second", "third");
        assertThat(history.forkedAt()).isEqualTo(1);
        assertThat(Pruning.horizon(catalog)).isEqualTo(1);
        assertThat(RestoreMark.in(catalog)).isEqualTo(new RestoreMark("r1", RestoreMark.Stage.LOADING));
        assertThat(RestoreMark.stampIn(catalog)).isEqualTo(MARK + 1);
        assertThat(RecentCall.in(catalog)).extracting(RecentCall::id).containsExactly("c1", "c2");
        assertThat(RecentCall.in(catalog).getFirst().reply()).isEqualTo(ByteString.copyFromUtf8("reply"));
        assertThat(Subject.connector("q").versionIn(catalog)).isEqualTo("c1");
        assertThat(Subject.BALANCER.versionIn(catalog)).isEqualTo("c2");
        assertThat(Subject.server("s1").versionIn(catalog)).isEqualTo("c3");
        assertThatThrownBy(() -> ForgottenNames.admit(new Edit(catalog), "gone", false))
                .hasMessageContaining("were forgotten");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void eachFormatIsWrittenAsItWasRead(int format) throws IOException {
        assertThat(json(catalog(format))).isEqualTo(Codec.read(sample(format), JsonNode.class));
    }

    @Test
    void anEditWritesTheOldFormatUntilTheLevelIsRaised() throws IOException {
        var edit = new Edit(catalog(3));
        edit.setBalancing(true);
        assertThat(json(edit.entry().delta())
                        .at("/settings/rows/balancing/value")
                        .asText())
                .isEqualTo("true");

        edit.raiseLevel(Levels.TYPED);
        assertThat(json(edit.entry().delta()).has("settings")).isFalse();
    }

    @Test
    void aViewFollowsItsLeaderThroughTheUpgrade() throws IOException {
        Catalog view = catalog(3);
        Catalog raised = edited(view, edit -> edit.raiseLevel(Levels.TYPED));
        Catalog later = edited(raised, edit -> edit.setDemoted("s2", true));

        view = view.merge(sent(raised.since(view.version())));
        assertThat(view).isEqualTo(catalog(4));

        Catalog delta = later.since(view.version());
        assertThat(json(delta).get("facts").fieldNames()).toIterable().containsExactly("demoted");
        assertThat(view.merge(sent(delta))).isEqualTo(later);
    }

    @Test
    void aRecoveryTakesTheHighestLevelOfLogAndViews() {
        Catalog shared = Catalogs.crowd(1);
        Catalog typed = edited(shared, edit -> raiseAfterMark(edit, Levels.TYPED));
        Catalog old = edited(shared, edit -> raiseAfterMark(edit, 2));

        assertThat(edited(old, edit -> edit.takeRowsOf(typed, Set.of())))
                .extracting(Catalog::level, Catalog::format)
                .containsExactly(Levels.TYPED, Catalog.FORMAT);
        assertThat(edited(typed, edit -> edit.takeRowsOf(old, Set.of())).level())
                .isEqualTo(Levels.TYPED);
    }

    private static void raiseAfterMark(Edit edit, int level) {
        edit.markBeyond(0);
        edit.raiseLevel(level);
    }

    @Test
    void aFactOfALaterReleaseIsRefusedAndNotErased() throws IOException {
        ByteString later = ByteString.copyFromUtf8(sample(4).toStringUtf8().replace("\"balancing\"", "\"juggling\""));

        assertThatThrownBy(() -> Codec.read(later, Catalog.class))
                .hasMessageContaining("the fact 'juggling' needs a later release");
    }
}
