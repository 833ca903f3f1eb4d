package org.crosswalk.exchange;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;

/** Encodes entries, deliveries and rows, for the store and for the wire alike. {@link Reader} is its mirror. */
public final class Writer {
    private final Encoder out;
    private final Repeats<Stamp> stamps = new Repeats<>();
    private final Repeats<Gate> gates = new Repeats<>();
    private final Repeats<List<Integer>> routes = new Repeats<>();
    private final Repeats<Entry> entries = new Repeats<>();
    private final Repeats<Integer> ids = new Repeats<>();
    private final Repeats<Value> placeholders = new Repeats<>();
    private final TokenCode tokens = new TokenCode();

    public Writer(Encoder out) {
        this.out = out;
    }

    public void entry(Entry entry) {
        out.number(entry.column() + 1L);
        boolean isChanged = entry.conversions() + entry.depth() > 0;
        out.octet(entry.kind().ordinal()
                | entry.sharing().ordinal() << 3
                | (entry.patch() ? 32 : 0)
                | (isChanged ? 64 : 0));
        value(entry.value());
        if (isChanged) {
            out.number(entry.conversions()).number(entry.depth());
        }
        stamp(entry.source());
        if (entry.isMarker()) {
            stamp(entry.target());
        }
    }

    public void delivery(Delivery delivery) {
        out.octet(delivery.row().kind().ordinal());
        id(delivery.row().owner());
        out.list(delivery.row().key(), this::value);
        arrivals(delivery.adverts(), delivery.news(), gate -> gate);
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
        arrivals(row.adverts, row.news, gate -> isTable && !gate.visible() ? gate : unlessSealed.apply(gate));
        out.list(row.passes, pass -> {
            out.number(
                    (long) positions.getOrDefault(pass.advert, 0) << 4 | (pass.relieved == null ? 0 : 8) | pass.roles);
            tokens.write(pass.token, out);
            time(pass.born);
            gate(unlessSealed.apply(pass.gate));
            if (pass.relieved != null) {
                gate(unlessSealed.apply(pass.relieved));
            }
        });
    }

    private void arrivals(List<Advert> adverts, Collection<News> news, UnaryOperator<Gate> kept) {
        out.list(adverts, advert -> {
            if (entries.isNew(advert.entry, out)) {
                entry(advert.entry);
            }
            time(advert.born);
            out.octet(advert.way.ordinal() | advert.parents << 2);
            tokens.writeWitness(advert.witness, out);
            if (routes.isNew(advert.route, out)) {
                out.list(advert.route, this::id);
            }
            gate(kept.apply(advert.gate));
        });
        out.list(news, item -> {
            tokens.write(item.token(), out);
            time(item.at());
            gate(kept.apply(item.gate()));
            out.flag(item.renews());
        });
    }

    private void gate(Gate gate) {
        if (gates.isNew(gate, out)) {
            boolean isOpen = gate.equals(Gate.OPEN);
            out.octet(
                    (isOpen ? 1 : 0) | (gate.returned() ? 2 : 0) | (gate.visible() ? 4 : 0) | (gate.crowded() ? 8 : 0));
            if (!isOpen) {
                stamp(gate.carrier());
                out.list(gate.needs(), this::stamp).list(gate.edits(), this::edit);
            }
        }
    }

    private void edit(long edit) {
        id(Gate.tableOf(edit));
        out.number(Gate.placeOf(edit));
    }

    private void time(Time time) {
        stamp(time.stamp());
        out.number(2L * time.phaseInRound() + (time.round() == 0 ? 0 : 1));
        if (time.round() != 0) {
            out.number(time.round());
        }
    }

    private void stamp(Stamp stamp) {
        if (stamps.isNew(stamp, out)) {
            // A job's blank clock is later found by these eight bytes.
            out.fixed64(stamp.clock());
            id(stamp.origin());
        }
    }

    /** Of a peer, a table or a mapping. */
    private void id(int id) {
        if (ids.isNew(id, out)) {
            out.fixed32(id);
        }
    }

    private void value(Value value) {
        if (!(value instanceof Value.Placeholder placeholder)) {
            out.value(value);
        } else if (placeholders.isNew(value, out.octet(Encoder.PLACEHOLDER))) {
            out.fixed64(placeholder.high()).fixed64(placeholder.low());
        }
    }
}
