package org.crosswalk.lab.sim;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/** Writes a network that is at rest: its definition, and each peer's raw log pages, shown rows and holds. */
public final class Dump {
    private Dump() {}

    public static void write(Cluster cluster, Map<String, String> definition, Path file) {
        Encoder out = new Encoder();
        out.list(definition.entrySet(), each -> out.text(each.getKey()).text(each.getValue())).bytes(cluster.networkKey());
        out.list(cluster.hosts(), host -> {
            List<byte[]> pages = new ArrayList<>();
            new Batch(host.disk()).forEach(Space.LOG.key(), (_, page) -> pages.add(page));
            out.text(host.name()).list(pages, out::bytes);
            Tables tables = host.tables();
            out.list(tables.peer().tables().keySet(), table -> out.text(table).list(tables.rows(table).values(), out::values));
            out.list(host.engine().held(null, 1_000_000), hold -> out.text(hold.transaction()).text(hold.reason()));
            out.number(0); // The second core lists here what the placeholders of its log stand for.
        });
        out.number(0); // And here the edits as they were typed.
        try {
            Files.createDirectories(file.getParent());
            Files.write(file, out.toBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
