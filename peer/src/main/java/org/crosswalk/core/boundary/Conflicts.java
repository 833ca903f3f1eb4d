package org.crosswalk.core.boundary;

import java.util.List;
import org.crosswalk.model.api.Explanation;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The contested rows in one stretch of a table. They have no index, which every edit would pay for.
 *
 * @param next the key after which to go on, unless the table has ended
 */
public record Conflicts(
        List<Explanation> rows, int searched, @Nullable List<Value> next) {}
