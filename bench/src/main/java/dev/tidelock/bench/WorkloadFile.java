package dev.tidelock.bench;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidelock.bench.Workload.Callers;
import dev.tidelock.bench.Workload.Deployment;
import dev.tidelock.bench.Workload.Division;
import dev.tidelock.bench.Workload.Entry;
import dev.tidelock.bench.Workload.Port;
import dev.tidelock.bench.Workload.Role;
import dev.tidelock.bench.Workload.Stock;
import dev.tidelock.client.PortWriter;
import dev.tidelock.client.SessionOptions;
import dev.tidelock.keys.KeyPath;
import dev.tidelock.keys.Routing;
import dev.tidelock.model.Connector;
import dev.tidelock.model.Operation;
import dev.tidelock.model.PlacementRule;
import dev.tidelock.model.Recording;
import dev.tidelock.model.Times;
import dev.tidelock.model.Wildcard;
import dev.tidelock.treo.Treo;
import dev.tidelock.treo.TreoException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a workload file. Every fault is a {@link WorkloadException} that names the file and the line. */
final class WorkloadFile {
    private static final int MAX_COPIES = 10_000;
    static final int MAX_CLIENTS = 100_000;
    private static final int MAX_IDLE = 10_000_000;
    private static final int MAX_RESOURCES = 10_000_000;
    private static final int MAX_RATE = 1_000_000_000;
    private static final int MAX_MILLIS = 86_400_000;
    private static final int DEFAULT_CONCURRENCY = 1024;
    private static final int DEFAULT_BYTES = 128;
    private static final List<String> COMMON_KEYS = List.of("clients", "window", "site", "timeoutMs", "burst");
    private static final Map<Role, List<String>> OWN_KEYS = Map.of(
            Role.PUT,
            List.of("put", "share", "zipf", "bytes", "fields", "keys", "firstKey", "keyZipf"),
            Role.CALL,
            List.of("call", "from", "share", "zipf", "callerZipf", "idle", "bytes", "fields", "keys", "keyZipf"),
            Role.TAKE,
            List.of("take", "rate"),
            Role.RELAY,
            List.of("relay", "to", "rate"),
            Role.WORK,
            List.of("work", "to", "rate", "fails", "abandons"),
            Role.BOOK,
            List.of("book", "to", "resources", "fields", "keys", "keyZipf", "rate"));

    private final Map<String, Deployment> deployments = new LinkedHashMap<>();
    private long clientCount;

    private WorkloadFile() {}

    static Workload read(Path file) {
        Yaml root = Yaml.read(file);
        Map<String, Yaml> keys = root.mapping(List.of("deploy", "load", "rate"));
        WorkloadFile reader = new WorkloadFile();
        root.required("deploy").list().forEach(reader::deployment);
        List<Entry> load =
                root.required("load").list().stream().map(reader::entry).toList();
        if (load.isEmpty()) {
            throw root.required("load").fault("'load' is an empty list");
        }
        Yaml rate = keys.get("rate");
        return new Workload(reader.deployments, load, rate == null ? null : positive(rate));
    }

    private void deployment(Yaml yaml) {
        Map<String, Yaml> keys = yaml.mapping(List.of(
                "name",
                "connector",
                "copies",
                "params",
                "placement",
                "partitions",
                "partitionEvery",
                "key",
                "independent",
                "history",
                "historyKey"));
        String name = yaml.required("name").text();
        Map<String, String> params = new LinkedHashMap<>();
        optional(keys, "params", Yaml::mapping, Map.<String, Yaml>of())
                .forEach((key, value) -> params.put(key, value.text()));
        Connector connector = compile(yaml.required("connector"), params);
        List<PlacementRule> placement = optional(keys, "placement", Yaml::list, List.<Yaml>of()).stream()
                .map(WorkloadFile::rule)
                .toList();
        Division division = division(yaml, keys);
        Recording history = history(yaml, keys);
        int copies = optional(keys, "copies", value -> value.integer(1, MAX_COPIES), 0);
        for (int copy = Math.min(1, copies); copy <= copies; copy++) {
            String copyName = copy == 0 ? name : name + "-" + copy;
            if (deployments.put(
                            copyName, new Deployment(copyName, connector, placement, division, history, yaml.place()))
                    != null) {
                throw yaml.fault("the name '" + copyName + "' is deployed twice");
            }
        }
    }

