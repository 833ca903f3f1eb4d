package org.crosswalk.tools.postgres;

import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes one write again of an update that has taken a row to another partition. PostgreSQL logs that just as it logs a DELETE and an INSERT,
 * so a trigger puts a mark in the log before it.
 */
final class PartitionMoves {
    static final String TRIGGER = "crosswalk_moves";

    /**
     * The condition writes the mark and is never true. So the trigger needs no function of ours, and a dump of the campus's own schemas can
     * be restored. It names only columns that partition the table, since those cannot be altered or dropped anyway. It is not
     * made where some role may not write a mark, since all updates of that role would fail.
     */
    private static final String MISSING = """
            SELECT format('CREATE TRIGGER %I BEFORE UPDATE ON %s FOR EACH ROW WHEN (CASE WHEN %s THEN pg_logical_emit_message(true, %1$L, %1$L) IS NULL END)
              EXECUTE FUNCTION suppress_redundant_updates_trigger()',
              name, root::regclass, string_agg(DISTINCT format('OLD.%1$I::text <> NEW.%1$I::text', attname), ' OR '))
            FROM CAST(? AS text) name, unnest(?::oid[]) root, pg_partition_tree(root) JOIN pg_partitioned_table ON partrelid = relid
              JOIN pg_attribute ON attrelid = partrelid AND attnum = ANY (partattrs)
            WHERE NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = root AND tgname = name)
              AND (SELECT bool_and(has_function_privilege('public', oid, 'EXECUTE')) FROM pg_proc WHERE proname = 'pg_logical_emit_message')
            GROUP BY name, root""";

    private static final String SPARE = """
            SELECT format('DROP TRIGGER %I ON %s', tgname, tgrelid::regclass) FROM pg_trigger
            WHERE tgname = ? AND tgparentid = 0 AND tgrelid <> ALL (?::oid[])""";

    private final Consumer<Slot.Write> writes;
    private boolean isMarked;
    private Slot.@Nullable Write leaving;

    /** @param writes gets those of one commit after another */
    PartitionMoves(Consumer<Slot.Write> writes) {
        this.writes = writes;
    }

    /** It commits each change by itself, since the applications cannot write that table until then. */
    static void haveMarkedOnlyIn(Session session, Collection<SharedTable> tables) throws SQLException {
        String[] oids =
                tables.stream().map(shared -> String.valueOf(shared.oid())).toArray(String[]::new);
        for (String query : List.of(MISSING, SPARE)) {
            for (String statement : session.texts(query, TRIGGER, oids)) {
                session.commitBetweenOthersLocks(statement);
            }
        }
    }

    void noteMessage(String prefix) {
        if (prefix.equals(TRIGGER)) {
            flush();
            isMarked = true;
        }
    }

    /** The campus's own triggers may write other tables between the mark, the delete and the insert. */
    void add(Slot.Write write) {
        if (leaving != null && leaving.shared().oid() == write.shared().oid()) {
            if (write.oldKey() == null) {
                writes.accept(new Slot.Write(write.shared(), leaving.oldKey(), write.row()));
                leaving = null;
                return;
            }
            flush();
        }
        if (isMarked && write.shared().isPartitioned()) {
            isMarked = false;
            if (write.row() == null) {
                leaving = write;
                return;
            }
        }
        writes.accept(write);
    }

    /** At the end of a commit. */
    void flush() {
        if (leaving != null) {
            writes.accept(leaving);
        }
        leaving = null;
        isMarked = false;
    }
}
