package org.crosswalk.host.driver;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.logging.Logger;
import org.crosswalk.core.lineage.DiskVersion;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.picture.ChangedRows;
import org.crosswalk.core.picture.Picture;
import org.crosswalk.core.store.Store;
import org.crosswalk.core.upgrade.Conversion;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.csv.SheetWriter;
import org.crosswalk.host.rocks.DataFolder;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** The two ends of an upgrade, in a data folder whose store no engine is using. */
public final class Upgrade {
    private static final Logger LOG = Logger.getLogger("store");

    private Upgrade() {}

    /** Converts a folder of an earlier format. If that fails, the folder stays as it was. */
    public static void begin(DataFolder data, Network network, String name, Credentials credentials)
            throws IOException {
        LOG.info("converting the data of an earlier release");
        Plan plan = new Plan(network.stored(), name, credentials.networkKey(), credentials.peerKey());
        DiskVersion lastSeen = new LastVersion(credentials).read();
        data.convert(credentials, (old, next) -> Conversion.convert(old, plan, lastSeen, next));
    }

    /** Once the picture of the old rows has served, lists the rows that differ from it, and drops it. */
    static void endIfDue(Store store, Peer peer, DataFolder data) throws IOException {
        if (!Picture.hasServed(store)) {
            return;
        }
        if (ChangedRows.areAny(store)) {
            PrivateFiles.write(data.changedByUpgrade(), draft -> writeChanges(store, peer, draft));
            LOG.warning("the upgrade is done. " + data.changedByUpgrade() + " lists the rows that have changed");
        } else {
            LOG.info("the upgrade is done");
        }
        Picture.drop(store);
    }

    private static void writeChanges(Store store, Peer peer, Path file) throws IOException {
        try (Writer out = Files.newBufferedWriter(file)) {
            // Without it, Excel does not read UTF-8.
            out.write('\uFEFF');
            SheetWriter sheet = new SheetWriter(out);
            sheet.header(List.of("table", "change", "before", "after"));
            ChangedRows.forEach(store, peer, difference -> {
                try {
                    sheet.row(line(difference));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
    }

    private static List<Value> line(ChangedRows.Difference difference) {
        Table table = difference.table();
        String change = difference.before() == null ? "added" : difference.after() == null ? "removed" : "changed";
        return List.of(
                new Value.Text(table.title()),
                new Value.Text(change),
                inWords(table, difference.before()),
                inWords(table, difference.after()));
    }

    private static Value inWords(Table table, @Nullable List<Value> row) {
        List<Integer> kept = table.keptColumns();
        return row == null
                ? Value.NULL
                : new Value.Text(
                        table.describe(kept, kept.stream().map(row::get).toList()));
    }
}
