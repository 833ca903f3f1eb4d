package org.crosswalk.tools.postgres;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.json.Json;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Commits changes at the peer. Each method gives the reason if the peer refuses. */
final class PeerWriter {
    private static final Set<String> RACES = Set.of("duplicate_key", "missing_row", "stale");
    private static final int TRIES_IN_A_RACE = 4;
    private static final Pattern OWNER_OF_AN_ID = Pattern.compile("belongs to (\\w+:\\d+)");

    private final RemoteTables remote;
    private final Outbox outbox;
    private final PeerFeed feed;
    private final List<Lane> arrivals;
    private final PastMoves pastMoves;
    private final LaterRows laterRows;
    private final UnseenMoves unseenMoves;
    private final Namesakes namesakes;
    private final LateCommits lateCommits;
    private boolean isInParts;

    /** @param transaction {@link Outbox#NO_TRANSACTION} if it was refused, or if there was nothing to send */
    private record Answer(String transaction, Optional<String> refusal, boolean isAboutChildren) {}

    /** Gives the changes under the peer's keys as they are now, and adds those whose rows are gone to the orphans. */
    private interface Translation {
        Changes now(List<RowChange> orphans);
    }

    /** @param arrivals what PostgreSQL has yet to take of the steps that the feed has passed */
    PeerWriter(RemoteTables remote, Outbox outbox, PeerFeed feed, List<Lane> arrivals) throws SQLException {
        this.remote = remote;
        this.outbox = outbox;
        this.feed = feed;
        this.arrivals = arrivals;
        pastMoves = new PastMoves(new PeerRows(remote));
        unseenMoves = new UnseenMoves(outbox, new PeerRows(remote));
        namesakes = new Namesakes(outbox.session(), outbox.installation(), new PeerRows(remote));
        lateCommits = new LateCommits(outbox.session(), outbox.installation(), new PeerRows(remote));
        laterRows = new LaterRows(outbox.session(), outbox.installation(), new PeerRows(remote));
    }

    RemoteTables remote() {
        return remote;
    }

    LateCommits lateCommits() {
        return lateCommits;
    }

    /** No query at any peer shows what follows until {@link #endParts}. */
    void beginParts() {
        isInParts = true;
    }

    /** The end is dated as early as it can be, since no commit that waits can be dated before it. */
    void endParts() throws IOException {
        var _ = post(
                remote,
                UUID.randomUUID().toString(),
                null,
                new Edit.Terms(false, false, null, List.of(), System.currentTimeMillis()),
                List.of());
        isInParts = false;
    }

    /** It ends any parts, unless the id has been used. Gives the transaction that has the id. */
    static String commitNothing(RemoteTables remote, String id) throws IOException {
        return post(remote, id, null, new Edit.Terms(false, false, null, List.of(), 0), List.of());
    }

