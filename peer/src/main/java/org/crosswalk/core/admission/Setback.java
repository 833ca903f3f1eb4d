package org.crosswalk.core.admission;

import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/**
 * A row here has lost what a transaction had brought, and has nothing later in its place. Another route may yet bring that again.
 *
 * @param table the index of the table here
 * @param birth of the row
 * @param subject the tag of the row's subject, or 0
 */
public record Setback(Tau txn, int table, Tau birth, int subject) {
    void write(Encoder out) {
        out.tau(txn).number(table).tau(birth).fixed32(subject);
    }

    static Setback read(Decoder in) {
        return new Setback(in.tau(), in.integer(), in.tau(), in.fixed32());
    }
}
