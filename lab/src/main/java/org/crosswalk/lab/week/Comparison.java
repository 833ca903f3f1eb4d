package org.crosswalk.lab.week;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;

/** Compares one query's answer with the rows that the model expects. */
final class Comparison {
    private Comparison() {}

    /** One line for each row that is missing or unexpected. A wrong row is both, and the two sort together. */
    static List<String> differences(List<Map<String, Object>> expected, JsonNode result) {
        List<String> columns =
                result.path("columns").valueStream().map(JsonNode::asText).toList();
        Set<String> missing = new HashSet<>();
        for (Map<String, Object> row : expected) {
            if (!row.keySet().equals(Set.copyOf(columns))) {
                return List.of("has the columns " + columns + ", not " + row.keySet());
            }
            StringJoiner text = new StringJoiner(", ", "(", ")");
            columns.forEach(column -> text.add(modelled(row.getOrDefault(column, ""))));
            missing.add(text.toString());
        }
        List<String> differences = new ArrayList<>();
        for (JsonNode row : result.path("rows")) {
            StringJoiner text = new StringJoiner(", ", "(", ")");
            row.forEach(value -> text.add(shown(value)));
            if (!missing.remove(text.toString())) {
                differences.add(text + " is unexpected");
            }
        }
        missing.forEach(row -> differences.add(row + " is missing"));
        differences.sort(null);
        return differences;
    }

    private static String modelled(Object value) {
        return switch (value) {
            case BigDecimal decimal -> plain(decimal);
            case String text when !text.equals(Rows.PLACEHOLDER) -> "'" + text + "'";
            default -> value.toString();
        };
    }

    private static String shown(JsonNode value) {
        if (value.has("placeholder")) {
            return Rows.PLACEHOLDER;
        }
        if (value.isFloatingPointNumber()) {
            return plain(value.decimalValue());
        }
        return value.isTextual() ? "'" + value.textValue() + "'" : value.asText();
    }

    private static String plain(BigDecimal decimal) {
        return decimal.stripTrailingZeros().toPlainString();
    }
}
