package org.crosswalk.core.program;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.crosswalk.model.network.Table;
import org.jspecify.annotations.Nullable;

/** A composite foreign key also spells its parent's references. So an exam names the course of its section, and that course's department. */
public record Ancestors(Function<String, @Nullable Table> tables) {
    /** The references that a foreign key implies, from the same child. It is itself the first. */
    List<Table.ForeignKey> through(Table.ForeignKey key) {
        List<Table.ForeignKey> all = new ArrayList<>(List.of(key));
        for (int i = 0; i < all.size(); i++) {
            oneLevelUp(all.get(i))
                    .filter(further -> !all.contains(further))
                    .toList()
                    .forEach(all::add);
        }
        return all;
    }

    private Stream<Table.ForeignKey> oneLevelUp(Table.ForeignKey key) {
        return Stream.ofNullable(tables.apply(key.parent()))
                .flatMap(parent -> parent.foreignKeys().stream())
                .filter(next -> key.parentColumns().containsAll(next.columns()))
                .map(next -> new Table.ForeignKey(
                        next.columns().stream()
                                .map(column ->
                                        key.columns().get(key.parentColumns().indexOf(column)))
                                .toList(),
                        next.parent(),
                        next.parentColumns(),
                        next.onDelete(),
                        next.onUpdate()));
    }
}
