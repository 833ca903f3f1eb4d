package org.crosswalk.core.history;

import org.crosswalk.model.api.Step;

/** A row before and after a transaction. The places of one transaction's differences sort as text, in the order in which they are found. */
record Difference(String place, Step.Change before, Step.Change after) {}
