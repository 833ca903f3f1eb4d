package org.crosswalk.tools.postgres;

import com.google.common.collect.Lists;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the rows of the bases with those of some relations, first by what is known of their keys. The others are one if they agree in a name, and a
 * reference agrees if the two parents are one. So the tables are asked for parents first.
 */
final class Pairing {
    private final Session session;
    private final UnaryOperator<SharedTable> relation;
    private final Function<SharedTable, List<List<Integer>>> signs;
    private final KeyTrail trail;

    /** By table, a relation of the rows that have left their keys, with their {@link #pairs}. */
    private final Map<String, String> leavers = new HashMap<>();

    /** @param signs the sets of columns that make two rows one, the surest first */
    Pairing(
            Session session,
            UnaryOperator<SharedTable> relation,
            Function<SharedTable, List<List<Integer>>> signs,
            KeyTrail trail) {
        this.trail = trail;
        this.session = session;
        this.relation = relation;
        this.signs = signs;
    }

    /** The signs for PostgreSQL's tables. An id that is drawn may be somebody else's after a reload. */
    static List<List<Integer>> inPostgres(SharedTable shared, boolean wasTruncated) {
        Naming naming = shared.naming();
        boolean trustsKey = naming.isNamedByKey() || (naming.names().isEmpty() && !wasTruncated);
        List<List<Integer>> signs = new ArrayList<>();
        naming.names()
                .forEach(name -> signs.add(
                        Stream.concat(shared.key().stream(), name.stream()).toList()));
        if (trustsKey && !naming.names().isEmpty()) {
            signs.add(shared.all().stream()
                    .filter(i -> !shared.key().contains(i)
                            || naming.names().getFirst().contains(i))
                    .toList());
        }
        signs.add(trustsKey ? shared.key() : shared.all());
        signs.addAll(naming.names());
        // A key that the other campuses go by has stayed, and so has all else but a name.
        for (List<Integer> name : naming.travels() && !wasTruncated ? naming.names() : List.<List<Integer>>of()) {
            List<Integer> rest = shared.all().stream()
                    .filter(i -> shared.key().contains(i) || !name.contains(i))
                    .toList();
            if (rest.size() > shared.key().size()) {
                signs.add(rest);
            }
        }
        return signs;
    }

    /** The signs for the peer's. It keeps an id that PostgreSQL has drawn with its row, also under a corrected name. */
    static List<List<Integer>> atThePeer(SharedTable shared) {
        Naming naming = shared.naming();
        return naming.travels()
                ? inPostgres(shared, false)
                : Stream.concat(Stream.of(shared.key()), naming.names().stream())
                        .toList();
    }

    /**
     * A relation with the rows that differ: v0, v1 and so on from the base, and t0, t1 from the other. Unless by_trail is true, only their values have
     * paired or parted them. A new key is not among what has_other_values tells of, nor is a reference that has followed its parent. Null if there are none.
     */
    @Nullable
    String pairs(SharedTable shared) throws SQLException {
        return session.withoutNestedLoops(() -> Optional.ofNullable(find(shared)))
                .orElse(null);
    }

    private @Nullable String find(SharedTable shared) throws SQLException {
        String other = "(SELECT %s FROM %s)"
                .formatted(
                        each(
                                shared.all(),
                                i -> name(shared, i) + (shared.columns().get(i).isTextInBase() ? "::text" : "")),
                        relation.apply(shared).name());
        if (!exists("TABLE " + shared.base())) {
            return "(SELECT %s, true AS by_trail, true AS has_other_values FROM %s t LEFT JOIN %s v ON false)"
                    .formatted(
                            each(shared.all(), i -> "v.%1$s AS v%2$d, t.%1$s AS t%2$d".formatted(name(shared, i), i)),
                            other,
                            shared.base());
        }
        String changed = changedRows(shared, other);
        String added = "FROM %s t WHERE NOT EXISTS (SELECT FROM %s v WHERE %s)"
                .formatted(other, shared.base(), shared.sameKey());
        if (!exists(changed) && !exists("SELECT " + added)) {
            return null;
        }
        String old = store("old", shared, changed);
        String fresh = store(
                "new",
                shared,
                "SELECT row_number() OVER () AS n, %s FROM (SELECT t.* %s UNION ALL SELECT t.* FROM %s t JOIN %s o ON (%s) = (%s)) t"
                        .formatted(
                                each(shared.all(), i -> "t." + name(shared, i) + " AS t" + i),
                                added,
                                other,
                                old,
                                shared.each(shared.key(), "t.#", ", "),
                                each(shared.key(), i -> "o.v" + i)));
        String links = link(shared, old, fresh);
        List<Integer> values =
                shared.all().stream().filter(i -> !shared.key().contains(i)).toList();
        String pairs = """
                (SELECT %s, by_trail IS TRUE AS by_trail, ROW(%s)::text <> ROW(%s)::text AS has_other_values
                 FROM %s LEFT JOIN %s USING (o) FULL JOIN %s USING (n))""".formatted(
                        each(shared.all(), i -> "v" + i + ", t" + i),
                        each(values, i -> "r" + i),
                        each(values, i -> "t" + i + "::text"),
                        old,
                        links,
                        fresh);
        String left = "SELECT * FROM %s p WHERE v%d IS NOT NULL AND (%s) IS DISTINCT FROM (%s)"
                .formatted(
                        pairs,
                        shared.key().getFirst(),
                        each(shared.key(), i -> "v" + i),
                        each(shared.key(), i -> "t" + i));
        if (exists(left)) {
            leavers.put(shared.table().name(), "(" + left + ")");
        }
        return pairs;
    }

