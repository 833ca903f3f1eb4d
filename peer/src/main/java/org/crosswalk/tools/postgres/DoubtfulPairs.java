package org.crosswalk.tools.postgres;

import static org.crosswalk.tools.postgres.Pairing.each;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a comparison that speak against their names. A corrected name leaves the same table as a delete and an
 * insert do, and a wrong guess would take other campuses' edits from a person, or put them on another.
 */
final class DoubtfulPairs {
    /** The pairs that no log has made, in which a row may also lack its partner. The sign is some of their other values. */
    private static final String PAIRS = """
            WITH p AS MATERIALIZED (SELECT %1$s, %3$s, v%2$d IS NOT NULL AS has_old, t%2$d IS NOT NULL AS has_new,
              ROW(%1$s)::text AS old_key, ROW(%3$s)::text AS new_key, ROW(%4$s)::text AS old_name, ROW(%5$s)::text AS new_name,
              ROW(%6$s)::text AS old_sign, ROW(%7$s)::text AS new_sign, array_to_string(ARRAY[%8$s]::text[], '') <> '' AS had_text,
              ARRAY[%10$s]::text[] AS old_values, ARRAY[%11$s]::text[] AS new_values
              FROM %9$s p WHERE NOT by_trail)
            """;

    /** Values stand for a person only if no other row had just those, and a text is among them if the table has any. */
    private static final String VALUES_UNDER_ANOTHER_NAME = """
            SELECT a.*, b.*, format('has values of %%s under %%s', a.old_name, b.new_name) AS doubt FROM p a
              JOIN (SELECT *, count(*) OVER (PARTITION BY new_sign) AS alike FROM p WHERE has_new) b ON b.new_sign = a.old_sign AND alike = 1
            WHERE a.had_text AND a.old_name <> b.new_name AND NOT (a.has_new AND a.new_sign = a.old_sign)
              AND NOT EXISTS (SELECT FROM (SELECT ROW(%s)::text AS sign FROM %s GROUP BY 1 HAVING count(*) > 1) r WHERE sign = a.old_sign)
            ORDER BY a.old_name""";

    /** After a reload that no log tells of, the row with her name has more of her values than the one with her id. */
    private static final String ID_UNDER_A_NEW_NAME = """
            SELECT a.*, b.*, format('has the id of %s under %s', a.old_name, b.new_name) AS doubt FROM p a JOIN p b ON b.new_key = a.old_key
            WHERE a.has_old AND NOT b.has_old AND a.old_name <> b.new_name
              AND NOT (a.has_new AND (a.new_sign = a.old_sign OR (SELECT count(*) FILTER (WHERE old = by_name) > count(*) FILTER (WHERE old = by_id)
                FROM unnest(a.old_values, a.new_values, b.new_values) u (old, by_name, by_id))))
            ORDER BY a.old_name""";

    /** The rows that have other values under their names, and those that have gone unlogged while others have come. */
    private static final String PERHAPS_REPLACED = """
            SELECT %1$s, %2$s FROM %3$s p WHERE NOT by_trail AND v%4$d IS NOT NULL AND CASE
              WHEN t%4$d IS NULL THEN %5$b AND EXISTS (SELECT FROM %3$s other WHERE v%4$d IS NULL)
              ELSE %6$b AND has_other_values
              END""";

    private static final Pattern WIDE_INTEGERS = Pattern.compile("bigint|numeric\\(\\d\\d+,0\\)");

    private final Outbox outbox;
    private final Session session;
    private final PeerRows peer;

    /** Of this table and those before it, the doubtful rows of a restored database, and their children. The peer's steps will pair them. */
    private final Set<RowKey> leftToTheSteps;

    private final SharedTable shared;
    private final String pairs;
    private final List<Integer> name;

    /** The columns that are neither key, name nor reference. */
    private final List<Integer> rest;

    /** False if the name has a reference, since the values of an exam tell nothing of whose it is. */
    private final boolean hasANameOfItsOwn;

    /** Those of the rest that have texts, if it has a name of its own. */
    private final List<Integer> texts;

    /** Its rows have ids beside their names, and nothing is known to have given those anew. */
    private final boolean keepsItsIds;

    /** The same, and neither its log nor its sequences tell of a reload. So it has only been copied, or taken out of the log for a while. */
    private final boolean idsSettle;

    /** False if only ALTER COLUMN has changed its keys, and the log has no delete. */
    private final boolean mayHaveLostRows;

    private final boolean lacksTheLog;

    private @Nullable SetMultimap<RowKey, String> ownTransactions;
    private final RowsInDoubt inDoubt;

    /** Those of the rest that may tell one row from another. */
    private final List<Integer> telling;

