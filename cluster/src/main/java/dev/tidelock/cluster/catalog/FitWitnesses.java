package dev.tidelock.cluster.catalog;

import com.google.common.collect.Streams;
import dev.tidelock.cluster.Server;
import dev.tidelock.replication.Witnesses;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A few active servers at other sites, which a power cut of this one's spares; then a few at its own, for when the third copy's
 * whole site is away; and last this one. Each is on a machine of its own, and each server picks in an order of its own.
 */
public record FitWitnesses(Server self, Supplier<Catalog> view) implements Witnesses {
    private static final int FEW = 3;

    @Override
    public List<String> beside(String partnerId, String thirdId) {
        Catalog catalog = view.get();
        Server partner = catalog.server(partnerId);
        Server third = catalog.server(thirdId);
        if (partner == null || third == null) {
            return List.of();
        }
        List<Server> fit = catalog.members().stream()
                .filter(enrolment -> enrolment.state() == Enrolment.State.ACTIVE)
                .map(Enrolment::server)
                .filter(server -> !server.equals(partner) && !server.equals(third))
                .filter(server -> !server.machine().equals(self.machine()))
                .filter(server -> outlasts(server, partner, third, Server::machine))
                .filter(server -> outlasts(server, partner, third, Server::site))
                .sorted(Comparator.comparingInt(server ->
                        Integer.reverse(server.id().hashCode() - self.id().hashCode())))
                .toList();
        return Streams.concat(few(fit, false), few(fit, true), Stream.of(self.id()))
                .toList();
    }

    private Stream<String> few(List<Server> servers, boolean atOwnSite) {
        Set<String> machines = new HashSet<>();
        return servers.stream()
                .filter(server -> server.site().equals(self.site()) == atOwnSite && machines.add(server.machine()))
                .limit(FEW)
                .map(Server::id);
    }

    /** Whether the loss of the partner's machine or site spares the witness, or leaves no majority that needs it. */
    private boolean outlasts(Server witness, Server partner, Server third, Function<Server, String> place) {
        String lost = place.apply(partner);
        return !place.apply(witness).equals(lost)
                || Stream.of(self, third).map(place).anyMatch(lost::equals);
    }
}
