package org.crosswalk.tools.postgres;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import org.crosswalk.host.client.ApiException;

/** Commits the outbox at the peer, in order. */
record Sender(Outbox outbox, PeerWriter writer, RefusedTransactions holds, Reporter reporter) {
    /** Afterwards each commit is sent or held. A hold may have got through just before a crash, so the holds come before new commits. */
    void send() throws SQLException, IOException {
        List<Outbox.Batch> batches = outbox.unsent();
        long total = batches.stream().mapToLong(Outbox.Batch::rows).sum();
        long done = 0;
        if (outbox.isInParts()) {
            writer.beginParts();
        }
        for (Outbox.Batch batch : batches) {
            if (!batch.wasSent() && holds.isDue()) {
                holds.retry(writer::apply);
            }
            send(batch.id(), batch.wasSent());
            done += batch.rows();
            reporter.progress("Sending to the peer", done, total);
        }
        boolean isInParts = outbox.isInParts();
        if (isInParts || holds.isDue()) {
            holds.retry(writer::apply);
        }
        if (isInParts) {
            writer.endParts();
            outbox.setInParts(false);
            outbox.session().commit();
        }
    }

    /** One that is sent again is older than the holds, and so replaces none of their values. */
    private void send(UUID id, boolean wasSent) throws SQLException, IOException {
        List<List<RowChange>> commits = outbox.commits(id);
        boolean isOneCommit = commits.size() == 1;
        boolean isSettled;
        try {
            isSettled = (wasSent
                            && writer.apply(
                                            id,
                                            RowChange.net(Iterables.concat(commits))
                                                    .values())
                                    .isEmpty())
                    || holds.settle(id, commits, (_, changes) -> writer.applyNew(id, changes, isOneCommit));
        } catch (ApiException e) {
            if (e.status() != 413) {
                throw e;
            }
            if (isOneCommit) {
                commits = Lists.partition(commits.getFirst(), 1);
                outbox.setInParts(true);
                writer.beginParts();
            }
            isSettled = commits.size() == 1 && holds.settle(id, commits, writer::apply);
        }
        List<UUID> halves = isSettled ? List.of() : outbox.split(id, commits);
        outbox.dropUnlessSent(id);
        outbox.session().commit();
        for (UUID half : halves) {
            send(half, wasSent);
        }
    }
}
