package org.crosswalk.host.rocks;

import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteOptions;

/** RocksDB's options, for a peer that shares its machine with a hundred others. Memory is taken only as it is used. */
final class Tuning implements AutoCloseable {
    private static final long MIB = 1 << 20;
    private static final long LEAST_MEMTABLE_MIB = 16;
    private static final long MOST_MEMTABLE_MIB = 64;

    /** Keys come in no order, so every few flushes much of the store is written again. Memtables that grow with it keep that work in proportion. */
    private static final long STORED_FOR_A_MEMTABLE = 8;

    private final Cache cache;
    private final BloomFilter filter = new BloomFilter(10);

    final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);

    /** After writes without RocksDB's log, this skips the memtables. */
    final ReadOptions flushedOnly = new ReadOptions().setReadTier(ReadTier.PERSISTED_TIER);

    final Options options;

    /** For the store as large as it is now. */
    Tuning(long storedBytes) {
        long usualMiB = Math.clamp(storedBytes / MIB / STORED_FOR_A_MEMTABLE, LEAST_MEMTABLE_MIB, MOST_MEMTABLE_MIB);
        cache = new LRUCache(Long.getLong("crosswalk.cacheMiB", 2 * usualMiB) * MIB, 1);
        options = options(Long.getLong("crosswalk.memtableMiB", usualMiB) * MIB);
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
                // Many reads are misses, which this filter answers without a walk through the memtable.
                .setMemtableWholeKeyFiltering(true)
                .setMemtablePrefixBloomSizeRatio(0.02)
                .setMaxBytesForLevelBase(4 * memtableBytes)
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
