package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** The rows of a peer: in the store, behind a cache of bounded size. A row that is changed stays in memory until it is saved. */
public final class Rows {
    private static final int CACHED_ROWS = 4_000;
    private static final String SALT = "salt of computed tokens";

    private final Batch batch;
    private final Seals seals;
    private final int self;
    private final Archive archive;
    private Map<RowId, Row> changed = new HashMap<>();
    private final Map<RowId, Row> cached = new LinkedHashMap<>(16, 0.75f, true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<RowId, Row> eldest) {
            return size() > CACHED_ROWS;
        }
    };

    public Rows(Batch batch, Seals seals, int self) {
        this.batch = batch;
        this.seals = seals;
        this.self = self;
        archive = new Archive(batch, seals, self);
    }

    /** Must follow the dropping of all rows. Neighbours remember which tokens were closed, so the computed ones must change. */
    public static void startOver(Batch batch, long nonce) {
        batch.setCounter(SALT, nonce >>> 1);
    }

    /** The row for reading, which is empty if nothing has ever arrived in it. */
    public Row get(RowId id) {
        Row row = inMemory(id);
        return row != null ? row : load(id, batch.get(key(id)));
    }

    /** With the defaults of new columns, also if those have not been {@linkplain Fillings entered} yet. */
    public List<Advert> advertsOf(Relation table, Row row) {
        return new Fillings(batch).complete(table, row);
    }

    Row change(RowId id) {
        Row row = get(id);
        if (changed.put(id, row) == null && !row.isStored && id.kind() == RowId.Kind.TABLE) {
            // Scans must find the row before it is saved.
            batch.put(key(id), Batch.NOTHING);
        }
        row.isStored = true;
        return row;
    }

    /** Brings back a row's whole history, and returns whether any was in the archive. */
    public boolean thaw(RowId id) {
        return thaw(get(id), Stamp.FIRST, Stamp.FIRST);
    }

    /** Brings back as much of its history as bears on a delivery. */
    void thawFor(Row row, Delivery delivery) {
        if (row.parts > 0) {
            delivery.adverts().forEach(advert -> thaw(row, archive.neededFrom(row, advert), advert.entry.source()));
            delivery.news().forEach(news -> thaw(row, news.at().stamp(), Stamp.LAST));
        }
    }

    /** The same for all that lasts until a transaction. */
    public boolean thaw(RowId id, Stamp since) {
        return thaw(get(id), since, Stamp.LAST);
    }

    /** Brings back its history from a transaction on, and the markers that name a source or later ones. */
    boolean thaw(Row row, Stamp since, Stamp marked) {
        boolean isArchived = row.isArchived(since, marked);
        if (isArchived) {
            archive.thaw(row, since, marked);
            cached.remove(row.id);
            changed.put(row.id, row);
        }
        return isArchived;
    }

    public void show(RowId id, @Nullable List<Value> values) {
        change(id).shown = values;
    }

    /** What was opened in a row: the transactions whose effects it is, those that it names, and how to close it again. */
    public record Opened(Set<Stamp> carriers, Set<Stamp> named, List<Runnable> closing) {
        public Opened with(Opened more) {
            carriers.addAll(more.carriers);
            named.addAll(more.named);
            closing.addAll(more.closing);
            return this;
        }
    }

    /** The gates of a row that are not open. */
    public Stream<Gate> closedGates(RowId id) {
        Row row = get(id);
        return Stream.concat(
                        row.adverts.stream().map(Advert::gate),
                        row.news.stream().map(News::gate))
                .filter(gate -> !gate.visible());
    }

    /** Opens those gates of a row that the test lets through. */
    public Opened open(RowId id, Predicate<Gate> mayOpen) {
        Row row = get(id);
        Opened opened = new Opened(new TreeSet<>(), new TreeSet<>(), new ArrayList<>());
        for (Advert advert : row.adverts) {
            if (!advert.gate.visible() && mayOpen.test(advert.gate)) {
                opened.carriers().add(advert.gate.carrier());
                if (advert.born.stamp().equals(advert.entry.source())) {
                    // It is that transaction's own effect, even if an older one that came late has let it through.
                    opened.carriers().add(advert.entry.source());
                }
                opened.named().add(advert.born.stamp());
                opened.named().add(advert.entry.source());
                Gate closed = advert.gate;
                opened.closing().add(() -> advert.gate = closed);
                advert.gate = closed.opened(seals);
            }
        }
        for (int i = 0; i < row.news.size(); i++) {
            News item = row.news.get(i);
            if (!item.gate().visible() && mayOpen.test(item.gate())) {
                opened.carriers().add(item.gate().carrier());
                opened.named().add(item.at().stamp());
                opened.closing().add(row.putBehind(i, item.gate().opened(seals)));
            }
        }
        // News that takes something back from the first time on names no transaction.
        opened.named().remove(Stamp.FIRST);
        if (!opened.carriers().isEmpty()) {
            changed.put(id, row);
        }
        return opened;
    }

    /** Visits the rows whose key starts with {@code prefix}, from the key {@code first} on, while the visitor returns true. */
    public void scan(Relation relation, List<Value> prefix, List<Value> first, Predicate<Row> visitor) {
        int length = relation.table().key().size();
        batch.scan(
                RowId.of(relation, prefix).writePrefix(Space.ROW.key(), length),
                RowId.of(relation, first).writePrefix(Space.ROW.key(), length),
                (key, bytes) -> {
                    RowId id = RowId.read(Decoder.ofKey(key));
                    Row row = inMemory(id);
                    return visitor.test(row != null ? row : load(id, bytes));
                });
    }

    public void save() {
        if (changed.isEmpty()) {
            return;
        }
        changed.forEach((id, row) -> {
            archive.freeze(row);
            Encoder out = new Encoder();
            new Writer(out).row(row, seals);
            batch.put(key(id), out);
            cached.put(id, row);
        });
        changed = new HashMap<>();
    }

    /** Drops all changes since the last save. */
    public void forget() {
        changed = new HashMap<>();
        cached.clear();
    }

    private @Nullable Row inMemory(RowId id) {
        Row row = cached.get(id);
        return row != null ? row : changed.get(id);
    }

    private Row load(RowId id, byte @Nullable [] bytes) {
        Row row = bytes == null ? new Row(id) : new Reader(new Decoder(bytes)).row(id);
        if (bytes == null && id.kind() == RowId.Kind.ALIAS) {
            addDefault(row);
        }
        cached.put(id, row);
        return row;
    }

    /** A placeholder has always stood for itself. That needs no record, so its token is computed and not drawn. */
    private void addDefault(Row alias) {
        Value.Placeholder placeholder = (Value.Placeholder) alias.id.key().getFirst();
        Entry itself =
                new Entry(0, Entry.Kind.DEFAULT, placeholder, Stamp.FIRST, Stamp.FIRST, 0, 0, false, Rule.Sharing.NONE);
        Advert advert = new Advert(itself, Time.FIRST, Advert.NO_TOKENS, List.of(), Gate.OPEN);
        long token =
                (placeholder.high() + placeholder.low() + (self + batch.counter(SALT)) * 0x9e3779b97f4a7c15L) >>> 2;
        alias.adverts.add(advert);
        alias.passes.add(new Pass(advert, token, Time.FIRST, Pass.CARRIES | Pass.JOINS, Gate.OPEN));
    }

    private static Encoder key(RowId id) {
        return id.write(Space.ROW.key());
    }
}
