package org.crosswalk.host.sql;

import java.util.List;
import java.util.Optional;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * What the copy reads from the engine when it has missed steps; each method is the engine's of the same name. Calls
 * come from the copy's own thread, and may block until the engine's thread has answered or they are interrupted.
 */
public interface Feed {
    long lastStep();

    Optional<List<Step>> steps(long after, int limit);

    Optional<Step.Part> part(long step, byte @Nullable [] place);

    List<Step.Change> rows(Table table, @Nullable List<Value> afterKey, int limit);
}
