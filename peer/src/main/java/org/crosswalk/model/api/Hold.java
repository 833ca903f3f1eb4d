package org.crosswalk.model.api;

import java.util.List;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** A transaction that this peer does not show, and one row that says why. {@code cursor} pages the list after it. */
public record Hold(String transaction, String reason, String message, Table table, List<Value> key, String cursor) {
    /** What somebody can do about it. A hold needs no command to lift. */
    public String liftsWhen() {
        String origin = transaction.substring(0, transaction.indexOf(':'));
        return switch (reason) {
            case "foreign_key" ->
                "the row that is referred to is entered here or arrives, or the reference is corrected."
                        + " Keep the row that refers to it: its delete would reach other peers too";
            case "unique" -> "one of the two rows is given another value or deleted, here or where it was entered";
            case "not_null" -> origin + " enters the missing value or deletes the row, or the column allows NULL here";
            case "check" -> origin + " corrects the value or deletes the row, or the CHECK is changed here";
            case "type" -> origin + " corrects the value or deletes the row, or the column or the mapping is changed";
            case "forbidden" -> origin + " undoes it, or is given the right";
            case "row_held" -> "the earlier transaction that it waits for is shown";
            default -> "the peer that it waits for is connected again and has caught up, or is retired";
        };
    }
}
