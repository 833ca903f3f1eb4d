package org.crosswalk.lab.sequential;

import java.util.List;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.model.value.Value;

/** One key of a peer's table, as it is spelled. */
public record Item(Rel rel, List<Value> key) {}
