package org.crosswalk.core.history;

import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.replay.Rows;

/** What a history is worked out from. */
public record HistorySources(Plan plan, Rows rows, Visibility visibility, KeptChanges kept) {}
