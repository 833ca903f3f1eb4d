package org.crosswalk.upgrade;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.value.Value;

/**
 * Format 4 logged a patch under the real id that its row showed, so it would stay behind when that id is corrected. It is also logged
 * where the row is spelt. The first stays, since the placeholder may have another name now.
 */
final class OldSpellings {
    private final ListMultimap<Value, Value> placeholders = ArrayListMultimap.create();
    private final Predicate<RowId> wasSpelt;

    OldSpellings(Predicate<RowId> wasSpelt) {
        this.wasSpelt = wasSpelt;
    }

    void note(OldRow alias) {
        Set<Value> ids = alias.boundTo();
        if (ids.size() == 1) {
            placeholders.put(ids.iterator().next(), alias.id.key().getFirst());
        }
    }

    Transaction amend(Transaction transaction) {
        Map<RowId, List<Entry>> more = new LinkedHashMap<>();
        for (Transaction.Write write : transaction.writes()) {
            // The other markers are wide, and get there by themselves.
            List<Entry> entries = write.entries().stream()
                    .filter(entry -> entry.isMarker() ? entry.kind() == Entry.Kind.UNDO : entry.patch())
                    .toList();
            if (write.row().isOfTable() && !entries.isEmpty()) {
                spellingsOf(write.row())
                        .forEach(row -> more.computeIfAbsent(row, _ -> new ArrayList<>())
                                .addAll(entries));
            }
        }
        return transaction.with(more);
    }

    private List<RowId> spellingsOf(RowId shown) {
        List<List<Value>> choices = shown.key().stream()
                .map(value -> Lists.asList(value, placeholders.get(value).toArray(Value[]::new)))
                .toList();
        return Lists.cartesianProduct(choices).stream()
                .filter(key -> !key.equals(shown.key()) && wasSpelt.test(new RowId(shown.kind(), shown.owner(), key)))
                .map(key -> new RowId(
                        shown.kind(),
                        shown.owner(),
                        key.stream().map(OldPage::asNamed).toList()))
                .toList();
    }
}
