package org.crosswalk.exchange;

import java.util.Arrays;
import java.util.List;
import org.crosswalk.plan.Rule;
import org.crosswalk.store.Decoder;
import org.crosswalk.value.Value;

/** Decodes what a {@link Writer} wrote. */
public final class Reader {
    private static final Entry.Kind[] KINDS = Entry.Kind.values();
    private static final Advert.Way[] WAYS = Advert.Way.values();
    private static final Rule.Sharing[] SHARINGS = Rule.Sharing.values();

    private final Decoder in;
    private final Repeats<Stamp> stamps = new Repeats<>();
    private final Repeats<Gate> gates = new Repeats<>();
    private final Repeats<List<Integer>> routes = new Repeats<>();

    public Reader(Decoder in) {
        this.in = in;
    }

    public Entry entry() {
        int column = in.integer() - 1;
        int flags = in.octet();
        Entry.Kind kind = KINDS[flags & 7];
        Value value = in.value();
        int conversions = in.integer();
        int depth = in.integer();
        Stamp source = stamp();
        Stamp target = kind.isMarker() ? stamp() : Stamp.FIRST;
        return new Entry(
                column, kind, value, source, target, conversions, depth, (flags & 32) != 0, SHARINGS[flags >> 3 & 3]);
    }

    public Delivery delivery() {
        RowId row = RowId.read(in);
        Tokens tokens = Tokens.read(in);
        return new Delivery(row, in.list(() -> advert(tokens)), in.list(() -> news(tokens)));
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
        Tokens tokens = Tokens.read(in);
        row.adverts.addAll(in.list(() -> advert(tokens)));
        row.news.addAll(in.list(() -> news(tokens)));
        row.passes.addAll(in.list(() -> {
            int packed = in.integer();
            Pass pass = new Pass(row.adverts.get(packed >> 4), tokens.at(in.integer()), time(), packed & 7, gate());
            pass.relieved = (packed & 8) == 0 ? null : gate();
            return pass;
        }));
        row.isStored = true;
        row.endRound();
        return row;
    }

    private Advert advert(Tokens tokens) {
        Entry entry = entry();
        Time born = time();
        int flags = in.octet();
        long[] witness = new long[in.count()];
        Arrays.setAll(witness, _ -> tokens.at(in.integer()));
        Advert advert = new Advert(
                        entry, born, witness, routes.read(in, () -> List.copyOf(in.list(in::fixed32))), gate())
                .by(WAYS[flags & 3]);
        advert.parents = flags >> 2;
        return advert;
    }

    private News news(Tokens tokens) {
        return new News(tokens.at(in.integer()), time(), gate(), in.flag());
    }

    private Gate gate() {
        return gates.read(in, () -> {
            int flags = in.octet();
            return (flags & 1) != 0
                    ? Gate.OPEN
                    : new Gate(
                            stamp(),
                            in.list(this::stamp),
                            in.list(in::fixed64),
                            (flags & 2) != 0,
                            (flags & 4) != 0,
                            (flags & 8) != 0);
        });
    }

    private Time time() {
        return new Time(stamp(), in.integer());
    }

    private Stamp stamp() {
        return stamps.read(in, () -> Stamp.read(in));
    }
}
