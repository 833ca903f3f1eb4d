package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Chunks;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** Takes the rows of the tables out of sight and puts them back, so that admission meets them as if they were new. No turn may run meanwhile. */
public final class Shelf {
    private static final String NOTED_AT = "shown noted at step";

    private final Batch batch;
    private final Rows rows;
    private final List<Relation> tables;
    private final long step;

    /** {@code step} is the last one that readers have been given. */
    public Shelf(Exchange.Parts parts, List<Relation> tables, long step) {
        this.tables = tables;
        this.step = step;
        batch = parts.batch();
        rows = parts.rows();
    }

    /** Undoes an attempt that was broken off. */
    public void recover() {
        Chunks.forEach(batch, Space.SHELF.key(), this::unshelve);
    }

    /** It also notes what each row shows, unless an attempt that was broken off has done so. */
    public void takeAll() {
        boolean isNoted = batch.counter(NOTED_AT) == step + 1;
        rows.save();
        for (Relation table : tables) {
            Chunks.forEach(batch, RowId.prefix(Space.ROW, RowId.Kind.TABLE, table.id()), (key, value) -> {
                RowId id = RowId.read(Decoder.ofKey(key));
                // A row that lacks columns counts as changed, since readers may have given it another default.
                List<Value> shown = new Reader(new Decoder(value)).row(id).shown;
                if (!isNoted) {
                    batch.put(id.write(shownBefore()), new Encoder().values(shown == null ? List.of() : shown));
                }
                batch.put(id.write(Space.SHELF.key()), value);
                batch.delete(key);
            });
        }
        batch.setCounter(NOTED_AT, step + 1);
        rows.forget();
    }

    /** Hands over the rows a few at a time, none of which shows. */
    public void putBack(Consumer<Map<RowId, Rows.Opened>> admit) {
        for (Relation table : tables) {
            Chunks.forEachChunk(batch, RowId.prefix(Space.SHELF, RowId.Kind.TABLE, table.id()), chunk -> {
                Map<RowId, Rows.Opened> opened = new LinkedHashMap<>();
                for (Chunks.Stored stored : chunk) {
                    RowId id = unshelve(stored.key(), stored.value());
                    rows.show(id, null);
                    rows.thaw(id);
                    opened.put(id, new Rows.Opened(new TreeSet<>(), namedIn(rows.get(id)), new ArrayList<>()));
                }
                admit.accept(opened);
                rows.save();
                rows.forget();
            });
        }
    }

    /** Visits the rows that show something else than they did, while the visitor returns true. */
    public void forEachChange(BiPredicate<RowId, @Nullable List<Value>> visitor) {
        Encoder prefix = shownBefore();
        batch.scan(prefix, prefix, (key, value) -> {
            RowId id = RowId.read(new Decoder(key, prefix.size()));
            List<Value> shown = rows.get(id).shown;
            return new Decoder(value).values().equals(Objects.requireNonNullElse(shown, List.of()))
                    || visitor.test(id, shown);
        });
    }

    public void clear() {
        batch.setCounter(NOTED_AT, 0);
        Chunks.clear(batch, Space.SHOWN_BEFORE.key());
    }

    private RowId unshelve(byte[] key, byte[] value) {
        RowId id = RowId.read(Decoder.ofKey(key));
        batch.put(id.write(Space.ROW.key()), value);
        batch.delete(key);
        return id;
    }

    private Encoder shownBefore() {
        return Space.SHOWN_BEFORE.key().number(step);
    }

    private static Set<Stamp> namedIn(Row row) {
        Set<Stamp> named = new TreeSet<>();
        row.adverts.stream()
                .filter(advert -> advert.gate.visible())
                .forEach(advert -> named.addAll(List.of(advert.bornIn(), advert.entry.source())));
        row.news.stream()
                .filter(news -> news.gate().visible())
                .forEach(news -> named.add(news.at().stamp()));
        named.remove(Stamp.FIRST);
        return named;
    }
}
