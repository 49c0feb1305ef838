package dev.tidelock.treo;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tidelock.model.Connector;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Compiles Treo source to a flat connector. Every fault in the input is a {@link TreoException}. */
public final class Treo {
    // Room for the deepest nesting that Budget allows. Only the pages in use take memory.
    private static final long STACK_BYTES = 256L << 20;

    /** A connector, and what is doubtful in its source. Each warning begins with its file, line and column. */
    public record Compiled(Connector connector, List<String> warnings) {}

    private Treo() {}

    /** Compiles the component named like {@code file}, binding its parameters to {@code params}. */
    public static Connector compile(Path file, List<Path> includes, Map<String, String> params) {
        return compileWithWarnings(file, includes, params).connector();
    }

    public static Compiled compileWithWarnings(Path file, List<Path> includes, Map<String, String> params) {
        return expand(() -> new Loader(includes).load(file), params);
    }

    /** Compiles the component {@code main} of {@code text}, which may import only from the library. */
    public static Connector compileText(String main, String text, Map<String, String> params) {
        return expand(() -> new Loader(List.of()).loadText(main, text), params).connector();
    }

    /** One line of source that imports the whole library. */
    public static String libraryImports() {
        return Loader.library().definedNames().stream()
                .map(name -> "import " + Loader.LIBRARY_PREFIX + name + ";")
                .collect(Collectors.joining("", "", "\n"));
    }

    private static Compiled expand(Supplier<Unit> source, Map<String, String> params) {
        FutureTask<Compiled> task = new FutureTask<>(() -> new Expander().expand(source.get(), params));
        Thread.ofPlatform().name("treo").daemon().stackSize(STACK_BYTES).start(task);
        try {
            return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(task));
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case Fault fault -> throw new TreoException(fault.render());
                case RuntimeException unchecked -> throw unchecked;
                case Error error -> throw error;
                case null, default -> throw new IllegalStateException(e);
            }
        }
    }
}
