package org.crosswalk.upgrade.picture;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.program.Numbers;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Chunks;
import org.crosswalk.core.store.Store;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** A stored picture, as the conversion makes it and as the repair reads it. */
public final class Picture {
    private final Plan plan;
    private final Batch batch;
    private final PictureState state;
    private final StandInEdits standIns;

    private Picture(Plan plan, Batch batch, PictureState state) {
        this.plan = plan;
        this.batch = batch;
        this.state = state;
        standIns = new StandInEdits(plan, batch);
    }

    /** An empty one. It is stored by {@link #finish}. */
    public static Picture begin(Plan plan, Batch batch, PictureState.Source source) {
        Picture picture = new Picture(plan, batch, new PictureState(source));
        peerOf(plan).tables().values().forEach(new PictureRows(batch, picture.state)::index);
        return picture;
    }

    public static Optional<Picture> in(Plan plan, Batch batch) {
        return Optional.ofNullable(PictureState.read(batch)).map(state -> new Picture(plan, batch, state));
    }

    public static boolean isIn(Store store) {
        return PictureState.read(new Batch(store)) != null;
    }

    /** Whether the core can take its place: the changed rows are listed, and the log has all that was typed on it. */
    public static boolean hasServed(Store store) {
        Batch batch = new Batch(store);
        return PictureState.read(batch) instanceof PictureState state
                && state.stage == PictureState.Stage.DONE
                && new Meta(batch).lastLogged.clock() >= state.clock;
    }

    public static void drop(Store store) {
        Chunks.clear(new Batch(store), Space.OLD_PAGE.key());
        Chunks.clear(new Batch(store), Space.PICTURE.key());
    }

    static Peer peerOf(Plan plan) {
        return plan.network.peer(plan.peers.get(plan.self));
    }

    /** Those whose only neighbour this peer is, unless it is a laptop itself. */
    public static List<String> laptopsOf(Plan plan) {
        Numbers numbers = plan.atlas.numbers;
        String self = plan.peers.get(plan.self);
        return numbers.linksOf(self).keySet().stream()
                .filter(name -> numbers.isLaptop(name) && !numbers.isLaptop(self))
                .toList();
    }

    public void addRow(Table table, PictureRow row) {
        new PictureRows(batch, state)
                .add(
                        table,
                        new PictureRow(
                                requireNonNull(table.widen(row.values())), row.isOwn(), row.clock(), row.entered()));
    }

    /** Notes the keys under which the supports of a row were given. The row is null if it does not show. */
    public void addSpellings(Table table, List<Value> key, @Nullable List<Value> row, List<List<Value>> spellings) {
        if (table.widen(row) instanceof List<Value> shown) {
            new Spellings(batch).note(plan, table, shown, spellings);
        } else {
            new Spellings(batch).noteHidden(table, key, spellings);
        }
    }

    /** Whether a row shows with this id only because it stands for this placeholder. */
    public boolean isFilledIn(Value placeholder, Value id) {
        return id.isReal() && new Spellings(batch).placeholdersOf(id).contains(placeholder);
    }

    public void addHold(Tau stamp, Hold hold) {
        new PictureHolds(peerOf(plan), batch).add(stamp, hold);
        state.holds++;
    }

    public StandInEdits standIns() {
        return standIns;
    }

    /** Stores it, with the number of the earlier release's transactions that no other peer has. */
    public void finish(long onOneDisk) {
        state.onOneDisk = onOneDisk;
        Renumbering.note(plan, batch);
        // Readers take step 0 for empty tables.
        state.forgottenSteps = state.lastStep = 1;
        state.save(batch);
    }

    /** Whether the store has all that this peer has logged and kept, and no laptop has met it since. */
    public boolean standsInForLaptops() {
        return state.standsInForLaptops();
    }

    /** Logs what was typed on it, for a repair that has yet to read the log. It commits the batch. */
    public void logTyped() {
        for (long clock = 0;
                TypedTransaction.after(clock, batch) instanceof TypedTransaction typed;
                clock = typed.clock()) {
            LogWriter.putIfAbsent(batch, typed.stamp(plan), typed.changes(plan), typed.memo());
            batch.commit();
        }
    }
}
