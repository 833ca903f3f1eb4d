package org.crosswalk.host.driver;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.logging.Logger;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.People;
import org.crosswalk.model.api.Outcome;

/**
 * Keeps each removal of a person in the peer's own log, as a request without edits. So it goes wherever the data go, also into a recovery,
 * and no spare bundle or old copy of the network folder lets her in again.
 */
final class RemovedPeople {
    private static final Logger LOG = Logger.getLogger("peer");

    private final People people;

    RemovedPeople(Credentials credentials) {
        people = new People(credentials);
    }

    private static String requestId(String tokenHash) {
        return "end of token " + tokenHash;
    }

    /** Before an engine is served, as it is again at the end of a recovery. */
    void enforce(Engine engine) throws IOException {
        List<People.Person> gone = people.admitted().stream()
                .filter(person -> engine.answerTo(requestId(person.tokenHash()), List.of())
                        .isPresent())
                .toList();
        if (!gone.isEmpty()) {
            people.drop(gone);
            gone.forEach(person -> LOG.warning(person.name() + " was removed in another folder, and now is here too"));
        }
    }

    /** What the engine cannot take now is left for the next call. */
    void log(Instance instance) throws IOException, InterruptedException {
        try {
            for (String tokenHash : people.unloggedRemovals()) {
                if (instance.submit(requestId(tokenHash), List.of()).get(1, SECONDS) instanceof Outcome.Committed) {
                    people.noteLogged(tokenHash);
                }
            }
        } catch (ExecutionException | TimeoutException e) {
            throw new IOException("the removal of a person is not logged yet", e);
        }
    }
}
