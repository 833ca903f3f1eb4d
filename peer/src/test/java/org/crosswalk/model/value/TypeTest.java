package org.crosswalk.model.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import org.crosswalk.model.value.Type.Kind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class TypeTest {
    @ParameterizedTest
    @CsvSource({
        "INTEGER, 0, 0, 85.00, 85",
        "INTEGER, 0, 0, -9223372036854775808, -9223372036854775808",
        "DECIMAL, 3, 1, 8, 8.0",
        "DECIMAL, 3, 1, 8.25, 8.3",
        "DECIMAL, 3, 1, -8.25, -8.3",
        "DECIMAL, 2, 2, 0, 0.00",
        "DECIMAL, 0, 0, 1.500, 1.5",
        "DECIMAL, 0, 0, 1e3, 1000",
        "REAL, 0, 0, 0.1, 0.1",
        "DATE, 0, 0, 2024-02-29, 2024-02-29",
        "DATE, 0, 0, 2024-02-29T00:00:00Z, 2024-02-29",
        "TIMESTAMP, 0, 0, 2024-02-29, 2024-02-29T00:00:00",
        "TIMESTAMP, 0, 0, 2024-02-29 10:30, 2024-02-29T10:30:00",
        "TIMESTAMP, 0, 0, 2024-03-01T00:30:00+01:00, 2024-02-29T23:30:00",
        "TIMESTAMP, 0, 0, 2024-03-01T00:30:00-0530, 2024-03-01T06:00:00",
        "TIMESTAMP, 0, 0, 2024-03-01 12:00:00+02, 2024-03-01T10:00:00",
        "TIMESTAMP, 0, 0, 2024-03-01T12:00:00.123456789Z, 2024-03-01T12:00:00.123456",
        "TEXT, 2, 0, 😀é, 😀é",
    })
    void fits(Kind kind, int size, int scale, String given, String stored) {
        Type type = new Type(kind, size, scale);
        Value fitted = type.fit(value(kind, given));
        assertThat(Values.plain(fitted)).isEqualTo(stored);
        assertThat(type.fit(fitted)).isEqualTo(fitted).isEqualTo(type.fit(value(kind, stored)));
    }

    @ParameterizedTest
    @CsvSource({
        "INTEGER, 0, 0, 8.5, not a whole number",
        "INTEGER, 0, 0, 9223372036854775808, 64 bits",
        "DECIMAL, 3, 1, 100, too large",
        "DECIMAL, 3, 1, 99.95, too large",
        "DECIMAL, 3, 1, 1e999999999, 1000 digits",
        "DECIMAL, 3, 1, 1e-999999999, 1000 digits",
        "REAL, 0, 0, 1e400, too large",
        "TEXT, 2, 0, abc, VARCHAR(2)",
        "BOOLEAN, 0, 0, true, neither TRUE nor FALSE",
        "DATE, 0, 0, 2023-02-29, ISO 8601",
        "DATE, 0, 0, 01/02/2024, ISO 8601",
        "DATE, 0, 0, 2024-02-29T10:00, time of day",
        "TIMESTAMP, 0, 0, 9999-12-31T23:30-01:00, years 1 to 9999",
    })
    void refuses(Kind kind, int size, int scale, String given, String cause) {
        assertThatThrownBy(() -> new Type(kind, size, scale).fit(value(kind, given)))
                .isInstanceOf(ValueException.class)
                .hasMessageContaining(cause);
    }

    @ParameterizedTest
    @EnumSource
    void keepsUnknownValues(Kind kind) {
        assertThat(Type.of(kind).fit(Value.NULL)).isEqualTo(Value.NULL);
        assertThat(Type.of(kind).fit(new Value.Placeholder(1, 2))).isEqualTo(new Value.Placeholder(1, 2));
    }

    @Test
    void neverMixesTextsAndNumbers() {
        assertThatThrownBy(() -> Type.of(Kind.INTEGER).fit(new Value.Text("7"))).isInstanceOf(ValueException.class);
        assertThatThrownBy(() -> Type.of(Kind.TEXT).fit(new Value.Int(7))).isInstanceOf(ValueException.class);
    }

    @Test
    void storesOnlyWhatComesBackTheSame() {
        assertThat(Type.of(Kind.REAL).fit(new Value.Real(-0.0))).isEqualTo(new Value.Real(0.0));
        assertThatThrownBy(() -> Type.of(Kind.REAL).fit(new Value.Real(Double.NaN)))
                .isInstanceOf(ValueException.class);
        assertThatThrownBy(() -> Type.of(Kind.TEXT).fit(new Value.Text("a" + (char) 0xD83D)))
                .hasMessageContaining("Unicode");
    }

    private static Value value(Kind kind, String text) {
        return kind.isNumeric() ? new Value.Decimal(new BigDecimal(text)) : new Value.Text(text);
    }
}
