package org.crosswalk.tools.postgres;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.model.api.Status;

/** Commits the outbox at the peer, in order, and gives a peer that has lost its disk what it lacks. */
record Sender(Outbox outbox, PeerWriter writer, Holds holds, Reporter reporter) {
    /** A restored peer that has just met a neighbour has not yet learnt that it is an old copy. */
    private static final Duration TIME_TO_LEARN = Duration.ofSeconds(5);

    /** Afterwards each commit is sent or held. A hold may have got through just before a crash, so the holds come before new commits. */
    void send() throws SQLException, IOException {
        List<Outbox.Batch> batches = outbox.unsent();
        long total = batches.stream().mapToLong(Outbox.Batch::rows).sum();
        long done = 0;
        for (Outbox.Batch batch : batches) {
            if (!batch.wasSent() && holds.isDue()) {
                holds.retry(writer::apply);
            }
            send(batch.id(), batch.wasSent());
            done += batch.rows();
            reporter.progress("Sending to the peer", done, total);
        }
        if (holds.isDue()) {
            holds.retry(writer::apply);
        }
    }

    /** One that is sent again is older than the holds, and so replaces none of their values. */
    private void send(UUID id, boolean wasSent) throws SQLException, IOException {
        List<List<RowChange>> commits = outbox.commits(id);
        boolean isSettled;
        try {
            isSettled = (wasSent
                            && writer.apply(
                                            id,
                                            RowChange.net(Iterables.concat(commits))
                                                    .values())
                                    .isEmpty())
                    || holds.settle(id, commits, writer::applyNew);
        } catch (ApiException e) {
            if (e.status() != 413) {
                throw e;
            }
            commits = commits.size() > 1 ? commits : Lists.partition(commits.getFirst(), 1);
            isSettled = commits.size() == 1 && holds.settle(id, commits, writer::apply);
        }
        List<UUID> halves = isSettled ? List.of() : outbox.split(id, commits);
        outbox.dropUnlessSent(id);
        outbox.session().commit();
        for (UUID half : halves) {
            send(half, wasSent);
        }
    }

    /** If it lacks more than the outbox has, all rows are copied anew. A comparison would delete them from PostgreSQL. */
    void findLost() throws SQLException, IOException, InterruptedException {
        Session session = outbox.session();
        PeerClient client = writer.remote().client();
        for (String transaction : session.texts("SELECT last_dropped FROM crosswalk.state")) {
            if (!isKnown(transaction)) {
                List<Status.Link> links = client.status().links();
                Thread.sleep(TIME_TO_LEARN);
                if (isKnown(transaction) || (!links.isEmpty() && links.stream().noneMatch(Status.Link::connected))) {
                    throw new IOException(
                            "the peer has lost " + transaction + ", and has yet to ask a neighbour for it");
                }
                outbox.installation().emptyBases(session);
                throw new Slot.GapException("the peer has lost " + transaction + " for good");
            }
        }
        outbox.unsendLost(this::isKnown);
        session.commit();
    }

    private boolean isKnown(String transaction) throws IOException {
        try {
            var _ = writer.remote().client().receipt(transaction);
            return true;
        } catch (ApiException e) {
            if (e.status() != 404) {
                throw e;
            }
            return false;
        }
    }
}
