package org.crosswalk.upgrade;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.crosswalk.core.deposits.OldDeposits;
import org.crosswalk.core.lineage.DiskVersion;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.core.store.Store;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** What is read of a store of formats 4 to 9. Peers and tables go by the hashes of their names. */
final class OldStore {
    interface RowVisitor {
        void visit(int table, List<Value> key, StoredRow row);
    }

    record OldHold(OldStamp stamp, String reason, String message, int table, List<Value> key) {}

    @SuppressWarnings("ArrayRecordComponent")
    record Deposit(OldStamp stamp, byte[] encrypted) {}

    /** {@code key} has the positions of its columns, and {@code columns} the name and type of each. */
    record Shape(String table, String key, List<String> columns) {}

    private static final char LOG = 'l';
    private static final char ID_BLOCK = 'B';
    private static final char DEFINITION = 'D';
    private static final char SET_ASIDE = 'Y';
    private static final char ROW = 'r';
    private static final char HOLD = 'h';
    private static final char DEPOSIT = 'n';
    private static final int ROW_OF_A_TABLE = 0;
    private static final int ROW_OF_A_PLACEHOLDER = 2;

    /** How far a later release had got with converting format 4. */
    private static final String STAGE = "kept upgrade";

    private static final int UNTOUCHED = 0;
    private static final int DONE = 3;

    private final Batch batch;
    private final boolean isFormatFour;
    /** Such a conversion has set the whole log aside, and has no rows yet. */
    private final boolean wasBeingConverted;

    OldStore(Store store) {
        batch = new Batch(store);
        long stage = batch.counter(STAGE);
        isFormatFour = stage == UNTOUCHED && batch.get(space(DEFINITION)) != null;
        wasBeingConverted = stage != UNTOUCHED && stage != DONE;
    }

    /** The page of first defaults comes before all transactions. */
    void forEachPage(Consumer<OldDeposits.Page> visitor) {
        if (batch.get(space(DEFINITION).text("given defaults")) instanceof byte[] page) {
            visitor.accept(new OldDeposits.Page(false, page));
        }
        batch.forEach(
                wasBeingConverted ? space(SET_ASIDE).octet(LOG) : space(LOG),
                (_, page) -> visitor.accept(new OldDeposits.Page(isFormatFour, page)));
    }

    void forEachBlockOfIds(Consumer<Long> visitor) {
        batch.forEach(
                space(ID_BLOCK), (key, _) -> visitor.accept(Decoder.ofKey(key).number()));
    }

    void forEachRow(RowVisitor visitor) {
        batch.forEach(space(ROW).octet(ROW_OF_A_TABLE), (key, record) -> {
            Decoder in = new Decoder(key, 2);
            visitor.visit(
                    in.fixed32(),
                    in.values(),
                    isFormatFour ? RowOfFormatFour.read(record) : RowOfFormatSix.read(record));
        });
    }

    /** What each placeholder stands for, which the first cell of its record says. Those of format 4 are not read. */
    void forEachBinding(BiConsumer<Value, StoredRow.Fact> visitor) {
        if (!isFormatFour) {
            batch.forEach(space(ROW).octet(ROW_OF_A_PLACEHOLDER), (key, record) -> {
                Value placeholder = new Decoder(key, 2 + Integer.BYTES).values().getFirst();
                RowOfFormatSix.read(record).facts().stream()
                        .filter(fact -> fact.column() == 0 && fact.isLiving())
                        .distinct()
                        .forEach(fact -> visitor.accept(placeholder, fact));
            });
        }
    }

    void forEachHold(Consumer<OldHold> visitor) {
        batch.forEach(space(HOLD), (key, record) -> {
            // Two flags say which of its parts are held.
            Decoder in = new Decoder(record, 2);
            String reason = in.text();
            String message = in.text();
            in.octet();
            visitor.accept(new OldHold(OldStamp.read(Decoder.ofKey(key)), reason, message, in.fixed32(), in.values()));
        });
    }

    void forEachDeposit(Consumer<Deposit> visitor) {
        batch.forEach(space(DEPOSIT), (key, encrypted) -> {
            Decoder in = Decoder.ofKey(key);
            int origin = in.fixed32();
            visitor.accept(new Deposit(new OldStamp(in.fixed64(), origin), encrypted));
        });
    }

    /** The tables that its log was written for. */
    List<Shape> shapes() {
        if (!(batch.get(space(DEFINITION)) instanceof byte[] record)) {
            return List.of();
        }
        Decoder in = new Decoder(record, 1 + Long.BYTES);
        in.list(in::text);
        return in.list(() -> new Shape(in.text(), in.text(), in.list(in::text)));
    }

    /** The clock at which a mapping was added to the running network. It is 0 or 1 for one that has sent its whole past. */
    long startOf(int mapping) {
        return batch.counter("start of mapping " + mapping);
    }

    boolean isOffline() {
        return batch.counter("kept offline") != 0;
    }

    long onOneDisk() {
        return Math.max(0, batch.counter("kept logged") - batch.counter("kept safe count"));
    }

    boolean isRestored() {
        return batch.counter("restored") != 0;
    }

    /** Its rows are then incomplete. A store that has never taken a turn counts too. */
    boolean isRecovering() {
        return wasBeingConverted
                || batch.counter("recovery stage") != 0
                || batch.counter("kept resetting") != 0
                || batch.get(space(DEFINITION)) == null;
    }

    /** Whether it has been in a state that its peer has noted. A recovery made up for all of earlier lives, but not for a later release's. */
    boolean hasHad(DiskVersion seen) {
        long life = batch.counter("kept life");
        boolean isOfLaterRelease = seen.life() / Tau.FIRST_NEW_CLOCK == 1;
        return seen.life() == life
                ? seen.turn() <= batch.counter("kept turns of " + seen.run())
                : seen.life() < life && !isOfLaterRelease;
    }

    private static Encoder space(char code) {
        return new Encoder().octet(code);
    }
}
