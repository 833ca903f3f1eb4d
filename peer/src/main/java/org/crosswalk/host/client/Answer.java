package org.crosswalk.host.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** The rows of one query. JSON has fewer types than SQL, so dates come as texts and reals as decimals. */
public record Answer(List<String> columns, List<List<Value>> rows) {
    public static Answer of(JsonNode result) {
        return new Answer(
                result.path("columns").valueStream().map(JsonNode::asText).toList(),
                result.path("rows")
                        .valueStream()
                        .map(row -> row.valueStream().map(Answer::value).toList())
                        .toList());
    }

    public static Value value(JsonNode cell) {
        return switch (cell.getNodeType()) {
            case NUMBER ->
                cell.isIntegralNumber() && cell.canConvertToLong()
                        ? new Value.Int(cell.longValue())
                        : new Value.Decimal(cell.decimalValue());
            case STRING -> new Value.Text(cell.textValue());
            case BOOLEAN -> new Value.Bool(cell.booleanValue());
            case OBJECT -> Values.placeholder(cell.path("placeholder").asText());
            default -> Value.NULL;
        };
    }
}
