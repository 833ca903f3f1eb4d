package org.crosswalk.tools.sheet;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.model.value.Value;

/** Gives a sheet's rows in their order, except that each waits for those that it refers to. */
final class ParentsFirst {
    private record Row(long line, Map<Integer, Value> cells) {}

    private final InnerReferences references;
    private final CheckedSheet.RowAction action;
    private final Set<InnerReferences.Target> toCome = new HashSet<>();
    private final ListMultimap<InnerReferences.Target, Row> waiting = ArrayListMultimap.create();

    private ParentsFirst(InnerReferences references, CheckedSheet.RowAction action) {
        this.references = references;
        this.action = action;
    }

    /** Returns the rest by their lines: the rows that refer to each other in a circle, or to such a row. */
    static Map<Long, Map<Integer, Value>> forEach(CheckedSheet sheet, CheckedSheet.RowAction action)
            throws IOException {
        ParentsFirst order = new ParentsFirst(sheet.references, action);
        sheet.forEach((_, cells) -> order.toCome.addAll(sheet.references.namesOf(cells)));
        sheet.forEach(order::take);
        return order.waiting.values().stream().collect(Collectors.toMap(Row::line, Row::cells));
    }

    private void take(long line, Map<Integer, Value> cells) throws IOException {
        Deque<Row> due = new ArrayDeque<>(List.of(new Row(line, cells)));
        while (due.poll() instanceof Row row) {
            List<InnerReferences.Target> names = references.namesOf(row.cells);
            Optional<InnerReferences.Target> missing = references.parentsOf(row.cells).stream()
                    .filter(parent -> toCome.contains(parent) && !names.contains(parent))
                    .findFirst();
            if (missing.isPresent()) {
                waiting.put(missing.get(), row);
            } else {
                action.take(row.line, row.cells);
                names.forEach(toCome::remove);
                names.forEach(name -> due.addAll(waiting.removeAll(name)));
            }
        }
    }
}
