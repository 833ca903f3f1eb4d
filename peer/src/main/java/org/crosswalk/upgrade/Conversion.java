package org.crosswalk.upgrade;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.core.deposits.OldDeposits;
import org.crosswalk.core.lineage.DiskVersion;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.oldnames.OldIds;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Store;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.crosswalk.upgrade.picture.Picture;
import org.crosswalk.upgrade.picture.PictureState.Source;
import org.jspecify.annotations.Nullable;

/**
 * Fills an empty store from one of formats 4 to 9, with all that cannot be computed again, and a picture of what that one showed. An engine
 * that opens it makes the usual repair.
 */
public final class Conversion {
    private static final int RECORDS_PER_WRITE = 200;

    private final OldStore old;
    private final Plan plan;
    private final Peer peer;
    private final Batch batch;
    // By their old ids.
    private final Map<Integer, Table> tables;
    private final Map<Integer, String> peers;
    private long records;

    private Conversion(Store source, Plan plan, Store target) {
        this.plan = plan;
        old = new OldStore(source);
        peer = plan.network.peer(plan.peers.get(plan.self));
        batch = new Batch(target);
        tables = Maps.uniqueIndex(peer.tables().values(), table -> OldIds.ofTable(peer.name(), table.name()));
        peers = Maps.uniqueIndex(plan.peers, OldIds::ofPeer);
    }

    public static void convert(Store old, Plan plan, Store target) {
        convert(old, plan, null, target);
    }

    /**
     * The target is of no use until this has returned.
     *
     * @param lastSeen the latest state of its store that the peer has noted elsewhere
     * @throws IllegalArgumentException if the old store cannot be read whole under this definition
     */
    public static void convert(Store old, Plan plan, @Nullable DiskVersion lastSeen, Store target) {
        Conversion conversion = new Conversion(old, plan, target);
        conversion.requireSameTables();
        try {
            conversion.run(lastSeen);
        } catch (IllegalArgumentException | IndexOutOfBoundsException | ArithmeticException e) {
            throw new IllegalArgumentException(
                    ("the data of %s has a record that cannot be read (%s). Nothing was changed, so the release that wrote it still opens it;"
                                    + " or restore a backup")
                            .formatted(conversion.peer.name(), e.getMessage()),
                    e);
        }
        target.sync();
    }

    private void run(@Nullable DiskVersion lastSeen) {
        old.forEachPage(page -> written(() -> page.keep(batch)));
        OldLog log = new OldLog(plan, batch);
        log.keepStarts(old::startOf);
        log.translateMissing();
        old.forEachBlockOfIds(
                block -> written(() -> batch.put(Space.ID_BLOCK.key().number(block), Batch.NOTHING)));
        old.forEachDeposit(deposit -> written(() -> keep(deposit)));
        boolean isOldCopy = old.isRestored() || (lastSeen != null && !old.hasHad(lastSeen));
        takePicture(old.isRecovering() ? Source.RECOVERING : isOldCopy ? Source.RESTORED : Source.WHOLE);
        Meta meta = new Meta(batch);
        meta.isRecovering = true;
        meta.isOffline = old.isOffline();
        meta.save(batch);
        batch.commit();
    }

    private void written(Runnable write) {
        write.run();
        if (++records % RECORDS_PER_WRITE == 0) {
            batch.commit();
        }
    }

    /** It stays in the old cipher, which only its origin can open. A peer that the definition no longer has cannot ask for it. */
    private void keep(OldStore.Deposit deposit) {
        if (peers.get(deposit.stamp().origin()) instanceof String origin) {
            OldDeposits.keepFor(Tau.stamp(deposit.stamp().clock(), plan.peer(origin)), deposit.encrypted(), batch);
        }
    }

    private void takePicture(Source source) {
        Picture picture = Picture.begin(plan, batch, source);
        if (source != Source.RECOVERING) {
            Set<Long> heldClocks = new HashSet<>();
            old.forEachHold(hold -> heldClocks.add(hold.stamp().clock()));
            StandIns standIns = new StandIns(plan, picture, heldClocks);
            int self = OldIds.ofPeer(peer.name());
            old.forEachRow((id, key, row) -> written(() -> {
                Table table = table(id);
                row.pictured(self).ifPresent(shown -> {
                    picture.addRow(table, shown);
                    if (shown.isOwn()) {
                        standIns.addCorrectionsAtHome(table, key, row);
                    }
                });
                picture.addSpellings(table, key, row.shown(), row.spellings());
                standIns.add(table, key, row);
            }));
            old.forEachBinding((placeholder, fill) -> written(() -> standIns.addFill(placeholder, fill)));
            old.forEachHold(hold -> written(() -> addHold(hold, picture)));
        }
        picture.finish(old.onOneDisk());
    }

    private void addHold(OldStore.OldHold hold, Picture picture) {
        if (peers.get(hold.stamp().origin()) instanceof String origin) {
            Tau stamp = Tau.stamp(hold.stamp().clock(), plan.peer(origin));
            picture.addHold(
                    stamp,
                    new Hold(
                            plan.name(stamp),
                            hold.reason(),
                            hold.message(),
                            table(hold.table()),
                            hold.key(),
                            stamp.sortable()));
        }
    }

    private Table table(int id) {
        Table table = tables.get(id);
        checkArgument(table != null, "it names a table that the definition lacks");
        return table;
    }

    private void requireSameTables() {
        for (OldStore.Shape shape : old.shapes()) {
            if (misfit(shape, peer.tables().get(shape.table())) instanceof String problem && !fitsAnEdition(shape)) {
                throw new IllegalArgumentException(
                        "%1$s cannot start on its data with this definition: in table %1$s.%2$s, %3$s. Nothing was changed. Undo that, or add a new table instead"
                                .formatted(peer.name(), shape.table(), problem));
            }
        }
    }

    /** An edition keeps what was written under those before it readable, whatever it renames, widens or drops. */
    private boolean fitsAnEdition(OldStore.Shape shape) {
        return plan.network.editions().reversed().stream()
                .takeWhile(edition -> edition.peers().containsKey(peer.name()))
                .anyMatch(edition ->
                        misfit(shape, edition.peer(peer.name()).tables().get(shape.table())) == null);
    }

    /** Why a log that was written for this shape would be misread, or null. */
    private static @Nullable String misfit(OldStore.Shape shape, @Nullable Table table) {
        if (table == null) {
            return "rows may have been entered, so it cannot be removed or renamed";
        }
        List<String> columns = Lists.transform(table.columns(), column -> column.name() + " " + column.type());
        for (int i = 0; i < shape.columns().size(); i++) {
            if (i == columns.size() || !columns.get(i).equals(shape.columns().get(i))) {
                return "column " + (i + 1) + " is no longer " + shape.columns().get(i)
                        + ", and a column cannot be removed, renamed, moved or given another type";
            }
        }
        for (Table.Column added :
                Iterables.skip(table.columns(), shape.columns().size())) {
            if (added.notNull() && added.defaultValue() instanceof Value.Null) {
                return "the new column " + added.name()
                        + " is NOT NULL, so the rows that are there need a DEFAULT for it";
            }
        }
        return shape.key().equals(table.key().toString()) ? null : "the primary key has changed";
    }
}
