package org.crosswalk.upgrade.picture;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.graph.Traverser;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.crosswalk.core.aliases.Aliases;
import org.crosswalk.core.engine.PeerEngine;
import org.crosswalk.core.program.Rule;
import org.crosswalk.core.store.Batch;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Finds the picture's row for each of the core's, a page a turn, and gives the core's placeholders the names that they have there. */
final class AliasFinder {
    private static final int ROWS_OF_A_PAGE = 1_000;

    private final Aliases aliases;
    private final Spellings spellings;
    private final PictureRows picture;
    private final PeerEngine core;
    /** A row is known by its parents' aliases, so those come first. */
    private final Deque<Table> tables = new ArrayDeque<>();

    private @Nullable List<Value> lastKey;
    private @Nullable Value lastName;

    AliasFinder(Peer peer, Batch batch, PictureRows picture, PeerEngine core) {
        aliases = new Aliases(batch);
        spellings = new Spellings(batch);
        this.picture = picture;
        this.core = core;
        Traverser.<Table>forGraph(table -> Lists.transform(
                        table.foreignKeys(), key -> requireNonNull(peer.tables().get(key.parent()))))
                .depthFirstPostOrder(peer.tables().values().stream()
                        .sorted(Comparator.comparing(table -> table.uniques().isEmpty()))
                        .toList())
                .forEach(tables::add);
    }

    /** Returns whether all are found. */
    boolean findSome() {
        if (tables.peek() instanceof Table table) {
            List<Step.Change> page = core.rows(table, lastKey, ROWS_OF_A_PAGE);
            page.stream()
                    .map(row -> requireNonNull(row.row()))
                    .filter(row -> row.stream().anyMatch(Value.Placeholder.class::isInstance))
                    .forEach(row -> match(table, row));
            lastKey = page.isEmpty() ? null : page.getLast().key();
            if (page.isEmpty()) {
                tables.remove();
            }
        }
        return tables.isEmpty() && !takeSomeSpellings();
    }

    /** For the rows that have left or changed since the picture was taken. Returns whether there were any more. */
    private boolean takeSomeSpellings() {
        SequencedMap<Value.Placeholder, Value.Placeholder> page = spellings.page(lastName, ROWS_OF_A_PAGE);
        page.forEach((alias, meant) -> {
            lastName = alias;
            if (picture.mentioning(meant).isEmpty()) {
                aliases.add(meant, alias);
            }
        });
        return !page.isEmpty();
    }

    /** UNIQUE values say who a row is before its id does, which in the picture may be another row's. */
    private void match(Table table, List<Value> row) {
        List<Value> shown = aliases.shown(row);
        Stream.concat(table.uniques().stream(), Stream.of(table.key()))
                .flatMap(columns -> picture.having(table, columns, Lists.transform(columns, shown::get), 1).stream())
                .findFirst()
                .map(key -> picture.get(table, key))
                .ifPresent(old -> pair(table, row, old.values()));
    }

    /** A reference that differs, or a value that other rows have had, is a change of the row and not of a name. */
    private void pair(Table table, List<Value> row, List<Value> old) {
        for (int column = 0; column < row.size(); column++) {
            if (table.key().contains(column) && !Rule.isReference(table, column)) {
                spellings.noteMatched(old.get(column));
            }
            if (row.get(column) instanceof Value.Placeholder meant
                    && old.get(column) instanceof Value.Placeholder alias
                    && !meant.equals(alias)
                    && !Rule.isReference(table, column)
                    && (table.key().contains(column)
                            || picture.mentioning(meant).isEmpty())) {
                aliases.add(meant, alias);
            }
        }
    }
}
