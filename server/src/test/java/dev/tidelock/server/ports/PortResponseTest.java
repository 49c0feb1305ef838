package dev.tidelock.server.ports;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import dev.tidelock.client.proto.Completed;
import dev.tidelock.client.proto.Response;
import dev.tidelock.model.Value;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PortResponseTest {
    private static final int[] SIZES = {0, 1, 127, 128, 512, 16_384, 300_000};

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void encodesWhatProtobufWould() throws IOException {
        for (int trial = 0; trial < 200; trial++) {
            Response rest = Response.newBuilder().setDoneSaved(trial).build();
            Response.Builder expected = rest.toBuilder();
            var completions = new Completions();
            for (int run = random.nextInt(4); run > 0; run--) {
                expected.addCompleted(addRun(completions, 1L << (17 * run - 16)));
            }
            var response = new PortResponse(completions, rest);
            var bytes = new ByteArrayOutputStream();
            var out = CodedOutputStream.newInstance(bytes);
            response.writeTo(out);
            out.flush();

            assertThat(Response.parseFrom(bytes.toByteArray()))
                    .isEqualTo(expected.build())
                    .isEqualTo(response.toMessage());
            assertThat(response.encodedBytes()).isEqualTo(bytes.size());
        }
    }

    @Test
    void aRunEndsWhereItsFlagsChange() {
        var completions = new Completions();
        completions.add(1, 2, false, Value.NULL);
        completions.add(2, 5, true, Value.NULL);
        completions.add(3, 7, true, new Value(ByteString.EMPTY, true));
        completions.add(4, 9, true, new Value(ByteString.EMPTY, true));

        assertThat(new PortResponse(completions, Response.getDefaultInstance())
                        .toMessage()
                        .getCompletedList())
                .extracting(Completed::getFirstSeq)
                .containsExactly(1L, 2L, 3L);
    }

    private Completed.Builder addRun(Completions completions, long firstSeq) {
        boolean takes = random.nextBoolean();
        var run = Completed.newBuilder()
                .setFirstSeq(firstSeq)
                .setNegotiated(random.nextBoolean())
                .setOpaque(takes && random.nextBoolean());
        int sizes = 1 + random.nextInt(SIZES.length);
        for (int left = random.nextInt(1, 60); left > 0; left--) {
            byte[] bytes = new byte[takes ? SIZES[random.nextInt(sizes)] : 0];
            random.nextBytes(bytes);
            Value item = takes ? Value.toKeep(ByteString.copyFrom(bytes), run.getOpaque()) : null;
            long step = random.nextLong();
            completions.add(firstSeq + run.getStepsCount(), step, run.getNegotiated(), item);
            run.addSteps(step);
            if (takes) {
                run.addValues(ByteString.copyFrom(bytes));
            }
        }
        return run;
    }
}
