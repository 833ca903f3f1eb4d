package org.crosswalk.tools.postgres;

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
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The transactions that one side refuses, in {@code crosswalk.held}. They stay in force at the other side, and are tried again. A
 * later one waits with a held one if that inserts, moves or deletes a row of its, or brings a parent. The others go on, and their values
 * replace the held ones. No two holds have a key in common. The caller commits.
 */
final class RefusedTransactions implements Lane {
    private static final int MAX_ROWS = 200_000;
    private static final Duration LEAST_PAUSE = Duration.ofSeconds(1);
    private static final int PAUSE_OVER_WORK = 10;

    interface Side {
        /** Makes all the changes, or none and says why. */
        Optional<String> apply(UUID id, Changes changes) throws SQLException, IOException, InterruptedException;
    }

    private final Session session;
    private final String sideName;
    private final Reporter reporter;
    private final Map<UUID, Changes> holds = new LinkedHashMap<>();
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
                    ChangeJson.read(row.get(1), installation).getFirst());
        }
    }

    @Override
    public Map<UUID, Changes> waiting() {
        return holds;
    }

    @Override
    public void replace(UUID id, Changes changes) throws SQLException {
        changes(id).keys().forEach(key -> holders.remove(key, id));
        remember(id, changes);
        session.run("UPDATE crosswalk.held SET changes = ? WHERE id = ?", json(id), id);
    }

    Changes all() {
        return allOf(holds.keySet());
    }

    private Changes holdOf(@Nullable RowKey key) {
        return holders.get(key) instanceof UUID id ? changes(id) : Changes.NONE;
    }

    private Changes changes(UUID id) {
        return Objects.requireNonNull(holds.get(id));
    }

    /** Applies these transactions as one, or holds it if it is a single one. Otherwise it does nothing, and returns false. */
    boolean settle(UUID id, List<Changes> transactions, Side side)
            throws SQLException, IOException, InterruptedException {
        Changes changes = Changes.inTurn(transactions);
        boolean waits = changes.keys().stream()
                .anyMatch(key -> holdOf(key).fills(key) || holdOf(key).vacates(key));
        Optional<String> refusal = waits
                ? Optional.of("it edits a row that is held")
                : apply(id, changes.map(this::withoutHeldValues), side);
        if (refusal.isEmpty()) {
            for (UUID earlier : touchedBy(changes)) {
                replace(
                        earlier,
                        changes(earlier)
                                .map(held -> changes.from(held.newKey()) instanceof RowChange later
                                        ? held.with(later.appliedTo(held.before()), later.appliedTo(held.after()))
                                        : held));
            }
        } else if (transactions.size() == 1) {
            hold(id, changes, refusal.get());
        }
        return refusal.isEmpty() || transactions.size() == 1;
    }

    /** From the row that the refusing side has. */
    private RowChange withoutHeldValues(RowChange later) {
        if (!(holdOf(later.oldKey()).to(later.oldKey()) instanceof RowChange held)) {
            return later;
        }
        List<Value> before = held.reversed().appliedTo(later.before());
        return later.with(before, later.appliedTo(before));
    }

    /** The side may have another row under the key of a parent that is held. */
    private Optional<String> apply(UUID id, Changes changes, Side side)
            throws SQLException, IOException, InterruptedException {
        if (refersToAHeldRow(changes)) {
            return Optional.of("it refers to a row that is held");
        }
        try {
            return side.apply(id, changes);
        } catch (Changes.ClashException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    private boolean refersToAHeldRow(Changes changes) {
        return !holds.isEmpty()
                && changes.list().stream()
                        .flatMap(change -> change.newParents().stream())
                        .anyMatch(parent -> brings(parent) && !changes.fills(parent));
    }

    /** Whether a held transaction brings a row to this key. */
    boolean brings(RowKey key) {
        return holdOf(key).fills(key);
    }

    /** Whether it has nothing to do with any hold. */
    boolean isClearOf(Changes changes) {
        return touchedBy(changes).isEmpty() && !refersToAHeldRow(changes);
    }

    private Set<UUID> touchedBy(Changes changes) {
        return changes.keys().stream()
                .map(holders::get)
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
    }

    private void hold(UUID id, Changes changes, String reason) throws SQLException {
        Set<UUID> earlier = touchedBy(changes);
        Changes joined = Changes.inTurn(List.of(allOf(earlier), changes));
        forget(earlier);
        remember(id, joined);
        if (holders.size() > MAX_ROWS) {
            throw new IllegalArgumentException("%s refuses over %d rows: %s".formatted(sideName, MAX_ROWS, reason));
        }
        session.run(
                "INSERT INTO crosswalk.held (id, refused_by, reason, changes) VALUES (?, ?, ?, ?)",
                id,
                sideName,
                session.storable(reason),
                json(id));
        if (holds.size() == 1 && earlier.isEmpty()) {
            reporter.note("A transaction is in crosswalk.held, since " + sideName + " refuses it: " + reason);
        }
    }

    /** Whether it is time to {@link #retry}, which takes a tenth of the time at most. */
    boolean isDue() {
        return !holds.isEmpty() && System.nanoTime() - nextTryNs >= 0;
    }

    /** It commits after each try. */
    void retry(Side side) throws SQLException, IOException, InterruptedException {
        retry(side, session::commit);
    }

    void retryInThisTransaction(Side side) throws SQLException, IOException, InterruptedException {
        retry(side, () -> {});
    }

    /** Some may need each other, so all are tried together first. */
    private void retry(Side side, Session.Work<SQLException> afterATry)
            throws SQLException, IOException, InterruptedException {
        long startNs = System.nanoTime();
        List<UUID> all = List.copyOf(holds.keySet());
        if (all.size() > 1) {
            retry(UUID.nameUUIDFromBytes(all.toString().getBytes(StandardCharsets.UTF_8)), all, side);
            afterATry.run();
        }
        for (UUID id : List.copyOf(holds.keySet())) {
            retry(id, List.of(id), side);
            afterATry.run();
        }
        nextTryNs =
                System.nanoTime() + Math.max(LEAST_PAUSE.toNanos(), PAUSE_OVER_WORK * (System.nanoTime() - startNs));
    }

    private void retry(UUID id, List<UUID> some, Side side) throws SQLException, IOException, InterruptedException {
        Optional<String> refusal = apply(id, allOf(some), side).map(session::storable);
        if (refusal.isEmpty()) {
            forget(some);
        } else {
            session.run(
                    "UPDATE crosswalk.held SET reason = ? WHERE id = ? AND reason <> ?",
                    refusal.get(),
                    id,
                    refusal.get());
        }
    }

    void clear() throws SQLException {
        forget(List.copyOf(holds.keySet()));
    }

    private Changes allOf(Collection<UUID> ids) {
        return Changes.of(
                ids.stream().flatMap(id -> changes(id).list().stream()).toList());
    }

    private void remember(UUID id, Changes changes) {
        holds.put(id, changes);
        changes.keys().forEach(key -> holders.put(key, id));
    }

    private void forget(Collection<UUID> ids) throws SQLException {
        for (UUID id : ids) {
            changes(id).keys().forEach(holders::remove);
            holds.remove(id);
            session.run("DELETE FROM crosswalk.held WHERE id = ?", id);
        }
    }

    private String json(UUID id) {
        return session.json(List.of(changes(id)));
    }
}
