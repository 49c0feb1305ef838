package dev.tidelock.compiler;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Json;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectorCheckTest {
    private static final String VALID = Json.write(
                    Plans.compile("t(a, b) { fifofull<1>(a, x) filter<\"value > 1\">(x, y) variable(y, b) }"))
            .toStringUtf8();

    private static void validate(String json) {
        ConnectorCheck.validate(Json.read(ByteString.copyFromUtf8(json), Connector.class));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', textBlock = """
        "nodes":["a","x"     @ "nodes":["a","a"        @ two nodes are named
        "nodes":["a"         @ "nodes":[null           @ has a null in it
        "nodes":["a"         @ "nodes":["<b>"          @ cannot be the name of a node
        "name":"b"           @ "name":"dead-letter"    @ cannot be the name of a port
        "name":"b"           @ "name":"b/c"            @ has a slash
        "node":0             @ "node":-1               @ has no node
        "operation":"PUT"    @ "operation":null        @ has no operation
        "inputs":[0],"outputs":[1] @ "inputs":[9],"outputs":[1] @ there is no node 9
        "inputs":[0],"outputs":[1] @ "inputs":[],"outputs":[1]  @ a Fifo cannot have 0 inputs
        "capacity":1         @ "capacity":0            @ from 1 to 1,000,000,000 places
        "initial":["1"]      @ "initial":["1","2"]     @ more items than places
        "initial":["1"]      @ "initial":["1 2"]       @ is not JSON
        value > 1            @ value >                 @ is not a valid CEL expression
        "cell":0             @ "cell":1                @ there is no cell 1
        "index":0            @ "index":1               @ reads an input that it does not fire
        "target":0           @ "target":4              @ there is no cell 4
        "guards":[]          @ "guards":null           @ the list of guards is missing
        """)
    void namesWhatIsWrong(String valid, String broken, String cause) {
        validate(VALID);

        assertThatThrownBy(() -> validate(VALID.replace(valid, broken)))
                .isInstanceOf(PlanException.class)
                .hasMessageContaining(cause);
    }
}
