package org.crosswalk.exchange;

import java.util.LinkedHashSet;
import java.util.Set;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/**
 * What a peer has relied on while it gathered its rows. That work has no carrier to say it of, so it is said of the repair
 * that sends the results.
 */
record Arrears(Batch batch) {
    void keep(Set<Exchange.Reliance> reliances) {
        for (Exchange.Reliance each : reliances) {
            batch.put(each.row().write(each.on().write(prefix())).flag(each.isRestated()), Batch.NOTHING);
        }
    }

    /** Takes out all that are about transactions which are still unstable. */
    Set<Exchange.Reliance> take(Marks marks) {
        Set<Exchange.Reliance> taken = new LinkedHashSet<>();
        batch.forEach(prefix(), (key, _) -> {
            Decoder in = new Decoder(key, prefix().size());
            Exchange.Reliance next = new Exchange.Reliance(Stamp.read(in), RowId.read(in), in.flag());
            if (!marks.isStable(next.on())) {
                taken.add(next);
            }
            batch.delete(key);
        });
        return taken;
    }

    private static Encoder prefix() {
        return Space.CURSOR.key().text("arrears");
    }
}
