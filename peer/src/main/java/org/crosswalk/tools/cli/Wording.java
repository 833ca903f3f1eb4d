package org.crosswalk.tools.cli;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import org.crosswalk.host.client.Answer;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** How the commands name the rows and values in a peer's answers. */
final class Wording {
    private Wording() {}

    /** Such as {@code exam(student = 7, course = 'L101')}, for anything with a table and a key. */
    static String row(JsonNode keyed) {
        return keyed.path("key")
                .propertyStream()
                .map(cell -> cell.getKey() + " = " + value(cell.getValue()))
                .collect(joining(", ", keyed.path("table").asText() + "(", ")"));
    }

    static String value(JsonNode cell) {
        return value(Answer.value(cell));
    }

    static String value(Value value) {
        return value instanceof Value.Placeholder unknown
                ? "?" + Values.hex(unknown).substring(0, 8)
                : Values.text(value);
    }
}
