package dev.tidelock.server.ports;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonTextTest {
    @ParameterizedTest
    @ValueSource(strings = {"0", " null ", "\"😀\\ud800\"", "{\"😀\": [1e9, {}], \"😀\": 2}", "\n[]\n"})
    void acceptsJson(String text) {
        assertThat(JsonText.fault(ByteString.copyFromUtf8(text))).isNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                " ",
                "1 2",
                "{}}",
                "[1,]",
                "01",
                "NaN",
                "\"open",
                "\"a\nb\"",
                "\"\\x\"",
                "{a: 1}",
                "{\"a\"}",
                "[\"\\u12\"]",
                "1, \"injected\": 2",
                "\ufeff1",
                "nullx",
                "[",
                "1.",
                "{}\u0000"
            })
    void rejectsWhatIsNotJsonWithoutJavaAdvice(String text) {
        assertThat(JsonText.fault(ByteString.copyFromUtf8(text))).isNotNull().doesNotContain("Feature", "Source");
    }

    @Test
    void rejectsOtherEncodingsAndOverlongForms() {
        assertThat(JsonText.fault(ByteString.copyFrom("[1]", StandardCharsets.UTF_16LE)))
                .isNotNull();
        assertThat(JsonText.fault(ByteString.fromHex("22c0af22"))).contains("UTF-8");
    }

    @Test
    void boundsNesting() {
        assertThat(JsonText.fault(ByteString.copyFromUtf8("[".repeat(1001) + "]".repeat(1001))))
                .contains("1000");
    }
}
