package org.crosswalk.tools.postgres;

import com.google.common.collect.Collections2;
import com.google.common.collect.Lists;
import com.google.common.collect.Ordering;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.json.Json;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Commits changes at the peer, each with what its author saw, and remembers their keys for {@link Arrivals}. */
final class PeerWriter {
    private static final Set<String> RACES = Set.of("duplicate_key", "missing_row", "stale");
    private static final int TRIES_IN_A_RACE = 4;
    private static final int MAX_KEYS = 200_000;

    private final RemoteTables remote;
    private final Outbox outbox;
    private final Comparator<RowChange> order;
    private @Nullable Set<RowKey> sentKeys = new HashSet<>();

    PeerWriter(RemoteTables remote, Outbox outbox) {
        this.remote = remote;
        this.outbox = outbox;
        // Children change before their parents, so that the peer's foreign keys find nothing left to act on.
        order = Comparator.<RowChange, Boolean>comparing(change -> change.before() == null)
                .thenComparing(
                        change -> change.key().table(),
                        Ordering.explicit(List.copyOf(
                                outbox.installation().tables().reversed().keySet())))
                .thenComparing(change -> change.after() == null);
    }

    RemoteTables remote() {
        return remote;
    }

    /** The peer may show other rows under these keys than it was sent, with no event that says so. Null if they are too many. */
    @Nullable
    Set<RowKey> takeSentKeys() {
        Set<RowKey> keys = sentKeys;
        sentKeys = new HashSet<>();
        return keys;
    }

    void noteSent(Collection<RowChange> changes) {
        if (sentKeys != null) {
            sentKeys.addAll(Collections2.transform(changes, RowChange::key));
            sentKeys = sentKeys.size() > MAX_KEYS ? null : sentKeys;
        }
    }

    /** For a hold or a fill; see {@link Holds.Side}. */
    Optional<String> apply(UUID id, Collection<RowChange> changes) throws SQLException, IOException {
        try {
            return apply(id, changes, false);
        } catch (ApiException e) {
            if (e.status() != 413) {
                throw e;
            }
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /** For a new commit, which the caller parts if it is too large. */
    Optional<String> applyNew(UUID id, Collection<RowChange> changes) throws SQLException, IOException {
        return apply(id, changes, true);
    }

    /** Mostly the peer has the rows that PostgreSQL had, so it is asked for them only after a race. */
    private Optional<String> apply(UUID id, Collection<RowChange> changes, boolean isNew)
            throws SQLException, IOException {
        List<RowChange> sorted = changes.stream()
                .filter(change -> !change.isEmpty())
                .sorted(order)
                .toList();
        Optional<String> unfit = sorted.stream().flatMap(Edits::unfitValues).findFirst();
        if (unfit.isPresent()) {
            return unfit;
        }
        Predicate<RowChange> hasRow = change -> change.before() != null;
        for (int tries = 1; ; tries++) {
            try {
                commit(id, sorted, hasRow);
                noteSent(changes);
                return Optional.empty();
            } catch (ApiException e) {
                outbox.dropOrphans(id);
                if (e.status() != 409) {
                    throw e;
                }
                boolean isRace = RACES.contains(e.code())
                        || (isNew
                                && e.code().equals("unique")
                                && new EarlyIds(remote, outbox.session(), outbox.installation()).takeBack(sorted));
                if (!isRace || tries == TRIES_IN_A_RACE) {
                    return Optional.of(
                            (e.code().equals("stale") ? "a deleted row has a child that PostgreSQL lacks: " : "")
                                    + e.getMessage());
                }
            }
            var present = new PeerRows(remote).find(Lists.transform(sorted, RowChange::key));
            hasRow = change -> present.get(change.key()) instanceof List<Value> row
                    && !(change.isFill()
                            && row.get(change.changedColumns().getFirst()).isReal());
        }
    }

    private void commit(UUID id, List<RowChange> changes, Predicate<RowChange> hasRow)
            throws SQLException, IOException {
        List<RowChange> orphans = changes.stream()
                .filter(change -> change.isUpdate() && !change.isFill() && !hasRow.test(change))
                .toList();
        if (!orphans.isEmpty()) {
            outbox.orphan(id, orphans);
            outbox.session().commit();
        }
        List<Edit> edits = Edits.of(changes, hasRow);
        if (!edits.isEmpty()) {
            outbox.markSent(id, changes, post(id, changes.getFirst().isFill() ? EarlyIds.REASON : null, edits));
        }
    }

    private String post(UUID id, @Nullable String reason, List<Edit> edits) throws IOException {
        try {
            return remote.client()
                    .commit(Json.bytes(out -> RemoteTables.write(out, id.toString(), reason, edits)))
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
