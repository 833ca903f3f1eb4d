package org.crosswalk.core.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.model.value.Tau;
import org.junit.jupiter.api.Test;

class PageTest {
    private static final int ORIGIN = 3;

    private static final class Copy implements Page.Observer {
        final Batch batch = new Batch(new MemoryStore());

        /** Some of its stuck waves are only in the store. */
        final Page page = new Page(ORIGIN, false, batch, new StuckWaves(batch, 3), this);

        long bytes;

        @Override
        public void entered(Page changed, Tau wave, boolean wasStuck, boolean isStuck) {}

        @Override
        public void reopening(Tau wave) {
            throw new AssertionError(wave + " was sealed without its notices");
        }

        @Override
        public void sealed(Page changed) {}

        @Override
        public void grown(long more) {
            bytes += more;
        }

        void takeFrom(Copy other, int mostBytes) {
            Encoder out = other.page.after(page.version(), mostBytes).write(new Encoder());
            Page.Stretch stretch = Page.Stretch.read(new Decoder(out.toBytes()));
            page.take(stretch);
            page.offer(stretch.reached() == other.page.version() ? other.page.mark() : Tau.NONE);
        }
    }

    /** Copies take pieces from the writer and from each other at random. */
    @Test
    void noCopyTakesAStuckWaveForWholeAndAllEndEmpty() {
        for (int seed = 0; seed < 300; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            List<Copy> copies = List.of(new Copy(), new Copy(), new Copy(), new Copy());
            Page writer = copies.getFirst().page;
            List<Tau> stuck = new ArrayList<>();
            for (int step = 1; step <= 100; step++) {
                write(writer, stuck, Tau.stamp(Tau.FIRST_NEW_CLOCK + 2L * step, ORIGIN), random);
                Copy taker = copies.get(random.nextInt(1, copies.size()));
                taker.takeFrom(copies.get(random.nextInt(copies.size())), random.nextInt(40));
                assertThat(stuck)
                        .as("seed %d", seed)
                        .allMatch(wave -> !taker.page.isSealed(wave) || taker.page.isStuck(wave));
            }
            stuck.forEach(wave -> writer.publish(wave, Batch.NOTHING, 0));
            Set<Tau> marks = new HashSet<>();
            for (Copy copy : copies) {
                copy.takeFrom(copies.getFirst(), 1);
                marks.add(copy.page.mark());
                assertThat(copy.page.hasStuck()).isFalse();
                assertThat(copy.bytes).isZero();
            }
            assertThat(marks).containsExactly(writer.mark());
        }
    }

    private static void write(Page writer, List<Tau> stuck, Tau next, SplittableRandom random) {
        int choice = stuck.isEmpty() ? 0 : random.nextInt(6);
        if (choice < 2) {
            stuck.add(next);
            writer.publish(next, new byte[] {1}, 0);
            writer.seal(next);
        } else if (choice < 4) {
            writer.publish(stuck.get(random.nextInt(stuck.size())), new byte[] {2}, 0);
        } else if (choice == 4) {
            writer.publish(stuck.remove(random.nextInt(stuck.size())), Batch.NOTHING, 0);
        }
    }
}
