package org.crosswalk.tools.postgres;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The transactions that one side refuses, in {@code crosswalk.held}. They stay in force at the other side, and are tried again. A
 * later one waits with a held one if that inserts or deletes a row of its. The others go on, and their values replace the held ones.
 * The caller commits.
 */
final class RefusedTransactions {
    private static final int MAX_ROWS = 200_000;
    private static final Duration LEAST_PAUSE = Duration.ofSeconds(1);
    private static final int PAUSE_OVER_WORK = 10;

    interface Side {
        /** Makes all the changes, or none and says why. */
        Optional<String> apply(UUID id, Collection<RowChange> changes) throws SQLException, IOException;
    }

    private final Session session;
    private final String sideName;
    private final Reporter reporter;
    private final Map<UUID, Map<RowKey, RowChange>> holds = new LinkedHashMap<>();
    private final Map<RowKey, UUID> holders = new HashMap<>();
    private long nextTryNs = System.nanoTime();

    RefusedTransactions(Session session, Installation installation, String sideName, Reporter reporter)
            throws SQLException, IOException {
        this.session = session;
        this.sideName = sideName;
        this.reporter = reporter;
        for (List<String> row :
                session.rows("SELECT id, changes FROM crosswalk.held WHERE refused_by = ? ORDER BY number", sideName)) {
            remember(
                    UUID.fromString(row.get(0)),
                    RowChange.net(ChangeJson.read(row.get(1), installation).getFirst()));
        }
    }

    @Nullable
    RowChange changeOf(RowKey key) {
        return holders.get(key) instanceof UUID id ? changes(id).get(key) : null;
    }

    private Map<RowKey, RowChange> changes(UUID id) {
        return Objects.requireNonNull(holds.get(id));
    }

    /** Applies these transactions as one, or holds it if it is a single one. Otherwise it does nothing, and returns false. */
    boolean settle(UUID id, List<List<RowChange>> transactions, Side side) throws SQLException, IOException {
        Collection<RowChange> changes =
                RowChange.net(Iterables.concat(transactions)).values();
        boolean waits = changes.stream()
                .anyMatch(change -> changeOf(change.key()) instanceof RowChange held && !held.isUpdate());
        Optional<String> refusal = waits ? Optional.of("it edits a row that is held") : side.apply(id, changes);
        if (refusal.isEmpty()) {
            supersede(changes);
        } else if (transactions.size() == 1) {
            hold(id, changes, refusal.get());
        }
        return refusal.isEmpty() || transactions.size() == 1;
    }

    private Set<UUID> touchedBy(Collection<RowChange> changes) {
        return changes.stream()
                .map(change -> holders.get(change.key()))
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
    }

    private void supersede(Collection<RowChange> changes) throws SQLException {
        for (RowChange later : changes) {
            if (holders.get(later.key()) instanceof UUID id) {
                changes(id)
                        .computeIfPresent(
                                later.key(),
                                (_, held) -> held.with(later.appliedTo(held.before()), later.appliedTo(held.after())));
            }
        }
        for (UUID id : touchedBy(changes)) {
            session.run("UPDATE crosswalk.held SET changes = ? WHERE id = ?", json(id), id);
        }
    }

    private void hold(UUID id, Collection<RowChange> changes, String reason) throws SQLException {
        Set<UUID> earlier = touchedBy(changes);
        Map<RowKey, RowChange> joined = RowChange.net(Iterables.concat(allOf(earlier), changes));
        forget(earlier);
        remember(id, joined);
        if (holders.size() > MAX_ROWS) {
            throw new IllegalArgumentException("%s refuses over %d rows: %s".formatted(sideName, MAX_ROWS, reason));
        }
        session.run(
                "INSERT INTO crosswalk.held (id, refused_by, reason, changes) VALUES (?, ?, ?, ?)",
                id,
                sideName,
                storable(reason),
                json(id));
        if (holds.size() == 1 && earlier.isEmpty()) {
            reporter.note("A transaction is in crosswalk.held, since " + sideName + " refuses it: " + reason);
        }
    }

    /** Whether it is time to {@link #retry}, which takes a tenth of the time at most. */
    boolean isDue() {
        return !holds.isEmpty() && System.nanoTime() - nextTryNs >= 0;
    }

    /** Some may need each other, so all are tried together first. It commits after each try. */
    void retry(Side side) throws SQLException, IOException {
        long startNs = System.nanoTime();
        List<UUID> all = List.copyOf(holds.keySet());
        if (all.size() > 1) {
            retry(UUID.nameUUIDFromBytes(all.toString().getBytes(StandardCharsets.UTF_8)), all, side);
        }
        for (UUID id : List.copyOf(holds.keySet())) {
            retry(id, List.of(id), side);
        }
        nextTryNs =
                System.nanoTime() + Math.max(LEAST_PAUSE.toNanos(), PAUSE_OVER_WORK * (System.nanoTime() - startNs));
    }

    private void retry(UUID id, List<UUID> some, Side side) throws SQLException, IOException {
        Optional<String> refusal = side.apply(id, allOf(some)).map(RefusedTransactions::storable);
        if (refusal.isEmpty()) {
            forget(some);
        } else {
            session.run(
                    "UPDATE crosswalk.held SET reason = ? WHERE id = ? AND reason <> ?",
                    refusal.get(),
                    id,
                    refusal.get());
        }
        session.commit();
    }

    void clear() throws SQLException {
        forget(List.copyOf(holds.keySet()));
    }

    private List<RowChange> allOf(Collection<UUID> ids) {
        return ids.stream().flatMap(id -> changes(id).values().stream()).toList();
    }

    private void remember(UUID id, Map<RowKey, RowChange> changes) {
        holds.put(id, changes);
        changes.keySet().forEach(key -> holders.put(key, id));
    }

    private void forget(Collection<UUID> ids) throws SQLException {
        for (UUID id : ids) {
            changes(id).keySet().forEach(holders::remove);
            holds.remove(id);
            session.run("DELETE FROM crosswalk.held WHERE id = ?", id);
        }
    }

    private String json(UUID id) {
        return ChangeJson.write(List.of(changes(id).values()));
    }

    private static String storable(String reason) {
        return reason.replace('\0', ' ');
    }
}
