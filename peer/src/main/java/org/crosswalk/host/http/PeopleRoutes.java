package org.crosswalk.host.http;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.logging.Logger;
import org.crosswalk.host.credentials.Keyring;
import org.crosswalk.host.credentials.People;
import org.crosswalk.host.definition.RightsReader;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.rights.Rights;

/** Makes the routes that a person's token may use, under one definition. Their endpoints must heed {@link Request#rights}. */
final class PeopleRoutes {
    private static final Logger LOG = Logger.getLogger("api");
    private static final Set<String> CHEAP = Set.of("/v1/status", "/v1/health", "/v1/network");

    private final Network network;
    private final String peer;
    private final Keyring keyring;
    private final Map<People.Person, Rights> known = new WeakHashMap<>();
    private final Map<String, ReadBudget> budgets = new HashMap<>();

    PeopleRoutes(Network network, String peer, Keyring keyring) {
        this.network = network;
        this.peer = peer;
        this.keyring = keyring;
    }

    ApiRoute route(String method, String path, Keyring.Access needs, ApiRoute.Endpoint endpoint) {
        return new ApiRoute(method, path, needs, true, request -> {
            Request limited = limited(request, needs);
            return needs == Keyring.Access.READ && limited.rights() instanceof Rights rights && !CHEAP.contains(path)
                    ? budgetOf(rights).answer(endpoint, limited)
                    : endpoint.answer(limited);
        });
    }

    private synchronized ReadBudget budgetOf(Rights person) {
        return budgets.computeIfAbsent(person.user(), _ -> new ReadBudget());
    }

    /** The token may have been removed since the request's head was admitted. */
    private Request limited(Request request, Keyring.Access needs) {
        String token = Router.tokenOf(request.headers());
        if (keyring.access(token).compareTo(needs) >= 0) {
            return request;
        }
        People.Person person = keyring.person(token);
        if (person == null) {
            throw Router.unauthorized(keyring);
        }
        return request.limitedTo(rightsOf(person));
    }

    private synchronized Rights rightsOf(People.Person person) {
        return known.computeIfAbsent(
                person,
                _ -> RightsReader.read(
                        person.name(),
                        person.rights(),
                        person.edition(),
                        network,
                        peer,
                        problem -> LOG.warning(person.name() + " gets nothing from " + problem)));
    }
}
