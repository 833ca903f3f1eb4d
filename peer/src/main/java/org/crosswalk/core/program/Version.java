package org.crosswalk.core.program;

import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.value.Tau;

/**
 * One text of a mapping, and the transactions that it runs for. Versions with one number run at the same time
 * only where they have taken the place of several mappings.
 *
 * @param added since when a mapping with its number has run
 * @param from the stamp of the first transaction or edition that it runs for
 * @param until the edition that has ended it, or never
 */
public record Version(int number, Mapping mapping, Tau added, Tau from, Tau until, Fate fate) {

    Version with(Mapping same) {
        return new Version(number, same, added, from, until, fate);
    }

    Version ended(Tau stamp, Fate ending) {
        return new Version(number, mapping, added, from, Tau.min(until, stamp), ending);
    }
}
