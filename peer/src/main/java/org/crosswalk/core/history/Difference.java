package org.crosswalk.core.history;

/** What a transaction did to a row. The places of one transaction's differences sort as text, in the order in which they are found. */
record Difference(String place, RowName row, ListedChange change) {}
