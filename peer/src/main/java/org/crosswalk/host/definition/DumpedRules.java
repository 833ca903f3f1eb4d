package org.crosswalk.host.definition;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.host.definition.Clause.Name;
import org.jspecify.annotations.Nullable;

/** The constraints and indexes of one table of a dump. */
final class DumpedRules {
    sealed interface Rule {}

    record Unique(List<String> columns) implements Rule {}

    record Index(List<String> columns) implements Rule {}

    /** @param actions as a schema writes them */
    record ForeignKey(List<String> columns, Name parent, List<String> parentColumns, String actions) implements Rule {}

    record Check(Clause condition, boolean isInherited) implements Rule {}

    record LeftOut(String reason) implements Rule {}

    record Stated(Clause source, Rule rule) {}

    List<String> key = List.of();
    private final List<Stated> own = new ArrayList<>();
    private final List<DumpedRules> parents = new ArrayList<>();

    void leaveOut(Clause source, String reason) {
        own.add(new Stated(source, new LeftOut(reason)));
    }

    void inherit(DumpedRules parent) {
        parents.add(parent);
    }

    /** With the checks of the tables that it inherits from, which may have been added since. */
    List<Stated> all() {
        Stream<Stated> inherited = parents.stream()
                .flatMap(parent -> parent.all().stream())
                .filter(stated -> stated.rule() instanceof Check check && check.isInherited());
        return Stream.concat(own.stream(), inherited).toList();
    }

    /** Takes a constraint of the table, which is left out as a whole if any part of it is not known. */
    void readWhole(Clause clause) {
        Clause source = clause.rest();
        DumpedRules read = new DumpedRules();
        try {
            read.read(clause, null);
            clause.expectEnd();
        } catch (Mistake _) {
            leaveOut(source, "a peer has no such rule");
            return;
        }
        own.addAll(read.own);
        if (!read.key.isEmpty()) {
            setKey(read.key, source);
        }
    }

    /** Takes one constraint, which may stand after a column. */
    void read(Clause clause, @Nullable String column) {
        Clause start = clause.rest();
        Rule rule = null;
        if (clause.take("PRIMARY KEY")) {
            setKey(columns(clause, column), start);
        } else if (clause.take("UNIQUE")) {
            readNulls(clause);
            rule = new Unique(columns(clause, column));
        } else if (clause.take("CHECK")) {
            rule = new Check(clause.group(), !clause.take("NO INHERIT"));
        } else {
            if (column == null) {
                clause.expect("FOREIGN KEY");
            }
            rule = foreignKey(columns(clause, column), clause);
        }
        Clause source = clause.since(start);
        passOverOptions(clause);
        if (rule != null) {
            own.add(new Stated(source, rule));
        }
        if (clause.take("NOT VALID")) {
            leaveOut(clause.since(start), "the rule is kept, but holds for old rows too");
        }
    }

    private void setKey(List<String> columns, Clause source) {
        if (!key.isEmpty()) {
            throw new Mistake(source.line(), "the table has a second PRIMARY KEY");
        }
        key = columns;
    }

    private static List<String> columns(Clause clause, @Nullable String column) {
        return column == null ? clause.names() : List.of(column);
    }

    private void readNulls(Clause clause) {
        Clause start = clause.rest();
        if (clause.take("NULLS NOT DISTINCT")) {
            leaveOut(clause.since(start), "any number of rows may have a NULL in UNIQUE columns");
        }
    }

    private ForeignKey foreignKey(List<String> columns, Clause clause) {
        clause.expect("REFERENCES");
        Name parent = clause.qualifiedName();
        List<String> parentColumns = clause.starts("(") ? clause.names() : List.of();
        Clause match = clause.rest();
        if (clause.take("MATCH FULL") && columns.size() > 1) {
            leaveOut(clause.since(match), "some of " + String.join(", ", columns) + " may be NULL without the others");
        }
        StringBuilder actions = new StringBuilder();
        while (clause.startsAny("ON DELETE", "ON UPDATE")) {
            Clause start = clause.rest();
            clause.takeAny("ON DELETE", "ON UPDATE");
            clause.takeAny("CASCADE", "RESTRICT", "NO ACTION", "SET NULL", "SET DEFAULT");
            if (clause.starts("(")) {
                clause.group();
                leaveOut(clause.since(start), "such a parent cannot be deleted");
            } else {
                actions.append(' ').append(clause.since(start));
            }
        }
        return new ForeignKey(columns, parent, parentColumns, actions.toString());
    }

    /** A peer checks every rule at the end of a transaction, and stores rows in its own way. */
    private static void passOverOptions(Clause clause) {
        while (true) {
            if (clause.takeAny("INCLUDE", "WITH")) {
                clause.group();
            } else if (!clause.takeAny("DEFERRABLE", "NOT DEFERRABLE", "INITIALLY DEFERRED", "INITIALLY IMMEDIATE")) {
                return;
            }
        }
    }

    /** After the table's name in {@code CREATE INDEX}. Returns whether it is kept, or else named as left out. */
    boolean readIndex(Clause statement, Clause clause, boolean isUnique) {
        boolean isOrdered = !clause.take("USING") || clause.name().matches("btree|hash");
        List<String> columns = new ArrayList<>();
        for (Clause item : clause.group().items()) {
            if (!Clause.isName(item.rest().next())) {
                columns.add("");
            } else {
                String name = item.name();
                columns.add(item.startsAny("(", ".", "COLLATE") ? "" : name);
            }
        }
        boolean isPlain = isOrdered && !columns.contains("") && new HashSet<>(columns).size() == columns.size();
        if (!isUnique) {
            return isPlain && own.add(new Stated(statement, new Index(columns)));
        }
        clause.until("NULLS NOT DISTINCT", "WHERE");
        readNulls(clause);
        clause.until("WHERE");
        if (!isPlain) {
            leaveOut(statement, "only plain columns can be UNIQUE");
        } else if (clause.take("WHERE") && !onlySkipsNulls(clause, Set.copyOf(columns))) {
            leaveOut(statement, "a UNIQUE rule must cover every row");
        } else {
            own.add(new Stated(statement, new Unique(columns)));
        }
        return true;
    }

    private static boolean onlySkipsNulls(Clause condition, Set<String> columns) {
        do {
            while (condition.take("(")) {
                // Parentheses do not matter among ANDs.
            }
            if (!Clause.isName(condition.rest().next())
                    || !columns.contains(condition.name())
                    || !condition.take("IS NOT NULL")) {
                return false;
            }
            while (condition.take(")")) {
                // Nor do these.
            }
        } while (condition.take("AND"));
        return condition.isEmpty();
    }
}