    /** @param pairs see {@link Pairing#pairs} */
    DoubtfulPairs(
            Outbox outbox,
            PeerRows peer,
            KeyTrail trail,
            RowsInDoubt inDoubt,
            Set<RowKey> leftToTheSteps,
            SharedTable shared,
            String pairs) {
        this.leftToTheSteps = leftToTheSteps;
        this.outbox = outbox;
        this.inDoubt = inDoubt;
        this.peer = peer;
        this.shared = shared;
        this.pairs = pairs;
        session = outbox.session();
        Naming naming = shared.naming();
        name = naming.isNamedByKey() || naming.names().isEmpty()
                ? shared.key()
                : naming.names().getFirst();
        List<Integer> references = shared.table().foreignKeys().stream()
                .flatMap(key -> key.columns().stream())
                .toList();
        rest = shared.all().stream()
                .filter(i -> !shared.key().contains(i) && !name.contains(i) && !references.contains(i))
                .toList();
        hasANameOfItsOwn = Collections.disjoint(name, references);
        texts = rest.stream()
                .filter(i -> hasANameOfItsOwn
                        && shared.table().columns().get(i).type().kind() == Type.Kind.TEXT)
                .toList();
        telling = rest.stream().filter(this::mayTell).toList();
        KeyTrail.Certainty certainty = trail.certainty(shared.table().name());
        keepsItsIds = naming.isDrawn()
                && !naming.names().isEmpty()
                && !trail.wasTruncated(shared)
                && certainty == KeyTrail.Certainty.NONE;
        idsSettle = keepsItsIds && trail.hasSameSequences(shared);
        lacksTheLog = certainty == KeyTrail.Certainty.NONE;
        mayHaveLostRows = lacksTheLog || certainty.followsKeys();
    }

    /** Whether its rows may be people or courses. Other rows are only numbered, and are no more than their grades or belong to a parent, as exams do. */
    private boolean mayBeOfPeople() {
        Table table = shared.table();
        return name.stream().anyMatch(i -> table.columns().get(i).type().kind() == Type.Kind.TEXT)
                || (!texts.isEmpty() && table.foreignKeys().isEmpty())
                || outbox.installation().tables().values().stream()
                        .flatMap(child -> child.table().foreignKeys().stream())
                        .anyMatch(reference -> reference.parent().equals(table.name()));
    }

    /** A year of birth may be all that tells two students apart. A grade does not make an exam another. */
    private boolean mayTell(int column) {
        Table table = shared.table();
        return mayBeOfPeople()
                || texts.contains(column)
                || table.columns().get(column).type().kind() == Type.Kind.DATE
                || WIDE_INTEGERS.matcher(shared.columns().get(column).type()).matches()
                || Iterables.contains(Iterables.concat(table.uniques()), column);
    }

    void findAll() throws SQLException, IOException {
        for (int text : texts) {
            findValuesUnderAnotherName(List.of(text));
        }
        if (!texts.isEmpty() && rest.size() > 1) {
            findValuesUnderAnotherName(rest);
        }
        for (int number : hasANameOfItsOwn && texts.isEmpty() && mayHaveLostRows ? rest : List.<Integer>of()) {
            findValuesUnderAnotherName(List.of(number));
        }
        if (keepsItsIds) {
            find(rest, ID_UNDER_A_NEW_NAME);
        }
        if (mayHaveLostRows) {
            findReplaced();
        }
    }

    private void findValuesUnderAnotherName(List<Integer> sign) throws SQLException, IOException {
        find(sign, VALUES_UNDER_ANOTHER_NAME.formatted(shared.names(sign), shared.base()));
    }

    private void find(List<Integer> sign, String query) throws SQLException, IOException {
        String all = PAIRS.formatted(
                each(shared.key(), i -> "v" + i),
                shared.key().getFirst(),
                each(shared.key(), i -> "t" + i),
                each(name, i -> "v" + i),
                each(name, i -> "t" + i),
                each(sign, i -> "v" + i),
                each(sign, i -> "t" + i),
                each(
                        sign.stream()
                                .filter(i -> texts.isEmpty() || texts.contains(i))
                                .toList(),
                        i -> "v" + i + "::text"),
                pairs,
                each(sign, i -> "v" + i + "::text"),
                each(sign, i -> "t" + i + "::text"));
        try (ResultSet rows = session.withoutNestedLoops(() -> session.open(all + query))) {
            while (rows.next()) {
                int ofTheOther = rows.findColumn("new_values") + shared.key().size();
                if (doubt(keyAt(rows, 0), rows.getString("doubt"))) {
                    inDoubt.add(keyAt(rows, ofTheOther));
                }
            }
        }
    }

    private RowKey keyAt(ResultSet row, int offset) throws SQLException {
        List<Value> key = new ArrayList<>();
        for (int column : shared.key()) {
            key.add(shared.value(column, row.getString(offset + key.size() + 1)));
        }
        return new RowKey(shared.table().name(), key);
    }

