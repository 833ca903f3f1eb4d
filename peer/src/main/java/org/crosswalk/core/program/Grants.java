package org.crosswalk.core.program;

import java.util.Map;
import org.crosswalk.model.value.Tau;

/**
 * The peers whose deletes are accepted. One from before its author was listed goes on only hiding the row.
 *
 * @param since by the number of the peer: the edition that listed it
 */
public record Grants(Map<Integer, Tau> since) {
    public static final Grants NONE = new Grants(Map.of());

    public boolean covers(Tau stamp) {
        return !since.isEmpty() && stamp.isAtLeast(since.getOrDefault(stamp.origin(), Tau.NEVER));
    }
}
