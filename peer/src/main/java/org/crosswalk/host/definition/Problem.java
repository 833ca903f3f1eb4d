package org.crosswalk.host.definition;

import org.jspecify.annotations.Nullable;

/**
 * One mistake in a network folder, or one thing that a peer leaves out of a dump.
 *
 * @param file relative to the folder
 * @param line from 1; a mistake in a file as a whole is on line 1
 * @param suggestion a known name that is nearly the unknown one
 */
public record Problem(
        String file, int line, String cause, @Nullable String suggestion) {
    @Override
    public String toString() {
        return file + ":" + line + ": " + cause + (suggestion == null ? "" : "; did you mean " + suggestion + "?");
    }
}
