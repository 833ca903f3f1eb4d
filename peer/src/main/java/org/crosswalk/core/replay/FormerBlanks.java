package org.crosswalk.core.replay;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.core.meaning.Given;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.core.store.Store;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/**
 * For the copy of a store that is salvaged without its network's key. The placeholder of a reference that a mapping leaves out is computed
 * under that key. But its row has given it a placeholder parent, and that saying still has it.
 */
public final class FormerBlanks {
    private static final String ANY = "former blanks";
    private static final int ROWS_OF_A_PAGE = 256;

    private FormerBlanks() {}

    /** Stores, for each that this plan computes, the one that the store was written with. */
    public static void find(Plan plan, Store store) {
        for (Rel rel : plan.tables) {
            for (Key last = null; !rel.table.foreignKeys().isEmpty(); ) {
                Batch batch = new Batch(store);
                List<Row> page = new Rows(plan, batch, Limits.USUAL).page(rel, last, ROWS_OF_A_PAGE);
                if (page.isEmpty()) {
                    break;
                }
                page.forEach(row -> findIn(plan, row, batch));
                batch.commit();
                last = page.getLast().id;
            }
        }
    }

    /** Parents are given in the order of their columns. */
    private static void findIn(Plan plan, Row row, Batch batch) {
        Image image = new Tables(plan, new Rows(plan, batch, Limits.USUAL).present()).row(row.rel, row.key);
        List<Given> parents = new ArrayList<>(new Sayings(batch)
                .since(row, Side.LOCAL, Tau.NEVER)
                .getLast()
                .said()
                .claims());
        for (int column = 0; image != null && column < row.rel.width; column++) {
            Value blank = row.rel.blank(column, row.key);
            for (Table.ForeignKey reference : row.rel.table.foreignKeys()) {
                int place = reference.columns().indexOf(column);
                if (place >= 0 && image.values()[column].equals(blank)) {
                    parents.stream()
                            .filter(given -> given.head() == Plan.SCOUT
                                    && plan.landing(Plan.SCOUT, given.subject()).equals(plan.rel(reference.parent()))
                                    && isComputed(given.row().get(place), row))
                            .findFirst()
                            .ifPresent(given -> {
                                parents.remove(given);
                                batch.put(
                                        key(blank),
                                        new Encoder().value(given.row().get(place)));
                                batch.setCounter(ANY, 1);
                            });
                }
            }
        }
    }

    private static boolean isComputed(Value value, Row row) {
        return !value.isReal()
                && !row.key.contains(value)
                && row.state().inputs().stream()
                        .noneMatch(input -> Plan.valuesOf(input.claim()).contains(value));
    }

    /** Has a plan use those that a store has, if it has any. */
    public static void giveTo(Plan plan, Store store) {
        if (!new Batch(store).hasNone(ANY)) {
            plan.tables.forEach(rel -> rel.asWritten = blank ->
                    store.get(key(blank).toBytes()) instanceof byte[] former ? new Decoder(former).value() : blank);
        }
    }

    private static Encoder key(Value blank) {
        return Space.FORMER_BLANK.key().value(blank);
    }
}
