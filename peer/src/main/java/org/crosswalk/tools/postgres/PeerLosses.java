package org.crosswalk.tools.postgres;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.model.api.Status;

/** Finds out what a peer has lost with its disk, before a comparison would delete that from PostgreSQL. */
record PeerLosses(PeerClient client) {
    private static final Duration TIME_TO_LEARN = Duration.ofSeconds(3);

    /** Has the lost commits sent again or, if the outbox has dropped some of them, all rows. */
    void makeGood(Outbox outbox) throws SQLException, IOException, InterruptedException {
        Session session = outbox.session();
        for (String transaction : session.texts("SELECT last_dropped FROM crosswalk.state")) {
            if (!isKnown(transaction)) {
                requireNeighbour();
                if (!isKnown(transaction)) {
                    outbox.installation().emptyBases(session);
                    throw new Slot.GapException("the peer has lost " + transaction + " for good");
                }
            }
        }
        outbox.unsendLost(this::isKnown);
        session.commit();
    }

    /** A restored peer learns that it is an old copy only just after it has met a neighbour, and then answers 503. */
    void requireNeighbour() throws IOException, InterruptedException {
        List<Status.Link> links = client.status().links();
        if (!links.isEmpty() && links.stream().noneMatch(Status.Link::connected)) {
            throw new IOException("the peer may be an old copy, which it cannot tell until it meets a neighbour");
        }
        Thread.sleep(TIME_TO_LEARN);
    }

    boolean isKnown(String transaction) throws IOException {
        try {
            var _ = client.receipt(transaction);
            return true;
        } catch (ApiException e) {
            if (e.status() != 404) {
                throw e;
            }
            return false;
        }
    }
}
