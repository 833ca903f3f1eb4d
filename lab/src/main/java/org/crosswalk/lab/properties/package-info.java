/**
 * Plays one edit at a time, and judges by what clients can read. It knows neither the exact meaning nor the compiled rules, so it
 * sees the faults that the engine shares with the reference model.
 */
@NullMarked
package org.crosswalk.lab.properties;

import org.jspecify.annotations.NullMarked;
