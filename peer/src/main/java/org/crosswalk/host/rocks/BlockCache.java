package org.crosswalk.host.rocks;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import org.rocksdb.LRUCache;

/**
 * RocksDB's cache, with a size that can change. Only the library's C interface has that call. Its handle for a cache is the same as that of
 * the Java interface: the address of a shared pointer.
 */
final class BlockCache extends LRUCache {
    BlockCache(long bytes) {
        super(bytes, 1);
    }

    @SuppressWarnings("restricted")
    void resize(long bytes) {
        MemorySegment function = SymbolLookup.loaderLookup().findOrThrow("rocksdb_cache_set_capacity");
        try {
            Linker.nativeLinker()
                    .downcallHandle(function, FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG))
                    .invokeExact(MemorySegment.ofAddress(nativeHandle_), bytes);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot resize the store's cache", e);
        }
    }
}
