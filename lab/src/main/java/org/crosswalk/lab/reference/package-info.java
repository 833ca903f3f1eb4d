/**
 * Computes docs/semantics.md as it is written: one transaction at a time, each phase from scratch, with nested loops. It
 * shares with the engine only the compiled rules, the evaluation of terms, and the records that a log is made of.
 */
@NullMarked
package org.crosswalk.lab.reference;

import org.jspecify.annotations.NullMarked;
