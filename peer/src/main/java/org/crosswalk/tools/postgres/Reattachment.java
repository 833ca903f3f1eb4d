package org.crosswalk.tools.postgres;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** A database that is attached again has all that it once got from the peer. This tells what its applications have written. */
final class Reattachment {
    private static final String DETACHED = "detached PostgreSQL ";

    private final Outbox outbox;
    private final PeerRows peer;
    private final RefusedTransactions holds;
    private final boolean wasAttachedBefore;

    /** The number of the transaction with which it was last detached, or 0. */
    private final long detached;

    private final long attached;

    /** The peer's log remembers the ids of requests, also after a lost disk. All installations use one id, each just after its own. */
    Reattachment(Outbox outbox, RemoteTables remote, RefusedTransactions holds) throws IOException {
        this.outbox = outbox;
        this.holds = holds;
        peer = new PeerRows(remote);
        attached = Outbox.numberOf(PeerWriter.commitNothing(
                remote, "attached PostgreSQL " + outbox.installation().ownMark()));
        wasAttachedBefore = Outbox.numberOf(PeerWriter.commitNothing(remote, "attached PostgreSQL")) < attached;
        detached =
                detachments(remote).stream().mapToLong(Outbox::numberOf).max().orElse(0);
    }

    static void noteDetached(RemoteTables remote) throws IOException {
        var _ = PeerWriter.commitNothing(remote, DETACHED + detachments(remote).size());
    }

    private static List<String> detachments(RemoteTables remote) throws IOException {
        List<String> all = new ArrayList<>();
        while (PeerWriter.transactionOf(remote, DETACHED + all.size()).orElse(null) instanceof String transaction) {
            all.add(transaction);
        }
        return all;
    }

    boolean concerns(Outbox.Batch batch) {
        return wasAttachedBefore && batch.source() == Outbox.Source.FIRST_COPY;
    }

    /** An application may have written a former value again, so what is taken for outdated is listed as orphaned. */
    Changes newsIn(Changes inserts, UUID id) throws SQLException, IOException {
        var present = peer.find(inserts.keys());
        Map<RowKey, RowChange> news = new LinkedHashMap<>();
        List<RowChange> outdated = new ArrayList<>();
        for (RowChange insert : inserts.list()) {
            SharedTable shared = insert.shared();
            List<Value> own = Objects.requireNonNull(insert.after());
            List<Value> there = present.get(insert.key());
            List<RowKey> oldParents = new ArrayList<>(insert.newParents());
            oldParents.removeIf(
                    key -> holds.brings(key) || (news.get(key) instanceof RowChange parent && parent.before() == null));
            if (there != null && hasAnotherParent(insert, there, oldParents)) {
                news.put(insert.key(), insert);
                continue;
            }
            if (there == null
                    ? hasLeft(oldParents)
                    : !different(shared, there, own).isEmpty()
                            && shared.naming().mayBeOne(own, there)
                            && hasLeft(List.of(insert.key()))) {
                outdated.add(insert);
                continue;
            }
            if (there == null || !shared.naming().mayBeOne(own, there)) {
                if (isGone(insert, oldParents)) {
                    outdated.add(insert);
                    continue;
                }
                there = there == null ? underAnotherKey(shared, own) : null;
            }
            if (there == null) {
                news.put(insert.key(), insert);
            } else {
                addWithChildren(update(shared, there, own, outdated), news);
            }
        }
        outbox.noteOutdated(id, outdated);
        // An edit has seen a stand-in, and no placeholder.
        return Changes.of(news.values())
                .map(change -> change.isEmpty()
                        ? null
                        : change.with(
                                Placeholders.withStandIns(change.shared(), change.before(), null),
                                Placeholders.withStandIns(change.shared(), change.after(), null)));
    }

    /** Whether a row of the peer's refers to a key that stands for a new parent in PostgreSQL. Then the two are different rows. */
    private static boolean hasAnotherParent(RowChange insert, List<Value> ofThePeer, List<RowKey> oldParents) {
        return insert.with(null, ofThePeer).newParents().stream()
                .anyMatch(key -> insert.newParents().contains(key) && !oldParents.contains(key));
    }

    private RowChange update(SharedTable shared, List<Value> there, List<Value> own, List<RowChange> outdated)
            throws SQLException, IOException {
        List<Value> row = new Respelling(outbox.session()).asIn(there, shared, own);
        List<Integer> different = different(shared, there, row);
        List<RowChange> history = different.isEmpty() ? List.of() : historyOf(shared, there);
        List<Value> merged = SharedTable.withCells(
                there,
                different.stream().filter(i -> !OldNews.gave(history, i, row)).toList(),
                row);
        outdated.add(new RowChange(shared, merged, SharedTable.withCells(merged, different, row)));
        return new RowChange(shared, there, merged);
    }

    private static List<Integer> different(SharedTable shared, List<Value> there, List<Value> row) {
        return shared.all().stream()
                .filter(i -> row.get(i).isReal() && !Placeholders.mayShowAs(shared, i, there.get(i), row.get(i)))
                .toList();
    }

    private boolean isInPostgres(SharedTable shared, List<Integer> columns, List<Value> row) throws SQLException {
        List<String> found = new ArrayList<>();
        var _ = outbox.session()
                .attempt(() -> found.addAll(outbox.session()
                        .texts(
                                "SELECT 1 FROM %s t JOIN %s USING (%s)"
                                        .formatted(shared.name(), shared.given(columns), shared.names(columns)),
                                Session.arrays(List.of(SharedTable.pick(row, columns))))));
        return !found.isEmpty();
    }

