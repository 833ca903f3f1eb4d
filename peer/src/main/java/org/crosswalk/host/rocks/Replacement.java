package org.crosswalk.host.rocks;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiConsumer;
import org.crosswalk.core.store.Store;
import org.crosswalk.host.credentials.PrivateFiles;

/**
 * Puts a converted store in the place of one of an earlier format. It is made beside that one, and the label's rename commits it. Until
 * then the earlier release opens the folder as before, and from then on it refuses it.
 */
record Replacement(Path folder, Path store) {
    static final String CONVERTED = ".crosswalk-converted";

    private Path converted() {
        return folder.resolve(CONVERTED);
    }

    /** @param conversion fills the second store from the first, and syncs it */
    void make(BiConsumer<Store, Store> conversion, Label label) throws IOException {
        try {
            try (RocksStore old = RocksStore.open(store);
                    RocksStore next = RocksStore.open(converted())) {
                conversion.accept(old, next);
            }
            PrivateFiles.sync(folder);
            label.writeTo(folder);
        } finally {
            settle();
        }
    }

    /** Finishes or takes back one that was cut short, by what the label says. */
    void settle() throws IOException {
        if (!Files.exists(converted())) {
            return;
        }
        if (Label.of(folder).needsConversion()) {
            PrivateFiles.deleteAll(converted());
        } else {
            PrivateFiles.sync(folder);
            PrivateFiles.deleteAll(store);
            Files.move(converted(), store, ATOMIC_MOVE);
        }
        PrivateFiles.sync(folder);
    }
}
