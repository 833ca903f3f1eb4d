package org.crosswalk.tools.postgres;

import com.google.common.collect.Collections2;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.model.value.Value;

/** Finds what PostgreSQL lacks of the peer's tables in the stream of changes, and has it written. */
final class Arrivals {
    private static final int ROUNDS_OF_FILLS = 10;

    private static final int TRIES_FOR_STEADY_KEYS = 20;

    private final Session session;
    private final Installation installation;
    private final Outbox outbox;
    private final PeerFeed feed;
    private final Lanes lanes;
    private final RowWriter writer;
    private final RemoteTables remote;
    private final Placeholders placeholders;
    private final Set<Consent> consents;

    /** What either side has yet to take, beside the outbox. The held arrivals come before those in the inbox. */
    record Lanes(RefusedTransactions heldCommits, RefusedTransactions heldArrivals, Inbox inbox) {}

    Arrivals(Outbox outbox, PeerFeed feed, Lanes lanes, PeerWriter toPeer, RowWriter writer, Set<Consent> consents) {
        this.consents = consents;
        this.outbox = outbox;
        this.feed = feed;
        this.lanes = lanes;
        this.writer = writer;
        session = outbox.session();
        installation = outbox.installation();
        remote = toPeer.remote();
        placeholders = new Placeholders(session, installation, toPeer);
    }

    /** Opens the stream where the last arrival has left it, if the peer still has that place. */
    void resume() throws SQLException, IOException, InterruptedException {
        for (String place : session.texts("SELECT event FROM crosswalk.state")) {
            try {
                feed.open(place);
            } catch (ApiException e) {
                if (e.status() != 410) {
                    throw e;
                }
                if (!PeerChanges.isAfter(remote.client().lastEventId(), place)) {
                    new PeerLosses(remote.client()).requireNeighbour();
                }
                return;
            }
            for (Outbox.Batch batch : outbox.sentInThisRound()) {
                Changes changes =
                        Changes.inTurn(outbox.commits(batch.id())).map(change -> change.isFill() ? null : change);
                if (batch.source() == Outbox.Source.FORGOTTEN) {
                    feed.noteForgotten(changes);
                } else {
                    feed.noteSent(batch.transaction(), changes);
                }
            }
        }
    }

    /** Each commit in the base must have been sent or held. Tells whether PostgreSQL has all now. */
    boolean write(WatchedConnections connections, Reporter reporter)
            throws SQLException, IOException, InterruptedException {
        try {
            settle(List.copyOf(lanes.inbox.waiting().keySet()));
            if (writer.hasTakenCommits()) {
                return false;
            }
            if (feed.isOpen()) {
                follow();
            } else {
                compareAll(connections, reporter);
            }
            if (lanes.heldArrivals.isDue()) {
                placeholders.fill(lanes.heldArrivals.all().list());
                lanes.heldArrivals.retry(writer);
            }
            return true;
        } catch (RowWriter.BusyException _) {
            session.commit();
            return false;
        }
    }

    private void follow() throws SQLException, IOException, InterruptedException {
        feed.read();
        askForUnmentionedRows();
        fillIds();
        if (feed.pending().isEmpty()) {
            return;
        }
        List<StepSorter.Arrival> steps =
                feed.pending().changes(knownRows(feed.pending().keys()));
        List<Changes> changes = Lists.transform(steps, StepSorter.Arrival::changes);
        keepEntriesOfThePeer(steps);
        if (!settleAtOnce(changes)) {
            for (Changes step : changes) {
                lanes.inbox.add(step);
            }
        }
        endRound(feed.pending().lastOwn());
        settle(List.copyOf(lanes.inbox.waiting().keySet()));
    }

    /** @param heard the number of the peer's last transaction of its own that PostgreSQL now has */
    private void endRound(long heard) throws SQLException, IOException {
        // An earlier release has not noted it. The peer's next transaction comes after all that it has shown.
        long seen = LaterRows.lastSeen(session) == 0
                ? Outbox.numberOf(
                        PeerWriter.commitNothing(remote, UUID.randomUUID().toString()))
                : Math.max(heard, feed.pending().lastOfAll());
        session.run(
                "UPDATE crosswalk.state SET event = ?, round = round + 1, heard = greatest(heard, ?), seen = greatest(seen, ?)",
                feed.pass(),
                heard,
                seen);
        session.commit();
    }

    /** An answer counts only if no step has mentioned its key by the time that it comes. */
    private void askForUnmentionedRows() throws IOException, InterruptedException {
        List<RowKey> keys = feed.pending().unmentionedKeys();
        if (!keys.isEmpty()) {
            var found = new PeerRows(remote).find(Collections2.filter(keys, RowKey::isReal));
            feed.read();
            feed.pending()
                    .add(List.of(new PeerChanges.Step(
                            List.of(),
                            feed.pending().unmentionedKeys().stream()
                                    .map(key -> new PeerChanges.Row(
                                            installation.table(key.table()), key, found.get(key), null, null))
                                    .toList())));
        }
    }

