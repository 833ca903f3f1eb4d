package org.crosswalk.core.engine;

import java.util.List;
import org.crosswalk.model.api.Edit;
import org.jspecify.annotations.Nullable;

/** An own transaction that is still to be answered. */
record Submission(long request, @Nullable String id, List<Edit> edits) {}
