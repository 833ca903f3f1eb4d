package org.crosswalk.host.process;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.logging.Logger;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.People;
import org.crosswalk.host.driver.Keeper;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.network.Network;

/**
 * Gives a peer back the people that its first bundle has taken, if that was only a spare. Had the bundle run, somebody could have been
 * removed there. The data folder would show such a run, or else a neighbour.
 */
final class LentPeople {
    private static final Logger LOG = Logger.getLogger("peer");
    private static final Duration LOOK_EVERY = Duration.ofMillis(20);
    /** A neighbour dials within three seconds. */
    private static final int LOOKS_AT_THE_START = 200;

    private final People people;
    private final Keeper keeper;
    /** The bundle may have met any one of them alone. Laptops, which can be away for days, count only where there is no campus. */
    private final Set<String> unmet;

    private boolean isOpen;

    LentPeople(Credentials credentials, Keeper keeper, Network network, String name) {
        Set<String> campuses = Sets.filter(
                network.neighbours(name), other -> network.peer(other).link() != null);
        unmet = new HashSet<>(campuses.isEmpty() ? network.neighbours(name) : campuses);
        this.keeper = keeper;
        people = new People(credentials);
        isOpen = people.areLent();
    }

    /** Before clients are served. */
    void settleSoon() {
        try {
            for (int looks = 0; isOpen && looks < LOOKS_AT_THE_START; looks++) {
                settle();
                sleepUninterruptibly(LOOK_EVERY);
            }
        } catch (IOException e) {
            LOG.warning("this peer's people are not back yet: " + e);
        }
    }

    void settle() throws IOException {
        if (!isOpen) {
            return;
        }
        Status status = keeper.instance().lastStatus();
        status.links().stream().filter(Status.Link::connected).forEach(link -> unmet.remove(link.peer()));
        if (keeper.mayHaveRunElsewhere() || status.state().equals("recovering")) {
            LOG.warning("this peer may have run from its bundle, so its people stay there; to have them here, move "
                    + People.FILE + " back from that bundle");
            people.giveUpLent();
            isOpen = false;
        } else if (status.state().equals("ready") && unmet.isEmpty()) {
            people.takeBackLent();
            isOpen = false;
        }
    }
}
