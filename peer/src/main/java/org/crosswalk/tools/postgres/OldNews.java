package org.crosswalk.tools.postgres;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.model.value.Value;

/**
 * Tells what the applications have written from what only looks so in a comparison. A restored database has commits that were sent after its
 * copy was taken. One that is attached again has all that it once got from the peer.
 */
final class OldNews {
    private final Outbox outbox;
    private final PeerRows peer;
    private final boolean wasAttachedBefore;

    /** The peer's log remembers the ids of requests, also after a lost disk. All installations use one id, each just after its own. */
    OldNews(Outbox outbox, RemoteTables remote) throws IOException {
        this.outbox = outbox;
        peer = new PeerRows(remote);
        long own = Outbox.numberOf(PeerWriter.commitNothing(
                remote, "attached PostgreSQL " + outbox.installation().ownMark()));
        wasAttachedBefore = Outbox.numberOf(PeerWriter.commitNothing(remote, "attached PostgreSQL")) < own;
    }

    boolean mayBeIn(Outbox.Batch batch) {
        return batch.source() == Outbox.Source.LOST_LOG
                || (batch.source() == Outbox.Source.FIRST_COPY && wasAttachedBefore);
    }

    Changes leftOutOf(Changes changes, Outbox.Batch batch) throws SQLException, IOException {
        return switch (batch.source()) {
            case FIRST_COPY -> wasAttachedBefore ? writtenWhileDetached(changes, batch.id()) : changes;
            case LOST_LOG -> neverSent(changes, batch.id());
            case APPLICATIONS -> changes;
        };
    }

    /** Where a transaction that the database has forgotten wrote another value, that may be the later one. So this is listed as orphaned. */
    private Changes neverSent(Changes changes, UUID id) throws SQLException, IOException {
        List<RowChange> outdated = new ArrayList<>();
        List<RowChange> news = new ArrayList<>();
        for (RowChange change : changes.list()) {
            List<RowChange> forgotten = new ArrayList<>();
            for (PeerRows.Past past :
                    peer.history(change.shared(), Objects.requireNonNullElse(change.newKey(), change.key()))) {
                if (peer.isOwn(past.transaction()) && !outbox.knows(past.transaction())) {
                    forgotten.add(past.change());
                }
            }
            List<Value> after = change.after();
            if (after == null) {
                if (forgotten.stream().noneMatch(past -> change.key().equals(past.oldKey()) && !past.staysPut())) {
                    news.add(change);
                }
            } else if (change.before() != null) {
                List<Integer> written = change.changedColumns().stream()
                        .filter(i -> forgotten.stream()
                                        .anyMatch(past -> past.changedColumns().contains(i))
                                || gave(forgotten, i, after))
                        .toList();
                news.add(change.with(SharedTable.withCells(change.before(), written, after), after));
                if (!written.stream().allMatch(i -> gave(forgotten, i, after))) {
                    outdated.add(change);
                }
            } else if (!change.shared().all().stream().allMatch(i -> gave(forgotten, i, after))) {
                Naming naming = change.shared().naming();
                boolean wasEntered = !(naming.isDrawn() && naming.names().isEmpty())
                        && forgotten.stream()
                                .anyMatch(past -> past.before() == null
                                        && past.after() != null
                                        && naming.mayBeOne(after, past.after()));
                (wasEntered ? outdated : news).add(change);
            }
        }
        keep(outdated, id);
        return Changes.of(Iterables.filter(news, change -> !change.isEmpty()));
    }

    /** An application may have written a former value again, so what is taken for outdated is listed as orphaned. */
    private Changes writtenWhileDetached(Changes changes, UUID id) throws SQLException, IOException {
        var present = peer.find(changes.keys());
        List<RowChange> news = new ArrayList<>();
        List<RowChange> outdated = new ArrayList<>();
        for (RowChange change : changes.list()) {
            SharedTable shared = change.shared();
            List<Value> own = Objects.requireNonNull(change.after());
            if (present.get(change.key()) instanceof List<Value> there
                    && shared.naming().mayBeOne(own, there)) {
                List<Value> row = new Respelling(outbox.session()).asIn(there, shared, own);
                List<Integer> different = shared.all().stream()
                        .filter(i ->
                                row.get(i).isReal() && !Placeholders.mayShowAs(shared, i, there.get(i), row.get(i)))
                        .toList();
                List<RowChange> history = different.isEmpty() ? List.of() : historyOf(change);
                List<Value> merged = SharedTable.withCells(
                        there,
                        different.stream().filter(i -> !gave(history, i, row)).toList(),
                        row);
                news.add(change.with(there, merged));
                outdated.add(change.with(merged, SharedTable.withCells(merged, different, row)));
            } else {
                List<RowChange> history = historyOf(change);
                (shared.all().stream().allMatch(i -> !own.get(i).isReal() || gave(history, i, own)) ? outdated : news)
                        .add(change);
            }
        }
        keep(outdated, id);
        // An edit has seen a stand-in, and no placeholder.
        return Changes.of(news)
                .map(change -> change.isEmpty()
                        ? null
                        : change.with(
                                Placeholders.withStandIns(change.shared(), change.before(), null),
                                Placeholders.withStandIns(change.shared(), change.after(), null)));
    }

    private void keep(List<RowChange> outdated, UUID batch) throws SQLException {
        var _ = outbox.orphan(UUID.nameUUIDFromBytes(batch.toString().getBytes(StandardCharsets.UTF_8)), outdated);
    }

    private List<RowChange> historyOf(RowChange change) throws IOException {
        return Lists.transform(peer.history(change.shared(), change.key()), PeerRows.Past::change);
    }

    /** Whether one of these changes has given a column the value that it has in this row. */
    private static boolean gave(List<RowChange> history, int column, List<Value> row) {
        return history.stream()
                .anyMatch(past -> past.after() != null
                        && Placeholders.mayShowAs(
                                past.shared(), column, past.after().get(column), row.get(column))
                        && (!past.staysPut() || past.changedColumns().contains(column)));
    }
}
