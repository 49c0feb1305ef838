package dev.tidelock.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Fails any test during which a server in this process met an unexpected exception. JUnit finds it by itself. */
public final class NoBugs implements AfterEachCallback, AfterAllCallback {
    /** The tag of a test that makes a server throw. */
    public static final String PLANTS_ONE = "plants-a-bug";

    private static final AtomicLong JUDGED = new AtomicLong();

    @Override
    public void afterEach(ExtensionContext test) {
        long count = Bugs.count();
        long fresh = count - JUDGED.getAndSet(count);
        if (!test.getTags().contains(PLANTS_ONE)) {
            assertThat(fresh)
                    .as("unexpected exceptions; the latest: %s", Bugs.latest())
                    .isZero();
        }
    }

    @Override
    public void afterAll(ExtensionContext testClass) {
        afterEach(testClass);
    }
}
