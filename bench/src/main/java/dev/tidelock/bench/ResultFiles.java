package dev.tidelock.bench;

import static dev.tidelock.bench.BenchOptions.require;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import dev.tidelock.bench.ClientPlan.Member;
import dev.tidelock.bench.Results.Saved;
import dev.tidelock.model.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** Carries the results of a run's processes to one place, as compressed JSON. */
final class ResultFiles {
    private ResultFiles() {}

    /** Finds a bad path before the run, not after it. */
    static void prepare(Path file) {
        try {
            Files.write(file, new byte[0]);
        } catch (IOException e) {
            throw cannotWrite(file, e);
        }
    }

    static void write(Path file, Path workload, Results results, List<Member> members) {
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
            Json.MAPPER.writeValue(out, results.save(members, hash(workload)));
        } catch (IOException e) {
            throw cannotWrite(file, e);
        }
    }

    /** A missing process would look like lost items, so every client must be in exactly one file. */
    static Results merge(Path workload, List<Path> files) {
        require(!files.isEmpty(), "there are no results to merge");
        Results results =
                new Results(WorkloadFile.read(workload), read(files.getFirst()).setting(), true);
        Map<Integer, Path> drivenIn = new HashMap<>();
        for (Path file : files) {
            Saved saved = read(file);
            require(saved.workloadHash().equals(hash(workload)), file + " is the result of another workload");
            require(
                    saved.setting().equals(results.setting),
                    file + " and " + files.getFirst()
                            + " differ in start time, seed, rate, warm-up, duration, reshuffles or sites");
            for (int member : saved.members()) {
                Path other = drivenIn.put(member, file);
                require(other == null, file + " and " + other + " drove the same clients");
            }
            results.merge(saved);
        }
        for (Member member : results.clientPlan.members()) {
            require(
                    drivenIn.containsKey(member.number()),
                    "a result is missing: none has the client of " + member.port() + " at site " + member.site());
        }
        return results;
    }

    private static Saved read(Path file) {
        require(
                !Files.exists(file) || file.toFile().length() > 0,
                file + " is empty: its process has failed, or has yet to finish");
        try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
            JsonNode json = Json.MAPPER.readTree(in);
            int version = json.path("version").asInt();
            require(version >= 1 && version <= Saved.VERSION, file + " was written by another version");
            return Json.MAPPER.treeToValue(json, Saved.class);
        } catch (IOException e) {
            throw new WorkloadException(file + " cannot be read as the result of a run: " + e);
        }
    }

    private static String hash(Path workload) {
        try {
            return Hashing.sha256().hashBytes(Files.readAllBytes(workload)).toString();
        } catch (IOException e) {
            throw new WorkloadException("cannot read " + workload + ": " + e);
        }
    }

    private static WorkloadException cannotWrite(Path file, IOException cause) {
        return new WorkloadException("cannot write the result " + file + ": " + cause);
    }
}