    private static @Nullable Recording history(Yaml yaml, Map<String, Yaml> keys) {
        Yaml time = keys.get("history");
        if (time == null) {
            if (keys.containsKey("historyKey")) {
                throw yaml.fault("'historyKey' goes with 'history'");
            }
            return null;
        }
        long millis = Times.parse(time.text()).orElseThrow(() -> time.fault("'history' is a time, such as 30s"));
        try {
            return new Recording(millis, text(keys, "historyKey"));
        } catch (IllegalArgumentException e) {
            throw yaml.fault(String.valueOf(e.getMessage()));
        }
    }

    private static @Nullable Division division(Yaml yaml, Map<String, Yaml> keys) {
        int count = optional(keys, "partitions", value -> value.integer(1, Routing.MAX_PARTITIONS), 0);
        double every = optional(keys, "partitionEvery", WorkloadFile::positive, 0.0);
        if (count > 0 && every > 0) {
            throw yaml.fault("give either 'partitions' or 'partitionEvery'");
        }
        if (count == 0 && every == 0) {
            if (keys.containsKey("key") || keys.containsKey("independent")) {
                throw yaml.fault("'key' and 'independent' go with 'partitions' or 'partitionEvery'");
            }
            return null;
        }
        String key = text(keys, "key");
        try {
            var _ = key == null ? null : KeyPath.of(key);
        } catch (IllegalArgumentException e) {
            throw yaml.required("key").fault(String.valueOf(e.getMessage()));
        }
        return new Division(count, every, key, optional(keys, "independent", Yaml::flag, false));
    }

    private static Connector compile(Yaml path, Map<String, String> params) {
        Path source = path.file().resolveSibling(path.text());
        if (!Files.isRegularFile(source)) {
            throw path.fault("there is no connector file " + source);
        }
        try {
            return Treo.compile(source, List.of(), params);
        } catch (TreoException e) {
            throw path.fault("this connector does not compile:\n" + e.getMessage());
        }
    }

    /** The cluster judges what a rule means, as it does for any deployment. */
    private static PlacementRule rule(Yaml yaml) {
        Map<String, Yaml> keys = yaml.mapping(List.of("nodes", "site", "durability", "spread"));
        return new PlacementRule(
                yaml.required("nodes").text(),
                text(keys, "site"),
                text(keys, "durability"),
                optional(keys, "spread", Yaml::flag, false));
    }

