package dev.tidelock.cluster.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tidelock.model.Json;
import dev.tidelock.model.Recording;
import dev.tidelock.model.Settings;
import org.junit.jupiter.api.Test;

class ChosenSettingsTest {
    private static final Settings RUNNING = new Settings(5000, 99L).withHistory(new Recording(7, "id"));

    @Test
    void whatIsLeftOutStaysAsItRuns() {
        assertThat(read("{}").over(RUNNING)).isEqualTo(RUNNING);
        assertThat(read("{'history': {'keepMs': 8}}").over(RUNNING))
                .isEqualTo(RUNNING.withHistory(new Recording(8, "id")));
        assertThat(read("{'history': {'key': 'ship'}}").over(RUNNING))
                .isEqualTo(RUNNING.withHistory(new Recording(7, "ship")));
    }

    @Test
    void eachCanBeEnded() {
        assertThat(read("{'patienceMs': 1000, 'maxBytes': 0, 'history': {'keepMs': 0}}")
                        .over(RUNNING))
                .isEqualTo(Settings.DEFAULT);
        assertThat(read("{'history': {'key': ''}}").over(RUNNING))
                .isEqualTo(RUNNING.withHistory(new Recording(7, null)));
    }

    @Test
    void fullSettingsAreSentAsTheEarlierReleaseReadsThem() {
        assertThat(Json.read(Json.write(ChosenSettings.of(RUNNING)), Settings.class))
                .isEqualTo(RUNNING);
    }

    private static ChosenSettings read(String json) {
        return Json.read(ByteString.copyFromUtf8(json.replace('\'', '"')), ChosenSettings.class);
    }
}
