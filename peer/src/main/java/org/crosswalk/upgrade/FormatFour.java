package org.crosswalk.upgrade;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Value;
import org.crosswalk.upgrade.OldEntry.Kind;

/** Reads a page of format 4. Its keys are as they showed, and its entries name no rows. */
final class FormatFour {
    private static final int KIND = 7;
    private static final int PATCH = 32;
    private static final int HAS_COUNTS = 64;

    private final Decoder in;
    private final List<OldStamp> stamps = new ArrayList<>();
    private final List<Integer> origins = new ArrayList<>();
    private final List<Value> placeholders = new ArrayList<>();

    private FormatFour(byte[] page) {
        in = new Decoder(page);
    }

    static OldPage read(byte[] page) {
        FormatFour reader = new FormatFour(page);
        return OldPage.finish(OldStamp.read(reader.in), reader.in.list(reader::write), reader.in);
    }

    private OldPage.Write write() {
        in.octet();
        return new OldPage.Write(in.fixed32(), in.values(), in.list(this::entry));
    }

    private OldEntry entry() {
        int column = in.integer() - 1;
        int flags = in.octet();
        Kind kind = kind(flags & KIND);
        int tag = in.octet();
        Value value = tag == Encoder.PLACEHOLDER ? repeated(placeholders, () -> in.value(tag)) : in.value(tag);
        if ((flags & HAS_COUNTS) != 0) {
            in.integer();
            in.integer();
        }
        OldStamp source = stamp();
        boolean isMarker = kind != Kind.VALUE && kind != Kind.DEFAULT;
        return new OldEntry(
                column, kind, value, isMarker ? stamp() : source, isMarker || (flags & PATCH) != 0, false, 0, false);
    }

    private static Kind kind(int code) {
        return switch (code) {
            case 0 -> Kind.VALUE;
            case 1 -> Kind.DEFAULT;
            case 3 -> Kind.REJECT;
            case 4 -> Kind.ERASE;
            case 5 -> Kind.UNDO;
            default -> throw new IllegalArgumentException("no log has entries of kind " + code);
        };
    }

    private OldStamp stamp() {
        return repeated(stamps, () -> new OldStamp(in.fixed64(), repeated(origins, in::fixed32)));
    }

    /** It is in full the first time, and after that says how many new ones ago that was. */
    private <T> T repeated(List<T> seen, Supplier<T> inFull) {
        int back = in.integer();
        if (back == 0) {
            seen.add(inFull.get());
        }
        return seen.get(seen.size() - Math.max(back, 1));
    }
}
