package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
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
    private final Fillings fillings;

    Defaults(Refit refit) {
        parts = refit.parts;
        this.refit = refit;
        repair = Stamp.sealedRepair(parts.policy().self());
        fillings = new Fillings(parts.batch());
    }

    /** Enters what {@link Fillings} has been working out for a row. Returns whether there was any. */
    boolean fill(Row row) {
        return fillings.isAny() && enter(row, advert -> !hasBeenStaged(row, advert), 0);
    }

    /** A message from before the change may come to a row that has been filled. The first {@code known} adverts are not from it. */
    void addToReceived(Row row, int known) {
        if (fillings.isAny()) {
            enter(row, advert -> advert.way == Advert.Way.RECEIVED, known);
        }
    }

    private boolean enter(Row row, Predicate<Advert> isChosen, int from) {
        if (row.id.kind() != RowId.Kind.TABLE && row.id.kind() != RowId.Kind.STAGED) {
            return false;
        }
        List<Advert> causes = row.adverts.stream().skip(from).filter(isChosen).toList();
        List<Advert> lacking = new ArrayList<>();
        fillings.forEachLacking(parts.catalogue().relation(row.id.owner()), row, causes, (cause, advert) -> {
            refit.inventories.tickAlike(row.id, cause, advert);
            lacking.add(advert);
        });
        return !lacking.isEmpty() && parts.rows().change(row.id).adverts.addAll(lacking);
    }

    /** Its default then comes from the staged row too. */
    private boolean hasBeenStaged(Row row, Advert advert) {
        return row.id.kind() == RowId.Kind.TABLE
                && switch (advert.way) {
                    case LOGGED -> advert.witness.length > 0;
                    case DERIVED ->
                        advert.route.isEmpty()
                                || !parts.catalogue()
                                        .mapping(advert.route.getLast())
                                        .source()
                                        .equals(refit.self);
                    case RECEIVED -> false;
                };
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
