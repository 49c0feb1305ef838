package dev.tidelock.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LogBufferTest {
    private final CountDownLatch reached = new CountDownLatch(1);
    private final CountDownLatch reading = new CountDownLatch(1);
    private final ByteArrayOutputStream pipe = new ByteArrayOutputStream() {
        @Override
        public synchronized void write(byte[] text, int offset, int length) {
            reached.countDown();
            Uninterruptibles.awaitUninterruptibly(reading);
            super.write(text, offset, length);
        }
    };
    private final LogBuffer buffer = new LogBuffer(new PrintStream(pipe, false, UTF_8));
    private final PrintStream log = new PrintStream(buffer, true, UTF_8);

    @Test
    void aStalledReaderHoldsUpNobodyAndThenGetsTheLatestLinesAndTheNumberOfTheRest() throws InterruptedException {
        log.println("first");
        reached.await();
        int count = 30_000;
        for (int line = 1; line <= count; line++) {
            log.printf("%099d%n", line);
        }
        log.println("last words");

        reading.countDown();
        List<String> lines = written();

        int dropped = count - (lines.size() - 3);
        assertThat(pipe.size()).isBetween(LogBuffer.MOST_BYTES - 200, LogBuffer.MOST_BYTES + 200);
        assertThat(lines.get(1)).contains(" " + dropped + " lines are missing");
        assertThat(lines.get(2)).isEqualTo("%099d", dropped + 1);
        assertThat(lines).startsWith("first").endsWith("last words");
    }

    @Test
    void aLineThatIsLongerThanTheBufferIsCutShort() {
        reading.countDown();
        log.println("x".repeat(2 * LogBuffer.MOST_BYTES));
        log.println("next");

        assertThat(written()).map(String::length).containsExactly(LogBuffer.MOST_BYTES / 2, 4);
    }

    @Test
    void aProcessMayEndThoughItsReaderStalls() {
        log.println("last words");

        assertThat(buffer.awaitWritten()).isFalse();
        reading.countDown();
    }

    private List<String> written() {
        while (!buffer.awaitWritten()) {
            Thread.onSpinWait();
        }
        return pipe.toString(UTF_8).lines().toList();
    }
}
