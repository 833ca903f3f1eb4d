package org.crosswalk.core.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Encoder;

/** Visits any number of records a page at a time, so that the visitor may write, and the heap can be freed on the way. */
public final class LargeScan {
    private static final int PAGE = 1_024;

    private LargeScan() {}

    public static void forEach(Batch batch, Encoder prefix, BiConsumer<byte[], byte[]> visitor, Runnable betweenPages) {
        for (Encoder first = prefix; ; betweenPages.run()) {
            List<Map.Entry<byte[], byte[]>> page = new ArrayList<>();
            batch.scan(prefix, first, (key, value) -> page.add(Map.entry(key, value)) && page.size() < PAGE);
            page.forEach(record -> visitor.accept(record.getKey(), record.getValue()));
            if (page.size() < PAGE) {
                return;
            }
            first = new Encoder().raw(page.getLast().getKey()).octet(0);
        }
    }
}
