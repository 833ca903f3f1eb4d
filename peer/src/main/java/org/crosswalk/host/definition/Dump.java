package org.crosswalk.host.definition;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.antlr.v4.runtime.Token;
import org.crosswalk.host.definition.Clause.Name;

/**
 * Collects the statements of a schema that are PostgreSQL's own, as {@code pg_dump -s} writes them. A table is among those if its
 * name has a schema. What a peer cannot keep of such a table is left out and named; in any other table it is an error.
 */
final class Dump {
    /** No statement on one of these bears on a table's columns or constraints. */
    private static final List<String> OBJECTS = List.of("""
            FUNCTION,PROCEDURE,AGGREGATE,TRIGGER,CONSTRAINT TRIGGER,EVENT TRIGGER,VIEW,MATERIALIZED VIEW,FOREIGN TABLE,RULE,\
            POLICY,EXTENSION,OPERATOR,CAST,COLLATION,CONVERSION,PUBLICATION,SUBSCRIPTION,SERVER,FOREIGN DATA WRAPPER,\
            USER MAPPING,TEXT SEARCH,STATISTICS,PROCEDURAL LANGUAGE,TRUSTED PROCEDURAL LANGUAGE,TRANSFORM,ACCESS METHOD,\
            SEQUENCE,SCHEMA,DATABASE""".split(","));

    private static final String[] SETTINGS = {
        "SET",
        "SELECT PG_CATALOG . SET_CONFIG",
        "COMMENT ON",
        "GRANT",
        "REVOKE",
        "ALTER DEFAULT PRIVILEGES",
        "SECURITY LABEL",
        "ALTER INDEX"
    };

    private final DumpedTypes types = new DumpedTypes();
    private final Map<Name, DumpedTable> tables = new LinkedHashMap<>();

    /** Views and the like, which {@code ALTER TABLE} and {@code CREATE INDEX} may name too, and tables that have a mistake. */
    private final Set<Name> others = new HashSet<>();

    private final LeftOutCounts tally = new LeftOutCounts();

    /** Whether the statement was one of PostgreSQL's own. */
    boolean takes(List<Token> tokens) {
        Clause statement = new Clause(tokens);
        Clause clause = statement.rest();
        if (clause.startsAny(SETTINGS) || isChangeOfOwner(tokens)) {
            tally.add("settings, owners, grants and comments", statement.line(), "");
            return true;
        }
        if (clause.take("CREATE")) {
            clause.takeAny("OR REPLACE", "UNLOGGED");
            return create(statement, clause);
        }
        return clause.take("ALTER") && alter(clause);
    }

    private static boolean isChangeOfOwner(List<Token> tokens) {
        Clause clause = new Clause(tokens);
        return clause.take("ALTER")
                && !clause.contains(",")
                && !clause.contains("RENAME")
                && new Clause(tokens.subList(Math.max(0, tokens.size() - 3), tokens.size())).starts("OWNER TO");
    }

    private boolean create(Clause statement, Clause clause) {
        boolean isUnique = clause.take("UNIQUE");
        if (clause.take("INDEX")) {
            return createIndex(statement, clause, isUnique);
        } else if (clause.takeAny("TABLE IF NOT EXISTS", "TABLE")) {
            return createTable(clause);
        } else if (clause.take("TYPE")) {
            types.createType(clause);
            return true;
        } else if (clause.take("DOMAIN")) {
            types.createDomain(clause);
            return true;
        }
        for (String sort : OBJECTS) {
            if (clause.take(sort)) {
                clause.take("IF NOT EXISTS");
                String name = "";
                if (Clause.isName(clause.rest().next())) {
                    Name object = clause.qualifiedName();
                    name = object.name();
                    if (sort.matches(".*(VIEW|TABLE)")) {
                        others.add(object);
                    }
                }
                tally.add("CREATE " + sort, statement.line(), name);
                return true;
            }
        }
        return false;
    }

    private boolean createTable(Clause clause) {
        if (!isQualified(clause)) {
            return false;
        }
        int line = clause.line();
        DumpedTable table = new DumpedTable(clause.qualifiedName(), line, types);
        if (tables.containsKey(table.name)) {
            throw new Mistake(line, "duplicate table " + table.name + "; names ignore letter case, quoted or not");
        }
        others.add(table.name);
        table.create(clause, tables);
        tables.put(table.name, table);
        return true;
    }

    private boolean createIndex(Clause statement, Clause clause, boolean isUnique) {
        String name = clause.until("ON").toString();
        clause.takeAny("ON ONLY", "ON");
        return withTable(clause, table -> {
            if (!table.rules.readIndex(statement, clause, isUnique)) {
                tally.add("indexes other than on plain columns", statement.line(), name);
            }
        });
    }

    private boolean alter(Clause clause) {
        if (clause.take("DOMAIN")) {
            types.alterDomain(clause);
            return true;
        }
        if (!clause.take("TABLE")) {
            return OBJECTS.stream().anyMatch(clause::starts);
        }
        clause.take("IF EXISTS");
        clause.take("ONLY");
        return withTable(clause, table -> {
            if (clause.take("ATTACH PARTITION")) {
                String obstacle = "it is a partition, whose rows and rules are taken to be those of " + table.name;
                withTable(clause, partition -> partition.obstacle = obstacle);
            } else {
                clause.items().forEach(table::alter);
            }
        });
    }

    /** Takes a table's name, and tells whether that has a schema. */
    private boolean withTable(Clause clause, Consumer<DumpedTable> step) {
        if (!isQualified(clause)) {
            return false;
        }
        int line = clause.line();
        Name name = clause.qualifiedName();
        DumpedTable table = tables.get(name);
        if (table != null) {
            step.accept(table);
        } else if (!others.contains(name)) {
            List<String> known = tables.keySet().stream().map(Name::toString).toList();
            throw Mistake.unknown(line, "table", name.toString(), "", known);
        }
        return true;
    }

    private static boolean isQualified(Clause clause) {
        Clause ahead = clause.rest();
        return !ahead.isEmpty() && Clause.isName(ahead.next()) && ahead.starts(".");
    }

    /** Names all that is left out, and gives the tables that are not. */
    List<TableDraft> drafts(Statements statements, StatementParser parser, Problems problems) {
        List<TableDraft> drafts =
                new DumpTranslator(tables.values(), types, statements, parser, problems, tally).drafts();
        tally.report(problems);
        return drafts;
    }
}