    /** The base's rows that the other lacks as they are, or which have left their keys, or whose parents have. In r0, r1 and so on a reference has followed
     * its parent, and k0, k1 have the key to which the trail leads. */
    private String changedRows(SharedTable shared, String other) throws SQLException {
        List<String> followed = new ArrayList<>(Lists.transform(shared.all(), i -> "v." + name(shared, i) + "::text"));
        String hasDeparted = "d." + name(shared, shared.key().getFirst()) + " IS NOT NULL";
        StringBuilder joins = new StringBuilder(
                " LEFT JOIN " + storeDepartures(shared) + " d ON " + shared.each(shared.key(), "d.# = v.#", " AND "));
        StringBuilder hasLeft = new StringBuilder(hasDeparted);
        StringBuilder isReplaced = new StringBuilder("false");
        int count = 0;
        for (Table.ForeignKey key : shared.naming().references()) {
            if (leavers.get(key.parent()) instanceof String parents) {
                String parent = "p" + count++;
                String own = shared.each(key.columns(), "v.#", ", ");
                joins.append(" LEFT JOIN %s %s ON (%s) = (%s)"
                        .formatted(parents, parent, each(key.parentColumns(), i -> parent + ".v" + i), own));
                String left = parent + ".v" + key.parentColumns().getFirst() + " IS NOT NULL";
                hasLeft.append(" OR ").append(left);
                isReplaced.append(" OR %s AND %s.t%d IS NULL AND (%s) IS NOT DISTINCT FROM (%s)"
                        .formatted(
                                left,
                                parent,
                                key.parentColumns().getFirst(),
                                own,
                                shared.each(key.columns(), "t.#", ", ")));
                for (int i = 0; i < key.columns().size(); i++) {
                    int column = key.columns().get(i);
                    followed.set(
                            column,
                            "CASE WHEN %s THEN coalesce(%s.t%d::text, gen_random_uuid()::text) ELSE %s END"
                                    .formatted(left, parent, key.parentColumns().get(i), followed.get(column)));
                }
            }
        }
        return "SELECT row_number() OVER () AS o, %s, %s, %s AS replaced FROM %s v LEFT JOIN %s t ON %s%s WHERE ROW(%s)::text <> ROW(%s)::text OR %s"
                .formatted(
                        each(
                                shared.all(),
                                i -> "v.%s AS v%2$d, %3$s AS r%2$d".formatted(name(shared, i), i, followed.get(i))),
                        each(
                                shared.key(),
                                i -> "CASE WHEN %s THEN d.%s::text ELSE v.%s::text END AS k%d"
                                        .formatted(hasDeparted, SharedTable.newName(i), name(shared, i), i)),
                        isReplaced,
                        shared.base(),
                        other,
                        shared.sameKey(),
                        joins,
                        shared.each(shared.all(), "v.#", ", "),
                        shared.each(shared.all(), "t.#", ", "),
                        hasLeft);
    }

    private String storeDepartures(SharedTable shared) throws SQLException {
        String name = store(
                "departed",
                shared,
                "SELECT %s, %s FROM %s LIMIT 0"
                        .formatted(
                                shared.names(shared.key()),
                                each(shared.key(), i -> name(shared, i) + " AS " + SharedTable.newName(i)),
                                shared.base()));
        for (List<List<Value>> some : Lists.partition(trail.departures(shared), Session.ROWS_A_FETCH)) {
            var _ = session.attemptEach(
                    some,
                    keys -> session.runFor(
                            keys,
                            "INSERT INTO " + name + " SELECT * FROM "
                                    + shared.asBase().given(shared.key(), shared.key())));
        }
        session.run("ANALYZE " + name);
        return name;
    }

