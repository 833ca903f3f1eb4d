package org.crosswalk.tools.postgres;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Tells what the applications have written from what only looks so in a comparison. A restored database has commits that were sent after its
 * copy was taken. One that is attached again has all that it once got from the peer.
 */
final class OldNews {
    private final Outbox outbox;
    private final PeerRows peer;
    private final PeerFeed feed;
    private final List<Lane> arrivals;
    private final boolean wasAttachedBefore;

    /** The peer's log remembers the ids of requests, also after a lost disk. All installations use one id, each just after its own. */
    OldNews(Outbox outbox, RemoteTables remote, PeerFeed feed, List<Lane> arrivals) throws IOException {
        this.feed = feed;
        this.arrivals = arrivals;
        this.outbox = outbox;
        peer = new PeerRows(remote);
        long own = Outbox.numberOf(PeerWriter.commitNothing(
                remote, "attached PostgreSQL " + outbox.installation().ownMark()));
        wasAttachedBefore = Outbox.numberOf(PeerWriter.commitNothing(remote, "attached PostgreSQL")) < own;
    }

    boolean mayBeIn(Outbox.Batch batch) {
        return batch.source() == Outbox.Source.FIRST_COPY
                ? wasAttachedBefore
                : batch.source() != Outbox.Source.APPLICATIONS;
    }

    Changes leftOutOf(Changes changes, Outbox.Batch batch) throws SQLException, IOException {
        return batch.source() == Outbox.Source.FIRST_COPY && wasAttachedBefore
                ? writtenWhileDetached(changes, batch.id())
                : changes;
    }

    /** What the peer has had of a batch from a lost log, and then what it has not. Only that is sent, or held. */
    List<Outbox.Part> sort(List<Changes> pieces, UUID id) throws SQLException, IOException, InterruptedException {
        feed.read();
        ForgottenSteps.Match match =
                feed.pending().forgotten().match(Changes.inTurn(pieces), outbox.installation(), this::onward);
        List<RowChange> all = match.changes().list();
        List<RowChange> outdated = new ArrayList<>();
        List<RowChange> old = new ArrayList<>();
        for (RowChange change : all) {
            old.add(change.with(
                    change.before(),
                    asSent(change, match.lifeOf(change) != null, forgottenOf(change, match.lifeOf(change)), outdated)));
        }
        // A row that is in the way of one whose move has been sent must have left too.
        for (boolean isClear = false; !isClear; ) {
            Changes moves = Changes.of(Iterables.filter(old, change -> !change.staysPut()));
            isClear = true;
            for (int i = 0; i < all.size(); i++) {
                if (old.get(i).staysPut() && moves.fills(old.get(i).key())) {
                    old.set(i, all.get(i));
                    outdated.add(all.get(i));
                    isClear = false;
                }
            }
        }
        keep(outdated, id);
        List<RowChange> news = Streams.zip(
                        old.stream(), all.stream(), (sent, change) -> change.with(sent.after(), change.after()))
                .toList();
        return List.of(
                new Outbox.Part(Changes.of(old).pieces(outbox.installation()), Outbox.Source.FORGOTTEN),
                new Outbox.Part(
                        asOneOrInPieces(
                                Changes.of(Iterables.filter(news, change -> !change.isEmpty())), pieces.size() == 1),
                        Outbox.Source.APPLICATIONS));
    }

    private List<Changes> asOneOrInPieces(Changes changes, boolean isOneCommit) {
        return isOneCommit && !changes.isEmpty() ? List.of(changes) : changes.pieces(outbox.installation());
    }

    private RowKey onward(RowKey key) {
        RowKey now = key;
        for (Changes arrival : Iterables.concat(
                Lists.transform(arrivals, lane -> lane.waiting().values()))) {
            now = arrival.from(now) instanceof RowChange change && change.newKey() instanceof RowKey next ? next : now;
        }
        return now;
    }

    /** What the transactions that the database has forgotten did to a row. Without the stream, that is all which they did under its key. */
    private List<RowChange> forgottenOf(RowChange change, PeerLives.@Nullable Life life)
            throws SQLException, IOException {
        if (life == null) {
            return feed.isOpen() && change.before() != null
                    ? List.of()
                    : forgottenAt(Objects.requireNonNullElse(change.newKey(), change.key()));
        }
        List<RowChange> forgotten = new ArrayList<>();
        List<Value> before = life.isNew || life.firstKey == null
                ? null
                : forgottenAt(life.firstKey).stream()
                        .map(RowChange::before)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(change.before());
        for (var state : life.states.entrySet()) {
            for (String transaction : feed.pending().transactionsOf(state.getKey())) {
                if (isForgotten(transaction)) {
                    forgotten.add(change.with(before, state.getValue()));
                }
            }
            before = state.getValue();
        }
        return forgotten;
    }

    private List<RowChange> forgottenAt(RowKey key) throws SQLException, IOException {
        List<RowChange> forgotten = new ArrayList<>();
        for (PeerRows.Past past : peer.history(outbox.installation().table(key.table()), key)) {
            if (isForgotten(past.transaction())) {
                forgotten.add(past.change());
            }
        }
        return forgotten;
    }

    private boolean isForgotten(String transaction) throws SQLException {
        return peer.isOwn(transaction) && !outbox.knows(transaction);
    }

    /**
     * The row with that part of a change which is not to be sent. Where a forgotten transaction wrote another value, that may be the later one.
     * So the change is listed as orphaned.
     */
    private static @Nullable List<Value> asSent(
            RowChange change, boolean isFound, List<RowChange> forgotten, List<RowChange> outdated) {
        List<Value> before = change.before();
        List<Value> after = change.after();
        Naming naming = change.shared().naming();
        if (after == null) {
            return forgotten.stream().anyMatch(past -> past.before() != null && !past.staysPut()) ? null : before;
        }
        List<Integer> written = before == null
                ? change.shared().all()
                : change.changedColumns().stream()
                        .filter(i -> forgotten.stream()
                                        .anyMatch(past -> past.changedColumns().contains(i))
                                || gave(forgotten, i, after))
                        .toList();
        if (!written.stream().allMatch(i -> gave(forgotten, i, after))) {
            if (before == null
                    && ((naming.isDrawn() && naming.names().isEmpty())
                            || !(isFound
                                    || forgotten.stream()
                                            .anyMatch(past -> past.before() == null
                                                    && past.after() != null
                                                    && naming.mayBeOne(after, past.after()))))) {
                return null;
            }
            outdated.add(change);
        }
        if (before == null) {
            return after;
        }
        List<Value> row = SharedTable.withCells(before, written, after);
        return Collections.disjoint(written, change.shared().key())
                ? row
                : SharedTable.withCells(row, change.shared().key(), after);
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
