package dev.tidelock.treo;

import com.google.common.base.Suppliers;
import com.google.common.io.Resources;
import dev.tidelock.model.NearNames;
import dev.tidelock.treo.syntax.TreoParser.NameContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.Token;

/** Reads a file and all that it imports. */
final class Loader {
    private static final String LIBRARY_FILE = "<library>";
    static final String LIBRARY_PREFIX = "reo.";
    private static final Supplier<Unit> LIBRARY = Suppliers.memoize(Loader::readLibrary);

    private final List<Path> includes;
    private final Map<Path, Unit> loaded = new HashMap<>();
    private final Set<Path> loading = new HashSet<>();

    Loader(List<Path> includes) {
        this.includes = includes;
    }

    static Unit library() {
        return LIBRARY.get();
    }

    static boolean inLibrary(Token token) {
        return token.getInputStream().getSourceName().equals(LIBRARY_FILE);
    }

    Unit loadText(String stem, String text) {
        checkSize(stem + ".treo", text.length());
        Unit unit = new Unit(stem, Syntax.parse(stem + ".treo", text));
        link(unit, List.of());
        return unit;
    }

    Unit load(Path file) {
        Path identity = identity(file);
        Unit unit = loaded.get(identity);
        if (unit == null) {
            unit = new Unit(stem(file), Syntax.parse(file.toString(), read(file)));
            loading.add(identity);
            link(unit, searchPath(file, unit));
            loading.remove(identity);
            loaded.put(identity, unit);
        }
        return unit;
    }

    private void link(Unit unit, List<Path> folders) {
        for (NameContext name : unit.importNames()) {
            String full = name.getText();
            String last = name.ID().getLast().getText();
            boolean standard = full.equals(LIBRARY_PREFIX + last) && library().defines(last);
            Unit source = standard ? library() : loadImport(name, folders);
            try {
                unit.addImport(full, last, source.export(last));
            } catch (Fault fault) {
                throw fault.usedAt(name);
            }
        }
    }

    private Unit loadImport(NameContext name, List<Path> folders) {
        String relative = name.getText().replace('.', '/');
        for (Path folder : folders) {
            for (String ending : List.of(".rba.treo", ".treo")) {
                Path file = folder.resolve(relative + ending).normalize();
                if (Files.isRegularFile(file)) {
                    if (loading.contains(identity(file))) {
                        throw new Fault(name, "this import closes a cycle: " + file + " leads back here");
                    }
                    return load(file);
                }
            }
        }
        List<String> known = new ArrayList<>();
        library().definedNames().forEach(defined -> known.add(LIBRARY_PREFIX + defined));
        folders.forEach(folder -> known.addAll(namesBeside(folder.resolve(relative), name)));
        String last = name.ID().getLast().getText();
        String advice = library().defines(last)
                ? "; did you mean '" + LIBRARY_PREFIX + last + "'?"
                : NearNames.suggest(name.getText(), known);
        String places = folders.stream()
                .map(folder -> ", " + (folder.toString().isEmpty() ? "." : folder))
                .collect(Collectors.joining());
        throw new Fault(
                name,
                "cannot find " + relative + ".treo (looked in the library" + places + ")"
                        + (advice.isEmpty() ? "; add the folder that holds it with -I DIR" : advice));
    }

    /** The names under which the files in the same folder as {@code missing} could be imported. */
    private static List<String> namesBeside(Path missing, NameContext name) {
        String prefix = name.getText().substring(0, name.getText().lastIndexOf('.') + 1);
        try (Stream<Path> files = Files.list(missing.resolveSibling(""))) {
            return files.filter(file -> file.toString().endsWith(".treo"))
                    .map(file -> prefix + stem(file))
                    .toList();
        } catch (IOException e) {
            return List.of();
        }
    }

    private List<Path> searchPath(Path file, Unit unit) {
        Path beside = file.resolveSibling("");
        Set<Path> folders = new LinkedHashSet<>(List.of(beside));
        List<String> section = unit.section();
        if (!section.isEmpty() && identity(beside).endsWith(String.join("/", section))) {
            folders.add(beside.resolve("../".repeat(section.size())).normalize());
        }
        folders.addAll(includes);
        return List.copyOf(folders);
    }

    private static Path identity(Path file) {
        return file.toAbsolutePath().normalize();
    }

    private static String stem(Path file) {
        return String.valueOf(file.getFileName()).replaceFirst("\\..*", "");
    }

    private static String read(Path file) {
        try {
            checkSize(file.toString(), Files.size(file));
            return Files.readString(file);
        } catch (NoSuchFileException e) {
            throw new TreoException(file + ": no such file");
        } catch (CharacterCodingException e) {
            throw new TreoException(file + ": the file is not UTF-8 text; save it as UTF-8");
        } catch (IOException e) {
            throw new TreoException(file + ": cannot read the file: " + e.getMessage());
        }
    }

    private static void checkSize(String file, long bytes) {
        if (bytes > Budget.MAX_FILE_BYTES) {
            throw new TreoException(file + ": over the limit of " + (Budget.MAX_FILE_BYTES >> 20) + " MiB a file");
        }
    }

    private static Unit readLibrary() {
        try {
            String text =
                    Resources.toString(Resources.getResource(Loader.class, "library.treo"), StandardCharsets.UTF_8);
            return new Unit("library", Syntax.parse(LIBRARY_FILE, text));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
