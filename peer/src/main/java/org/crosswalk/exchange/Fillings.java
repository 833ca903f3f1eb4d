package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Batch;
import org.crosswalk.value.Value;

/**
 * The new columns whose defaults the {@link Backfill} has yet to enter in the old rows. Until it has, admission works out those entries
 * whenever it reads a row, so no row is ever seen or edited without them. No mapping may write such a column.
 */
public record Fillings(Batch batch) {
    private static final String ANY = "is filling columns";

    /** {@code lastLogged} is the clock of the last own transaction that did not know the column. */
    public void begin(Relation table, int column, long lastLogged) {
        batch.setCounter(name(table, column), lastLogged + 1);
        batch.setCounter(ANY, 1);
    }

    /** It takes all of the peer's tables. */
    public void end(List<Relation> tables) {
        for (Relation table : tables) {
            IntStream.range(0, table.table().columns().size())
                    .forEach(column -> batch.setCounter(name(table, column), 0));
        }
        batch.setCounter(ANY, 0);
    }

    public List<Integer> columnsOf(Relation table) {
        return IntStream.range(0, table.table().columns().size())
                .filter(column -> batch.counter(name(table, column)) != 0)
                .boxed()
                .toList();
    }

    boolean isAny() {
        return batch.counter(ANY) != 0;
    }

    /** A row's adverts, and those that it still lacks. */
    List<Advert> complete(Relation table, Row row) {
        if (!isAny()) {
            return row.adverts;
        }
        List<Advert> all = new ArrayList<>(row.adverts);
        forEachLacking(table, row, row.adverts, (_, lacking) -> all.add(lacking));
        return all;
    }

    /** Visits what these adverts of a row would have brought with them, each with its cause. */
    void forEachLacking(Relation table, Row row, List<Advert> causes, BiConsumer<Advert, Advert> visitor) {
        for (int position : columnsOf(table)) {
            Table.Column column = table.table().columns().get(position);
            long knownFrom = batch.counter(name(table, position));
            for (Advert cause : column.defaultValue().isReal() ? causes : List.<Advert>of()) {
                Entry entry = cause.entry;
                if (cause.way == Advert.Way.LOGGED) {
                    if (entry.bringsDefaults() && entry.source().clock() < knownFrom) {
                        Advert logged = logged(cause, position, column.defaultValue());
                        if (row.adverts.stream().noneMatch(logged::repeats)) {
                            visitor.accept(cause, logged);
                        }
                    }
                } else if (cause.isExistence()
                        && row.adverts.stream().noneMatch(other -> accompanies(other, cause, position, row))) {
                    visitor.accept(cause, cause.defaulting(position, column.defaultValue()));
                }
            }
        }
    }

    private static Advert logged(Advert cause, int column, Value value) {
        Entry entry = cause.entry.asDefault(column, value);
        return new Advert(entry, cause.born, cause.witness, cause.route, cause.gate).by(cause.way);
    }

    /** Whether it is a default that shows whenever the existence does: its stand-in, or what its mapping has given with it. */
    private static boolean accompanies(Advert other, Advert existence, int column, Row row) {
        return other.entry.column() == column
                && other.entry.kind() == Entry.Kind.DEFAULT
                && other.entry.value().isReal()
                && other.entry.source().equals(existence.entry.source())
                && other.route.equals(existence.route)
                && (other.gate.visible() || (!existence.gate.visible() && other.gate.equals(existence.gate)))
                && (Arrays.equals(other.witness, existence.witness)
                        || (row.ends(other).length == 0
                                && row.adverts.stream()
                                        .noneMatch(rival ->
                                                rival.isExistence() && Arrays.equals(rival.witness, other.witness))));
    }

    private static String name(Relation table, int column) {
        return "filling " + table.id() + " " + column;
    }
}