    /** A row that has stayed under a parent's key is not the same if that key is somebody else's now. */
    private String link(SharedTable shared, String old, String fresh) throws SQLException {
        String links = "pg_temp.links_" + shared.oid();
        session.run("CREATE TEMPORARY TABLE " + links
                + " (o bigint UNIQUE, n bigint UNIQUE, by_trail boolean DEFAULT true) ON COMMIT DROP");
        String byTheTrail = "INSERT INTO %s SELECT o, n FROM %s v JOIN %s t ON (%s) = (%s) WHERE NOT replaced"
                .formatted(
                        links,
                        old,
                        fresh,
                        each(shared.key(), i -> "k" + i),
                        each(shared.key(), i -> "t" + i + "::text"));
        KeyTrail.Certainty certainty = trail.certainty(shared.table().name());
        // A wider type leaves each key in use. A rewrite of the keys hardly does.
        boolean hasAllKeys = !exists("SELECT %s FROM %s EXCEPT SELECT %s FROM %s"
                .formatted(each(shared.key(), i -> "k" + i), old, each(shared.key(), i -> "t" + i + "::text"), fresh));
        if (certainty.followsKeys()
                || (certainty == KeyTrail.Certainty.KEYS_AND_NAMES_ALTERED
                        && hasAllKeys
                        && !hasParentsThatLeft(shared))) {
            session.run(byTheTrail + " ON CONFLICT DO NOTHING");
        } else if (certainty == KeyTrail.Certainty.NONE) {
            session.run(byTheTrail
                    + " AND (%s) <> (%s)"
                            .formatted(each(shared.key(), i -> "k" + i), each(shared.key(), i -> "v" + i + "::text")));
        } else if (certainty == KeyTrail.Certainty.KEYS_ALTERED
                && !hasAllKeys
                && shared.naming().names().isEmpty()) {
            linkByValues(shared, links, old, fresh);
        }
        for (List<Integer> sign : signs.apply(shared)) {
            // A name that is NULL names nobody.
            List<Integer> needed = sign.containsAll(shared.key())
                    ? shared.key()
                    : shared.naming().names().stream()
                            .filter(sign::containsAll)
                            .findFirst()
                            .orElseThrow();
            session.run("""
                    INSERT INTO %1$s SELECT o, n, false FROM %2$s v JOIN %3$s t ON ROW(%4$s)::text = ROW(%5$s)::text
                    WHERE NOT replaced AND ROW(%6$s) IS NOT NULL ORDER BY o, n ON CONFLICT DO NOTHING""".formatted(
                            links,
                            old,
                            fresh,
                            each(sign, i -> "r" + i),
                            each(sign, i -> "t" + i + "::text"),
                            each(needed, i -> "t" + i)));
        }
        if (certainty != KeyTrail.Certainty.NONE && hasAllKeys) {
            session.run(byTheTrail + " ON CONFLICT DO NOTHING");
        }
        session.run("ANALYZE " + links);
        return links;
    }

    private boolean hasParentsThatLeft(SharedTable shared) {
        return shared.naming().references().stream().anyMatch(key -> leavers.containsKey(key.parent()));
    }

    /** For rows whose keys have been rewritten, and none of which has been deleted: those that alone have their other values. */
    private void linkByValues(SharedTable shared, String links, String old, String fresh) throws SQLException {
        List<Integer> rest = shared.all().stream()
                .filter(i -> !shared.key().contains(i)
                        || shared.naming().references().stream()
                                .anyMatch(key -> key.columns().contains(i)))
                .toList();
        session.run("""
                INSERT INTO %s SELECT o, n FROM (SELECT min(o) AS o, ROW(%s)::text AS rest FROM %s GROUP BY 2 HAVING count(*) = 1) v
                  JOIN (SELECT min(n) AS n, ROW(%s)::text AS rest FROM %s GROUP BY 2 HAVING count(*) = 1) t USING (rest)""".formatted(links, each(rest, i -> "r" + i), old, each(rest, i -> "t" + i + "::text"), fresh));
    }

    private String store(String prefix, SharedTable shared, String query) throws SQLException {
        String name = "pg_temp." + prefix + "_" + shared.oid();
        session.run("CREATE TEMPORARY TABLE %1$s ON COMMIT DROP AS %2$s; ANALYZE %1$s".formatted(name, query));
        return name;
    }

    private boolean exists(String query) throws SQLException {
        return session.texts("SELECT EXISTS (" + query + ")").contains("t");
    }

    private static String name(SharedTable shared, int column) {
        return shared.columns().get(column).name();
    }

    static String each(List<Integer> columns, Function<Integer, String> text) {
        return columns.stream().map(text).collect(Collectors.joining(", "));
    }
}
