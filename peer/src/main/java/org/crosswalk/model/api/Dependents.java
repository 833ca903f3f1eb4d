package org.crosswalk.model.api;

import com.google.common.collect.SetMultimap;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * What a stretch of a table has only by way of some mappings.
 *
 * @param values those in the rows that would stay
 * @param held by column, the values of the held updates of rows that show
 * @param next where the next stretch begins, or null after the last
 */
public record Dependents(
        int rows,
        int values,
        SetMultimap<Integer, Value> held,
        @Nullable String next) {}