    /** The transaction that has this id, if the peer has taken one. The question follows a request that was never made, and so commits nothing. */
    static Optional<String> transactionOf(RemoteTables remote, String id) throws IOException {
        try {
            return Optional.of(post(
                    remote,
                    id,
                    null,
                    new Edit.Terms(false, false, null, List.of(UUID.randomUUID().toString()), 0),
                    List.of()));
        } catch (ApiException e) {
            if (!e.code().equals(Outcome.Refused.OUT_OF_TURN)) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** For a commit that the peer has taken already. */
    void noteSent(Outbox.Batch batch, Changes commit, String transaction) throws SQLException {
        noteSent(batch.id(), Crossing.ofCommit(commit, arrivals), transaction, batch.time());
    }

    /** For changes that a restored database had sent before. */
    Optional<String> noteForgotten(UUID id, Changes changes) throws SQLException, IOException, InterruptedException {
        Crossing crossing = Crossing.ofCommit(changes, arrivals);
        outbox.markSent(id, crossing.onward(), Outbox.NO_TRANSACTION);
        feed.noteForgotten(crossing.onward());
        crossing.conclude();
        return Optional.empty();
    }

    private void noteSent(UUID id, Crossing crossing, String transaction, @Nullable Instant made) throws SQLException {
        lateCommits.noteSent(transaction, crossing.onward(), made);
        outbox.markSent(id, crossing.onward(), transaction);
        feed.noteSent(transaction, crossing.onward());
        crossing.conclude();
    }

    /** Sends the first of these commits in one request, as far as they need no answers. */
    CommitRun.Result sendRun(SequencedMap<Outbox.Batch, Changes> commits)
            throws SQLException, IOException, InterruptedException {
        CommitRun run = new CommitRun(remote, outbox, feed, arrivals, isInParts);
        SequencedMap<Outbox.Batch, Changes> plain = new LinkedHashMap<>();
        if (!feed.isOpen() && !commits.isEmpty()) {
            var _ = unseenMoves.catchUp();
            unseenMoves.findLateMoves(commits.values(), pastMoves);
        }
        for (var commit : commits.entrySet()) {
            if (!feed.isOpen()
                    && (unseenMoves.concern(commit.getValue())
                            || !laterRows.in(commit.getValue()).isEmpty())) {
                break;
            }
            if (renamedParentOf(commit.getValue()).isPresent()) {
                break;
            }
            plain.put(commit.getKey(), commit.getValue());
        }
        CommitRun.Result result = run.send(plain);
        outbox.markSent(result.transactions());
        for (var commit : commits.entrySet()) {
            if (result.transactions().get(commit.getKey().id()) instanceof String transaction) {
                feed.noteSent(transaction, commit.getValue());
                lateCommits.noteSent(
                        transaction, commit.getValue(), commit.getKey().time());
            }
        }
        return result;
    }

    /** For ids, and for what the peer has lost. These have the peer's keys already. */
    Optional<String> enter(UUID id, Changes changes) throws SQLException, IOException, InterruptedException {
        try {
            Answer answer = commitThroughRaces(id, 0, false, _ -> changes);
            if (answer.refusal.isEmpty()) {
                outbox.markSent(id, changes, answer.transaction);
            }
            return answer.refusal;
        } catch (ApiException e) {
            return refusalIfTooLarge(e);
        } catch (Changes.ClashException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /** For a commit that cannot be parted, such as a held one. */
    Optional<String> sendWhole(UUID id, Changes commit) throws SQLException, IOException, InterruptedException {
        try {
            return send(id, commit, null);
        } catch (ApiException e) {
            return refusalIfTooLarge(e);
        }
    }

    private static Optional<String> refusalIfTooLarge(ApiException e) throws ApiException {
        if (e.status() != 413) {
            throw e;
        }
        return Optional.of(String.valueOf(e.getMessage()));
    }

    /** @param made null if that is not known */
    Optional<String> send(UUID id, Changes commit, @Nullable Instant made)
            throws SQLException, IOException, InterruptedException {
        for (RowChange slip : namesakes.slipsIn(commit.list(), key -> commit.from(key) != null)) {
            throw Changes.ClashException.ofKey(slip.shared(), slip.key());
        }
        if (renamedParentOf(commit).orElse(null) instanceof RowKey parent) {
            return Optional.of("it refers to "
                    + outbox.installation().table(parent.table()).describe(parent)
                    + " by a value that has been corrected");
        }
        Crossing crossing = Crossing.ofCommit(commit, arrivals);
        Answer answer = commitThroughRaces(id, commit.freesAName() ? 0 : Outbox.waitedMs(made), true, orphans -> {
            orphans.addAll(crossing.orphans());
            return feed.pending().translate(crossing.onward(), orphans);
        });
        if (answer.refusal.isEmpty()) {
            noteSent(id, crossing, answer.transaction, made);
        } else if (answer.isAboutChildren) {
            // PostgreSQL has kept children that the peer's cascade would delete.
            Changes inPlace = new Replacements(commit, outbox.installation()).asUpdates();
            if (inPlace.passedKeys().size() < commit.passedKeys().size()) {
                return send(id, inPlace, made);
            }
        }
        return answer.refusal;
    }

    /** It asks only about the tables in which the peer may have something that PostgreSQL lacks. */
    private Optional<RowKey> renamedParentOf(Changes commit) throws SQLException, IOException, InterruptedException {
        if (commit.newParentsByName().isEmpty()) {
            return Optional.empty();
        }
        var _ = feed.readForACommit();
        boolean isBehind = !feed.isOpen()
                || arrivals.stream().anyMatch(lane -> !lane.waiting().isEmpty());
        return ParentByName.renamedAtThePeer(
                Sets.filter(
                        commit.newParentsByName(),
                        parent -> isBehind || feed.pending().mentions(parent.table())),
                outbox,
                new PeerRows(remote));
    }

    private Answer commitThroughRaces(UUID id, long waitedMs, boolean followsTheFeed, Translation translation)
            throws SQLException, IOException, InterruptedException {
        PeerRows rows = new PeerRows(remote);
        List<RowChange> tried = List.of();
        Edits edits = null;
        Map<RowKey, RowKey> newKeys = new HashMap<>();
        Map<RowKey, List<Value>> followed = new HashMap<>();
        for (int tries = 1; ; ) {
            List<RowChange> orphans = new ArrayList<>();
            Long step = followsTheFeed ? feed.readForACommit() : null;
            Changes changes = followsTheFeed && step == null
                    ? withoutTheStream(translation.now(orphans), newKeys, followed, orphans)
                    : translation.now(orphans);
            Replacements replacements =
                    new Replacements(followsTheFeed ? changes : Changes.NONE, outbox.installation());
            if (edits == null || !changes.list().equals(tried)) {
                replacements.requireKnownChildren(outbox.session(), rows, feed.pending());
                tried = changes.list();
                edits = new Edits(
                        changes,
                        outbox.installation(),
                        new Respelling(outbox.session())
                                .atThePeer(
                                        tried, rows.find(Lists.transform(Respelling.inDoubt(tried), RowChange::key))));
                edits.noteJoined(namesakes.joinedUnseen(followsTheFeed ? changes : Changes.NONE, feed.pending()));
            }
            if (edits.unfitValue().isPresent()) {
                return new Answer(Outbox.NO_TRANSACTION, edits.unfitValue(), false);
            }
            orphans.addAll(edits.orphans());
            if (outbox.orphan(id, orphans)) {
                outbox.session().commit();
            }
            List<Edit> list = edits.list(step != null);
            try {
                return new Answer(
                        list.isEmpty()
                                ? Outbox.NO_TRANSACTION
                                : commit(id, tried.getFirst().isFill(), orphans.isEmpty(), step, waitedMs, list),
                        Optional.empty(),
                        false);
            } catch (ApiException e) {
                outbox.dropOrphans(id);
                if (e.status() != 409) {
                    throw e;
                } else if (e.code().equals(Outcome.Refused.ROWS_MOVED)) {
                    feed.read();
                    edits = null;
                } else if (e.code().equals(Outcome.Refused.ROWS_GONE)) {
                    for (int place : e.edits()) {
                        edits.noteGone((Edit.Expect) list.get(place));
                    }
                    for (RowChange gone : followsTheFeed && step == null ? edits.orphans() : List.<RowChange>of()) {
                        if (pastMoves.stillUnderItsKey(gone.shared(), Objects.requireNonNull(gone.before()))
                                instanceof List<Value> row) {
                            edits.noteStillThere(gone.key(), row);
                        } else if (followed.get(gone.key()) instanceof List<Value> row) {
                            edits.noteStillThere(gone.key(), row);
                        }
                    }
                    if (followsTheFeed && step == null && newKeys.isEmpty()) {
                        newKeys.putAll(newKeysOf(edits.orphans(), changes, followed));
                    }
                } else if (RACES.contains(e.code()) && tries++ < TRIES_IN_A_RACE) {
                    edits.lookUp(rows);
                } else {
                    replacements.requireKnownChildren(outbox.session(), rows, feed.pending());
                    boolean isStale = e.code().equals("stale");
                    return new Answer(
                            Outbox.NO_TRANSACTION,
                            Optional.of((isStale ? "a deleted row has a child that PostgreSQL lacks: " : "")
                                    + e.getMessage()),
                            isStale || e.code().equals("foreign_key"));
                }
            }
        }
    }

    /** @param newKeys those that have been found for its rows. It looks for more if another row has one of its keys */
    private Changes withoutTheStream(
            Changes commit, Map<RowKey, RowKey> newKeys, Map<RowKey, List<Value>> followed, List<RowChange> orphans)
            throws SQLException, IOException {
        var _ = unseenMoves.catchUp();
        unseenMoves.findLateMoves(List.of(commit), pastMoves);
        Set<RowKey> later = laterRows.in(commit);
        later.removeIf(key -> !unseenMoves.keyNow(key).equals(key));
        List<RowChange> known =
                commit.list().stream().filter(change -> change.before() != null).toList();
        if (!later.isEmpty() && newKeys.isEmpty()) {
            newKeys.putAll(newKeysOf(known, commit, followed));
        }
        Map<RowKey, RowKey> moved = Maps.filterEntries(
                Maps.toMap(Lists.transform(known, RowChange::key), unseenMoves::keyNow),
                row -> !row.getKey().equals(row.getValue()));
        newKeys.putAll(moved);
        followed.putAll(new PeerRows(remote).find(moved.values()));
        MovedParents parents =
                new MovedParents(commit, key -> newKeys.getOrDefault(key, unseenMoves.keyNow(key)), Map.of());
        return commit.map(change -> {
            if ((change.oldKey() instanceof RowKey old
                            && (unseenMoves.isReplaced(old) || (later.contains(old) && !newKeys.containsKey(old))))
                    || change.newParents().stream()
                            .anyMatch(key ->
                                    (later.contains(key) || unseenMoves.isReplaced(key)) && !commit.fills(key))) {
                orphans.add(change);
                return null;
            }
            RowChange there = newKeys.get(change.oldKey()) instanceof RowKey key ? change.from(key) : change;
            RowChange sent = there.with(there.before(), parents.in(change, there.after()));
            if (sent.before() == null && unseenMoves.isTaken(sent.key()) && !moved.containsValue(sent.key())) {
                throw Changes.ClashException.ofKey(sent.shared(), sent.key());
            }
            return sent;
        });
    }

    /**
     * Without the stream, a row that seems to be gone may only have got another key.
     *
     * @param followed gets those that have had all the values, as they are now
     */
    private Map<RowKey, RowKey> newKeysOf(List<RowChange> gone, Changes commit, Map<RowKey, List<Value>> followed)
            throws IOException {
        BiMap<RowKey, RowKey> keys = HashBiMap.create();
        for (RowChange change : gone) {
            PastMoves.Life life = pastMoves.lifeOf(change.shared(), Objects.requireNonNull(change.before()));
            if (life.key() instanceof RowKey key && !key.equals(change.key()) && !keys.containsValue(key)) {
                keys.put(change.key(), key);
                if (life.had() == change.shared().columns().size()) {
                    followed.put(key, Objects.requireNonNull(life.now()));
                }
            }
        }
        while (keys.values().removeIf(key -> commit.from(key) != null && !keys.containsKey(key))) {}
        followed.keySet().retainAll(keys.values());
        return keys;
    }

    /** A hold may bring back rows that are gone, so only a commit that has all its edits may lead to one. */
    private String commit(
            UUID id, boolean isFill, boolean isWhole, @Nullable Long step, long waitedMs, List<Edit> edits)
            throws IOException {
        return post(
                remote,
                id.toString(),
                isFill ? "ids from PostgreSQL" : null,
                new Edit.Terms(isWhole && !isFill, isInParts ? true : null, step, List.of(), waitedMs),
                edits);
    }

    private static String post(
            RemoteTables remote, String id, @Nullable String reason, Edit.Terms terms, List<Edit> edits)
            throws IOException {
        try {
            return remote.client()
                    .commit(Json.bytes(out -> RemoteTables.write(out, id, reason, terms, edits)))
                    .path("transaction")
                    .asText();
        } catch (ApiException e) {
            // An earlier try got through, with the edits that the peer's rows called for then.
            Matcher earlier = OWNER_OF_AN_ID.matcher(String.valueOf(e.getMessage()));
            if (!e.code().equals("id_reused") || !earlier.find()) {
                throw e;
            }
            return earlier.group(1);
        }
    }
}