    private Entry entry(Yaml yaml) {
        Role role = Arrays.stream(Role.values())
                .filter(candidate -> yaml.mapping().containsKey(candidate.key()))
                .findFirst()
                .orElseThrow(() ->
                        yaml.fault("a load entry needs one of 'put', 'take' and 'relay', or 'work', 'call' or 'book'"));
        Map<String, Yaml> keys =
                yaml.mapping(Stream.concat(OWN_KEYS.getOrDefault(role, List.of()).stream(), COMMON_KEYS.stream())
                        .toList());
        Yaml pattern = yaml.required(role.key());
        List<Port> ports = matching(pattern, role.originates() ? Operation.PUT : Operation.TAKE);
        if (role.originates() && keys.containsKey("share") == keys.containsKey("window")) {
            throw yaml.fault("a put needs either 'share' (open loop) or 'window' (closed loop)");
        }
        if (keys.containsKey("zipf") && !keys.containsKey("share")) {
            throw yaml.fault("'zipf' skews a 'share', and a closed loop has none");
        }
        int clients = optional(keys, "clients", value -> value.integer(1, MAX_CLIENTS), 1);
        clientCount += (long) clients * ports.size();
        if (clientCount > MAX_CLIENTS) {
            throw yaml.fault("a workload may have at most " + MAX_CLIENTS + " clients");
        }
        ItemShape shape = shape(keys);
        if (role == Role.PUT) {
            requireKeys(yaml, ports, shape);
        }
        Yaml timeout = keys.get("timeoutMs");
        return new Entry(
                role,
                pattern.text(),
                ports,
                clients,
                optional(keys, "share", WorkloadFile::positive, 0.0),
                optional(
                        keys,
                        "window",
                        value -> value.integer(1, SessionOptions.MAX_WINDOW),
                        role == Role.WORK ? DEFAULT_CONCURRENCY : 0),
                optional(keys, "zipf", value -> value.number(0, 100), 0.0),
                optional(keys, "rate", WorkloadFile::positive, 0.0),
                shape,
                role.answers()
                        ? otherPort(yaml.required("to"), Operation.PUT, ports)
                        : role == Role.CALL ? otherPort(yaml.required("from"), Operation.TAKE, ports) : "",
                role == Role.WORK ? new Handler(share(keys, "fails"), share(keys, "abandons")) : null,
                role == Role.CALL ? callers(yaml, keys, ports) : null,
                role == Role.BOOK ? stock(yaml, clients, ports) : null,
                optional(keys, "burst", WorkloadFile::burst, Burst.ALWAYS),
                text(keys, "site"),
                timeout == null ? null : Duration.ofMillis(timeout.integer(0, MAX_MILLIS)),
                yaml.place());
    }

    private void requireKeys(Yaml yaml, List<Port> ports, ItemShape shape) {
        for (Port port : ports) {
            Division division =
                    Objects.requireNonNull(deployments.get(port.connector())).division();
            if (division != null && division.key() != null && !Slice.canDivide(shape, division.key())) {
                throw yaml.fault(port.connector() + " is partitioned by '" + division.key()
                        + "', so these items need a string or a number there: their 'id', one of their 'fields', or"
                        + " the 'key' of up to " + Keys.MAX_LISTED + " 'keys'");
            }
        }
    }

    /** A wildcard that also covers ports of the other direction leaves those out. */
    private List<Port> matching(Yaml pattern, Operation operation) {
        Wildcard wildcard = new Wildcard(pattern.text());
        Stream<Port> candidates = operation == Operation.TAKE && pattern.text().endsWith("/" + Connector.DEAD_LETTER)
                ? deployments.keySet().stream().map(name -> new Port(name, Connector.DEAD_LETTER))
                : ports(operation);
        List<Port> ports =
                candidates.filter(port -> wildcard.matches(port.toString())).toList();
        if (!ports.isEmpty()) {
            return ports;
        }
        boolean puts = operation == Operation.PUT;
        if (ports(puts ? Operation.TAKE : Operation.PUT).map(Port::toString).anyMatch(wildcard::matches)) {
            throw pattern.fault("'" + pattern.text() + "' matches only " + (puts ? "outputs" : "inputs")
                    + ", and a service " + (puts ? "puts to an input" : "takes from an output"));
        }
        String examples = ports(operation).limit(3).map(Port::toString).collect(Collectors.joining(", "));
        throw pattern.fault("no port matches '" + pattern.text() + "'"
                + (examples.isEmpty() ? "" : "; there are ports such as " + examples));
    }

    private Stream<Port> ports(Operation operation) {
        return deployments.values().stream().flatMap(deployment -> {
            Stream<String> names = deployment.connector().ports().stream()
                    .filter(port -> port.operation() == operation)
                    .map(Connector.Port::name);
            return names.map(name -> new Port(deployment.name(), name));
        });
    }

    private Callers callers(Yaml yaml, Map<String, Yaml> keys, List<Port> ports) {
        for (Port port : ports) {
            Division division =
                    Objects.requireNonNull(deployments.get(port.connector())).division();
            if (division != null && division.key() != null) {
                throw yaml.fault("a caller stays in one partition, so leave out the 'key' of " + port.connector());
            }
        }
        return new Callers(
                optional(keys, "callerZipf", value -> value.number(0, 100), 0.0),
                optional(keys, "idle", value -> value.integer(0, MAX_IDLE), 0));
    }

