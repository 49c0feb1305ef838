package dev.tidelock.automaton.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.automaton.Effort;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

class EffortTest {
    private final Effort effort = new Effort();

    @Test
    void aSearchThatHasEndedKeepsNothingOfItsCaller() {
        WeakReference<Step> step = search();
        System.gc();

        assertThat(step.refersTo(null)).isTrue();
    }

    private WeakReference<Step> search() {
        var step = new Step();
        effort.beginSearch(_ -> step.uses() > 0);
        effort.endSearch();
        return new WeakReference<>(step);
    }
}
