package dev.tidelock.cluster.clock;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AgreedTimeTest {
    private static final long STEADY_MILLIS = 77;

    /** Each clock is given by its origin. */
    @ParameterizedTest
    @CsvSource({
        "3, 900000, 50000 50020,       50020",
        "3,   1000, 50000 50020,       50000",
        "3,  50900, 50000 50020,       50900",
        "3,  50000, 50020 900000,      50000",
        "3,  50000, 1000 900000,       50000",
        "3,  50000, 900000,            50000",
        "5, 900000, 50000 50010 50020, 50020",
        "5,  50000, 900000 900000 5,   50000"
    })
    void onlyMostOfTheClocksOverruleAServersOwn(int clocks, long own, String others, long expected) {
        AgreedTime time = new AgreedTime();
        time.compareWith(
                Splitter.on(' ').splitToStream(others).map(Long::valueOf).toList(), clocks);

        assertThat(time.correct(own + STEADY_MILLIS, STEADY_MILLIS)).isEqualTo(expected + STEADY_MILLIS);
    }

    @ParameterizedTest
    @CsvSource({
        "1,  50000, '',          true",
        "3,  50000, '',          false",
        "3,  50000, 900000,      false",
        "3,  50000, 50020,       true",
        "3, 900000, 50000 50020, true",
        "3,  50000, 1000 900000, false"
    })
    void onlyMostOfTheClocksConfirmATime(int clocks, long own, String others, boolean expected) {
        AgreedTime time = new AgreedTime();
        time.compareWith(
                Splitter.on(' ')
                        .omitEmptyStrings()
                        .splitToStream(others)
                        .map(Long::valueOf)
                        .toList(),
                clocks);

        assertThat(time.confirms(own + STEADY_MILLIS, STEADY_MILLIS)).isEqualTo(expected);
    }
}
