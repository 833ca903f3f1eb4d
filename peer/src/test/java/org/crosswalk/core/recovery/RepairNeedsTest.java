package org.crosswalk.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.crosswalk.core.store.Batch;
import org.crosswalk.host.process.NativeLibraries;
import org.crosswalk.host.rocks.RocksStore;
import org.crosswalk.model.value.Tau;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a relay passes on of a repair waits for the same waves after a restart. */
class RepairNeedsTest {
    @Test
    void theyAreReadFromTheStoreAndOnlyForTheirOwnRepair(@TempDir Path folder) throws IOException {
        Tau repair = Tau.stamp(1_999, 1);
        List<Tau> waves = List.of(Tau.stamp(5, 2), Tau.stamp(7, 3));
        NativeLibraries.load();
        for (Tau wave : waves) {
            try (RocksStore store = RocksStore.open(folder.resolve("store"))) {
                Batch batch = new Batch(store);
                new RepairNeeds(batch).add(repair, List.of(wave));
                batch.commit();
                store.sync();
            }
        }

        try (RocksStore store = RocksStore.open(folder.resolve("store"))) {
            RepairNeeds needs = new RepairNeeds(new Batch(store));
            assertThat(needs.of(repair)).containsExactlyElementsOf(waves);
            assertThat(needs.of(Tau.stamp(2_999, 1))).isEmpty();
        }
    }
}
