package org.crosswalk.core.recovery;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Store;
import org.crosswalk.model.value.Tau;

/** Begins a recovery: deletes all that can be computed again. */
public final class Wipe {
    private static final EnumSet<Space> KEPT = EnumSet.of(
            Space.META,
            Space.LOG,
            Space.REQUEST,
            Space.SIGNATURE,
            Space.KEPT_CHANGE,
            Space.ID_BLOCK,
            Space.DEPOSIT,
            Space.LOSS,
            Space.SHOWN,
            Space.FORMER_NEIGHBOUR,
            Space.REPEAT,
            Space.SET_ASIDE,
            Space.DEFINITION,
            Space.ALIAS,
            Space.OLD_PAGE,
            Space.PICTURE);

    private static final int DELETES_AT_ONCE = 10_000;

    private Wipe() {}

    /** The store is first marked as recovering, so a wipe that is cut short is done again. */
    public static void allDerived(Store store) {
        Batch batch = new Batch(store);
        Meta meta = new Meta(batch);
        meta.isRecovering = true;
        meta.repair = meta.lastLogged = meta.lastSafe = Tau.NONE;
        meta.series = meta.logged = meta.safe = meta.lastStep = meta.forgottenSteps = 0;
        meta.save(batch);
        batch.commit();
        EnumSet.complementOf(KEPT).forEach(space -> clear(store, space));
    }

    static void clear(Store store, Space space) {
        byte[] end = {(byte) (space.code + 1)};
        byte[] from = {(byte) space.code};
        while (true) {
            List<Store.Write> deletes = new ArrayList<>();
            store.scan(
                    from, end, (key, _) -> deletes.add(new Store.Write(key, null)) && deletes.size() < DELETES_AT_ONCE);
            store.write(deletes);
            if (deletes.size() < DELETES_AT_ONCE) {
                return;
            }
            from = deletes.getLast().key();
        }
    }
}
