package dev.tidelock.cluster;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidelock.cluster.AdminModel.Shape;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random admin calls, crashes and lost histories, against {@link AdminModel}. {@code -Dseeds} and {@code -Dfrom} run more. */
class AdminModelTest {
    private static final int CALLS = 12;

    private enum Call {
        DEPLOY,
        UNDEPLOY,
        PURGE,
        MOVE,
        RETRY,
        DROP
    }

    @TempDir
    Path directory;

    private final List<String> story = new ArrayList<>();
    private final Random random = new Random();
    private List<AdminModel> models = List.of();

    static IntStream seeds() {
        return IntStream.iterate(Integer.getInteger("from", 1), seed -> seed + 1)
                .limit(Integer.getInteger("seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyAnswerAndEveryItemIsAsInTheModel(int seed) {
        random.setSeed(seed * 0x9E3779B97F4A7C15L);
        try (Operator operator = new Operator(directory)) {
            assertThatCode(() -> play(operator, seed % 2 == 0)).as("%s", story).doesNotThrowAnyException();
        }
    }

    private void play(Operator operator, boolean adopts) throws IOException {
        Set<Long> steps = new HashSet<>();
        models = List.of(new AdminModel(operator, "one", steps), new AdminModel(operator, "two", steps));
        makeCalls(operator);
        Operator.WayBack back = adopts ? operator.copyFolders() : operator.backUp();
        List<AdminModel> saved = models.stream().map(AdminModel::copy).toList();
        story.add("saved");
        for (int lost = 0; lost < 2; lost++) {
            makeCalls(operator);
            story.add("went back");
            back.take();
            models = saved.stream().map(AdminModel::copy).toList();
            if (random.nextBoolean()) {
                int shard = random.nextInt(Operator.SERVERS.length + 1);
                story.add("recovered shard " + shard);
                operator.recover(shard);
            }
        }
        makeCalls(operator);
        models.stream().filter(AdminModel::runs).forEach(AdminModel::empty);
    }

    private void makeCalls(Operator operator) {
        for (int count = 0; count < CALLS; count++) {
            AdminModel model = any(models);
            Call call =
                    model.runs() ? any(List.of(Call.values())) : any(List.of(Call.DEPLOY, Call.DEPLOY, Call.UNDEPLOY));
            int writes = random.nextInt(6) == 0 ? 1 + random.nextInt(5) : 0;
            story.add(call + " " + models.indexOf(model) + (writes > 0 ? " with a crash after " + writes : ""));
            operator.crashAfter(writes);
            switch (call) {
                case DEPLOY -> model.deploy(shape(), random.nextBoolean());
                case UNDEPLOY -> model.undeploy(random.nextBoolean(), random.nextInt(3) == 0);
                case PURGE -> model.purge();
                case MOVE -> model.move(any(List.of(Operator.SERVERS)));
                case RETRY, DROP -> model.release(call == Call.RETRY);
            }
            models.forEach(AdminModel::check);
            models.stream().filter(AdminModel::runs).forEach(this::use);
        }
    }

    private void use(AdminModel model) {
        model.meet();
        for (int count = random.nextInt(4); count > 0; count--) {
            any(List.<Runnable>of(model::put, model::put, model::put, model::take, model::putBad))
                    .run();
        }
    }

    private Shape shape() {
        List<String> sites = List.of("a", "b", "c");
        return new Shape(any(List.of(2, 8)), random.nextBoolean() ? List.of() : List.of(any(sites), any(sites)));
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
