package org.crosswalk.core.meaning;

import org.crosswalk.core.program.Target;

/** Is told how a speaker comes to what it says, for tracing. It has no part in the result. */
public interface Observer {
    Observer NONE = new Observer() {};

    /** A match gives this claim. It has a row for each atom of the target's rule. */
    default void gives(Given given, Target target, Image[] rows) {}

    /** A return is not sent, because the mapping has made a NULL of this value. */
    default void empties(Target target, Cell value) {}
}
