package org.crosswalk.upgrade;

import java.util.List;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.model.value.Value;
import org.crosswalk.upgrade.OldEntry.Kind;

/** Reads a page of formats 6 to 9. The later ones only added flags and kinds. */
final class FormatSix {
    private static final List<Kind> KINDS = List.of(Kind.values());
    private static final int KIND = 7;
    private static final int PATCH = 8;
    private static final int REPLACING = 16;
    private static final int HAS_REFERENCE = 32;
    private static final int HAS_ROW = 64;
    private static final int BEATS_OTHERS = 128;

    private FormatSix() {}

    static OldPage read(byte[] page) {
        Decoder in = new Decoder(page);
        OldStamp stamp = OldStamp.read(in);
        return OldPage.finish(stamp, in.list(() -> write(in, stamp)), in);
    }

    private static OldPage.Write write(Decoder in, OldStamp stamp) {
        in.octet();
        OldPage.Write write = new OldPage.Write(in.fixed32(), in.values(), in.list(() -> entry(in, stamp)));
        in.octet();
        return write;
    }

    private static OldEntry entry(Decoder in, OldStamp stamp) {
        int head = in.octet();
        int column = in.integer() - 1;
        Value value = in.value();
        OldStamp reference = (head & HAS_REFERENCE) != 0 ? OldStamp.read(in) : stamp;
        long row = (head & HAS_ROW) != 0 ? in.fixed64() : 0;
        boolean isPatch = (head & PATCH) != 0;
        OldEntry entry = new OldEntry(
                column,
                KINDS.get(head & KIND),
                value,
                reference,
                isPatch,
                (head & REPLACING) != 0,
                row,
                isPatch && (head & BEATS_OTHERS) != 0);
        if (entry.isReplacing() && entry.isOfRow() && entry.kind() == Kind.VALUE) {
            skipAges(in);
        }
        return entry;
    }

    private static void skipAges(Decoder in) {
        if (in.flag()) {
            OldStamp.read(in);
        }
        in.list(() -> List.of(in.list(in::integer), OldStamp.read(in)));
    }
}
