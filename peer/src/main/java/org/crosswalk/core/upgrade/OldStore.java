package org.crosswalk.core.upgrade;

import java.util.function.Consumer;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Store;

/** What is read of a store of formats 4 to 9. */
final class OldStore {
    private static final char LOG = 'l';
    private static final char ID_BLOCK = 'B';
    private static final char DEFINITION = 'D';
    private static final char SET_ASIDE = 'Y';

    /** How far a later release had got with converting format 4. */
    private static final String STAGE = "kept upgrade";

    private static final int UNTOUCHED = 0;
    private static final int DONE = 3;

    private final Batch batch;

    OldStore(Store store) {
        batch = new Batch(store);
    }

    /** In the order of their stamps. A conversion of format 4 that was cut short has set the whole log aside. */
    void forEachPage(Consumer<OldPage> visitor) {
        long stage = batch.counter(STAGE);
        if (stage == UNTOUCHED && batch.get(space(DEFINITION)) != null) {
            batch.forEach(space(LOG), (_, page) -> visitor.accept(FormatFour.read(page)));
        } else {
            Encoder log = stage == UNTOUCHED || stage == DONE
                    ? space(LOG)
                    : space(SET_ASIDE).octet(LOG);
            batch.forEach(log, (_, page) -> visitor.accept(FormatSix.read(page)));
        }
    }

    void forEachBlockOfIds(Consumer<Long> visitor) {
        batch.forEach(
                space(ID_BLOCK), (key, _) -> visitor.accept(Decoder.ofKey(key).number()));
    }

    boolean isOffline() {
        return batch.counter("kept offline") != 0;
    }

    /** Such a store may lack the end of its log, which then lies with its neighbours. */
    boolean mayLackPages() {
        return batch.counter("restored") != 0
                || batch.counter("recovery stage") != 0
                || batch.counter("kept resetting") != 0;
    }

    private static Encoder space(char code) {
        return new Encoder().octet(code);
    }
}
