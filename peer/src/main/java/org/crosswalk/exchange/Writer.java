package org.crosswalk.exchange;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.crosswalk.store.Encoder;

/** Encodes entries, deliveries and rows, for the store and for the wire alike. {@link Reader} is its mirror. */
public final class Writer {
    private final Encoder out;
    private final Repeats<Stamp> stamps = new Repeats<>();
    private final Repeats<Gate> gates = new Repeats<>();
    private final Repeats<List<Integer>> routes = new Repeats<>();

    public Writer(Encoder out) {
        this.out = out;
    }

    public void entry(Entry entry) {
        out.number(entry.column() + 1L);
        out.octet(entry.kind().ordinal() | entry.sharing().ordinal() << 3 | (entry.patch() ? 1 : 0) << 5);
        out.value(entry.value()).number(entry.conversions()).number(entry.depth());
        stamp(entry.source());
        if (entry.isMarker()) {
            stamp(entry.target());
        }
    }

    public void delivery(Delivery delivery) {
        delivery.row().write(out);
        arrivals(delivery.adverts(), delivery.news(), List.of(), gate -> gate);
    }

    /** Gates that have done their work are left out. */
    void row(Row row, Seals seals) {
        UnaryOperator<Gate> unlessSealed = gate -> gate.isSealed(seals) ? Gate.OPEN : gate;
        boolean isTable = row.id.kind() == RowId.Kind.TABLE;
        out.values(row.shown == null ? List.of() : row.shown).flag(row.isRead).list(row.toldTo, out::fixed32);
        if (row.id.kind() == RowId.Kind.ALIAS) {
            out.list(row.heardFrom.entrySet(), heard -> {
                out.fixed32(heard.getKey());
                time(heard.getValue());
            });
        }
        out.number(row.parts);
        if (row.parts > 0) {
            row.lastMarked.write(row.horizon.write(out));
        }
        Map<Advert, Integer> positions = new HashMap<>();
        row.adverts.forEach(advert -> positions.put(advert, positions.size()));
        Tokens tokens = arrivals(
                row.adverts,
                row.news,
                row.passes,
                gate -> isTable && !gate.visible() ? gate : unlessSealed.apply(gate));
        out.list(row.passes, pass -> {
            out.number((long) positions.getOrDefault(pass.advert, 0) << 4
                            | (pass.relieved == null ? 0 : 8)
                            | pass.roles)
                    .number(tokens.position(pass.token));
            time(pass.born);
            gate(unlessSealed.apply(pass.gate));
            if (pass.relieved != null) {
                gate(unlessSealed.apply(pass.relieved));
            }
        });
    }

    private Tokens arrivals(List<Advert> adverts, Collection<News> news, List<Pass> passes, UnaryOperator<Gate> kept) {
        Tokens tokens = Tokens.write(tokensOf(adverts, news, passes), out);
        out.list(adverts, advert -> {
            entry(advert.entry);
            time(advert.born);
            out.octet(advert.way.ordinal() | advert.parents << 2).number(advert.witness.length);
            for (long token : advert.witness) {
                out.number(tokens.position(token));
            }
            if (routes.isNew(advert.route, out)) {
                out.list(advert.route, out::fixed32);
            }
            gate(kept.apply(advert.gate));
        });
        out.list(news, item -> {
            out.number(tokens.position(item.token()));
            time(item.at());
            gate(kept.apply(item.gate()));
            out.flag(item.renews());
        });
        return tokens;
    }

    private static long[] tokensOf(List<Advert> adverts, Collection<News> news, List<Pass> passes) {
        int size = news.size() + passes.size();
        for (Advert advert : adverts) {
            size += advert.witness.length;
        }
        long[] all = new long[size];
        for (Advert advert : adverts) {
            size -= advert.witness.length;
            System.arraycopy(advert.witness, 0, all, size, advert.witness.length);
        }
        for (News item : news) {
            all[--size] = item.token();
        }
        for (Pass pass : passes) {
            all[--size] = pass.token;
        }
        return all;
    }

    private void gate(Gate gate) {
        if (gates.isNew(gate, out)) {
            boolean isOpen = gate.equals(Gate.OPEN);
            out.octet(
                    (isOpen ? 1 : 0) | (gate.returned() ? 2 : 0) | (gate.visible() ? 4 : 0) | (gate.crowded() ? 8 : 0));
            if (!isOpen) {
                stamp(gate.carrier());
                out.list(gate.needs(), this::stamp).list(gate.edits(), out::fixed64);
            }
        }
    }

    private void time(Time time) {
        stamp(time.stamp());
        out.number(time.phase());
    }

    private void stamp(Stamp stamp) {
        if (stamps.isNew(stamp, out)) {
            stamp.write(out);
        }
    }
}
