package org.crosswalk.core.lineage;

import static org.assertj.core.api.Assertions.assertThat;

import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.store.Batch;
import org.crosswalk.lab.sim.MemoryStore;
import org.junit.jupiter.api.Test;

class DiskStateTest {
    private static DiskVersion run(MemoryStore disk, long name, int applications, int deposits) {
        Batch batch = new Batch(disk);
        Meta meta = new Meta(batch);
        assertThat(new Runs(batch, meta, name << 40).seriesOfSteps().applyAsLong(0))
                .isNotZero();
        meta.serial += applications;
        meta.depositsKept += deposits;
        meta.save(batch);
        batch.commit();
        return DiskState.versionOf(disk);
    }

    @Test
    void aDiskHasHadAllOfItsOwnPast() {
        MemoryStore disk = new MemoryStore();
        DiskVersion first = run(disk, 1, 5, 0);
        DiskVersion second = run(disk, 2, 0, 1);
        assertThat(DiskState.lacks(disk, first) || DiskState.lacks(disk, second))
                .isFalse();
    }

    @Test
    void aCopyLacksWhatCameLaterHoweverFarItHasGoneSince() {
        MemoryStore disk = new MemoryStore();
        MemoryStore copy = new MemoryStore();
        run(disk, 1, 5, 0);
        run(copy, 1, 5, 0);
        DiskVersion later = run(disk, 2, 1, 0);
        run(copy, 3, 100, 0);
        assertThat(DiskState.lacks(copy, later)).isTrue();
    }

    @Test
    void evenIfThatWasOnlyADeposit() {
        MemoryStore copy = new MemoryStore();
        run(copy, 1, 5, 0);
        assertThat(DiskState.lacks(copy, run(new MemoryStore(), 1, 5, 1))).isTrue();
    }
}
