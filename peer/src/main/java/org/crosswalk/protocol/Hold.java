package org.crosswalk.protocol;

import java.util.List;
import org.crosswalk.network.Table;
import org.crosswalk.value.Value;

/** A transaction that this peer does not show, and one row that says why. {@code cursor} pages the list after it. */
public record Hold(String transaction, String reason, String message, Table table, List<Value> key, String cursor) {}
