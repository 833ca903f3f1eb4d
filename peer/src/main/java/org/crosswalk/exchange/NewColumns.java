package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Batch;
import org.crosswalk.value.Value;

/**
 * The columns with a default that old rows may still lack. An own row gets the default when its transaction is read again, and a
 * derived one when its source gives it again. Until then the reader supposes the same fact, so that edits can override it.
 */
public final class NewColumns {
    /** @param addedAfter the clock of the last own transaction that was logged without it */
    private record Column(int position, long addedAfter, boolean isWritten) {}

    private static final String ANY = "new columns";
    private static final String WIDENINGS = "widenings";

    private final Exchange.Parts parts;
    private final Batch batch;
    private final Map<Relation, List<Column>> known = new HashMap<>();

    public NewColumns(Exchange.Parts parts) {
        this.parts = parts;
        batch = parts.batch();
    }

    /** How often a table has gained columns, with or without a default. Its rows then show those by no step. */
    public static long widenings(Batch batch) {
        return batch.counter(WIDENINGS);
    }

    public void noteWidening() {
        batch.count(WIDENINGS, 1);
    }

    public boolean isEmpty() {
        return batch.hasNone(ANY);
    }

    public void add(Relation table, int column, long lastLogged) {
        batch.setCounter(counter(table, column), lastLogged + 1);
        batch.setCounter(ANY, 1);
    }

    /** For when every row has the facts themselves. */
    public void clear() {
        for (Relation table : parts.catalogue().relationsOf(self())) {
            columnsOf(table).forEach(column -> batch.setCounter(counter(table, column.position()), 0));
        }
        batch.setCounter(ANY, 0);
    }

    /** The defaults that are yet to come with an existence of a row, whose history must be thawed. */
    public List<Derivation> supposed(Row row, Derivation existence) {
        Relation table = parts.catalogue().relation(row.id.owner());
        Fact of = existence.fact;
        List<Derivation> found = new ArrayList<>(0);
        if (Inventory.isWithdrawn(row, existence) && !existence.bornIn().isBefore(row.visibleEnd(existence))) {
            return found;
        }
        for (Column column : known.computeIfAbsent(table, this::columnsOf)) {
            boolean isLacking = existence.isLogged() ? of.source().clock() <= column.addedAfter() : !column.isWritten();
            // A stopgap stands only beside an existence that is no better.
            int conversions = existence.isLogged() ? 1 : of.conversions();
            Value value = existence.isLogged()
                    ? parts.catalogue().firstDefault(table, column.position())
                    : table.table().columns().get(column.position()).defaultValue();
            if (isLacking && value.isReal() && !hasDefault(row, column.position(), of.source(), conversions)) {
                int flags = existence.isLogged() ? 0 : Fact.STOPGAP | (of.flags() & (Fact.SHARED | Fact.RESTATED));
                Fact fact = new Fact(
                        column.position(),
                        value,
                        of.source(),
                        existence.isLogged() ? of.source() : of.reference(),
                        Fact.DEFAULT | flags,
                        conversions,
                        of.depth());
                // An own default goes with its row. One from a neighbour stays if the row is only hidden here.
                long token = existence.isLogged() ? existence.token : Tokens.of(existence.token, column.position());
                Derivation next =
                        new Derivation(fact, token, existence.born, existence.shared, existence.own, existence.needs);
                next.state = existence.state;
                next.route = existence.route;
                next.sender = existence.sender;
                found.add(next);
            }
        }
        return found;
    }

    /** Whether it is a default that an own row got after it was inserted, and that the column no longer has. */
    static boolean isOutdated(Catalogue catalogue, RowId row, Derivation logged) {
        return isLate(logged)
                && !catalogue
                        .firstDefault(catalogue.relation(row.owner()), logged.fact.column())
                        .equals(logged.fact.value());
    }

    /** Only such an entry rests on another token than its own. */
    static boolean isLate(Derivation derivation) {
        return derivation.isLogged() && derivation.own.length > 0;
    }

    private static boolean hasDefault(Row row, int column, Stamp source, int conversions) {
        return row.derivations.stream()
                .anyMatch(any -> any.isVisible()
                        && any.isAtHome()
                        && any.fact.column() == column
                        && any.fact.is(Fact.DEFAULT)
                        && any.fact.conversions() <= conversions
                        && any.fact.source().equals(source));
    }

    private List<Column> columnsOf(Relation table) {
        List<Table.Column> columns = table.table().columns();
        List<Column> found = new ArrayList<>(0);
        for (int column = 0; column < columns.size(); column++) {
            long added = batch.counter(counter(table, column));
            if (added != 0) {
                found.add(new Column(
                        column, added - 1, parts.catalogue().network().writes(table.peer(), table.table(), column)));
            }
        }
        return found;
    }

    private String self() {
        return parts.catalogue().peer(parts.policy().self());
    }

    private static String counter(Relation table, int column) {
        return "new column " + table.id() + " " + column;
    }
}
