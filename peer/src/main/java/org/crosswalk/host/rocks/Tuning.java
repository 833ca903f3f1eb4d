package org.crosswalk.host.rocks;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteOptions;

/** RocksDB's options, for a peer that shares its machine with a hundred others. Memory is taken only as it is used. */
final class Tuning implements AutoCloseable {
    /** A kind of record and a hash, or the start of a row's key. See journal/a-hubs-slack.md. */
    static final int FILTERED_BYTES = 1 + Long.BYTES;

    private static final long MIB = 1 << 20;
    private static final long LEAST_MEMTABLE_MIB = 16;
    private static final long MOST_MEMTABLE_MIB = 64;

    /** Keys come in no order, so every few flushes much of the store is written again. Memtables that grow with it keep that work in proportion. */
    private static final long STORED_FOR_A_MEMTABLE = 8;

    private static final long MEMTABLES_FOR_THE_FIRST_LEVEL = 4;
    private static final long STORED_FOR_THE_CACHE = 4;
    private static final long MACHINE_FOR_THE_CACHE = 32;

    /** The sizes change only when the store has grown by so much. */
    private static final long STEP_MIB = 64;

    private final BlockCache cache;
    private final BloomFilter filter = new BloomFilter(10);

    final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);

    /** After writes without RocksDB's log, this skips the memtables. */
    final ReadOptions flushedOnly = new ReadOptions().setReadTier(ReadTier.PERSISTED_TIER);

    final Options options;

    /** How large a store the sizes are for. */
    private long storedMiB;

    /** For the store as large as it is now. */
    Tuning(long storedBytes) {
        storedMiB = inSteps(storedBytes);
        cache = new BlockCache(cacheBytes());
        options = options(memtableBytes());
    }

    /** Lets the cache and the memtables of the open store grow with it. */
    void follow(RocksDB db, long storedBytes) throws RocksDBException {
        if (inSteps(storedBytes) <= storedMiB) {
            return;
        }
        long cacheBefore = cacheBytes();
        long memtableBefore = memtableBytes();
        storedMiB = inSteps(storedBytes);
        if (cacheBytes() != cacheBefore) {
            cache.resize(cacheBytes());
        }
        if (memtableBytes() != memtableBefore) {
            db.setOptions(MutableColumnFamilyOptions.builder()
                    .setWriteBufferSize(memtableBytes())
                    .setMaxBytesForLevelBase(MEMTABLES_FOR_THE_FIRST_LEVEL * memtableBytes())
                    .build());
        }
    }

    private static long inSteps(long bytes) {
        return bytes / MIB / STEP_MIB * STEP_MIB;
    }

    private long memtableBytes() {
        long usualMiB = Math.clamp(storedMiB / STORED_FOR_A_MEMTABLE, LEAST_MEMTABLE_MIB, MOST_MEMTABLE_MIB);
        return Long.getLong("crosswalk.memtableMiB", usualMiB) * MIB;
    }

    private long cacheBytes() {
        long usualMiB = Math.max(2 * LEAST_MEMTABLE_MIB, storedMiB / STORED_FOR_THE_CACHE);
        if (usualMiB > 2 * MOST_MEMTABLE_MIB) {
            long machineBytes = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                    .getTotalMemorySize();
            usualMiB = Math.clamp(machineBytes / MIB / MACHINE_FOR_THE_CACHE, 2 * MOST_MEMTABLE_MIB, usualMiB);
        }
        return Long.getLong("crosswalk.cacheMiB", usualMiB) * MIB;
    }

    private Options options(long memtableBytes) {
        return new Options()
                .setCreateIfMissing(true)
                .setParanoidChecks(true)
                // Without its log, RocksDB promises a prefix of the batches after a crash only with this.
                .setAtomicFlush(true)
                .setAvoidFlushDuringShutdown(true)
                // For the log in a folder of format 4.
                .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery)
                .setWriteBufferSize(memtableBytes)
                .setMaxWriteBufferNumber(3)
                .setArenaBlockSize(MIB / 4)
                .setAllowConcurrentMemtableWrite(false)
                .useCappedPrefixExtractor(FILTERED_BYTES)
                // Many reads are misses, which this filter answers without a walk through the memtable.
                .setMemtableWholeKeyFiltering(true)
                .setMemtablePrefixBloomSizeRatio(0.02)
                .setMaxBytesForLevelBase(MEMTABLES_FOR_THE_FIRST_LEVEL * memtableBytes)
                .setTargetFileSizeBase(16 * MIB)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setMaxBackgroundJobs(2)
                // A file that is synced all at once stands in front of the commits of every peer on its disk.
                .setBytesPerSync(512 << 10)
                .setMaxFileOpeningThreads(1)
                // Space reserved ahead for each file would add up to gigabytes on a machine full of peers.
                .setAllowFAllocate(false)
                .setMaxManifestFileSize(8 * MIB)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setKeepLogFileNum(2)
                .setMaxLogFileSize(MIB)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0)
                // Indexes and filters stay in memory outside the cache. They take about two bytes a key.
                .setTableFormatConfig(
                        new BlockBasedTableConfig().setBlockCache(cache).setFilterPolicy(filter));
    }

    @Override
    public void close() {
        unlogged.close();
        flushedOnly.close();
        options.close();
        filter.close();
        cache.close();
    }
}
