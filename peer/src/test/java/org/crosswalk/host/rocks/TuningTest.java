package org.crosswalk.host.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.crosswalk.host.process.NativeLibraries;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class TuningTest {
    private static final long MIB = 1 << 20;

    @Test
    void theCacheAndTheMemtablesGrowWithAnOpenStore(@TempDir Path folder) throws IOException, RocksDBException {
        NativeLibraries.load();
        try (Tuning tuning = new Tuning(0);
                RocksDB db = RocksDB.open(tuning.options, folder.toString())) {
            assertSizes(db, 32, 16);
            tuning.follow(db, 100 * MIB);
            assertSizes(db, 32, 16);
            tuning.follow(db, 400 * MIB);
            assertSizes(db, 96, 48);
            tuning.follow(db, 100 * MIB);
            assertSizes(db, 96, 48);
        }
    }

    private static void assertSizes(RocksDB db, long cacheMiB, long memtableMiB) throws RocksDBException {
        assertThat(db.getLongProperty("rocksdb.block-cache-capacity")).isEqualTo(cacheMiB * MIB);
        assertThat(db.getOptions().writeBufferSize()).isEqualTo(memtableMiB * MIB);
    }
}
