package org.crosswalk.model.network;

import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * One peer's definition.
 *
 * @param link where neighbours reach it; null for a laptop, which dials out
 * @param tables by name, in the order of the schema
 */
public record Peer(String name, Address api, @Nullable Address link, SequencedMap<String, Table> tables, Trust trust) {
    public record Address(String host, int port) {}
}
