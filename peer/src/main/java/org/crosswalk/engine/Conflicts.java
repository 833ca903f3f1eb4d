package org.crosswalk.engine;

import java.util.List;
import org.crosswalk.protocol.Explanation;
import org.crosswalk.value.Value;

/** Kept for the host's sake. This prototype finds none. */
public record Conflicts(List<Explanation> rows, int searched, List<Value> next) {}
