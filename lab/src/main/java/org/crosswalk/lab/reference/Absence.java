package org.crosswalk.lab.reference;

import java.util.Set;
import org.crosswalk.completion.Gap;
import org.crosswalk.exchange.Stamp;

/**
 * The links of these gaps carry what they would, had their transactions never been made.
 *
 * @param hasRetracted whether what those end is gone from the links all the same, as when an end has come by another way
 */
public record Absence(Set<Gap> gaps, boolean hasRetracted) {
    boolean misses(Stamp transaction) {
        return gaps.stream().anyMatch(gap -> gap.transaction().equals(transaction));
    }

    boolean stops(String sender, String receiver) {
        return !sender.equals(receiver)
                && gaps.stream()
                        .anyMatch(gap -> gap.addressee().equals(receiver)
                                && gap.sender().orElse(sender).equals(sender));
    }
}
