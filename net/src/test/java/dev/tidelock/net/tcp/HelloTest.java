package dev.tidelock.net.tcp;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.net.Levels;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class HelloTest {
    /** As release 0.4.0 lays it out, and then two bytes of a later one. These bytes never change. */
    private static final String SAID = "544c4b50" + "0005" + "0026" + "000163" + "000173" + "000161"
            + "0000000000000007" + "0000000000000009" + "000174" + "00000001" + "00000002" + "cafe";

    @Test
    void aLaterReleasesHelloIsReadAndPassedOnWhole() throws IOException {
        ByteBuf input = Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(SAID + "ff"));
        Hello hello = Objects.requireNonNull(Hello.decode(input));

        assertThat(hello).isEqualTo(new Hello("c", "s", "a", 7, 9, "t", new Levels(1, 2), ByteString.fromHex("cafe")));
        assertThat(ByteBufUtil.hexDump(input)).isEqualTo("ff");
        assertThat(ByteBufUtil.hexDump(hello.encode(new UnpooledByteBufAllocator(false))))
                .isEqualTo(SAID);
    }
}
