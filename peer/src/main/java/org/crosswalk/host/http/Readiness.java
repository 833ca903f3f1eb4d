package org.crosswalk.host.http;

import org.crosswalk.host.driver.Instance;
import org.crosswalk.host.driver.Keeper;
import org.crosswalk.host.driver.UnavailableException;
import org.crosswalk.model.api.Status;

/** Keeps requests from a peer that lacks its data. A recovery may begin while one waits, so each use of the peer asks here. */
final class Readiness {
    private Readiness() {}

    /** Throws while the peer is recovering. */
    static Instance instance(Keeper keeper) {
        Instance instance = keeper.instance();
        Status status = instance.lastStatus();
        if (status.state().equals("recovering")) {
            String waits =
                    status.waitingFor().isEmpty() ? "" : ", and waits for " + String.join(", ", status.waitingFor());
            throw new UnavailableException("recovering", status.peer() + " is recovering its data" + waits);
        }
        return instance;
    }
}
