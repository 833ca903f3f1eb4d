package org.crosswalk.lab.week;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;

/** What the peers show and hold, in the shapes of the API, whether they are processes or engines in this JVM. */
interface Tables {
    /** One result, with {@code columns} and {@code rows}. */
    JsonNode query(int campus, String sql) throws IOException;

    /** Every hold at the campus, by its transaction. */
    Map<String, JsonNode> held(int campus) throws IOException;
}
