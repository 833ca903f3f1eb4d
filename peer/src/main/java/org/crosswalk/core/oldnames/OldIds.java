package org.crosswalk.core.oldnames;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.HexFormat;
import org.crosswalk.model.network.Mapping;

/** The numbers that earlier releases made from names. */
public final class OldIds {
    private OldIds() {}

    public static int ofPeer(String peer) {
        return (int) role(peer);
    }

    public static int ofTable(String peer, String table) {
        return (int) role(peer + "." + table);
    }

    public static int ofMapping(Mapping mapping) {
        return (int) role(String.join(" ", mapping.name(), mapping.source(), mapping.target()));
    }

    /** What the answer to an old transaction called its stamp. */
    public static String stamp(long clock, String origin) {
        return HexFormat.of().toHexDigits(clock) + "-" + HexFormat.of().toHexDigits(ofPeer(origin));
    }

    /** What a placeholder is named by, besides its arguments. */
    static long role(String name) {
        return Hashing.komihash5_0().hashCharsToLong(name);
    }
}
