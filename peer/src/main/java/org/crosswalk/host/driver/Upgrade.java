package org.crosswalk.host.driver;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.logging.Logger;
import org.crosswalk.core.admission.ChangedByUpgrade;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.lineage.DiskVersion;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Store;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.rocks.DataFolder;
import org.crosswalk.host.sql.QueryException;
import org.crosswalk.host.sql.SqlTables;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.upgrade.Conversion;
import org.crosswalk.upgrade.picture.ChangedRows;
import org.crosswalk.upgrade.picture.Picture;

/** What an upgrade does in a data folder, while no engine is using its store. */
public final class Upgrade {
    private static final Logger LOG = Logger.getLogger("store");

    private static final int ROWS_AT_ONCE = 10_000;

    private Upgrade() {}

    static UpgradeList listIn(DataFolder data) {
        return new UpgradeList(data.changedByUpgrade(), "the upgrade");
    }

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
            Files.deleteIfExists(data.changedByUpgrade());
            UpgradeList list = listIn(data);
            ChangedRows.forEach(store, peer, row -> list.add(row.table(), row.before(), row.after()));
            list.flush();
        }
        LOG.info("the upgrade is done");
        Picture.drop(store);
    }

    /** After an upgrade in place, and before the first turn: lists the rows that the engine reads otherwise than the earlier release did. */
    static void compareIfDue(Store store, Engine engine, Peer peer, DataFolder data, UpgradeList list)
            throws IOException {
        ChangedByUpgrade changed = new ChangedByUpgrade(new Batch(store));
        if (!(changed.lastShown() instanceof ChangedByUpgrade.LastShown last)) {
            return;
        }
        try (SqlTables old =
                new SqlTables(data.tables(), peer, last.series(), last.step(), new OldCopy.Steps(engine))) {
            for (Table table : peer.tables().values()) {
                new OldCopy(old, engine, list).compare(table);
            }
        } catch (QueryException _) {
            LOG.warning("the earlier release has left no copy in " + data.tables()
                    + ", so only the rows that the upgrade changes from now on are listed");
        }
        list.flush();
        changed.forgetLastShown();
        changed.batch().commit();
    }

    /** Between two turns: lists some of the rows that have changed since, as they were derived again. */
    static void listSome(Store store, Peer stored, UpgradeList ofUpgrades, UpgradeList ofRecoveries) {
        ChangedByUpgrade changed = new ChangedByUpgrade(new Batch(store));
        List<ChangedByUpgrade.Difference> rows = changed.take(ROWS_AT_ONCE);
        if (!rows.isEmpty()) {
            for (ChangedByUpgrade.Difference row : rows) {
                UpgradeList list = row.cause() == ChangedByUpgrade.Cause.UPGRADE ? ofUpgrades : ofRecoveries;
                if (row.equals(ChangedByUpgrade.Difference.TOO_MANY)) {
                    list.referToTheHistory(Instant.now());
                } else {
                    list.add(Objects.requireNonNull(stored.tables().get(row.storedTable())), row.before(), row.after());
                }
            }
            ofUpgrades.flush();
            ofRecoveries.flush();
            changed.batch().commit();
        }
    }
}