    /** Whether the peer has had this row: with just these values, or until after the database had left. */
    private boolean isGone(RowChange insert, List<RowKey> sentParents) throws IOException {
        SharedTable shared = insert.shared();
        List<Value> own = Objects.requireNonNull(insert.after());
        List<PeerRows.Past> history = peer.history(shared, insert.key());
        List<Value> then = shared.all().stream()
                        .allMatch(i -> !own.get(i).isReal()
                                || OldNews.gave(Lists.transform(history, PeerRows.Past::change), i, own))
                ? own
                : history.stream()
                        .filter(past -> Outbox.numberOf(past.transaction()) > detached)
                        .findFirst()
                        .map(past -> past.change().before())
                        .orElse(null);
        if (then == null || !shared.naming().mayBeOne(own, then) || isMostlyAnother(shared, own, then)) {
            return false;
        }
        List<RowKey> oldParents = new ArrayList<>();
        for (RowKey key : sentParents) {
            if (!key.isReal()
                    || peer.history(outbox.installation().table(key.table()), key).stream()
                            .noneMatch(past ->
                                    isOfThisAttachment(past) && past.change().before() == null)) {
                oldParents.add(key);
            }
        }
        return !hasAnotherParent(insert, then, oldParents);
    }

    /**
     * Whether a row that only its key names has replaced one that is gone, and is no edit of it. Nothing can prove that. But it takes over
     * nothing of that row's, and would otherwise be taken back.
     */
    private static boolean isMostlyAnother(SharedTable shared, List<Value> own, List<Value> gone) {
        List<Integer> telling = shared.all().stream()
                .filter(i -> gone.get(i).isReal()
                        && shared.tellsRowsApart(i, gone.get(i))
                        && !gone.get(i).equals(shared.table().columns().get(i).defaultValue()))
                .toList();
        List<Integer> changed =
                telling.stream().filter(i -> !gone.get(i).equals(own.get(i))).toList();
        return (shared.naming().isNamedByKey() || shared.naming().names().isEmpty())
                && shared.key().size() == 1
                && shared.naming().references().stream()
                        .noneMatch(key -> key.columns().equals(shared.key()))
                && 2 * changed.size() > telling.size()
                && changed.stream().anyMatch(i -> gone.get(i) instanceof Value.Text);
    }

    private boolean isOfThisAttachment(PeerRows.Past past) {
        return peer.isOwn(past.transaction()) && Outbox.numberOf(past.transaction()) > attached;
    }

    /** Whether a row that the database had when it left has lost one of these keys for good, and the database has put no other there. */
    private boolean hasLeft(List<RowKey> keys) throws IOException {
        for (RowKey key : Iterables.filter(keys, key -> detached > 0 && key.isReal())) {
            List<PeerRows.Past> since = peer.history(outbox.installation().table(key.table()), key).stream()
                    .filter(past -> Outbox.numberOf(past.transaction()) > detached)
                    .toList();
            if (since.stream().anyMatch(past -> past.change().after() == null)
                    && since.getFirst().change().before() instanceof List<Value> then
                    && !then.equals(since.getLast().change().after())
                    && since.stream().noneMatch(this::isOfThisAttachment)) {
                return true;
            }
        }
        return false;
    }

    /** The peer's row of that name, if PostgreSQL has only given it another key. */
    private @Nullable List<Value> underAnotherKey(SharedTable shared, List<Value> own)
            throws SQLException, IOException {
        for (List<Integer> name : shared.naming().names()) {
            List<Value> values = SharedTable.pick(own, name);
            for (List<Value> there : peer.find(
                            shared.table(), name, values.contains(Value.NULL) ? List.of() : List.of(values))
                    .values()) {
                if (shared.keyOf(there).isReal()
                        && (!shared.naming().travels() || shared.key().containsAll(different(shared, there, own)))
                        && !isInPostgres(shared, shared.key(), there)) {
                    return there;
                }
            }
        }
        return null;
    }

    private void addWithChildren(RowChange update, Map<RowKey, RowChange> news) throws IOException {
        if (update.isEmpty() || news.putIfAbsent(update.key(), update) != null) {
            return;
        }
        for (SharedTable child : outbox.installation().tables().values()) {
            for (Table.ForeignKey key : child.table().foreignKeys()) {
                if (key.parent().equals(update.key().table())
                        && !Collections.disjoint(key.parentColumns(), update.changedColumns())) {
                    List<Value> old = SharedTable.pick(Objects.requireNonNull(update.before()), key.parentColumns());
                    List<Value> now = SharedTable.pick(Objects.requireNonNull(update.after()), key.parentColumns());
                    for (List<Value> row : peer.find(child.table(), key.columns(), List.of(old))
                            .values()) {
                        List<Value> followed = new ArrayList<>(row);
                        Streams.forEachPair(key.columns().stream(), now.stream(), followed::set);
                        addWithChildren(new RowChange(child, row, followed), news);
                    }
                }
            }
        }
    }

    private List<RowChange> historyOf(SharedTable shared, List<Value> row) throws IOException {
        return Lists.transform(peer.history(shared, shared.keyOf(row)), PeerRows.Past::change);
    }
}
