package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.crosswalk.core.store.Store;
import org.junit.jupiter.api.Test;

class MemoryStoreTest {
    @Test
    void aPowerCutKeepsSomePrefixOfWholeBatchesThatIncludesTheSyncedOnes() {
        Set<List<Byte>> survivors = new HashSet<>();
        for (int seed = 0; seed < 50; seed++) {
            MemoryStore store = new MemoryStore();
            for (byte batch = 1; batch <= 4; batch++) {
                store.write(List.of(
                        new Store.Write(new byte[] {batch}, new byte[] {0}),
                        new Store.Write(new byte[] {batch}, new byte[] {batch}),
                        new Store.Write(new byte[] {(byte) (batch - 1)}, null)));
            }
            store.syncUpTo(2);
            store.cutPower(new SplittableRandom(seed));
            List<Byte> values = new ArrayList<>();
            store.forEach((_, value) -> values.add(value[0]));
            survivors.add(values);
        }
        assertThat(survivors).containsExactlyInAnyOrder(List.of((byte) 2), List.of((byte) 3), List.of((byte) 4));
    }
}
