package dev.tidelock.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FormerNamesTest {
    private static final int KEYS = 50_000;

    /** The keys need 127 pages. */
    @ParameterizedTest
    @CsvSource({"1000, 0", "31, 50", "1, 50000"})
    void aCopyMissesNoKeyHoweverFewPagesItMayHave(int mostPages, int mostClaimedWrongly) {
        var names = new FormerNames();
        keys(1).forEach(key -> {
            if (names.pages() < mostPages) {
                names.pageWantedFor(0, key).ifPresent(names::set);
            }
            names.add(key);
        });
        var writer = new RecordWriter();
        names.describe(0, writer::write);
        var copy = new FormerNames();
        RecordReader.read(writer.finish(), page -> copy.set((Effect.NamesPage) page));

        assertThat(copy.pages()).isLessThanOrEqualTo(127);
        assertThat(keys(1).filter(copy::mayContain).count()).isEqualTo(KEYS);
        assertThat(keys(2).filter(copy::mayContain).count()).isLessThanOrEqualTo(mostClaimedWrongly);
    }

    @Test
    void filtersOfLevelOneAreKeptAndGetNoFuller() {
        var names = new FormerNames();
        keys(1).limit(3200).forEach(names::add);
        long claimed = keys(2).filter(names::mayContain).count();
        keys(1).forEach(key -> {
            names.pageWantedFor(0, key).ifPresent(names::set);
            names.add(key);
        });

        assertThat(keys(1).filter(names::mayContain).count()).isEqualTo(KEYS);
        assertThat(keys(2).filter(names::mayContain).count()).isEqualTo(claimed);
    }

    /** This is a proven limit of what was erased before level 3. */
    @Test
    void aFilterCannotTellAllOtherKeysFromItsOwn() {
        var names = new FormerNames();
        keys(1).limit(3200).forEach(names::add);
        long claimed = keys(2).filter(names::mayContain).count();
        assertThat(claimed).isPositive();
    }

    private static LongStream keys(int seed) {
        return new SplittableRandom(seed).longs(KEYS);
    }
}
