package dev.tidelock.cluster.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.net.Levels;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The spellings here are stored in clusters. Add to them, and never change one. */
class ShardFormatTest {
    /** @param fence its name at level 2, where its number is 7 */
    record Sample(ShardFact fact, String fence, String typed) {}

    static final List<Sample> SAMPLES = List.of(
            new Sample(new ShardFact.Order("q", 7), "q", "{'fact':'order','connector':'q','version':7}"),
            new Sample(new ShardFact.Breakage("q", 7), "!broke q", "{'fact':'breakage','connector':'q','term':7}"),
            new Sample(
                    new ShardFact.Halt("q", 5, "0.5.0", 7),
                    "!halted q 5 0.5.0",
                    "{'fact':'halt','connector':'q','deployment':5,'release':'0.5.0','untilOrder':7}"),
            new Sample(new ShardFact.Stop("q", 7), "!stopped q", "{'fact':'stop','connector':'q','untilRecovery':7}"),
            new Sample(new ShardFact.Recovered(7), "!recovered", "{'fact':'recovered','recovery':7}"),
            new Sample(new ShardFact.Checked(7), "!checked", "{'fact':'checked','term':7}"),
            new Sample(new ShardFact.Renumbered(7), "!renumbered", "{'fact':'renumbered','fork':7}"),
            new Sample(new ShardFact.Loaded(7), "", "{'fact':'loaded','stamp':7}"));

    private static final List<ShardFact> ALL =
            SAMPLES.stream().map(Sample::fact).toList();

    private static ShardFact read(byte[] record) {
        ByteBuffer bytes = ByteBuffer.wrap(record);
        return ShardFormat.readFact(bytes.get(), bytes);
    }

    @Test
    void everyKindHasASample() {
        assertThat(ALL).<Class<?>>map(Object::getClass).containsOnly(ShardFact.class.getPermittedSubclasses());
    }

    @ParameterizedTest
    @FieldSource("SAMPLES")
    void aRecordHasTheFormOfItsLevel(Sample sample) {
        byte[] old = ("\2\0\0\0\0\0\0\0\7" + sample.fence()).getBytes(UTF_8);
        byte[] typed = ("\4" + sample.typed().replace('\'', '"')).getBytes(UTF_8);

        assertThat(ShardFormat.factRecord(sample.fact(), Levels.TYPED - 1)).isEqualTo(old);
        assertThat(ShardFormat.factRecord(sample.fact(), Levels.TYPED)).isEqualTo(typed);
        assertThat(List.of(read(old), read(typed))).containsOnly(sample.fact());
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aSnapshotHasTheFormOfItsLevel(int level) throws IOException {
        var expected = new ByteArrayOutputStream();
        var header = new DataOutputStream(expected);
        header.writeInt(level);
        header.writeInt(SAMPLES.size());
        for (Sample sample : SAMPLES) {
            if (level < Levels.TYPED) {
                header.writeUTF(sample.fence());
                header.writeLong(7);
            } else {
                header.writeUTF(sample.typed().replace('\'', '"'));
            }
        }

        var written = new ByteArrayOutputStream();
        ShardFormat.writeHeader(ShardFacts.of(ALL), level, written);

        assertThat(written.toByteArray()).isEqualTo(expected.toByteArray());
        assertThat(ShardFormat.readHeader(new ByteArrayInputStream(expected.toByteArray())).stream())
                .isEqualTo(ALL);
    }

    @ParameterizedTest
    @FieldSource("SAMPLES")
    void aLeaderLogsEachFactOnce(Sample sample) {
        var facts = new TermFacts(ShardFacts.NONE);

        assertThat(facts.add(sample.fact())).isTrue();
        assertThat(facts.add(sample.fact())).isFalse();
        assertThat(facts.latest().stream()).containsExactly(sample.fact());
        assertThat(ShardFacts.NONE.isUnused()).isTrue();
        assertThat(facts.latest().isUnused()).isFalse();
    }
}
