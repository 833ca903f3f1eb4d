package org.crosswalk.rocks;

import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.WALRecoveryMode;

/** RocksDB's options, for a peer that shares its machine with a hundred others. Memory is taken only as it is used. */
final class Tuning implements AutoCloseable {
    private static final long MIB = 1 << 20;
    private static final long CACHE_BYTES = Long.getLong("crosswalk.cacheMiB", 32) * MIB;
    private static final long MEMTABLE_BYTES = Long.getLong("crosswalk.memtableMiB", 16) * MIB;

    private final Cache cache = new LRUCache(CACHE_BYTES, 1);
    private final BloomFilter filter = new BloomFilter(10);

    final Options options = noticingLostLogs()
            .setCreateIfMissing(true)
            .setParanoidChecks(true)
            .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery)
            .setWriteBufferSize(MEMTABLE_BYTES)
            .setMaxWriteBufferNumber(3)
            .setArenaBlockSize(MIB / 4)
            .setAllowConcurrentMemtableWrite(false)
            // Many reads are misses, which this filter answers without a walk through the memtable.
            .setMemtableWholeKeyFiltering(true)
            .setMemtablePrefixBloomSizeRatio(0.02)
            .setMaxBytesForLevelBase(4 * MEMTABLE_BYTES)
            .setTargetFileSizeBase(MEMTABLE_BYTES)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setMaxBackgroundJobs(2)
            .setMaxFileOpeningThreads(1)
            // Space reserved ahead for each log would add up to gigabytes on a machine full of peers.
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

    /**
     * Each log names the one before it. Otherwise a manifest that has lost its end would pass for a whole one, and the
     * table files that it no longer lists would be deleted. Java has no setter for this option.
     */
    private static Options noticingLostLogs() {
        Properties settings = new Properties();
        settings.setProperty("track_and_verify_wals", "true");
        try (DBOptions database = DBOptions.getDBOptionsFromProps(settings);
                ColumnFamilyOptions family = new ColumnFamilyOptions()) {
            return new Options(database, family);
        }
    }

    @Override
    public void close() {
        options.close();
        filter.close();
        cache.close();
    }
}
