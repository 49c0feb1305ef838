package dev.tidelock.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.tidelock.bench.Workload.Deployment;
import dev.tidelock.client.AdminClient;
import dev.tidelock.client.TidelockException;
import dev.tidelock.keys.PartitionNames;
import dev.tidelock.model.Json;
import dev.tidelock.model.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/** The admin calls that a run makes. */
final class Cluster {
    /** What {@code status} said at one moment. */
    record Status(JsonNode json) {
        List<String> sites() {
            return servers().stream()
                    .map(server -> server.path("site").asText())
                    .distinct()
                    .sorted()
                    .toList();
        }

        /** A few running servers for a client to start from, those at its site first. Clients take turns. */
        List<String> addressesFor(String site, int turn) {
            List<JsonNode> running = new ArrayList<>(servers().stream()
                    .filter(server -> server.path("up").asBoolean())
                    .toList());
            Collections.rotate(running, turn);
            running.sort((a, b) -> Boolean.compare(isAt(b, site), isAt(a, site)));
            return running.stream()
                    .limit(3)
                    .map(server -> server.path("address").asText())
                    .toList();
        }

        boolean isAvailable() {
            return json.path("unavailable").asInt() == 0;
        }

        boolean allServersUp() {
            return servers().stream().allMatch(server -> server.path("up").asBoolean());
        }

        long bufferedItems(Set<String> connectors) {
            return fills(connectors).values().stream()
                    .flatMap(buffers -> buffers.values().stream())
                    .mapToLong(Long::longValue)
                    .sum();
        }

        /** The most that each buffer holds, by connector and name. One whose fill is not known may be full. */
        Map<String, Map<String, Long>> fills(Set<String> connectors) {
            Map<String, Map<String, Long>> fills = new HashMap<>();
            for (JsonNode connector : json.path("connectors")) {
                Map<String, Long> buffers = new HashMap<>();
                for (JsonNode buffer : connector.path("buffers")) {
                    buffers.put(buffer.path("name").asText(), untaken(buffer));
                }
                buffers.values().removeIf(fill -> fill == 0);
                fills.put(connector.path("name").asText(), buffers);
            }
            return Maps.toMap(connectors, name -> fills.getOrDefault(name, Map.of()));
        }

        /** A log also keeps items that all its subscribers have taken. */
        private static long untaken(JsonNode buffer) {
            return buffer.hasNonNull("log")
                    ? buffer.at("/log/slowest/0/lag").asLong()
                    : buffer.path(buffer.hasNonNull("fill") ? "fill" : "capacity")
                            .asLong();
        }

        private List<JsonNode> servers() {
            return json.path("servers").valueStream().toList();
        }

        private static boolean isAt(JsonNode server, String site) {
            return server.path("site").asText().equals(site);
        }
    }

    private static final Duration BUSY_PATIENCE = Duration.ofMinutes(2);
    private static final long FIRST_PAUSE_MILLIS = 100;
    private static final long LONGEST_PAUSE_MILLIS = 2_000;

    private final AdminClient admin;

    Cluster(AdminClient admin) {
        this.admin = admin;
    }

    Status status() {
        JsonNode all = call("status", Map.of());
        for (JsonNode page = all; page.has("rest"); ) {
            page = call("status", Map.of("after", page.at("/rest/after").asText()));
            all.<ArrayNode>withArray("connectors").addAll(page.<ArrayNode>withArray("connectors"));
        }
        return new Status(all);
    }

    /** Never replaces a different connector of the same name, which may hold somebody's items. Returns whether it is new. */
    boolean deploy(Deployment deployment, int partitions) {
        try {
            JsonNode reply = deployUntilSure(request(deployment, partitions));
            if (!reply.path("changed").asBoolean() || reply.path("applied").asBoolean()) {
                return reply.path("changed").asBoolean();
            }
            if (!repartition(deployment, partitions)) {
                throw new WorkloadException(deployment.place() + ": a different connector is deployed as "
                        + deployment.name() + "; undeploy it first");
            }
            return false;
        } catch (TidelockException e) {
            throw switch (e.code()) {
                case BAD_REQUEST, CONFLICT ->
                    new WorkloadException(
                            deployment.place() + ": cannot deploy " + deployment.name() + ": " + e.getMessage());
                default -> e;
            };
        }
    }

    /**
     * Changes the count if nothing else differs, as after a run at another rate or seed. The cluster refuses that while any item is held.
     * Returns whether the connector is now as wanted.
     */
    private boolean repartition(Deployment deployment, int partitions) {
        int present = partitions == 0
                ? 0
                : call("status", Map.of("match", PartitionNames.of(deployment.name(), 0)))
                        .at("/connectors/0/partition/count")
                        .asInt();
        if (present == 0) {
            return false;
        }
        Map<String, Object> request = request(deployment, partitions);
        if (!deployUntilSure(request(deployment, present)).path("changed").asBoolean()) {
            request.put("confirm", true);
        }
        // Another process of the run may have done it meanwhile.
        return deployUntilSure(request).path("applied").asBoolean();
    }

    private static Map<String, Object> request(Deployment deployment, int partitions) {
        Map<String, Object> request = new HashMap<>(Map.of(
                "name", deployment.name(), "connector", deployment.connector(), "placement", deployment.placement()));
        if (deployment.history() != null) {
            request.put("settings", Settings.DEFAULT.withHistory(deployment.history()));
        }
        Workload.Division division = deployment.division();
        if (division != null) {
            request.put(
                    "partitions",
                    Json.MAPPER
                            .createObjectNode()
                            .put("count", partitions)
                            .put("key", division.key())
                            .put("independent", division.independent()));
        }
        return request;
    }

    /** The run's other processes deploy the same, and one of their calls may overtake this one and so hide its outcome. */
    private JsonNode deployUntilSure(Map<String, Object> request) {
        try {
            return call("deploy", request);
        } catch (TidelockException e) {
            if (e.code() != TidelockException.Code.UNREACHABLE) {
                throw e;
            }
            return call("deploy", request);
        }
    }

    /** A server that is busy, as with the calls of many processes that start together, has done nothing and is asked again. */
    private JsonNode call(String method, Map<String, Object> request) {
        String json = Json.write(request).toStringUtf8();
        long giveUpNanos = System.nanoTime() + BUSY_PATIENCE.toNanos();
        for (long mostMillis = FIRST_PAUSE_MILLIS; ; mostMillis = Math.min(2 * mostMillis, LONGEST_PAUSE_MILLIS)) {
            try {
                return Json.read(ByteString.copyFromUtf8(admin.call(method, json)), JsonNode.class);
            } catch (TidelockException e) {
                if (e.code() != TidelockException.Code.TOO_MANY || System.nanoTime() - giveUpNanos > 0) {
                    throw e;
                }
            }
            Uninterruptibles.sleepUninterruptibly(
                    Duration.ofMillis(ThreadLocalRandom.current().nextLong(mostMillis)));
        }
    }
}
