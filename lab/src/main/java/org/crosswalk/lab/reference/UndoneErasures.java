package org.crosswalk.lab.reference;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.value.Value;

/** An erasure that an undo cuts has never been there. Its entry is then a marker and nothing more. */
final class UndoneErasures {
    private record Undone(Stamp transaction, RowId row, int column) {}

    private final Set<Undone> undone = new HashSet<>();

    private UndoneErasures(Collection<Transaction> transactions) {
        for (Transaction transaction : transactions) {
            for (Transaction.Write write : transaction.writes()) {
                write.entries().stream()
                        .filter(entry -> entry.kind() == Entry.Kind.UNDO)
                        .forEach(entry -> undone.add(new Undone(entry.reference(), write.row(), entry.column())));
            }
        }
    }

    static Collection<Transaction> leftOut(Collection<Transaction> transactions) {
        UndoneErasures erasures = new UndoneErasures(transactions);
        return erasures.undone.isEmpty()
                ? transactions
                : transactions.stream().map(erasures::without).toList();
    }

    private Transaction without(Transaction transaction) {
        List<Transaction.Write> writes = transaction.writes().stream()
                .map(write -> new Transaction.Write(
                        write.row(),
                        write.entries().stream()
                                .map(entry -> without(transaction.stamp(), write.row(), entry))
                                .toList(),
                        write.hint()))
                .toList();
        return new Transaction(transaction.stamp(), writes);
    }

    private Entry without(Stamp stamp, RowId row, Entry entry) {
        return entry.kind() == Entry.Kind.ERASE && undone.contains(new Undone(stamp, row, entry.column()))
                ? new Entry(
                        entry.column(),
                        Entry.Kind.REJECT,
                        Value.NULL,
                        entry.reference(),
                        entry.patch(),
                        entry.replacing(),
                        entry.row())
                : entry;
    }
}
