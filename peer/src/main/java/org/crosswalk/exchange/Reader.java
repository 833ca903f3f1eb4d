package org.crosswalk.exchange;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.crosswalk.store.Decoder;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** Decodes what a {@link Writer} wrote. */
public final class Reader {
    private final Decoder in;
    private final Stamp[] recent = new Stamp[Writer.RECENT_STAMPS];
    private final TokenCodec tokens = new TokenCodec();
    private int stamps;
    private Derivation last = Writer.BLANK;

    public Reader(Decoder in) {
        this.in = in;
    }

    public Delivery delivery() {
        Delivery delivery = new Delivery(RowId.read(in));
        delivery.ends = items(delivery.derivations);
        delivery.parents = rowIds();
        return delivery;
    }

    Row row(RowId id) {
        Row row = new Row(id);
        int parts = in.octet();
        row.shown = (parts & 1) != 0 ? in.values() : null;
        row.isGathered = (parts & 4) != 0;
        row.ends = items(row.derivations);
        if ((parts & 2) != 0) {
            row.passes = in.list(this::pass);
            row.markers = in.list(() -> new Marker(
                    in.integer() - 1,
                    stamp(),
                    stamp(),
                    in.flag(),
                    in.fixed64(),
                    Marker.REACHES[in.octet()],
                    in.fixed64()));
            row.introductions = in.list(() -> {
                Stamp carrier = stamp();
                return new Row.Introduction(in.fixed32(), carrier);
            });
            row.places = rowIds();
            row.members = rowIds();
            row.archived = new Archive.Top(stamp(), stamp(), in.integer(), needs());
        }
        return row;
    }

    private List<End> items(List<Derivation> derivations) {
        for (int left = in.count(); left > 0; left--) {
            derivations.add(derivation());
        }
        List<End> ends = List.of();
        for (int left = in.count(); left > 0; left--) {
            ends = Row.plus(ends, end());
        }
        return ends;
    }

    private End end() {
        long token = in.fixed64();
        long version = in.number();
        int state = in.octet();
        long edit = version == 0 ? in.fixed64() : token;
        int issuer = version == 0 ? 0 : in.fixed32();
        boolean isWithdrawal = version != 0 && in.flag();
        End end = new End(token, time(), version, stamp(), edit, needs());
        end.issuer = issuer;
        end.isWithdrawal = isWithdrawal;
        end.state = state & ~Writer.LAST_BIRTH;
        end.lastBirth = (state & Writer.LAST_BIRTH) == 0 ? end.lastBirth : stamp();
        return end;
    }

    private Derivation derivation() {
        int differs = in.integer();
        Fact before = last.fact;
        int column = in.integer() - 1;
        Value value = in.value();
        boolean hasStamps = (differs & Writer.STAMPS) != 0;
        Stamp source = hasStamps ? stamp() : before.source();
        Stamp reference = hasStamps ? stamp() : before.reference();
        Time born = hasStamps ? time() : last.born;
        long row = (differs & Writer.ORIGIN_ROW) != 0 ? in.fixed64() : before.row();
        Fact fact = (differs & Writer.KIND) != 0
                ? new Fact(column, value, source, reference, in.integer(), in.integer(), in.integer(), row)
                : new Fact(column, value, source, reference, before.flags(), before.conversions(), before.depth(), row);
        fact = (differs & Writer.CONTRIBUTORS) != 0 ? fact.with(contributors()) : fact;
        fact = (differs & Writer.AGES) != 0 ? fact.with(Ages.read(in)) : fact;
        long[] shared = (differs & Writer.SHARED) != 0 ? tokens.read(in, last.shared) : last.shared;
        Stamp[] needs = (differs & Writer.NEEDS) != 0 ? needs() : last.needs;
        long token = tokens.read(in, last.token);
        long[] own = tokens.read(in, last.own);
        Derivation next = new Derivation(fact, token, born, shared, own, needs);
        next.echo = (differs & Writer.ECHO) != 0 ? tokens.read(in, last.echo) : last.echo;
        next.route = (differs & Writer.ROUTE) != 0 ? route() : last.route;
        next.parent = (differs & Writer.PARENT) != 0 ? rowId() : last.parent;
        boolean hasState = (differs & Writer.STATE) != 0;
        next.state = hasState ? in.integer() : last.state;
        next.sender = hasState ? in.fixed32() : last.sender;
        next.inventory = hasState ? in.integer() : last.inventory;
        if ((differs & Writer.PLACED) != 0) {
            next.spelt = rowId();
            next.value = in.value();
        }
        next.introduces = (differs & Writer.INTRODUCES) != 0 ? in.integer() : 0;
        next.insertedIn = (differs & Writer.INSERTED) != 0 ? stamp() : Stamp.FIRST;
        next.lives = (differs & Writer.LIVES) != 0 ? in.list(this::stamp) : last.lives;
        last = next;
        return next;
    }

    private Pass pass() {
        int column = in.integer() - 1;
        Value value = in.value();
        Stamp source = stamp();
        Stamp reference = stamp();
        int flags = in.integer();
        Fact fact = new Fact(
                column,
                value,
                source,
                reference,
                flags & ~Writer.HAS_CONTRIBUTORS,
                in.integer(),
                0,
                in.fixed64(),
                (flags & Writer.HAS_CONTRIBUTORS) != 0 ? contributors() : Contributors.NONE);
        return new Pass(fact, in.fixed64(), time(), needs());
    }

    private Contributors contributors() {
        return Contributors.of(Set.copyOf(in.list(this::stamp)), Set.copyOf(in.list(in::fixed32)));
    }

    private int[] route() {
        int[] route = new int[in.count()];
        for (int i = 0; i < route.length; i++) {
            route[i] = in.fixed32();
        }
        return route;
    }

    private Stamp[] needs() {
        Stamp[] needs = Marks.NO_NEEDS;
        for (int place = in.octet(); place <= Writer.RECENT_STAMPS; place = in.octet()) {
            needs = Arrays.copyOf(needs, needs.length + 1);
            needs[needs.length - 1] = stamp(place);
        }
        return needs;
    }

    private Time time() {
        return new Time(stamp(), in.integer());
    }

    private Stamp stamp() {
        return stamp(in.octet());
    }

    private Stamp stamp(int place) {
        if (place < Writer.RECENT_STAMPS) {
            return requireNonNull(recent[place]);
        }
        Stamp stamp = Stamp.read(in);
        recent[stamps++ % Writer.RECENT_STAMPS] = stamp;
        return stamp;
    }

    private @Nullable RowId rowId() {
        return in.flag() ? RowId.read(in) : null;
    }

    private List<RowId> rowIds() {
        List<RowId> rows = List.of();
        for (int left = in.count(); left > 0; left--) {
            rows = Row.plus(rows, RowId.read(in));
        }
        return rows;
    }
}
