package org.crosswalk.core.history;

import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.core.store.LongTexts;
import org.crosswalk.model.value.Content;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Weights;

/** The long texts of one step's {@link Listings}. All but the first wait on the disk until the step ends. */
final class ListedTexts {
    private static final int CHARS_IN_HEAP = 4 << 20;

    private final Batch aside;
    private final LongTexts texts;
    private long chars;

    /** It deletes what a crash has left. */
    ListedTexts(Batch batch) {
        aside = batch.beside();
        texts = new LongTexts(aside, ListedTexts::prefix);
        deleteAll();
    }

    private static Encoder prefix() {
        return Space.SPILL.key().text("LISTED_TEXTS");
    }

    Content keep(Value value) {
        if (!LongTexts.isLong(value)) {
            return value;
        }
        chars += Weights.chars(value);
        if (chars <= CHARS_IN_HEAP) {
            return value;
        }
        Content stored = texts.store(value);
        aside.commit();
        return stored;
    }

    void clear() {
        if (chars > CHARS_IN_HEAP) {
            deleteAll();
        }
        chars = 0;
    }

    private void deleteAll() {
        aside.forEach(prefix(), (key, _) -> aside.delete(key));
        aside.commit();
    }
}
