package org.crosswalk.tools.postgres;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Checks the foreign keys from and to the shared tables. PostgreSQL does not, in a session that fires no triggers. */
final class ForeignKeys {
    private static final String QUERY = """
            SELECT conname, coalesce(pg_partition_root(conrelid)::oid, conrelid), conrelid::regclass,
              coalesce(pg_partition_root(confrelid)::oid, confrelid), confrelid::regclass,
              array_agg(quote_ident(c.attname) ORDER BY place), array_agg(quote_ident(p.attname) ORDER BY place), bool_and(confmatchtype = 'f'),
              bool_and(confupdtype = 'c' AND NOT EXISTS (SELECT FROM pg_constraint o WHERE o.contype = 'f' AND o.oid <> k.oid AND o.conparentid = 0
                AND o.conrelid = k.conrelid AND o.conkey && k.conkey))
            FROM pg_constraint k CROSS JOIN unnest(conkey, confkey) WITH ORDINALITY u (child, parent, place)
              JOIN pg_attribute c ON (c.attrelid, c.attnum) = (conrelid, child)
              JOIN pg_attribute p ON (p.attrelid, p.attnum) = (confrelid, parent)
            WHERE contype = 'f' AND conparentid = 0 GROUP BY conname, conrelid, confrelid""";

    private record End(@Nullable SharedTable shared, String table, List<String> columns) {
        String row(String alias) {
            return columns.stream().map(column -> alias + "." + column).collect(Collectors.joining(", ", "(", ")"));
        }

        boolean isShared() {
            return shared != null && positions(shared).size() == columns.size();
        }

        /** Those of its columns that the peer has. */
        List<Integer> positions(SharedTable of) {
            return columns.stream()
                    .map(Lists.transform(of.columns(), SharedTable.Column::name)::indexOf)
                    .filter(i -> i >= 0)
                    .toList();
        }

        /** The changes that alter these columns. */
        Stream<RowChange> altering(SharedTable of, List<RowChange> changes) {
            List<Integer> positions = positions(of);
            return changes.stream()
                    .filter(change -> change.shared().oid() == of.oid())
                    .filter(change -> change.before() == null
                            || change.after() == null
                            || !SharedTable.pick(change.before(), positions)
                                    .equals(SharedTable.pick(change.after(), positions)));
        }
    }

    /** @param cascades it says ON UPDATE CASCADE, and no other foreign key has the child's columns */
    private record Rule(String name, End child, End parent, boolean isMatchFull, boolean cascades) {
        /** As a rule between its children and their grandparents. */
        Rule through(Rule above) {
            List<String> columns =
                    Lists.transform(above.child.columns, column -> child.columns.get(parent.columns.indexOf(column)));
            return new Rule(name, new End(child.shared, child.table, columns), above.parent, isMatchFull, cascades);
        }
    }

    private final Session session;
    private final List<Rule> rules = new ArrayList<>();

    /** All of the database's, by their parents' tables. */
    private final ListMultimap<String, Rule> byParent = ArrayListMultimap.create();

    ForeignKeys(Session session, Installation installation) throws SQLException {
        this.session = session;
        Map<Long, SharedTable> tables = Maps.uniqueIndex(installation.tables().values(), SharedTable::oid);
        session.read(QUERY, row -> {
            End child = new End(tables.get(row.getLong(2)), row.getString(3), List.of((String[])
                    row.getArray(6).getArray()));
            End parent = new End(tables.get(row.getLong(4)), row.getString(5), List.of((String[])
                    row.getArray(7).getArray()));

            Rule rule = new Rule(row.getString(1), child, parent, row.getBoolean(8), row.getBoolean(9));
            byParent.put(parent.table(), rule);
            if (child.shared() != null || parent.shared() != null) {
                rules.add(rule);
            }
        });
    }

    void check(List<RowChange> written) throws SQLException {
        Changes all = Changes.of(written);
        // Some applications save a row by deleting it and entering it again.
        Predicate<RowChange> isRetyped = change -> change.after() == null
                && all.to(change.key()) instanceof RowChange next
                && next.before() == null
                && Objects.equals(next.after(), change.before());
        for (Rule rule : rules) {
            if (!rule.child().isShared()
                    && rule.parent().isShared()
                    && rule.parent().shared() instanceof SharedTable parent) {
                keepWithTheirParents(
                        rule,
                        Set.of(),
                        parent,
                        rule.parent()
                                .altering(parent, written)
                                .filter(change -> change.before() != null && !isRetyped.test(change))
                                .toList());
            }
        }
        lockParents(written);
        for (Rule rule : rules) {
            SharedTable child = rule.child().shared();
            if (child != null) {
                check(rule, child.given(child.key()) + " ON " + child.sameKey(), newChildren(rule, child, written));
            }
            SharedTable parent = rule.parent().shared();
            if (parent != null && !rule.parent().isShared()) {
                // An arrival does not say which values have gone, so all children are checked.
                if (rule.parent().altering(parent, written).anyMatch(change -> change.before() != null)) {
                    requireParents(rule, "");
                }
            } else if (parent != null) {
                List<Integer> positions = rule.parent().positions(parent);
                check(
                        rule,
                        parent.given(positions) + " ON " + rule.child().row("t") + " = "
                                + rule.parent().row("v"),
                        rule.parent()
                                .altering(parent, written)
                                .map(RowChange::before)
                                .filter(Objects::nonNull)
                                .map(row -> SharedTable.pick(row, positions))
                                .toList());
            }
        }
    }

