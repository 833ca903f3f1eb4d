package org.crosswalk.exchange;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** Encodes rows and deliveries. Each derivation says only how it differs from the last, so a firing's cells share one witness. */
public final class Writer {
    /** Beside the state of an end: its last birth is later than its time, and follows. */
    static final int LAST_BIRTH = 128;

    // What differs from the derivation before.
    static final int STAMPS = 1;
    static final int KIND = 2;
    static final int SHARED = 4;
    static final int ECHO = 8;
    static final int ROUTE = 16;
    static final int PARENT = 32;
    static final int STATE = 64;
    static final int NEEDS = 128;
    static final int PLACED = 256;
    static final int INTRODUCES = 512;
    static final int ORIGIN_ROW = 1024;
    static final int LIVES = 2048;
    static final int CONTRIBUTORS = 4096;
    static final int AGES = 8192;
    static final int INSERTED = 16384;

    /** Beside the flags of a pass's fact: its contributors follow. */
    static final int HAS_CONTRIBUTORS = 1 << 30;

    /** How many of the latest stamps can be named by their place. */
    static final int RECENT_STAMPS = 16;

    static final Derivation BLANK = new Derivation(
            Fact.binding(Value.NULL, Stamp.FIRST), 0, Time.ALWAYS, Tokens.NONE, Tokens.NONE, Marks.NO_NEEDS);

    private final Encoder out;
    private final Marks marks;
    private final Stamp[] recent = new Stamp[RECENT_STAMPS];
    private final TokenCodec tokens = new TokenCodec();
    private int stamps;
    private Derivation last = BLANK;

    public Writer(Encoder out, Marks marks) {
        this.out = out;
        this.marks = marks;
    }

    public void delivery(Delivery delivery) {
        delivery.row.write(out);
        items(delivery.derivations, delivery.ends);
        rowIds(delivery.parents);
    }

    void row(Row row) {
        List<Value> shown = row.shown;
        boolean hasMore = row.archived.segments() > 0
                || row.passes.size()
                                + row.markers.size()
                                + row.introductions.size()
                                + row.places.size()
                                + row.members.size()
                        > 0;
        out.octet((shown != null ? 1 : 0) | (hasMore ? 2 : 0) | (row.isGathered ? 4 : 0));
        if (shown != null) {
            out.values(shown);
        }
        items(row.derivations, row.ends);
        if (hasMore) {
            out.list(row.passes, this::pass).list(row.markers, this::marker);
            out.list(
                    row.introductions,
                    introduction -> stamp(introduction.carrier()).fixed32(introduction.neighbour()));
            rowIds(row.places);
            rowIds(row.members);
            stamp(row.archived.horizon());
            stamp(row.archived.latestCut()).number(row.archived.segments());
            needs(row.archived.needs());
        }
    }

    private void items(List<Derivation> derivations, List<End> ends) {
        out.number(derivations.size());
        for (int i = 0; i < derivations.size(); i++) {
            derivation(derivations.get(i));
        }
        out.number(ends.size());
        for (int i = 0; i < ends.size(); i++) {
            End end = ends.get(i);
            boolean isOutlived = !end.lastBirth.equals(end.time.stamp());
            out.fixed64(end.token).number(end.version).octet(end.state | (isOutlived ? LAST_BIRTH : 0));
            if (end.version == 0) {
                out.fixed64(end.edit);
            } else {
                out.fixed32(end.issuer).flag(end.isWithdrawal);
            }
            time(end.time);
            stamp(end.from);
            needs(end.needs);
            if (isOutlived) {
                stamp(end.lastBirth);
            }
        }
    }

