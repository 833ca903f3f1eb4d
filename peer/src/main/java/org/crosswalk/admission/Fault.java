package org.crosswalk.admission;

import java.util.List;
import org.crosswalk.exchange.RowId;

/** A broken constraint, the unit that is blamed for it, the row that shows it best, and all the rows that it involves. */
record Fault(Violation violation, Unit blamed, RowId row, List<RowId> involved) {}
