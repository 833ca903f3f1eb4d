/** What a seed stands for: a small random network as definition text, and a script of edits and faults to play on it. */
@NullMarked
package org.crosswalk.lab.simulation.script;

import org.jspecify.annotations.NullMarked;
