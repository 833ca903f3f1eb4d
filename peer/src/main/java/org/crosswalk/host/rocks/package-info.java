/** A peer's data folder, and the store on RocksDB inside it. */
@NullMarked
package org.crosswalk.host.rocks;

import org.jspecify.annotations.NullMarked;
