package org.crosswalk.tools.postgres;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.model.value.Value;

/**
 * The rows of which a comparison could not tell who is who. Their bases stay as they were, and neither direction carries anything that has to do
 * with them or their children, until a later comparison can tell. They are listed in {@code crosswalk.held}. The caller commits.
 */
final class RowsInDoubt {
    static final String WAITS = "it has to do with a row that is in doubt";

    private static final int MOST_CHANGES = 100_000;

    private static final String ADVICE = """
            No log says which row is which, so they wait in crosswalk.held while attach goes on. \
            Put those rows back as the copies in the schema crosswalk have them, start attach again, and then make the change again. \
            If no key or UNIQUE value has been corrected or given to another row, run attach once with --pair-by-names instead""";

    private final Session session;
    private final Set<RowKey> keys = new HashSet<>();

    /** Of the comparison that is under way. */
    private final Map<RowKey, String> doubts = new LinkedHashMap<>();

    private final List<Changes> leftOut = new ArrayList<>();

    private boolean mayBeParted;

    RowsInDoubt(Session session, Installation installation) throws SQLException, IOException {
        this.session = session;

        for (String held : session.texts("SELECT changes FROM crosswalk.held WHERE refused_by = 'attach'")) {
            ChangeJson.read(held, installation).forEach(changes -> keys.addAll(changes.keys()));
        }
    }

    /** Has the next start compare the tables, if there are any. It commits. */
    static void haveLookedAtAgain(Session session) throws SQLException {
        if (!session.texts("SELECT 1 FROM crosswalk.held WHERE refused_by = 'attach' LIMIT 1")
                .isEmpty()) {
            Installation.haveCompared(session);
        }
        session.commit();
    }

    int size() {
        return keys.size();
    }

    boolean areIn(SharedTable shared) {
        return keys.stream().anyMatch(key -> key.table().equals(shared.table().name()));
    }

    /**
     * Before a comparison, which looks at them again.
     *
     * @param mayBeParted otherwise a doubt holds all that it finds, since nothing says which differences were one commit
     */
    void clear(boolean mayBeParted) throws SQLException {
        this.mayBeParted = mayBeParted;
        keys.clear();
        session.run("DELETE FROM crosswalk.held WHERE refused_by = 'attach'");
    }

    void doubt(RowKey key, String words) {
        keys.add(key);
        doubts.putIfAbsent(key, words);
    }

    /** For a row that a doubtful one may have become. */
    void add(RowKey key) {
        keys.add(key);
    }

    boolean concern(Collection<RowChange> changes) {
        return !keys.isEmpty() && changes.stream().anyMatch(this::concern);
    }

    private boolean concern(RowChange change) {
        return change.keys().anyMatch(keys::contains)
                || Stream.of(change.with(null, change.before()), change.with(null, change.after()))
                        .flatMap(row -> row.newParents().stream())
                        .anyMatch(keys::contains);
    }

    /** Tells whether these changes have to wait. Their rows are then in doubt too. */
    boolean takeInDifferences(List<RowChange> changes) {
        return takeIn(changes, concern(changes) || (!mayBeParted && !doubts.isEmpty()));
    }

    private boolean takeIn(List<RowChange> changes, boolean waits) {
        if (waits) {
            changes.stream().flatMap(RowChange::keys).forEach(keys::add);
        }
        return waits;
    }

    /** Some differences that {@link #takeInDifferences} has taken. */
    void leaveOut(Changes piece) {
        leftOut.add(piece);
        if (leftOut.size() > MOST_CHANGES) {
            throw new IllegalArgumentException(reason() + ". It has ended, since too many changes would have to wait");
        }
    }

    /** Lists what the comparison has left out. Gives the words for the administrator, if there is any. */
    Optional<String> conclude() throws SQLException {
        if (doubts.isEmpty()) {
            return Optional.empty();
        }
        String reason = reason();
        list(reason, leftOut);
        doubts.clear();
        leftOut.clear();
        return Optional.of(reason);
    }

    private String reason() {
        return "%s; rows in doubt: %d. %s%s"
                .formatted(
                        doubts.values().iterator().next(),
                        doubts.size(),
                        ADVICE,
                        mayBeParted
                                ? ""
                                : ". All other changes that this comparison has found wait with them, unless attach has --in-parts");
    }

    /** Tells whether a commit in the log has to wait, and lists it if so. The bases have these of its rows. */
    boolean holdBack(List<Slot.Write> writes, Map<RowKey, List<Value>> bases) throws SQLException {
        List<RowChange> changes = keys.isEmpty() ? List.of() : Lists.transform(writes, write -> sketch(write, bases));
        if (!takeIn(changes, concern(changes))) {
            return false;
        }
        list(WAITS, Lists.transform(changes, change -> Changes.of(List.of(change))));
        return true;
    }

    /** With NULL for what neither the log nor the base tells. */
    private static RowChange sketch(Slot.Write write, Map<RowKey, List<Value>> bases) {
        SharedTable shared = write.shared();
        List<Value> blank = Collections.nCopies(shared.columns().size(), Value.NULL);
        List<Value> before = write.oldKey() instanceof RowKey key
                ? bases.getOrDefault(key, shared.withKey(blank, key.values()))
                : null;
        List<Value> after = new ArrayList<>();
        for (Value value : Objects.requireNonNullElse(write.row(), List.<Value>of())) {
            after.add(value != null ? value : Objects.requireNonNull(before).get(after.size()));
        }
        return new RowChange(shared, before, after.isEmpty() ? null : after);
    }

    private void list(String reason, List<Changes> changes) throws SQLException {
        session.run(
                "INSERT INTO crosswalk.held (id, refused_by, reason, changes) VALUES (gen_random_uuid(), 'attach', ?, ?)",
                session.storable(reason),
                session.json(changes));
    }
}
