package org.crosswalk.meaning;

import java.util.List;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;

/** The bytes of one claim. Fields that are 0, and stamps, authors and tables that repeat, take little or no room. */
final class ClaimCodec {
    private static final Cell.Kind[] KINDS = Cell.Kind.values();
    private static final Author.Verb[] VERBS = Author.Verb.values();
    // The tag of a cell. Its lowest three bits are its kind plus one.
    private static final int NEW_AUTHOR = 8;
    private static final int ALONG_SUPPORT = 16;
    private static final int HAS_ALIAS = 32;
    private static final int HAS_NEXT = 64;
    private static final int GONE = 128;

    private List<Support> supports;
    private Author lastAuthor = Author.NOBODY;
    private long lastStamp;

    ClaimCodec(long txn) {
        lastStamp = txn;
    }

    private static int bits(boolean a, boolean b, boolean c, boolean d, boolean e) {
        return (a ? 1 : 0) | (b ? 2 : 0) | (c ? 4 : 0) | (d ? 8 : 0) | (e ? 16 : 0);
    }

    private static boolean bit(int bits, int number) {
        return (bits >> number & 1) != 0;
    }

    Encoder write(Claim claim, Encoder out) {
        supports = claim.supports();
        out.fixed64(claim.id()).number(claim.flags()).number(claim.via()).signed(claim.line());
        writeStamp(claim.since(), out);
        out.number(supports.size());
        for (int i = 0; i < supports.size(); i++) {
            write(supports.get(i), claim.id(), out);
        }
        out.number(claim.cells().length);
        for (Cell cell : claim.cells()) {
            write(cell, 0, out);
        }
        return out;
    }

    Claim read(Decoder in) {
        long id = in.fixed64();
        int flags = in.integer();
        int via = in.integer();
        int line = (int) in.signed();
        long since = readStamp(in);
        supports = List.copyOf(in.list(() -> readSupport(id, in)));
        Cell[] cells = new Cell[in.count()];
        for (int c = 0; c < cells.length; c++) {
            cells[c] = readCell(0, in);
        }
        return new Claim(id, flags, via, line, since, supports, cells);
    }

    /** As the distance from the last one, in half transactions. Zero is kept for no stamp. */
    private void writeStamp(long stamp, Encoder out) {
        long distance = lastStamp - stamp >> 9;
        out.signed(stamp == 0 ? 0 : distance < 0 ? distance : distance + 1);
        lastStamp = stamp == 0 ? lastStamp : stamp;
    }

    private long readStamp(Decoder in) {
        long step = in.signed();
        return step == 0 ? 0 : (lastStamp -= (step < 0 ? step : step - 1) << 9);
    }

    private void write(Support support, long id, Encoder out) {
        int has = bits(support.id() != id, support.born() != 0, !support.homes().isEmpty(), support.depth() != 0, support.taint() != 0);
        out.octet(has |= support.borrowed() != 0 ? 32 : 0);
        if (bit(has, 0)) {
            out.fixed64(support.id());
        }
        writeStamp(support.root(), out);
        if (bit(has, 1)) {
            writeStamp(support.born(), out);
        }
        writeStamp(support.arrived(), out);
        support.route().write(out);
        if (bit(has, 2)) {
            out.list(support.homes(), home -> {
                home.route().write(out.fixed64(home.id()));
                out.number(home.via()).signed(home.keyHash());
            });
        }
        if (bit(has, 3)) {
            out.number(support.depth());
        }
        if (bit(has, 4)) {
            out.signed(support.taint());
        }
        if (bit(has, 5)) {
            out.number(support.borrowed());
        }
    }

    private Support readSupport(long id, Decoder in) {
        int has = in.octet();
        return new Support(bit(has, 0) ? in.fixed64() : id, readStamp(in), bit(has, 1) ? readStamp(in) : 0, readStamp(in), Route.read(in),
                bit(has, 2) ? in.list(() -> new Support.Home(in.fixed64(), Route.read(in), in.integer(), (int) in.signed())) : List.of(),
                bit(has, 3) ? in.integer() : 0, bit(has, 4) ? in.signed() : 0, bit(has, 5) ? in.integer() : 0);
    }

    /** The n-th value of a cell has mostly come with the n-th support. */
    private void write(Cell cell, int rank, Encoder out) {
        if (cell == null || cell == Cell.GONE) {
            out.octet(cell == null ? 0 : GONE);
            return;
        }
        boolean isNewAuthor = !cell.by().equals(lastAuthor);
        boolean runsAlong = rank < supports.size() && cell.route().runsAlong(supports.get(rank).route());
        out.octet(cell.kind().ordinal() + 1 | (isNewAuthor ? NEW_AUTHOR : 0) | (runsAlong ? ALONG_SUPPORT : 0)
                | (cell.alias() != null ? HAS_ALIAS : 0) | (cell.next() != null ? HAS_NEXT : 0)).value(cell.value());
        if (isNewAuthor) {
            write(lastAuthor = cell.by(), out);
        }
        if (runsAlong) {
            cell.route().writeColumns(out);
        } else {
            cell.route().write(out);
        }
        if (cell.alias() != null) {
            out.value(cell.alias());
        }
        if (cell.next() != null) {
            write(cell.next(), rank + 1, out);
        }
    }

    private Cell readCell(int rank, Decoder in) {
        int tag = in.octet();
        if (tag == 0 || tag == GONE) {
            return tag == 0 ? null : Cell.GONE;
        }
        Value value = in.value();
        Author by = lastAuthor = (tag & NEW_AUTHOR) != 0 ? readAuthor(in) : lastAuthor;
        Route route = (tag & ALONG_SUPPORT) != 0 ? supports.get(rank).route().readColumns(in) : Route.read(in);
        return new Cell(value, KINDS[(tag & 7) - 1], by, route, (tag & HAS_ALIAS) != 0 ? in.value() : null, 0,
                (tag & HAS_NEXT) != 0 ? readCell(rank + 1, in) : null);
    }

    private void write(Author by, Encoder out) {
        int has = bits(by.origin() != Tau.origin(by.stamp()), by.isGathered(), by.taint() != 0, !by.needs().isEmpty(), by.saw() != 0);
        writeStamp(by.stamp(), out.octet(has | by.verb().ordinal() << 5));
        if (bit(has, 0)) {
            out.number(by.origin());
        }
        if (bit(has, 2)) {
            out.signed(by.taint());
        }
        if (bit(has, 3)) {
            out.list(by.needs(), need -> writeStamp(need, out));
        }
        if (bit(has, 4)) {
            writeStamp(by.saw(), out);
        }
    }

    private Author readAuthor(Decoder in) {
        int has = in.octet();
        long stamp = readStamp(in);
        return new Author(stamp, bit(has, 0) ? in.integer() : Tau.origin(stamp), VERBS[has >> 5], bit(has, 1), bit(has, 2) ? in.signed() : 0,
                bit(has, 3) ? in.list(() -> readStamp(in)) : List.of(), bit(has, 4) ? readStamp(in) : 0);
    }
}
