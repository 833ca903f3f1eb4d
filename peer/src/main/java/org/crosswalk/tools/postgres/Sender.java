package org.crosswalk.tools.postgres;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import org.crosswalk.host.client.ApiException;

/** Commits the outbox at the peer, in order. */
record Sender(Outbox outbox, PeerWriter writer, RefusedTransactions holds, OldNews oldNews, Reporter reporter) {
    /** Afterwards each commit is sent or held. A hold may have got through just before a crash, so the holds come before new commits. */
    void send() throws SQLException, IOException, InterruptedException {
        List<Outbox.Batch> batches = outbox.unsent();
        long total = batches.stream().mapToLong(Outbox.Batch::rows).sum();
        long done = 0;
        if (outbox.isInParts()) {
            writer.beginParts();
        }
        for (Outbox.Batch batch : batches) {
            if (!batch.wasSent() && holds.isDue()) {
                holds.retry(writer::sendWhole);
            }
            send(batch);
            done += batch.rows();
            reporter.progress("Sending to the peer", done, total);
        }
        boolean isInParts = outbox.isInParts();
        if (isInParts || holds.isDue()) {
            holds.retry(writer::sendWhole);
        }
        if (isInParts) {
            writer.endParts();
            outbox.setInParts(false);
            outbox.session().commit();
        }
    }

    /** One that is sent again is older than the holds, and so replaces none of their values. */
    private void send(Outbox.Batch batch) throws SQLException, IOException, InterruptedException {
        UUID id = batch.id();
        List<Changes> commits = outbox.commits(id);
        boolean isSettled;
        try {
            isSettled = (batch.wasSent()
                            && writer.enter(id, oldNews.leftOutOf(Changes.inTurn(commits), batch))
                                    .isEmpty())
                    || holds.settle(
                            id, commits, (_, changes) -> writer.send(id, changes, oldNews.leftOutOf(changes, batch)));
        } catch (ApiException e) {
            if (e.status() != 413) {
                throw e;
            }
            commits = commits.size() == 1 ? commits.getFirst().pieces(outbox.installation()) : commits;
            if (batch.source() != Outbox.Source.FIRST_COPY) {
                outbox.setInParts(true);
                writer.beginParts();
            }
            isSettled = commits.size() == 1 && holds.settle(id, commits, writer::sendWhole);
        }
        List<Outbox.Batch> halves = isSettled ? List.of() : outbox.split(batch, commits);
        outbox.dropUnlessSent(id);
        outbox.session().commit();
        for (Outbox.Batch half : halves) {
            send(half);
        }
    }
}
