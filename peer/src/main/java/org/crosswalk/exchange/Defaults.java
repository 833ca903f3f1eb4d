package org.crosswalk.exchange;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Chunks;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Value;

/** Gives the rows that are there the default of a new column. */
public final class Defaults {
    private final Exchange.Parts parts;
    private final Refit refit;
    private final Stamp repair;

    Defaults(Refit refit) {
        parts = refit.parts;
        this.refit = refit;
        repair = Stamp.sealedRepair(parts.policy().self());
    }

    /** Takes in again the defaults of an own transaction, which the log fills in as it is read, and the markers that end them. */
    public Exchange.Result ofLogged(Map<RowId, List<Entry>> writes) {
        Mail mail = new Mail();
        writes.forEach((row, entries) -> entries.stream()
                .filter(entry -> entry.kind() != Entry.Kind.VALUE)
                .forEach(entry -> mail.to(refit.self, Mail.address(row, entry))
                        .adverts()
                        .add(new Advert(
                                        entry,
                                        new Time(entry.source(), 0),
                                        Advert.NO_TOKENS,
                                        List.of(),
                                        Gate.of(repair, List.of()))
                                .by(Advert.Way.LOGGED))));
        return refit.run(repair, mail);
    }

    /** A mapping's source fills in the defaults. These stand in for them until it has the definition too. */
    public void ofDerived(Relation table, Consumer<Exchange.Result> results) {
        for (RowId.Kind kind : List.of(RowId.Kind.TABLE, RowId.Kind.STAGED)) {
            parts.rows().save();
            Chunks.forEachChunk(parts.batch(), RowId.prefix(Space.ROW, kind, table.id()), chunk -> {
                Mail mail = new Mail();
                chunk.forEach(stored -> add(table.table(), RowId.read(Decoder.ofKey(stored.key())), mail));
                results.accept(refit.run(repair, mail));
                parts.rows().save();
            });
        }
    }

    private void add(Table table, RowId id, Mail mail) {
        parts.rows().thaw(id);
        Row row = parts.rows().get(id);
        for (int column = 0; column < table.columns().size(); column++) {
            Value fallback = table.columns().get(column).defaultValue();
            int position = column;
            if (fallback.isReal()
                    && !table.key().contains(column)
                    && row.adverts.stream()
                            .noneMatch(advert -> advert.entry.column() == position && !advert.route.isEmpty())) {
                row.everLiving().stream()
                        .filter(advert -> advert.isExistence() && isLeftOut(advert, table, position))
                        .forEach(
                                advert -> mail.to(refit.self, id).adverts().add(advert.defaulting(position, fallback)));
            }
        }
    }

    /** Otherwise the lack of a value means that the mapping has given NULL. */
    private boolean isLeftOut(Advert advert, Table table, int column) {
        return !advert.route.isEmpty()
                && parts.catalogue().mapping(advert.route.getLast()).head().stream()
                        .filter(atom -> atom.table().name().equals(table.name()))
                        .flatMap(atom -> atom.terms().stream())
                        .noneMatch(term -> term.column() == column);
    }
}