    /** The rows under these keys as PostgreSQL would have them if neither side held anything back. */
    private Map<RowKey, List<Value>> knownRows(Set<RowKey> keys) throws SQLException {
        RowSource base = some -> session.findInBases(installation, some);
        return base.after(lanes.heldCommits.all().map(RowChange::reversed))
                .after(lanes.heldArrivals.all())
                .find(keys);
    }

    /** What other clients have entered at the peer is in PostgreSQL from now on, and so it outlasts the peer's disk too. */
    private void keepEntriesOfThePeer(List<StepSorter.Arrival> steps) throws SQLException, IOException {
        Set<String> known = steps.isEmpty() ? Set.of() : Set.copyOf(outbox.transactionsOfThisRound());
        PeerRows peer = new PeerRows(remote);
        List<StepSorter.Arrival> entered = steps.stream()
                .filter(step -> !step.transactions().isEmpty()
                        && step.transactions().stream().allMatch(name -> peer.isOwn(name) && !known.contains(name)))
                .toList();
        if (!entered.isEmpty()
                && new PeerLosses(remote.client())
                        .isKnown(entered.getLast().transactions().getLast())) {
            for (StepSorter.Arrival step : entered) {
                outbox.markSent(
                        UUID.randomUUID(), step.changes(), step.transactions().getLast());
            }
        }
    }

    private boolean settleAtOnce(List<Changes> steps) throws SQLException, IOException, InterruptedException {
        try {
            return steps.isEmpty() || lanes.heldArrivals.settle(UUID.randomUUID(), steps, writer);
        } catch (RowWriter.BusyException _) {
            return false;
        }
    }

    /** Writes these steps of the inbox as one transaction if that can be done, and otherwise in halves. */
    private void settle(List<UUID> ids) throws SQLException, IOException, InterruptedException {
        if (ids.isEmpty()) {
            return;
        }
        if (settleAtOnce(ids.stream()
                .map(id -> Objects.requireNonNull(lanes.inbox.waiting().get(id)))
                .toList())) {
            lanes.inbox.remove(ids);
            session.commit();
        } else if (ids.size() == 1) {
            throw new RowWriter.BusyException();
        } else {
            session.commit();
            settle(ids.subList(0, ids.size() / 2));
            settle(ids.subList(ids.size() / 2, ids.size()));
        }
    }

    private void fillIds() throws SQLException, IOException, InterruptedException {
        for (int round = 0; round < ROUNDS_OF_FILLS; round++) {
            List<RowChange> lacking = feed.pending().latest().stream()
                    .filter(row ->
                            !Placeholders.lackingIds(row.shared(), row.values()).isEmpty())
                    .map(row -> new RowChange(row.shared(), null, row.values()))
                    .filter(row -> Placeholders.fillable(row) >= 0)
                    .toList();
            if (lacking.isEmpty()) {
                return;
            }
            placeholders.fill(lacking);
            feed.read();
        }
    }

    /** The tables are copied one after another, and the steps since the start make one state of them. */
    private void compareAll(WatchedConnections connections, Reporter reporter)
            throws SQLException, IOException, InterruptedException {
        session.run("UPDATE crosswalk.state SET event = NULL");
        session.commit();
        PeerRows rows = new PeerRows(remote);
        for (SharedTable shared : installation.tables().values()) {
            for (long left = Placeholders.idsOfARow(shared);
                    left > 0 && remote.client().status().placeholders() > 0;
                    left--) {
                rows.scan(shared, "Giving ids to", reporter, placeholders::fill);
            }
        }
        long heard = Outbox.numberOf(
                PeerWriter.commitNothing(remote, UUID.randomUUID().toString()));
        feed.open(remote.client().lastEventId());
        try (Session other = new Session(connections)) {
            PeerCopy copy = new PeerCopy(other, installation, rows);
            for (SharedTable shared : installation.tables().values()) {
                rows.scan(shared, "Reading the peer's", reporter, some -> copy.add(shared, some));
            }
            // The history and the copy must have the same moves.
            UnseenMoves moves = new UnseenMoves(outbox, rows);
            var _ = moves.catchUp();
            boolean isSteady = false;
            for (int tries = 0; !isSteady && tries < TRIES_FOR_STEADY_KEYS; tries++) {
                feed.read();
                fillIds();
                isSteady = !moves.catchUp();
            }
            boolean startsFromTheBases =
                    lanes.heldArrivals.all().list().stream().noneMatch(RowChange::isMove)
                            && lanes.heldCommits.all().list().stream().noneMatch(RowChange::isMove)
                            && !outbox.hasForgottenChanges();
            copy.update(feed.pending().latest());
            copy.writeDifferences(
                    session,
                    isSteady && startsFromTheBases ? moves::in : _ -> Map.of(),
                    lanes,
                    writer,
                    reporter,
                    consents);
        }
        endRound(heard);
    }
}
