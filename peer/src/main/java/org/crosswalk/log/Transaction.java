package org.crosswalk.log;

import java.util.List;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;

/** A committed transaction as its origin logs it: the entries that it makes, in rows of its tables or in aliases. */
public record Transaction(Stamp stamp, List<Write> writes) {
    public record Write(RowId row, List<Entry> entries) {}
}
