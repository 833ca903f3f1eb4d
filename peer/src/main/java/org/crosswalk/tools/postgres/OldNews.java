package org.crosswalk.tools.postgres;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Tells what the applications have written from what only looks so in a comparison. A restored database has commits that were sent after its
 * copy was taken.
 */
final class OldNews {
    private final Outbox outbox;
    private final PeerRows peer;
    private final PastMoves pastMoves;
    private final PeerFeed feed;
    private final List<Lane> arrivals;

    OldNews(Outbox outbox, RemoteTables remote, PeerFeed feed, List<Lane> arrivals) throws IOException {
        this.feed = feed;
        this.arrivals = arrivals;
        this.outbox = outbox;
        peer = new PeerRows(remote);
        pastMoves = new PastMoves(peer);
    }

    /** What the peer has had of a batch from a lost log, and then what it has not. Only that is sent, or held, and as one transaction. */
    List<Outbox.Part> sort(List<Changes> pieces, UUID id) throws SQLException, IOException, InterruptedException {
        feed.read();
        if (!feed.isOpen()) {
            pastMoves.recallForgottenMoves(outbox);
        }
        ForgottenSteps.Match match =
                feed.pending().forgotten().match(Changes.inTurn(pieces), outbox.installation(), this::onward);
        List<RowChange> all = match.changes().list();
        List<RowChange> outdated = new ArrayList<>();
        List<RowChange> old = new ArrayList<>();
        Set<RowKey> newRows = new HashSet<>();
        all.sort(outbox.installation().parentsFirst());
        for (RowChange change : all) {
            PeerLives.Life life = match.lifeOf(change);
            boolean isOfANewRow = change.before() == null && !Collections.disjoint(newRows, change.newParents());
            List<Value> sent = isOfANewRow ? null : asSent(change, life != null, forgottenOf(change, life), outdated);
            old.add(change.with(change.before(), sent));
            if (change.before() == null && sent == null) {
                newRows.add(change.key());
            }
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
        outbox.noteOutdated(id, outdated);
        Changes news = Changes.of(
                Streams.zip(old.stream(), all.stream(), (sent, change) -> change.with(sent.after(), change.after()))
                        .filter(change -> !change.isEmpty())
                        .toList());
        return List.of(
                new Outbox.Part(Changes.of(old).pieces(outbox.installation()), Outbox.Source.FORGOTTEN),
                new Outbox.Part(news.isEmpty() ? List.of() : List.of(news), Outbox.Source.APPLICATIONS));
    }

    private RowKey onward(RowKey key) {
        RowKey now = key;
        for (Changes arrival : Iterables.concat(
                Lists.transform(arrivals, lane -> lane.waiting().values()))) {
            now = arrival.from(now) instanceof RowChange change && change.newKey() instanceof RowKey next ? next : now;
        }
        return now;
    }

    /** What the transactions that the database has forgotten did to a row. Without the stream, that is all which they did under its key, unless it has left that. */
    private List<RowChange> forgottenOf(RowChange change, PeerLives.@Nullable Life life)
            throws SQLException, IOException {
        if (!feed.isOpen() && change.isMove()) {
            List<PeerRows.Past> changes = pastMoves
                    .lifeOf(change.shared(), Objects.requireNonNull(change.before()))
                    .changes();
            return forgottenIn(Iterables.skip(changes, 1));
        }
        if (life == null) {
            boolean isAnothers = feed.pending().lifeOf(change.key()) instanceof PeerLives.Life other && other.isNew;
            return feed.isOpen() && (change.before() != null || isAnothers)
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
        return forgottenIn(peer.history(outbox.installation().table(key.table()), key));
    }

    private List<RowChange> forgottenIn(Iterable<PeerRows.Past> history) throws SQLException {
        List<RowChange> forgotten = new ArrayList<>();
        for (PeerRows.Past past : history) {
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

    /** Whether one of these changes has given a column the value that it has in this row. */
    static boolean gave(List<RowChange> history, int column, List<Value> row) {
        return history.stream()
                .anyMatch(past -> past.after() != null
                        && Placeholders.mayShowAs(
                                past.shared(), column, past.after().get(column), row.get(column))
                        && (!past.staysPut() || past.changedColumns().contains(column)));
    }
}
