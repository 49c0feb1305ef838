package dev.tidelock.cluster.catalog;

import dev.tidelock.cluster.Server;
import dev.tidelock.replication.Witnesses;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The active servers on other machines, first those at this one's site, and last this one. Each gets an order of its own. */
public record NearestWitnesses(Server self, Supplier<Catalog> view) implements Witnesses {
    @Override
    public List<String> beside(String partnerId, String thirdId) {
        Catalog catalog = view.get();
        Server partner = catalog.server(partnerId);
        Server third = catalog.server(thirdId);
        if (partner == null || third == null) {
            return List.of();
        }
        Stream<String> others = catalog.members().stream()
                .filter(enrolment -> enrolment.state() == Enrolment.State.ACTIVE)
                .map(Enrolment::server)
                .filter(server -> !server.machine().equals(self.machine()))
                .filter(server -> outlasts(server, partner, third, Server::machine))
                .filter(server -> outlasts(server, partner, third, Server::site))
                .sorted(Comparator.<Server, Boolean>comparing(
                                server -> !server.site().equals(self.site()))
                        .thenComparingInt(server -> Integer.reverse(
                                server.id().hashCode() - self.id().hashCode())))
                .map(Server::id);
        return Stream.concat(others, Stream.of(self.id())).toList();
    }

    /** Whether the loss of the partner's machine or site spares the witness, or leaves no majority that needs it. */
    private boolean outlasts(Server witness, Server partner, Server third, Function<Server, String> place) {
        String lost = place.apply(partner);
        return !place.apply(witness).equals(lost)
                || Stream.of(self, third).map(place).anyMatch(lost::equals);
    }
}