    private void derivation(Derivation next) {
        Fact fact = next.fact;
        int differs = differences(last, next);
        out.number(differs).number(fact.column() + 1).value(fact.value());
        if ((differs & STAMPS) != 0) {
            stamp(fact.source());
            stamp(fact.reference());
            time(next.born);
        }
        if ((differs & ORIGIN_ROW) != 0) {
            out.fixed64(fact.row());
        }
        if ((differs & KIND) != 0) {
            out.number(fact.flags()).number(fact.conversions()).number(fact.depth());
        }
        if ((differs & CONTRIBUTORS) != 0) {
            contributors(fact.others());
        }
        if ((differs & AGES) != 0) {
            fact.ages().write(out);
        }
        if ((differs & SHARED) != 0) {
            tokens.write(out, next.shared, last.shared);
        }
        if ((differs & NEEDS) != 0) {
            needs(next.needs);
        }
        tokens.write(out, next.token, last.token);
        tokens.write(out, next.own, last.own);
        if ((differs & ECHO) != 0) {
            tokens.write(out, next.echo, last.echo);
        }
        if ((differs & ROUTE) != 0) {
            out.number(next.route.length);
            for (int mapping : next.route) {
                out.fixed32(mapping);
            }
        }
        if ((differs & PARENT) != 0) {
            rowId(next.parent);
        }
        if ((differs & STATE) != 0) {
            out.number(next.state).fixed32(next.sender).number(next.inventory);
        }
        if ((differs & PLACED) != 0) {
            rowId(next.spelt);
            out.value(next.value);
        }
        if ((differs & INTRODUCES) != 0) {
            out.number(next.introduces);
        }
        if ((differs & INSERTED) != 0) {
            stamp(next.insertedIn);
        }
        if ((differs & LIVES) != 0) {
            out.list(next.lives, this::stamp);
        }
        last = next;
    }

    private static int differences(Derivation a, Derivation b) {
        Fact one = a.fact;
        Fact other = b.fact;
        boolean sameStamps = one.source().equals(other.source())
                && one.reference().equals(other.reference())
                && a.born.equals(b.born);
        boolean sameKind = one.flags() == other.flags()
                && one.conversions() == other.conversions()
                && one.depth() == other.depth();
        return (sameStamps ? 0 : STAMPS)
                | (one.row() == other.row() ? 0 : ORIGIN_ROW)
                | (sameKind ? 0 : KIND)
                | (Arrays.equals(a.shared, b.shared) ? 0 : SHARED)
                | (Arrays.equals(a.needs, b.needs) ? 0 : NEEDS)
                | (a.echo == b.echo ? 0 : ECHO)
                | (Arrays.equals(a.route, b.route) ? 0 : ROUTE)
                | (Objects.equals(a.parent, b.parent) ? 0 : PARENT)
                | (a.state == b.state && a.sender == b.sender && a.inventory == b.inventory ? 0 : STATE)
                | (a.lives.equals(b.lives) ? 0 : LIVES)
                | (other.others().isEmpty() ? 0 : CONTRIBUTORS)
                | (other.ages().isEmpty() ? 0 : AGES)
                | (b.insertedIn.equals(Stamp.FIRST) ? 0 : INSERTED)
                | (b.spelt == null ? 0 : PLACED)
                | (b.introduces == 0 ? 0 : INTRODUCES);
    }

    private void pass(Pass pass) {
        Fact fact = pass.fact;
        out.number(fact.column() + 1).value(fact.value());
        stamp(fact.source());
        boolean hasOthers = !fact.others().isEmpty();
        stamp(fact.reference())
                .number(fact.flags() | (hasOthers ? HAS_CONTRIBUTORS : 0))
                .number(fact.conversions());
        out.fixed64(fact.row());
        if (hasOthers) {
            contributors(fact.others());
        }
        out.fixed64(pass.token);
        time(pass.start);
        needs(pass.needs);
    }

    private void contributors(Contributors others) {
        out.list(others.transactions(), this::stamp).list(others.suspects(), out::fixed32);
    }

    @SuppressWarnings("EnumOrdinal")
    private void marker(Marker marker) {
        out.number(marker.column() + 1);
        stamp(marker.target());
        stamp(marker.at())
                .flag(marker.isUndo())
                .fixed64(marker.edit())
                .octet(marker.reach().ordinal())
                .fixed64(marker.row());
    }

    private void needs(Stamp[] needs) {
        for (Stamp need : needs) {
            if (!marks.isStable(need)) {
                stamp(need);
            }
        }
        out.octet(RECENT_STAMPS + 1);
    }

    private void time(Time time) {
        stamp(time.stamp()).number(time.phase());
    }

    private Encoder stamp(Stamp stamp) {
        for (int i = 0; i < Math.min(stamps, RECENT_STAMPS); i++) {
            if (recent[i].equals(stamp)) {
                return out.octet(i);
            }
        }
        recent[stamps++ % RECENT_STAMPS] = stamp;
        return stamp.write(out.octet(RECENT_STAMPS));
    }

    private void rowId(@Nullable RowId row) {
        out.flag(row != null);
        if (row != null) {
            row.write(out);
        }
    }

    private void rowIds(List<RowId> rows) {
        out.number(rows.size());
        for (int i = 0; i < rows.size(); i++) {
            rows.get(i).write(out);
        }
    }
}
