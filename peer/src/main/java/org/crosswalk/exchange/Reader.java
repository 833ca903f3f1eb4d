package org.crosswalk.exchange;

import java.util.List;
import org.crosswalk.plan.Rule;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;

/** Decodes what a {@link Writer} wrote. */
public final class Reader {
    private static final Entry.Kind[] KINDS = Entry.Kind.values();
    private static final RowId.Kind[] ROW_KINDS = RowId.Kind.values();
    private static final Advert.Way[] WAYS = Advert.Way.values();
    private static final Rule.Sharing[] SHARINGS = Rule.Sharing.values();

    private final Decoder in;
    private final Repeats<Stamp> stamps = new Repeats<>();
    private final Repeats<Gate> gates = new Repeats<>();
    private final Repeats<List<Integer>> routes = new Repeats<>();
    private final Repeats<Entry> entries = new Repeats<>();
    private final Repeats<Integer> ids = new Repeats<>();
    private final Repeats<Value> placeholders = new Repeats<>();
    private final TokenCode tokens = new TokenCode();

    public Reader(Decoder in) {
        this.in = in;
    }

    public Entry entry() {
        int column = in.integer() - 1;
        int flags = in.octet();
        Entry.Kind kind = KINDS[flags & 7];
        Value value = value();
        int conversions = (flags & 64) == 0 ? 0 : in.integer();
        int depth = (flags & 64) == 0 ? 0 : in.integer();
        Stamp source = stamp();
        Stamp target = kind.isMarker() ? stamp() : Stamp.FIRST;
        return new Entry(
                column, kind, value, source, target, conversions, depth, (flags & 32) != 0, SHARINGS[flags >> 3 & 3]);
    }

    public Delivery delivery() {
        RowId row = new RowId(ROW_KINDS[in.octet()], id(), List.copyOf(in.list(this::value)));
        return new Delivery(row, in.list(this::advert), in.list(this::news));
    }

    Row row(RowId id) {
        Row row = new Row(id);
        List<Value> shown = in.values();
        row.shown = shown.isEmpty() ? null : shown;
        row.isRead = in.flag();
        row.toldTo = List.copyOf(in.list(in::fixed32));
        for (int left = id.kind() == RowId.Kind.ALIAS ? in.count() : 0; left > 0; left--) {
            row.hearFrom(in.fixed32(), time());
        }
        row.parts = in.integer();
        if (row.parts > 0) {
            row.horizon = Stamp.read(in);
            row.lastMarked = Stamp.read(in);
        }
        row.adverts.addAll(in.list(this::advert));
        row.news.addAll(in.list(this::news));
        row.passes.addAll(in.list(() -> {
            int packed = in.integer();
            Pass pass = new Pass(row.adverts.get(packed >> 4), tokens.read(in), time(), packed & 7, gate());
            pass.relieved = (packed & 8) == 0 ? null : gate();
            return pass;
        }));
        row.isStored = true;
        row.endRound();
        return row;
    }

    private Advert advert() {
        Entry entry = entries.read(in, this::entry);
        Time born = time();
        int flags = in.octet();
        long[] witness = tokens.readWitness(in);
        Advert advert = new Advert(entry, born, witness, routes.read(in, () -> List.copyOf(in.list(this::id))), gate())
                .by(WAYS[flags & 3]);
        advert.parents = flags >> 2;
        return advert;
    }

    private News news() {
        return new News(tokens.read(in), time(), gate(), in.flag());
    }

    private Gate gate() {
        return gates.read(in, () -> {
            int flags = in.octet();
            return (flags & 1) != 0
                    ? Gate.OPEN
                    : new Gate(
                            stamp(),
                            in.list(this::stamp),
                            in.list(this::edit),
                            (flags & 2) != 0,
                            (flags & 4) != 0,
                            (flags & 8) != 0);
        });
    }

    private long edit() {
        return Gate.edit(id(), in.number());
    }

    private Time time() {
        Stamp stamp = stamp();
        int phase = in.integer();
        return Time.of(stamp, phase % 2 == 0 ? 0 : in.integer(), phase / 2);
    }

    private Stamp stamp() {
        return stamps.read(in, () -> new Stamp(in.fixed64(), id()));
    }

    private int id() {
        return ids.read(in, in::fixed32);
    }

    private Value value() {
        int tag = in.octet();
        return tag == Encoder.PLACEHOLDER ? placeholders.read(in, () -> in.value(tag)) : in.value(tag);
    }
}
