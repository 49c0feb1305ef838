package dev.tidelock.treo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.model.Connector;
import dev.tidelock.model.Primitive;
import dev.tidelock.model.Value;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FilesTest {
    @TempDir
    Path folder;

    private Path write(String name, String text) throws IOException {
        Path file = folder.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.writeString(file, text);
    }

    private static Connector compile(Path file, Path... includes) {
        return Treo.compile(file, List.of(includes), Map.of());
    }

    @ParameterizedTest
    @CsvSource({"manifest, 134, 5", "gate, 1330, 40", "dispatch, 282, 15", "berthing, 16, 6"})
    void compilesQuaymark(String name, int channels, int ports) {
        Connector connector = compile(Path.of("../examples/quaymark", name + ".treo"));

        assertThat(connector.channels()).hasSize(channels);
        assertThat(connector.ports()).hasSize(ports);
    }

    @Test
    void findsImportsBesideAtTheSectionsRootAndUnderIncludes() throws IOException {
        write("app/port/near.rba.treo", "near(a?) { #RBA {a} true }");
        write("app/port/near.treo", "not read");
        write(
                "app/common/root.treo",
                "section common; import reo.sync; root(a) { hidden(a) } hidden(a) { sync(a, x) }");
        write("vendor/far/away.treo", "import reo.lossy; away(a) { lossy(a, x) }");
        Path main = write(
                "app/port/main.treo",
                "section port; import near; import common.root; import far.away; import near;"
                        + " main(a) { near(a) common.root(a) away(a) }");

        assertThat(compile(main, folder.resolve("vendor")).channels()).hasSize(3);
        assertThatThrownBy(() -> compile(main))
                .hasMessageContaining("main.treo:1:55: cannot find far/away.treo")
                .hasMessageContaining("with -I DIR");
    }

    @Test
    void aFilesNameMayDifferFromItsComponentsInCase() throws IOException {
        write("Pass.treo", "import reo.sync; pass(a, b) { sync(a, b) }");
        assertThat(compile(write("Outer.treo", "import Pass; outer(a, b) { Pass(a, b) }"))
                        .channels())
                .hasSize(1);

        String both = "import reo.sync; twin(a, b) { sync(a, b) } Twin(a, b) { twin(a, x) twin(x, b) }";
        assertThat(compile(write("exact/Twin.treo", both)).channels()).hasSize(2);
        Path unclear = write("TWIN.treo", both);
        assertThatThrownBy(() -> compile(unclear)).hasMessageContaining("but it defines 'twin', 'Twin'");
    }

    @Test
    void aPoolWhoseItemComesStraightBackGetsAWarning() throws IOException {
        String source = """
                import reo.fifo1; import reo.pool; import reo.sync; import reo.transformer;
                main(in, ask, got) { sync(in, add) %s(got, add) pool<"value", "true", 9>(add, never, ask, got) }""";

        assertThat(Treo.compileWithWarnings(
                                write("main.treo", source.formatted("transformer<\"value\">")), List.of(), Map.of())
                        .warnings())
                .singleElement()
                .asString()
                .contains("main.treo:2:", "put a fifo between them");
        assertThat(Treo.compileWithWarnings(write("main.treo", source.formatted("fifo1")), List.of(), Map.of())
                        .warnings())
                .isEmpty();
    }

    @Test
    void aMarkThatContradictsItsChannelsGetsOneWarning() throws IOException {
        Path file = write("main.treo", """
                import reo.fifo1;
                stage(from!, to?) { fifo1(from, to) }
                main(a?, both?, b!, unused!) { stage(a, both) stage(both, b) }""");

        Treo.Compiled compiled = Treo.compileWithWarnings(file, List.of(), Map.of());

        assertThat(compiled.connector().channels()).hasSize(2);
        assertThat(compiled.warnings())
                .satisfiesExactly(
                        warning -> assertThat(warning)
                                .contains("main.treo:2:7: 'from' is marked !, but 'stage' only reads"),
                        warning -> assertThat(warning)
                                .contains("main.treo:2:14: 'to' is marked ?, but 'stage' only writes"));
    }

    @Test
    void refusesACycleOfImports() throws IOException {
        write("b.treo", "import a; b() {}");
        Path main = write("a.treo", "import b; a() {}");

        assertThatThrownBy(() -> compile(main)).hasMessageContaining("b.treo:1:8: this import closes a cycle");
    }

    @Test
    void readsWhatWindowsEditorsSave() throws IOException {
        String text = "// Grüße 🚢\nimport reo.fifofull;\n/* ü */\nt(a, b) { fifofull<\"Kaj\nØst\">(a, b) }\n";
        Connector clean = compile(write("t.treo", text));

        assertThat(compile(write("t.treo", "\uFEFF" + text.replace("\n", "\r\n"))))
                .isEqualTo(clean);
        assertThat(clean.channels().getFirst().primitive())
                .isEqualTo(new Primitive.Fifo(1, List.of(Value.json("\"Kaj\\nØst\""))));
    }

    @Test
    void namesAWrongEncodingAndAMissingFile() throws IOException {
        Path file = Files.writeString(folder.resolve("t.treo"), "t() {}", StandardCharsets.UTF_16);

        assertThatThrownBy(() -> compile(file))
                .isInstanceOf(TreoException.class)
                .hasMessageContaining("save it as UTF-8");
        assertThatThrownBy(() -> compile(folder.resolve("u.treo"))).hasMessageEndingWith("u.treo: no such file");
    }
}
