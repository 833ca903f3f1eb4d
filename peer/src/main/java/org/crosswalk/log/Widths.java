package org.crosswalk.log;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;

/**
 * Logs how many columns each table had when a transaction edited it. A column that is added later then gets its first DEFAULT in
 * the rows that the transaction inserted.
 */
final class Widths {
    private Widths() {}

    static Encoder write(Transaction transaction, Catalogue catalogue, Encoder out) {
        Set<Integer> tables = new LinkedHashSet<>();
        transaction.writes().stream()
                .filter(write -> write.row().kind() == RowId.Kind.TABLE)
                .forEach(write -> tables.add(write.row().owner()));
        return out.list(
                tables,
                table -> out.fixed32(table)
                        .number(catalogue.relation(table).table().columns().size()));
    }

    /** Adds to a transaction that has just been read what it would have logged for the columns that it lacked. */
    static void widen(Transaction transaction, Catalogue catalogue, Decoder in) {
        for (int left = in.count(); left > 0; left--) {
            Relation table = catalogue.relation(in.fixed32());
            List<Table.Column> columns = table.table().columns();
            for (int column = in.integer(); column < columns.size(); column++) {
                Value value = catalogue.firstDefault(table, column);
                for (Transaction.Write write : transaction.writes()) {
                    if (write.row().owner() == table.id()
                            && !write.isRecollection()
                            && !(value instanceof Value.Null)) {
                        add(write.entries(), column, value, transaction.stamp());
                    }
                }
            }
        }
    }

    /** The default begins and ends with each existence of the row that was entered here. */
    private static void add(List<Entry> entries, int column, Value value, Stamp transaction) {
        for (Entry entry : List.copyOf(entries)) {
            if (entry.column() == Relation.EXISTS && !entry.isMarker()) {
                entries.add(Entry.of(column, Entry.Kind.LATE_DEFAULT, value, transaction));
            } else if (entry.column() == Relation.EXISTS && entry.reference().origin() == transaction.origin()) {
                entries.add(Entry.of(column, entry.kind(), Value.NULL, entry.reference()));
            }
        }
    }
}
