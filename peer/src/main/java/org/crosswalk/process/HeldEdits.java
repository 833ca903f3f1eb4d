package org.crosswalk.process;

import java.util.List;
import org.crosswalk.engine.Engine;
import org.crosswalk.network.Network;
import org.crosswalk.value.Value;

/** Not supported by this prototype. */
final class HeldEdits {
    static final List<String> COLUMNS = List.of("transaction", "held because", "table", "row", "column", "value");

    private HeldEdits() {}

    static List<List<Value>> of(Engine engine, Network network, String peer) {
        throw new UnsupportedOperationException("salvaging held edits is not supported");
    }
}
