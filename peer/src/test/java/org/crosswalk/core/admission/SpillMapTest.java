package org.crosswalk.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Store;
import org.junit.jupiter.api.Test;

class SpillMapTest {
    private final TreeMap<byte[], byte[]> records = new TreeMap<>(Arrays::compareUnsigned);
    private final Batch batch = new Batch(new Store() {
        @Override
        public byte[] get(byte[] key) {
            return records.get(key);
        }

        @Override
        public void scan(byte[] from, byte[] to, Visitor visitor) {
            var _ = records.subMap(from, to).entrySet().stream()
                    .allMatch(each -> visitor.visit(each.getKey(), each.getValue()));
        }

        @Override
        public void write(List<Write> writes) {
            writes.forEach(write -> records.compute(write.key(), (_, _) -> write.value()));
        }

        @Override
        public void sync() {}
    });

    private SpillMap<Long, Long> open(int most) {
        return new SpillMap<>(
                batch,
                SpillMap.Name.PENDING,
                most,
                new SpillMap.Codec<>(
                        (key, out) -> out.number(key), (value, out) -> out.number(value), Decoder::number));
    }

    @Test
    void behavesLikeAMapWhateverIsInTheStore() {
        SpillMap<Long, Long> map = open(5);
        Map<Long, Long> model = new HashMap<>();
        SplittableRandom random = new SplittableRandom(1);
        for (long step = 0; step < 20_000; step++) {
            long key = random.nextLong(40);
            switch (random.nextInt(4)) {
                case 0 -> {
                    map.put(key, step);
                    model.put(key, step);
                }
                case 1 -> assertThat(map.remove(key)).isEqualTo(model.remove(key));
                case 2 -> assertThat(map.get(key)).isEqualTo(model.get(key));
                default -> {
                    map.trim();
                    batch.commit();
                    assertThat(model.size() - records.size()).isBetween(0, 5);
                }
            }
            assertThat(map.size()).isEqualTo(model.size());
        }
    }

    @Test
    void losesNothingWhenTheBatchIsTakenBack() {
        SpillMap<Long, Long> map = open(0);
        map.put(1L, 10L);
        map.trim();

        batch.mark();
        assertThat(map.get(1L)).isEqualTo(10);
        batch.undo();
        map.trim();

        assertThat(map.get(1L)).isEqualTo(10);
    }

    @Test
    void aStartClearsWhatAnEarlierRunLeftOnAnyNumberOfPages() {
        SpillMap<Long, Long> earlier = open(0);
        for (long key = 0; key < 2_500; key++) {
            earlier.put(key, key);
        }
        earlier.trim();
        batch.commit();
        assertThat(records).hasSize(2_500);

        assertThat(open(0).isEmpty()).isTrue();
        batch.commit();
        assertThat(records).isEmpty();
    }
}
