package dev.tidelock.replication.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidelock.replication.storage.FakeDisk.Fault;
import dev.tidelock.replication.storage.FakeDisk.Operation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Makes each call to the disk fail, and checks the contract of {@link Storage} through restarts and power cuts. */
class StorageFaultsTest {
    private static final Path FOLDER = Path.of("/copy");
    private static final int STEPS = 40;

    enum Failure {
        ONCE,
        /** Nothing can be cleaned up. */
        THEN_THE_PROCESS_DIES,
        FROM_THEN_ON,
        THE_PROCESS_DIES;

        Function<FakeDisk.Call, Fault> at(int number) {
            return call -> call.number() < number ? Fault.NONE : call.number() == number ? first() : later();
        }

        private Fault first() {
            return this == THE_PROCESS_DIES ? Fault.DEAD : Fault.ERROR;
        }

        private Fault later() {
            return this == ONCE ? Fault.NONE : this == FROM_THEN_ON ? Fault.ERROR : Fault.DEAD;
        }
    }

    /** What a copy holds. The entries are those after the snapshot. */
    private record Content(long term, long snapshot, List<Entry> entries) {
        long lastIndex() {
            return snapshot + entries.size();
        }

        Content withEntries(List<Entry> next) {
            return new Content(term, snapshot, next);
        }

        Content withSnapshot(long index) {
            return new Content(
                    term,
                    index,
                    entries.stream().filter(entry -> entry.index() > index).toList());
        }

        boolean isPrefixOf(Content other) {
            return other.entries.size() >= entries.size()
                    && equals(other.withEntries(other.entries.subList(0, entries.size())));
        }
    }

    /** Uses a copy's files as Raft would, and knows what they must hold. */
    private static final class User {
        final FakeDisk disk;
        private final Random random;

        // The files hold one of these, or after a failed append or cut, something in between.
        private Content before = new Content(0, 0, List.of());
        private Content after = before;

        User(long seed, long diskSeed) {
            random = new Random(seed);
            disk = new FakeDisk(diskSeed, 64);
        }

        /** Opens the files, checks them, and makes changes. False if a call failed. */
        boolean run(int steps) {
            List<Entry> entries = new ArrayList<>();
            try (Storage storage = Storage.open(disk, FOLDER, new Storage.Options(400, false, random), entries::add)) {
                check(storage, entries);
                for (int step = 0; step < steps; step++) {
                    change(storage);
                    before = after;
                }
                return true;
            } catch (IOException e) {
                assertThat(e).isNotInstanceOf(DamagedException.class);
                return false;
            }
        }

        private void check(Storage storage, List<Entry> entries) throws IOException {
            var found = new Content(storage.votes().term(), storage.snapshots().index(), entries);
            assertThat(found.equals(before)
                            || found.equals(after)
                            || (before.isPrefixOf(found) && found.isPrefixOf(after))
                            || (after.isPrefixOf(found) && found.isPrefixOf(before)))
                    .as(() -> found + " is between " + before + " and " + after)
                    .isTrue();
            // Having been shown, it must stay.
            before = found;
            after = found;
            assertThat(storage.log().lastIndex()).isEqualTo(found.lastIndex());
            try (SnapshotFile snapshot = storage.snapshots().openLatest()) {
                if (snapshot != null) {
                    assertThat(snapshot.state().readAllBytes()).isEqualTo(state(found.snapshot()));
                }
            }
        }

        private void change(Storage storage) throws IOException {
            int entries = before.entries().size();
            switch (random.nextInt(12)) {
                case 0 -> {
                    after = new Content(before.term() + 1, before.snapshot(), before.entries());
                    storage.votes().save(after.term(), "x".repeat(random.nextInt(100)));
                }
                case 1 -> {
                    after = before.withEntries(before.entries().subList(0, random.nextInt(entries + 1)));
                    storage.log().keepBefore(after.lastIndex() + 1);
                }
                case 2, 3 -> {
                    if (entries > 0) {
                        after = before.withSnapshot(before.snapshot() + 1 + random.nextInt(entries));
                        save(storage.snapshots(), after.snapshot());
                        before = after;
                        storage.log().releaseBefore(after.snapshot() + 1);
                    }
                }
                case 4 -> fetchSnapshot(storage);
                default -> append(storage.log());
            }
        }

        private void append(Log log) throws IOException {
            List<Entry> all = new ArrayList<>(before.entries());
            for (int left = 1 + random.nextInt(3); left > 0; left--) {
                byte[] payload = new byte[random.nextInt(150)];
                random.nextBytes(payload);
                all.add(new Entry(before.snapshot() + all.size() + 1, before.term(), false, ByteBuffer.wrap(payload)));
            }
            after = before.withEntries(all);
            log.append(all.subList(before.entries().size(), all.size()));
        }

