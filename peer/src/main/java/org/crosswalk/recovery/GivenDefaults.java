package org.crosswalk.recovery;

import com.google.common.collect.ImmutableMap;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.log.Log;
import org.crosswalk.network.FirstDefaults;
import org.crosswalk.network.Peer;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The {@link FirstDefaults} that this peer has given its older rows. The log cannot be read without them, so they are kept as it is,
 * and deposited with every neighbour as a page that comes before all transactions.
 */
final class GivenDefaults {
    static final long CLOCK = 1;

    private GivenDefaults() {}

    /** Notes the defaults of the columns that a definition adds to the tables of an older one. */
    static void note(Batch batch, Definition old, Peer peer, FirstDefaults defaults) {
        Map<String, Value> added = new HashMap<>();
        for (Definition.Shape shape : old.shapes()) {
            Table table = peer.tables().get(shape.table());
            for (int i = shape.columns().size();
                    table != null && i < table.columns().size();
                    i++) {
                added.put(FirstDefaults.name(peer.name(), table, i), defaults.of(peer.name(), table, i));
            }
        }
        if (!added.isEmpty()) {
            store(batch, Ids.of(peer.name()), new FirstDefaults(added).with(stored(batch)));
        }
    }

    /**
     * Notes those that only the folder knows, as for a column that an earlier release has added. Returns whether there are any: the
     * rows may have been given others.
     */
    static boolean noteFolders(Batch batch, String peer, FirstDefaults folders) {
        FirstDefaults stored = stored(batch);
        FirstDefaults all = folders.ofPeer(peer).with(stored);
        if (!all.equals(stored)) {
            store(batch, Ids.of(peer), all);
        }
        return !all.equals(stored);
    }

    /** Takes those that a neighbour has kept. An old copy may have noted others since, which no row ever showed elsewhere. */
    static void adopt(Batch batch, Catalogue catalogue, byte[] page) {
        store(batch, Stamp.read(new Decoder(page)).origin(), stored(batch).with(read(page)));
        catalogue.prefer(stored(batch));
    }

    static FirstDefaults stored(Batch batch) {
        Log.Page page = page(batch);
        return page == null ? FirstDefaults.NONE : read(page.bytes());
    }

    static Log.@Nullable Page page(Batch batch) {
        byte[] bytes = batch.get(key());
        return bytes == null ? null : new Log.Page(CLOCK, bytes);
    }

    private static FirstDefaults read(byte[] page) {
        Decoder in = new Decoder(page);
        Stamp.read(in);
        return new FirstDefaults(ImmutableMap.copyOf(in.list(() -> Map.entry(in.text(), in.value()))));
    }

    private static void store(Batch batch, int self, FirstDefaults defaults) {
        Encoder out = new Stamp(CLOCK, self).write(new Encoder());
        out.list(
                new TreeMap<>(defaults.changed()).entrySet(),
                each -> out.text(each.getKey()).value(each.getValue()));
        batch.put(key(), out);
    }

    private static Encoder key() {
        return Space.DEFINITION.key().text("given defaults");
    }
}
