package org.crosswalk.core.store;

import java.lang.ref.WeakReference;
import java.util.Arrays;
import org.crosswalk.model.value.Content;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** One of the {@link LongTexts}. It is read when it is asked for, and the collector may take it again. */
public final class StoredText implements Content {
    final byte[] digest;

    private final LongTexts texts;
    private final int hash;
    private WeakReference<@Nullable Value> known = new WeakReference<>(null);

    StoredText(LongTexts texts, byte[] digest, int hash) {
        this.texts = texts;
        this.digest = digest;
        this.hash = hash;
    }

    @Override
    public Value read() {
        Value value = known.get();
        if (value == null) {
            value = texts.load(digest);
            known = new WeakReference<>(value);
        }
        return value;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof StoredText text && Arrays.equals(digest, text.digest);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
