package org.crosswalk.upgrade;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.upgrade.OldPage.Kind;
import org.crosswalk.value.Value;

/** Reads a page of format 4. Its keys are as they showed, and its entries name no rows. */
public final class FormatFour {
    private static final Kind[] KINDS = {Kind.VALUE, Kind.DEFAULT, null, Kind.REJECT, Kind.ERASE, Kind.UNDO};

    private final Decoder in;
    private final List<Stamp> stamps = new ArrayList<>();
    private final List<Integer> origins = new ArrayList<>();
    private final List<Value> placeholders = new ArrayList<>();

    private FormatFour(byte[] page) {
        in = new Decoder(page);
    }

    public static OldPage read(byte[] page) {
        FormatFour reader = new FormatFour(page);
        return OldPage.readRest(Stamp.read(reader.in), reader.in.list(reader::write), reader.in);
    }

    private OldPage.Write write() {
        in.octet();
        return new OldPage.Write(in.fixed32(), in.values(), in.list(this::entry));
    }

    private OldPage.Entry entry() {
        int column = in.integer() - 1;
        int flags = in.octet();
        boolean isMarker = (flags & 7) > 2;
        int tag = in.octet();
        Value value = tag == Encoder.PLACEHOLDER ? repeated(placeholders, () -> in.value(tag)) : in.value(tag);
        if ((flags & 64) != 0) {
            in.integer();
            in.integer();
        }
        Stamp source = stamp();
        return new OldPage.Entry(column, KINDS[flags & 7], value, isMarker ? stamp() : source, isMarker || (flags & 32) != 0, false, 0, false);
    }

    private Stamp stamp() {
        return repeated(stamps, () -> new Stamp(in.fixed64(), repeated(origins, in::fixed32)));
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
