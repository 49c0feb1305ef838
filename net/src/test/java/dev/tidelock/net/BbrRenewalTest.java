package dev.tidelock.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BbrRenewalTest {
    @Test
    void bbrIsRenewedBeforeItsMeasureIsTenSecondsOld() {
        assertThat(choicesInTwelveSeconds("bbr")).containsExactly("reno", "bbr", "reno", "bbr");
    }

    @Test
    void anotherAlgorithmIsLeftAlone() {
        assertThat(choicesInTwelveSeconds("cubic")).isEmpty();
    }

    @Test
    void aRealSocketTakesBothChoices() {
        assumeTrue(Epoll.isAvailable());
        var socket = new EpollSocketChannel();
        for (String algorithm : List.of("reno", BbrRenewal.algorithmOf(socket))) {
            BbrRenewal.choose(socket, algorithm);
            assertThat(BbrRenewal.algorithmOf(socket)).isEqualTo(algorithm);
        }
        socket.unsafe().closeForcibly();
    }

    private static List<String> choicesInTwelveSeconds(String algorithm) {
        List<String> choices = new ArrayList<>();
        ChannelConfig socket = new DefaultChannelConfig(new EmbeddedChannel()) {
            @Override
            @SuppressWarnings("unchecked")
            public <T> T getOption(ChannelOption<T> option) {
                return option.equals(BbrRenewal.TCP_CONGESTION)
                        ? (T) US_ASCII.encode(algorithm + "\0\0")
                        : super.getOption(option);
            }

            @Override
            public <T> boolean setOption(ChannelOption<T> option, T value) {
                return choices.add(
                        US_ASCII.decode((ByteBuffer) value).toString().trim());
            }
        };
        EmbeddedChannel channel = EmbeddedChannel.builder().config(socket).build();
        BbrRenewal.addIfNeeded(channel);
        for (int second = 0; second < 12; second++) {
            channel.advanceTimeBy(1, TimeUnit.SECONDS);
            assertThat(channel.writeOutbound("message")).isTrue();
        }
        return choices;
    }
}
