package dev.tidelock.verify.meaning;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidelock.model.Value;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LongNumbersTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            value[0] == value[1]                | [1180591620717411303424,1180591620717411303425] | false
            value[0] < value[1]                 | [0.1,0.10000000000000000001]                    | true
            value == - 1180591620717411303425.0 | -1180591620717411303425                         | true
            [value, string(value)]              | 1180591620717411303425                          | [1180591620717411303425,"1180591620717411303425"]
            uint(value)                         | 18446744073709551615                            | 18446744073709551615
            value * 1.0                         | 0.10000000000000000001                          | 0.1
            """)
    void aNumberKeepsItsDigitsUntilItIsComputedWith(String text, String item, String result) throws ExpressionFailure {
        assertThat(Expression.overItem(text).apply(List.of(Value.json(item)))).hasToString(result);
    }
}
