package org.crosswalk.lab.holds;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.lab.sequential.Input;
import org.crosswalk.lab.sequential.Item;
import org.crosswalk.lab.sequential.Receiver;
import org.crosswalk.lab.sim.Constraints;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Says who has brought a value or removed a row, where that has only one answer. It has none if several have brought the same, if the row was
 * merged or moved, or if a placeholder is involved.
 */
record Authors(Receiver shown, Receiver whole) {
    /** The greatest of those who have brought what shows in these columns, or null. */
    @Nullable
    Writer of(Table table, List<Value> values, List<Integer> columns, Comparator<Writer> order) {
        Rel rel = shown.plan().rel(table.name());
        Image row = shown.now().tables().row(rel, Constraints.project(values, table.key()));
        if (row == null || row.parts().size() > 1 || columns.isEmpty()) {
            return null;
        }
        Item item = new Item(rel, row.parts().getFirst().key());
        List<Writer> writers = new ArrayList<>();
        for (int column : columns) {
            Cell winner = row.winner(column);
            Set<Writer> bringers = writers(
                    shown, item, input -> table.key().contains(column) ? begins(input) : gives(input, column, winner));
            if (bringers.size() != 1 || Unknown.canBeBound(winner.value()) || winner.kind() != Cell.Kind.ENTERED) {
                return null;
            }
            writers.addAll(bringers);
        }
        return Collections.max(writers, order);
    }

    /** Who has removed the parent with these values: one, or nobody if it was never there. Empty if that is not plain. */
    Optional<Set<Writer>> removers(Table.ForeignKey reference, List<Value> values) {
        Rel parent = shown.plan().rel(reference.parent());
        boolean hasPlaceholders = shown.inputs()
                .map(Input::item)
                .anyMatch(item ->
                        item.rel().equals(parent) && !item.key().stream().allMatch(Value::isReal));
        if (hasPlaceholders || !reference.parentColumns().equals(parent.table.key())) {
            return Optional.empty();
        }
        Item item = new Item(parent, values);
        Set<Writer> removers = writers(shown, item, Authors::ends);
        return removers.size() <= 1
                        && removers.size()
                                == writers(shown, item, Authors::begins).size()
                        && removers.equals(writers(whole, item, Authors::ends))
                ? Optional.of(removers)
                : Optional.empty();
    }

    private static Set<Writer> writers(Receiver peer, Item item, Predicate<Input> counts) {
        return peer.inputs()
                .filter(input -> input.item().equals(item) && counts.test(input))
                .map(input -> Writer.of(input, peer.plan()))
                .collect(Collectors.toSet());
    }

    private static boolean begins(Input input) {
        return input.kind() == State.START && input.body().exists();
    }

    private static boolean ends(Input input) {
        return input.kind() == State.END || input.kind() == State.ERASE || input.kind() == State.UNDO;
    }

    private static boolean gives(Input input, int column, Cell winner) {
        return !ends(input)
                && Stream.iterate(input.body().cell(column), Objects::nonNull, Cell::next)
                        .anyMatch(cell -> cell.value().equals(winner.value()));
    }
}
