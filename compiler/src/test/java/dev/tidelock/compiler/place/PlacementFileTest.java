package dev.tidelock.compiler.place;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.compiler.PlanException;
import dev.tidelock.compiler.Plans;
import dev.tidelock.model.Connector;
import dev.tidelock.model.PlacementRule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementFileTest {
    private static final Connector HANDOFF = Plans.example("hard/handoff", Map.of());

    @TempDir
    Path folder;

    private List<PlacementRule> read(String text) throws IOException {
        return PlacementFile.read(Files.writeString(folder.resolve("p.yaml"), text), HANDOFF, Set.of("a", "no"));
    }

    @Test
    void readsRulesHoweverTheFileWasSaved() throws IOException {
        String text = "# Kaj Øst\n- {nodes: \"out[*]\", spread: true}\n- nodes: in\n  site: no\n  durability: site\n";
        List<PlacementRule> rules = List.of(Plans.spread("out[*]"), new PlacementRule("in", "no", "site", false));

        assertThat(read(text)).isEqualTo(rules);
        assertThat(read("\uFEFF" + text.replace("\n", "\r\n"))).isEqualTo(rules);
        assertThat(read("# nothing yet\n")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', quoteCharacter = '`', textBlock = """
        - {nodes: in, sight: a}             @ 2:15: unknown key 'sight'
        - {node: in}                        @ did you mean 'nodes'?
        - {nodes: inn, site: a}             @ 2:3: 'inn' matches no node of the main component; did you mean 'in'?
        - {nodes: out, site: a}             @ did you mean 'out[*]'?
        - {nodes: "i*n*n", site: a}         @ matches no node
        - {nodes: in, site: z}              @ 2:3: there is no site 'z'; the sites are a, no
        - {nodes: in, site: a, site: no}    @ 2:24: the key 'site' is in this rule twice
        - {nodes: in, site: [a, no]}        @ 'site' needs one value
        - {nodes: in, site: }               @ 'site' needs one value
        - {nodes: in, spread: 3}            @ 'spread' is true or false
        - {nodes: in, durability: site}     @ needs the key 'site'
        - {nodes: in, site: a, durability: x} @ 'durability' can only be 'site'
        - {site: a}                         @ 2:3: a rule needs the key 'nodes'
        - {nodes: out[1], site: a}          @ in quotes
        - {nodes: *, site: a}               @ in quotes
        - {nodes: *ut, site: a}             @ in quotes
        - {nodes: in, site: null}           @ 'site' needs one value
        - {nodes: in, spread: "true"}       @ 'spread' is true or false
        - in                                @ one list of rules
        - {nodes: in                        @ not valid YAML
        """)
    void namesTheLineAndTheCause(String rule, String cause) {
        assertThatThrownBy(() -> read("- {nodes: \"out[1]\", site: a}\n" + rule))
                .isInstanceOf(PlanException.class)
                .hasMessageContainingAll("p.yaml:2:", cause, "2 | " + rule);
    }
}
