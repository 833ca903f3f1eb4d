package org.crosswalk.tools.postgres;

import java.sql.SQLException;
import java.util.List;

/** Keeps the schema {@code crosswalk} from breaking the tools that take all of a database's tables. */
record OtherTools(Session session) {
    /** Those that have been granted a table, may read all of the campus's, and may not read all of ours. */
    private static final String READERS = """
            WITH relation AS MATERIALIZED (SELECT c.oid, relacl, nspname = 'crosswalk' AS is_ours, relkind
              FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
              WHERE relkind IN ('r', 'p', 'S') AND nspname !~ '^(pg_|information_schema$)'
                AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e'))
            SELECT quote_ident(rolname) FROM pg_roles r
            WHERE oid IN (SELECT grantee FROM relation, aclexplode(relacl) WHERE NOT is_ours)
              AND (SELECT bool_and(has_table_privilege(r.oid, oid, 'SELECT')) FROM relation WHERE NOT is_ours AND relkind <> 'S')
              AND NOT (has_schema_privilege(oid, 'crosswalk', 'USAGE')
                AND (SELECT bool_and(has_table_privilege(r.oid, oid, 'SELECT')) FROM relation WHERE is_ours))
            ORDER BY 1""";

    /** Before the schema is made. A subscriber stops for good at the first row of a table that it lacks. */
    void requireNoPublicationOfAllTables() throws SQLException {
        for (String name : session.texts("SELECT pubname FROM pg_publication WHERE puballtables")) {
            throw new IllegalArgumentException("""
                    the publication %s is FOR ALL TABLES, so its subscribers would stop at the tables that attach adds. \
                    While the applications are stopped and the subscribers have all, drop it and create it again \
                    FOR TABLES IN SCHEMA your schemas, or FOR TABLE your tables""".formatted(name));
        }
    }

    /** pg_dump fails at a table that it may not read. Ours have only what the campus's have, or have had. Gives the roles. */
    List<String> letReadersOfAllTablesIn() throws SQLException {
        List<String> roles = session.texts(READERS);
        if (!roles.isEmpty()) {
            session.run("""
                    GRANT USAGE ON SCHEMA crosswalk TO %1$s; GRANT SELECT ON ALL TABLES IN SCHEMA crosswalk TO %1$s;
                    GRANT SELECT ON ALL SEQUENCES IN SCHEMA crosswalk TO %1$s""".formatted(String.join(", ", roles)));
        }
        return roles;
    }
}
