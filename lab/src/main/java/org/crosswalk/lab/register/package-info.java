/**
 * Plays a registrar's histories on campuses of different shapes whose mappings lose nothing, and compares each campus with one plain database that
 * took the same edits. It knows nothing of the core.
 */
@NullMarked
package org.crosswalk.lab.register;

import org.jspecify.annotations.NullMarked;