    /** Children that the peer does not know follow their parent to a new key if the rule says so. They never stay for another row that takes its key. */
    private void keepWithTheirParents(Rule rule, Set<String> way, SharedTable parent, List<RowChange> leavers)
            throws SQLException {
        List<Integer> positions = rule.parent().positions(parent);
        List<Rule> further = byParent.get(rule.child().table()).stream()
                .filter(next -> !Collections.disjoint(
                        next.parent().columns(), rule.child().columns()))
                .toList();
        boolean follows = rule.cascades()
                && !way.contains(rule.name())
                && (rule.child().shared() == null
                        || rule.child().positions(rule.child().shared()).isEmpty())
                && further.stream()
                        .allMatch(next ->
                                next.parent().columns().containsAll(rule.child().columns()));
        List<List<Value>> left = new ArrayList<>();
        List<List<Value>> moves = new ArrayList<>();
        for (RowChange change : leavers) {
            List<Value> old = SharedTable.pick(Objects.requireNonNull(change.before()), positions);
            if (follows && change.after() != null) {
                moves.add(Stream.concat(old.stream(), SharedTable.pick(change.after(), positions).stream())
                        .toList());
            } else {
                left.add(old);
            }
        }
        String isChild = rule.child().row("t") + " = " + rule.parent().row("v");
        if (!left.isEmpty()) {
            refuseAny(
                    rule,
                    session.texts(
                            "SELECT %s::text FROM %s t JOIN %s ON %s LIMIT 1"
                                    .formatted(
                                            rule.child().row("t"),
                                            rule.child().table(),
                                            parent.given(positions),
                                            isChild),
                            Session.arrays(left)));
        }
        session.runFor(
                moves,
                "UPDATE %s t SET (%s) = ROW(%s) FROM %s WHERE %s"
                        .formatted(
                                rule.child().table(),
                                String.join(", ", rule.child().columns()),
                                Pairing.each(positions, i -> "v." + SharedTable.newName(i)),
                                parent.given(positions, positions),
                                isChild));
        for (Rule next : moves.isEmpty() ? List.<Rule>of() : further) {
            keepWithTheirParents(
                    next.through(rule),
                    Sets.union(way, Set.of(rule.name())),
                    parent,
                    leavers.stream().filter(RowChange::isUpdate).toList());
        }
    }

    private void check(Rule rule, String joined, List<List<Value>> rows) throws SQLException {
        if (!rows.isEmpty()) {
            requireParents(rule, "JOIN " + joined, Session.arrays(rows));
        }
    }

    /** Keeps the applications from deleting them before this transaction ends. */
    private void lockParents(List<RowChange> written) throws SQLException {
        for (Rule rule : rules) {
            SharedTable child = rule.child().shared();
            if (child == null) {
                continue;
            }
            List<List<Value>> keys = newChildren(rule, child, written);
            if (!keys.isEmpty()
                    && rule.parent().shared() == null
                    && session.texts(
                                    "SELECT has_any_column_privilege(?::regclass, 'UPDATE')",
                                    rule.parent().table())
                            .contains("f")) {
                lockAsTheirOwner(rule, child, keys);
            } else {
                session.runFor(
                        keys,
                        "SELECT FROM %s t JOIN %s ON %s JOIN %s p ON %s = %s FOR KEY SHARE OF p"
                                .formatted(
                                        child.name(),
                                        child.given(child.key()),
                                        child.sameKey(),
                                        rule.parent().table(),
                                        rule.parent().row("p"),
                                        rule.child().row("t")));
            }
        }
    }

    /** Only who may update a row may lock it. PostgreSQL's own check does so as its owner, at any update of a child that this transaction has written. */
    private void lockAsTheirOwner(Rule rule, SharedTable child, List<List<Value>> keys) throws SQLException {
        if (!session.texts("""
                SELECT 1 FROM (SELECT tgrelid FROM pg_trigger WHERE NOT tgisinternal AND tgname <> ? UNION SELECT ev_class FROM pg_rewrite) t
                WHERE coalesce(pg_partition_root(tgrelid)::oid, tgrelid) = ?::oid""", PartitionMoves.TRIGGER, child.oid()).isEmpty()) {
            throw new SQLException(
                    "attach needs GRANT UPDATE on a column of %s to lock its rows, since %s has triggers or rules"
                            .formatted(rule.parent().table(), child.name()),
                    "42501");
        }
        session.runFor(
                keys,
                "SET LOCAL session_replication_role = origin; UPDATE %s t SET %2$s = t.%2$s FROM %3$s WHERE %4$s; SET LOCAL session_replication_role = replica"
                        .formatted(
                                child.name(),
                                rule.child().columns().getFirst(),
                                child.given(child.key()),
                                child.sameKey()));
    }

    private static List<List<Value>> newChildren(Rule rule, SharedTable child, List<RowChange> written) {
        return rule.child()
                .altering(child, written)
                .filter(change -> change.after() != null)
                .map(change -> change.key().values())
                .toList();
    }

    private void requireParents(Rule rule, String join, Object... parameters) throws SQLException {
        List<String> lacking = session.texts(
                "SELECT %1$s::text FROM %2$s t %3$s WHERE %6$s AND NOT EXISTS (SELECT FROM %4$s p WHERE %5$s = %1$s) LIMIT 1"
                        .formatted(
                                rule.child().row("t"),
                                rule.child().table(),
                                join,
                                rule.parent().table(),
                                rule.parent().row("p"),
                                (rule.isMatchFull() ? "NOT %s IS NULL" : "%s IS NOT NULL")
                                        .formatted(rule.child().row("t"))),
                parameters);
        refuseAny(rule, lacking);
    }

    private static void refuseAny(Rule rule, List<String> lacking) throws SQLException {
        if (!lacking.isEmpty()) {
            throw new SQLException(
                    "a row of %s needs %s in %s (%s)"
                            .formatted(
                                    rule.child().table(),
                                    lacking.getFirst(),
                                    rule.parent().table(),
                                    rule.name()),
                    "23503");
        }
    }
}
