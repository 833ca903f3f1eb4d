package org.crosswalk.tools.postgres;

import java.io.IOException;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.json.Json;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.jspecify.annotations.Nullable;

/** Commits changes at the peer, and remembers their keys for {@link Arrivals}. Each method gives the reason if the peer refuses. */
final class PeerWriter {
    private static final Set<String> RACES = Set.of("duplicate_key", "missing_row", "stale");
    private static final int TRIES_IN_A_RACE = 4;
    private static final int MAX_KEYS = 200_000;

    private final RemoteTables remote;
    private final Outbox outbox;
    private final RefusedTransactions heldCommits;
    private @Nullable Map<RowKey, Boolean> sentKeys = new HashMap<>();
    private boolean isInParts;

    PeerWriter(RemoteTables remote, Outbox outbox, RefusedTransactions heldCommits) {
        this.remote = remote;
        this.outbox = outbox;
        this.heldCommits = heldCommits;
    }

    RemoteTables remote() {
        return remote;
    }

    /**
     * The peer may show other rows under these keys than it was sent, with no event that says so. Each tells whether PostgreSQL has
     * inserted its row. Null if they are too many.
     */
    @Nullable
    Map<RowKey, Boolean> takeSentKeys() {
        Map<RowKey, Boolean> keys = sentKeys;
        sentKeys = new HashMap<>();
        return keys;
    }

    void noteSent(Collection<RowChange> changes) {
        if (sentKeys instanceof Map<RowKey, Boolean> keys) {
            changes.forEach(change ->
                    keys.merge(change.key(), change.after() != null && !change.isUpdate(), Boolean::logicalOr));
            sentKeys = keys.size() > MAX_KEYS ? null : keys;
        }
    }

    /** Other peers show nothing of what follows until {@link #endParts}. */
    void beginParts() {
        isInParts = true;
    }

    void endParts() throws IOException {
        endParts(remote);
        isInParts = false;
    }

    static void endParts(RemoteTables remote) throws IOException {
        var _ = post(remote, UUID.randomUUID(), null, new Edit.Terms(false, false), List.of());
    }

    /** For a hold, a fill, or what the peer has lost. */
    Optional<String> apply(UUID id, Collection<RowChange> changes) throws SQLException, IOException {
        try {
            return apply(id, changes, false, true);
        } catch (ApiException e) {
            if (e.status() != 413) {
                throw e;
            }
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /** For new commits, which the caller parts if they are too large. Several are never held together. */
    Optional<String> applyNew(UUID id, Collection<RowChange> changes, boolean isOneCommit)
            throws SQLException, IOException {
        return apply(id, changes, true, isOneCommit);
    }

    private Optional<String> apply(UUID id, Collection<RowChange> changes, boolean isNew, boolean isOneCommit)
            throws SQLException, IOException {
        Edits edits = new Edits(changes, outbox.installation(), isNew ? heldCommits::changeOf : _ -> null);
        Optional<String> unfit = edits.unfitValue();
        if (unfit.isPresent()) {
            return unfit;
        }
        ApiException refusal = commitThroughRaces(id, edits, isOneCommit);
        if (refusal == null) {
            noteSent(changes);
            return Optional.empty();
        }
        boolean isStale = refusal.code().equals("stale");
        // The peer's delete would act on children that PostgreSQL has given to the new row.
        if ((isStale || refusal.code().equals("foreign_key"))
                && isOneCommit
                && changes.stream().anyMatch(RowChange::isReplacement)) {
            return apply(id, changes.stream().map(RowChange::inPlace).toList(), isNew, true);
        }
        return Optional.of((isStale ? "a deleted row has a child that PostgreSQL lacks: " : "") + refusal.getMessage());
    }

    private @Nullable ApiException commitThroughRaces(UUID id, Edits edits, boolean orHold)
            throws SQLException, IOException {
        for (int tries = 1; ; ) {
            List<Edit> list = edits.list();
            try {
                commit(id, edits, list, orHold);
                return null;
            } catch (ApiException e) {
                outbox.dropOrphans(id);
                if (e.status() != 409) {
                    throw e;
                }
                if (e.code().equals(Outcome.Refused.ROWS_GONE)) {
                    e.edits().forEach(place -> edits.noteGone((Edit.Expect) list.get(place)));
                    continue;
                }
                if (!RACES.contains(e.code()) || tries++ == TRIES_IN_A_RACE) {
                    return e;
                }
                edits.lookUp(new PeerRows(remote));
            }
        }
    }

    private void commit(UUID id, Edits edits, List<Edit> list, boolean orHold) throws SQLException, IOException {
        List<RowChange> orphans = edits.orphans();
        if (!orphans.isEmpty()) {
            outbox.orphan(id, orphans);
            outbox.session().commit();
        }
        if (!list.isEmpty()) {
            boolean isFill = edits.changes().getFirst().isFill();
            Edit.Terms terms = new Edit.Terms(orHold && !isFill, isInParts ? true : null);
            outbox.markSent(id, edits.changes(), post(remote, id, isFill ? "ids from PostgreSQL" : null, terms, list));
        }
    }

    private static String post(
            RemoteTables remote, UUID id, @Nullable String reason, Edit.Terms terms, List<Edit> edits)
            throws IOException {
        try {
            return remote.client()
                    .commit(Json.bytes(out -> RemoteTables.write(out, id.toString(), reason, terms, edits)))
                    .path("transaction")
                    .asText();
        } catch (ApiException e) {
            if (!e.code().equals("id_reused")) {
                throw e;
            }
            // An earlier try got through, with the edits that the peer's rows called for then.
            return "";
        }
    }
}
