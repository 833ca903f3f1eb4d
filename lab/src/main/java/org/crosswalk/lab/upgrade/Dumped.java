package org.crosswalk.lab.upgrade;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.network.Network;
import org.crosswalk.network.Peer;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Edit;
import org.crosswalk.store.Decoder;
import org.crosswalk.value.Value;

/** A file that {@code lab dump} of either core has written. */
final class Dumped {
    final Map<String, String> files = new TreeMap<>();
    final Network network;
    final byte[] networkKey;
    final Map<String, List<byte[]>> pages = new TreeMap<>();
    /** By {@code peer.table}. */
    final Map<String, List<List<Value>>> rows = new TreeMap<>();
    final Map<String, List<String>> holds = new TreeMap<>();
    /** By transaction, in the order of their answers. No store has these. */
    final Map<String, List<Edit>> typed = new LinkedHashMap<>();

    Dumped(Path file) throws IOException {
        Decoder in = new Decoder(Files.readAllBytes(file));
        in.list(() -> files.put(in.text(), in.text()));
        network = NetworkReader.read(files);
        networkKey = in.bytes();
        for (int peers = in.count(); peers > 0; peers--) {
            String peer = in.text();
            pages.put(peer, in.list(in::bytes));
            in.list(() -> rows.put(peer + "." + in.text(), in.list(in::values)));
            holds.put(peer, in.list(() -> List.of(in.text(), in.text()).getFirst()));
            in.list(in::values); // What the old store's derived state says of placeholders. It is not needed.
        }
        for (int left = in.hasMore() ? in.count() : 0; left > 0; left--) {
            String id = in.text();
            typed.put(id, in.list(() -> edit(in, network.peer(id.split(":")[0]))).stream().filter(Objects::nonNull).toList());
        }
    }

    private static Edit edit(Decoder in, Peer peer) {
        String verb = in.text();
        Table table = peer.tables().get(in.text());
        List<Value> key = in.values();
        Map<Integer, Value> cells = new LinkedHashMap<>();
        in.list(() -> cells.put(in.integer(), in.value()));
        return switch (verb) {
            case "insert" -> new Edit.Insert(table, cells);
            case "upsert" -> new Edit.Upsert(table, cells);
            case "update" -> new Edit.Update(table, key, cells);
            case "delete" -> new Edit.Delete(table, key);
            case "expect" -> null;
            default -> new Edit.Undo(verb, table, key);
        };
    }
}
