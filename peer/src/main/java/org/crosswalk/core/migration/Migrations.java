package org.crosswalk.core.migration;

import static com.google.common.base.Preconditions.checkState;

import java.util.Arrays;
import java.util.List;
import org.crosswalk.core.replay.Archive;
import org.crosswalk.core.replay.Audience;
import org.crosswalk.core.replay.SpelledEntries;
import org.crosswalk.core.storage.Format;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Chunks;
import org.crosswalk.core.store.Store;

/** Gives a store the migrations that it has not had. */
public final class Migrations {
    /** Oldest first. Add one at the end, and raise {@link Format#MIGRATIONS}. */
    private static final List<Migration> ALL = List.of(
            new Migration(Space.ALIAS, Migrations::moveShownWave),
            new Migration(Space.ARCHIVE, Archive::setTextsApart),
            new Migration(Space.INDEX, SpelledEntries::moveToUsualId),
            new Migration(Space.META, (batch, _, _) -> Audience.setListedBySpelling(batch, true)));

    private Migrations() {}

    /** Shown waves had shared the aliases' space, where those of two peers' numbers looked alike. They have a key and no value. */
    private static void moveShownWave(Batch batch, byte[] key, byte[] value) {
        if (key.length > 1 && value.length == 0) {
            batch.delete(key);
            batch.put(Space.SHOWN.key().raw(Arrays.copyOfRange(key, 1, key.length)), value);
        }
    }

    public static void run(Store store) {
        checkState(ALL.size() == Format.MIGRATIONS, "Format.MIGRATIONS must be %s", ALL.size());
        run(store, ALL);
    }

    static void run(Store store, List<Migration> all) {
        Batch batch = new Batch(store);
        Meta meta = new Meta(batch);
        while (meta.migrations < all.size()) {
            Migration next = all.get(meta.migrations);
            Chunks.forEachChunk(batch, next.space().key(), batch.get(Space.MIGRATED_UP_TO.key()), chunk -> {
                for (Chunks.Stored record : chunk) {
                    next.rewrite().apply(batch, record.key(), record.value());
                    batch.put(Space.MIGRATED_UP_TO.key(), record.key());
                }
            });
            batch.delete(Space.MIGRATED_UP_TO.key());
            meta.migrations++;
            meta.save(batch);
            batch.commit();
        }
    }
}