        private void fetchSnapshot(Storage storage) throws IOException {
            after = before.withSnapshot(before.lastIndex() + 1 + random.nextInt(5));
            var leader = new SnapshotStore(new FakeDisk(0, 64), FOLDER);
            save(leader, after.snapshot());
            try (SnapshotFile source = Objects.requireNonNull(leader.openLatest());
                    SnapshotStore.Draft draft = storage.snapshots().receive(after.snapshot(), source.label())) {
                for (int offset = 0; offset < source.size(); offset += 100) {
                    draft.append(source.read(offset, 100));
                }
                draft.commit();
            }
            before = after;
            storage.log().restartAt(after.snapshot() + 1);
        }

        private static void save(SnapshotStore store, long index) throws IOException {
            store.save(index, ("at " + index).getBytes(UTF_8), output -> output.write(state(index)));
        }

        private static byte[] state(long index) {
            return ("state " + index).repeat(5 + (int) (index * 7 % 30)).getBytes(UTF_8);
        }
    }

    @ParameterizedTest
    @EnumSource
    void whicheverCallFailsWhatCountedAsSavedSurvivesAPowerCut(Failure failure) {
        for (int seed = 0; seed < 6; seed++) {
            var faultless = new User(seed, 0);
            assertThat(faultless.run(STEPS)).isTrue();
            for (int call = 0; call < faultless.disk.calls(); call++) {
                // A power cut at once; a restart first; a restart, and changes on top of what it shows.
                for (int stepsAfter : new int[] {-1, 0, 5}) {
                    var user = new User(seed, 31L * call + stepsAfter);
                    user.disk.inject(failure.at(call));
                    user.run(STEPS);
                    user.disk.heal();
                    String where = "seed " + seed + ", call " + call;
                    assertThat(stepsAfter < 0 || user.run(stepsAfter)).as(where).isTrue();
                    user.disk.losePower();
                    assertThat(user.run(5)).as(where).isTrue();
                }
            }
        }
    }

    @Test
    void failuresDuringRecoveryEvictionsAndPowerCutsInAnyMixLoseNothing() {
        for (int seed = 0; seed < 2000; seed++) {
            var user = new User(seed, seed);
            var random = new Random(seed);
            for (int run = 0; run < 20; run++) {
                user.disk.inject(call -> {
                    int odds = call.operation() == Operation.SYNC ? 5 : 200;
                    return random.nextInt(odds) == 0 ? Fault.ERROR : Fault.NONE;
                });
                user.run(10);
                switch (random.nextInt(5)) {
                    case 0 -> user.disk.losePower();
                    case 1 -> user.disk.evictPages();
                    default -> {}
                }
            }
            user.disk.losePower();
            assertThat(user.run(0)).as("seed %s", seed).isTrue();
        }
    }

    @Test
    void afterAFailureTheLogAndTheVoteRefuseChangesThoughTheDiskWorksAgain() throws IOException {
        var disk = new FakeDisk(1, 64);
        try (Storage storage = Storage.open(disk, FOLDER, new Storage.Options(400, false, new Random(1)), _ -> {})) {
            List<Entry> first = List.of(new Entry(1, 1, false, ByteBuffer.allocate(10)));
            disk.inject(call -> call.operation() == Operation.SYNC ? Fault.ERROR : Fault.NONE);
            for (int attempt = 0; attempt < 2; attempt++) {
                assertThatThrownBy(() -> storage.log().append(first)).isInstanceOf(IOException.class);
                assertThatThrownBy(() -> storage.votes().save(1, "a")).isInstanceOf(IOException.class);
                disk.heal();
            }
            assertThat(storage.log().lastIndex()).isZero();
            assertThat(storage.votes().term()).isZero();
        }
    }

    @ParameterizedTest
    @EnumSource
    void aReplacedFileIsOldOrNewAndNewOnceThatWasConfirmed(Failure failure) throws IOException {
        Path path = Path.of("/catalog");
        String old = "old".repeat(100);
        String next = "new".repeat(50);
        for (int seed = 0; seed < 400; seed++) {
            var disk = new FakeDisk(seed, 64);
            disk.replace(path, old.getBytes(UTF_8));
            disk.inject(failure.at(seed % 8));
            List<String> allowed = new ArrayList<>(List.of(old, next));
            for (int attempt = 0; attempt <= seed / 200; attempt++) {
                try {
                    disk.replace(path, next.getBytes(UTF_8));
                    allowed.remove(old);
                } catch (IOException injected) {
                    disk.heal();
                }
            }
            disk.losePower();
            try (Disk.File file = disk.openToRead(path)) {
                assertThat(UTF_8.decode(Blocks.bytes(file, 0, (int) file.size()))
                                .toString())
                        .isIn(allowed);
            }
        }
    }
}
