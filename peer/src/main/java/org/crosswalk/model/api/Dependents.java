package org.crosswalk.model.api;

import org.jspecify.annotations.Nullable;

/**
 * What a stretch of a table has only by way of some mappings.
 *
 * @param values those in the rows that would stay
 * @param next where the next stretch begins, or null after the last
 */
public record Dependents(int rows, int values, @Nullable String next) {}
