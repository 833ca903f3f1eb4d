package org.crosswalk.host.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.ValueException;

/** Values to and from JSON. Decimals keep all their digits, and a placeholder is always an object. */
public final class ValueJson {
    private static final String PLACEHOLDER = "placeholder";
    private static final Pattern PLACEHOLDER_ID = Pattern.compile("[0-9a-fA-F]{32}");

    private ValueJson() {}

    public static void write(JsonGenerator out, Value value) throws IOException {
        switch (value) {
            case Value.Null _ -> out.writeNull();
            case Value.Int number -> out.writeNumber(number.value());
            case Value.Real number -> out.writeNumber(number.value());
            case Value.Decimal number -> out.writeNumber(number.value());
            case Value.Text text -> out.writeString(text.value());
            case Value.Bool truth -> out.writeBoolean(truth.value());
            case Value.Date date -> out.writeString(date.value().toString());
            case Value.Timestamp time -> out.writeString(DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time.value()));
            case Value.Placeholder unknown -> {
                out.writeStartObject();
                out.writeStringField(
                        PLACEHOLDER,
                        HexFormat.of().toHexDigits(unknown.high())
                                + HexFormat.of().toHexDigits(unknown.low()));
                out.writeEndObject();
            }
        }
    }

    /** A whole row, as an object by column name. */
    public static void writeRow(JsonGenerator out, Table table, List<Value> row) throws IOException {
        out.writeStartObject();
        for (int i = 0; i < row.size(); i++) {
            out.writeFieldName(table.columns().get(i).name());
            write(out, row.get(i));
        }
        out.writeEndObject();
    }

    /** A primary key, as an object by column name. */
    public static void writeKey(JsonGenerator out, Table table, List<Value> key) throws IOException {
        out.writeStartObject();
        for (int i = 0; i < key.size(); i++) {
            out.writeFieldName(table.columns().get(table.key().get(i)).name());
            write(out, key.get(i));
        }
        out.writeEndObject();
    }

    /**
     * Reads the value that starts at the parser's current token, fitted to a column.
     *
     * @throws MalformedException if it is another kind of JSON value than the type takes
     * @throws ValueException if it is of the right kind and does not fit
     */
    public static Value read(JsonParser in, Type type) throws IOException {
        return read(in, type, Type::fit);
    }

    /** The same, with another way of fitting it. */
    public static Value read(JsonParser in, Type type, BiFunction<Type, Value, Value> fit) throws IOException {
        JsonToken token = in.currentToken();
        if (token == JsonToken.VALUE_NULL) {
            return Value.NULL;
        }
        if (token == JsonToken.START_OBJECT) {
            return placeholder(in);
        }
        return fit.apply(
                type,
                switch (type.kind()) {
                    case INTEGER, REAL, DECIMAL -> number(in);
                    case BOOLEAN -> {
                        expect(token.isBoolean(), "true or false");
                        yield new Value.Bool(token == JsonToken.VALUE_TRUE);
                    }
                    case TEXT, DATE, TIMESTAMP -> text(in);
                });
    }

    private static Value number(JsonParser in) throws IOException {
        expect(in.currentToken().isNumeric(), "a number");
        if (in.hasToken(JsonToken.VALUE_NUMBER_INT) && in.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
            return new Value.Int(in.getLongValue());
        }
        try {
            return new Value.Decimal(in.getDecimalValue());
        } catch (NumberFormatException _) {
            throw new ValueException(in.getText() + " is out of range");
        }
    }

    private static Value text(JsonParser in) throws IOException {
        expect(in.hasToken(JsonToken.VALUE_STRING), "a string");
        return new Value.Text(in.getText());
    }

    private static Value placeholder(JsonParser in) throws IOException {
        String id = PLACEHOLDER.equals(in.nextFieldName()) ? in.nextTextValue() : null;
        if (id == null || !PLACEHOLDER_ID.matcher(id).matches() || in.nextToken() != JsonToken.END_OBJECT) {
            throw new MalformedException("an object must be {\"placeholder\": \"<32 hexadecimal digits>\"}");
        }
        return new Value.Placeholder(
                HexFormat.fromHexDigitsToLong(id, 0, 16), HexFormat.fromHexDigitsToLong(id, 16, 32));
    }

    private static void expect(boolean met, String what) {
        if (!met) {
            throw new MalformedException("expected " + what);
        }
    }

    /** Writes a field whose object has these cells under their columns' names. */
    public static void writeCells(JsonGenerator out, String field, Table table, Map<Integer, Value> cells)
            throws IOException {
        out.writeObjectFieldStart(field);
        for (Map.Entry<Integer, Value> cell : cells.entrySet()) {
            out.writeFieldName(table.columns().get(cell.getKey()).name());
            write(out, cell.getValue());
        }
        out.writeEndObject();
    }
}