    /**
     * Unless the log has paired it, a row with any other value that tells may be somebody else: a newcomer can share a text with the row whose number he
     * gets, and a reload can give him its id. A delete and an insert mix nobody up, so they count only where the peer has something for the row
     * that the database has not seen.
     */
    private void findReplaced() throws SQLException, IOException {
        boolean mayBeAmongTheNew = false;
        try (ResultSet rows = session.open(PERHAPS_REPLACED.formatted(
                each(shared.all(), i -> "v" + i),
                each(shared.all(), i -> "t" + i),
                pairs,
                shared.key().getFirst(),
                lacksTheLog,
                hasANameOfItsOwn))) {
            for (boolean hasMore = rows.next(); hasMore; ) {
                List<RowChange> some = new ArrayList<>();
                for (; hasMore && some.size() < Session.ROWS_A_FETCH; hasMore = rows.next()) {
                    some.add(new RowChange(
                            shared,
                            shared.row(rows, 0),
                            shared.row(rows, shared.columns().size())));
                }
                Set<RowKey> unseen = withUnseenEdits(Lists.transform(some, RowChange::key));
                for (RowChange pair : some) {
                    if (!Collections.disjoint(
                            leftToTheSteps, pair.with(null, pair.before()).newParents())) {
                        leftToTheSteps.add(pair.key());
                    } else if (pair.isUpdate() ? mayBeAnother(pair) : unseen.contains(pair.key())) {
                        List<Value> itsName = SharedTable.pick(Objects.requireNonNull(pair.before()), name);
                        String row = shared.table().describe(name, itsName);
                        boolean isDoubted = doubt(
                                pair.key(),
                                pair.after() == null
                                        ? "has new rows, and lacks " + row + ", which has been edited elsewhere"
                                        : "has other values for " + row + ", which may be somebody else now");
                        mayBeAmongTheNew |= isDoubted && pair.after() == null;
                    }
                }
            }
        }
        if (mayBeAmongTheNew) {
            session.read(
                    "SELECT %s FROM %s p WHERE v%d IS NULL"
                            .formatted(
                                    each(shared.key(), i -> "t" + i),
                                    pairs,
                                    shared.key().getFirst()),
                    row -> inDoubt.add(keyAt(row, 0)));
        }
    }

    private boolean mayBeAnother(RowChange pair) {
        return !Collections.disjoint(pair.changedColumns(), telling) && !(idsSettle && pair.staysPut());
    }

    /** Those for which the peer has other values or other children than the bases. */
    private Set<RowKey> withUnseenEdits(List<RowKey> keys) throws SQLException, IOException {
        Set<RowKey> found = new HashSet<>(unseen(shared, shared.key(), keys));
        for (SharedTable child : outbox.installation().tables().values()) {
            for (Table.ForeignKey reference : child.naming().references()) {
                if (reference.parent().equals(shared.table().name())) {
                    found.addAll(unseen(child, reference.columns(), keys));
                }
            }
        }
        return found;
    }

    /** Those of these keys that stand in some columns of a row which the peer has otherwise than its base. */
    private List<RowKey> unseen(SharedTable table, List<Integer> columns, List<RowKey> keys)
            throws SQLException, IOException {
        var ofThePeer = peer.find(table.table(), columns, Lists.transform(keys, RowKey::values));
        var inBase = session.findInBases(outbox.installation(), ofThePeer.keySet());
        return ofThePeer.values().stream()
                .filter(row -> !(inBase.get(table.keyOf(row)) instanceof List<Value> known
                        && table.all().stream()
                                .allMatch(i -> Placeholders.mayShowAs(table, i, row.get(i), known.get(i)))))
                .map(row -> new RowKey(shared.table().name(), SharedTable.pick(row, columns)))
                .toList();
    }

    /** Tells whether it is left in doubt. */
    private boolean doubt(RowKey key, String words) throws SQLException, IOException {
        if (hasForgottenChanges(key)) {
            leftToTheSteps.add(key);
            return false;
        }
        inDoubt.doubt(key, shared.name() + " " + words);
        return true;
    }

    /** Then the database is a restored one, and the peer's steps tell what has become of the row. */
    private boolean hasForgottenChanges(RowKey key) throws SQLException, IOException {
        if (ownTransactions == null) {
            SetMultimap<RowKey, String> found = HashMultimap.create();
            peer.historySince(shared, LaterRows.lastSeen(session), past -> {
                if (peer.isOwn(past.transaction()) && past.change().before() != null) {
                    found.put(past.change().key(), past.transaction());
                }
            });
            ownTransactions = found;
        }
        for (String transaction : ownTransactions.get(key)) {
            if (!outbox.knows(transaction)) {
                return true;
            }
        }
        return false;
    }
}
