package org.crosswalk.host.sql;

import java.io.IOException;
import java.util.List;
import org.crosswalk.model.value.Value;

/** Takes the answers of a query row by row, so that they are in memory only in the form in which they are sent. */
public interface Results {
    /** Starts the answer to the next statement. */
    void begin(List<String> columns) throws IOException;

    void row(List<Value> row) throws IOException;

    void end() throws IOException;
}
