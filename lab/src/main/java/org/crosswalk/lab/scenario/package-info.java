/**
 * Reads the plain-text scenarios and plays them, against real peer processes or against engines in virtual time. It
 * knows of a peer only what a client can see.
 */
@NullMarked
package org.crosswalk.lab.scenario;

import org.jspecify.annotations.NullMarked;