    private Stock stock(Yaml yaml, int clients, List<Port> ports) {
        if (clients > 1) {
            throw yaml.fault("one client checks all the bookings of a port, so leave out 'clients'");
        }
        for (Port port : ports) {
            if (Objects.requireNonNull(deployments.get(port.connector())).division() != null) {
                throw yaml.fault("'book' needs a connector without partitions, and " + port.connector() + " has some");
            }
        }
        return new Stock(
                yaml.required("to").choices().stream()
                        .map(to -> otherPort(to, Operation.PUT, ports))
                        .toList(),
                yaml.required("resources").integer(1, MAX_RESOURCES));
    }

    private String otherPort(Yaml to, Operation operation, List<Port> sources) {
        var others = ports(operation).collect(Collectors.toSet());
        for (Port source : sources) {
            if (!others.contains(new Port(source.connector(), to.text()))) {
                throw to.fault(source.connector() + " has no " + (operation == Operation.PUT ? "input" : "output")
                        + " named '" + to.text() + "'");
            }
        }
        return to.text();
    }

    private static ItemShape shape(Map<String, Yaml> keys) {
        List<Integer> sizes = optional(
                keys,
                "bytes",
                value -> value.choices().stream()
                        .map(size -> size.integer(1, PortWriter.MAX_VALUE_BYTES))
                        .toList(),
                List.of(DEFAULT_BYTES));
        Map<String, List<JsonNode>> fields = new LinkedHashMap<>();
        long combinations = 1;
        for (var field :
                optional(keys, "fields", Yaml::mapping, Map.<String, Yaml>of()).entrySet()) {
            Yaml choices = field.getValue();
            if (ItemShape.OWN_FIELDS.contains(field.getKey())
                    || (keys.containsKey("keys") && field.getKey().equals("key"))) {
                throw choices.fault("'" + field.getKey() + "' is a field that every item has already");
            }
            fields.put(
                    field.getKey(), choices.choices().stream().map(Yaml::json).toList());
            combinations *= choices.choices().size();
            if (combinations > ItemShape.MAX_COMBINATIONS) {
                throw choices.fault("the fields may have at most " + ItemShape.MAX_COMBINATIONS + " combinations");
            }
        }
        return new ItemShape(sizes, fields, itemKeys(keys));
    }

    private static @Nullable Keys itemKeys(Map<String, Yaml> keys) {
        Yaml count = keys.get("keys");
        Yaml zipf = keys.get("keyZipf");
        if (count == null && zipf != null) {
            throw zipf.fault("'keyZipf' skews the 'keys', so say how many there are");
        }
        return count == null
                ? null
                : new Keys(
                        count.integer(1, zipf == null ? Integer.MAX_VALUE : Keys.MAX_LISTED),
                        optional(keys, "firstKey", value -> value.integer(0, Integer.MAX_VALUE), 0),
                        zipf == null ? null : zipf.number(0, 100));
    }

    private static Burst burst(Yaml yaml) {
        var _ = yaml.mapping(List.of("onMs", "offMs"));
        return new Burst(
                TimeUnit.MILLISECONDS.toNanos(yaml.required("onMs").integer(1, MAX_MILLIS)),
                TimeUnit.MILLISECONDS.toNanos(yaml.required("offMs").integer(0, MAX_MILLIS)));
    }

    private static double share(Map<String, Yaml> keys, String key) {
        return optional(keys, key, value -> value.number(0, 1), 0.0);
    }

    private static double positive(Yaml yaml) {
        return yaml.number(Double.MIN_NORMAL, MAX_RATE);
    }

    private static @Nullable String text(Map<String, Yaml> keys, String key) {
        Yaml value = keys.get(key);
        return value == null ? null : value.text();
    }

    private static <T> T optional(Map<String, Yaml> keys, String key, Function<Yaml, T> read, T fallback) {
        Yaml value = keys.get(key);
        return value == null ? fallback : read.apply(value);
    }
}
