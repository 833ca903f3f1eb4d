package org.crosswalk.core.upgrade;

import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.storage.Space;
import org.crosswalk.request.Memo;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Store;
import org.crosswalk.value.Tau;

/**
 * Fills an empty store with the translated log of an old one. An engine that opens it makes the usual repair: it replays that log, and
 * serves once its neighbours have sent their rows.
 */
public final class Conversion {
    private static final int BYTES_PER_BATCH = 1 << 20;

    private final Batch batch;
    private final Translator translator;
    private Tau previous = Tau.NONE;
    private int unwrittenBytes;

    private Conversion(Plan plan, Store target) {
        batch = new Batch(target);
        translator = new Translator(plan);
    }

    /**
     * The target is of no use until this has returned.
     *
     * @throws IllegalArgumentException if the old store cannot be translated whole
     */
    public static void convert(Store old, Plan plan, Store target) {
        OldStore source = new OldStore(old);
        if (source.mayLackPages()) {
            throw new IllegalArgumentException("the peer has yet to get its log back from its neighbours");
        }
        Conversion conversion = new Conversion(plan, target);
        source.forEachPage(conversion::add);
        Batch batch = conversion.batch;
        source.forEachBlockOfIds(block -> batch.put(Space.ID_BLOCK.key().number(block), Batch.NOTHING));
        Meta meta = new Meta(batch);
        meta.isRecovering = true;
        meta.isOffline = source.isOffline();
        meta.save(batch);
        batch.commit();
        target.sync();
    }

    private void add(OldPage page) {
        Translator.Translated translated = translator.next(page);
        Tau stamp = translated.stamp();
        Encoder out = new Encoder().tau(previous);
        out.list(translated.changes(), change -> change.write(out, stamp));
        if (page.memo() instanceof Memo memo) {
            out.text(memo.id()).bytes(memo.write(new Encoder().tau(stamp)).toBytes());
        }
        byte[] entry = out.toBytes();
        batch.put(Space.LOG.key().tau(stamp), entry);
        previous = stamp;
        unwrittenBytes += entry.length;
        if (unwrittenBytes >= BYTES_PER_BATCH) {
            batch.commit();
            unwrittenBytes = 0;
        }
    }
}
