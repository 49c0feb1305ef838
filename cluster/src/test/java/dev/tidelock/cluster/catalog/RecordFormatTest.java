package dev.tidelock.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.cluster.Server;
import dev.tidelock.cluster.rpc.Codec;
import org.junit.jupiter.api.Test;

/** During a rolling upgrade, shards must write only what every server can read. */
class RecordFormatTest {
    private static final Enrolment FROM_FIRST_RELEASE = Codec.read(ByteString.copyFromUtf8("""
                    {"server": {"id": "s2", "site": "b", "machine": "s2", "address": "", "http": "", "peer": ""},
                     "state": "AWAY"}"""), Enrolment.class);
    private static final Enrolment UPGRADED =
            new Enrolment(new Server("s1", "a", "s1", "", "", "", 0), Enrolment.State.ACTIVE, 2);

    @Test
    void oneOlderServerHoldsTheFormatBackEvenWhileAway() {
        assertThat(catalogOf(UPGRADED, FROM_FIRST_RELEASE).recordFormat()).isLessThan(2);
    }

    @Test
    void butNotOnceItIsRemoved() {
        assertThat(catalogOf(UPGRADED, FROM_FIRST_RELEASE.in(Enrolment.State.REMOVED))
                        .recordFormat())
                .isEqualTo(2);
    }

    private static Catalog catalogOf(Enrolment one, Enrolment other) {
        Edit edit = new Edit(Catalog.EMPTY);
        edit.put(one);
        edit.put(other);
        return Catalog.EMPTY.merge(edit.entry().delta());
    }
}
