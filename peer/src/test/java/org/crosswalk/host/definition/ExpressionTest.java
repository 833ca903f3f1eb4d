package org.crosswalk.host.definition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.LocalDate;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.ValueException;
import org.crosswalk.model.value.Values;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Expressions from their text to their value, over one row in which n is NULL and p is a placeholder. */
class ExpressionTest {
    private static final Value UNKNOWN = new Value.Placeholder(1, 2);
    private static final Value[] ROW = {
        new Value.Int(7),
        Values.number("8.50"),
        new Value.Real(0.1),
        new Value.Text("Ada😀 "),
        new Value.Date(LocalDate.of(2024, 6, 30)),
        Value.NULL,
        UNKNOWN
    };

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            1 + i * 2 - 3 => 12
            10 - i - 1 => 2
            -i / 2 => -3
            -i % 2 => -1
            i / 2.0 => 3.5
            0.1 + 0.2 = 0.3 => true
            d * 10 => 85.00
            round(1.0 / 3 * 3, 30) = 1 => true
            r * 3 => 0.30000000000000004
            r = 0.1 AND d > i AND i = 7.0 => true
            round(d) => 9
            round(-d) => -9
            round(1250, -2) => 1300
            round(r * 26.75, 1) => 2.7
            abs(1 - d) => 7.50
            upper(trim(t)) || '/' || i || '/' || day => 'ADA😀/7/2024-06-30'
            'a' || 1 + 2 => 'a3'
            lower('ÉI') => 'éi'
            length(t) => 5
            substr(t, 4, 1) => '😀'
            substr(t, 0, 2) => 'A'
            substr(t, 3) => 'a😀 '
            substr(t, 9, 9223372036854775807) => ''
            t LIKE 'A_a%' AND t LIKE '%a_ ' AND t NOT LIKE 'a%' AND t NOT LIKE '%d' => true
            CAST(d AS INTEGER) => 9
            CAST(' 12 ' AS INT) + '1'::int => 13
            CAST(i AS DECIMAL(4,2)) => 7.00
            CAST(d AS VARCHAR(3)) => '8.5'
            CAST(TIMESTAMP '2024-06-30 10:00' AS DATE) = day => true
            CAST('2024-06-30T00:00:00+01:00' AS DATE) = day => true
            CAST('2024-06-30 23:30-05' AS DATE) = day => true
            CAST('no' AS BOOLEAN) => false
            day BETWEEN '2024-01-01' AND DATE '2024-06-30' => true
            '2024-07-01' > day AND day < TIMESTAMP '2024-06-30 00:01' => true
            CASE WHEN i > 9 THEN 'A' WHEN i > 6 THEN 'B' ELSE 'F' END => 'B'
            CASE i WHEN 1 THEN 'A' END => NULL
            CASE WHEN i > 0 THEN i ELSE 0.5 END / 2 => 3.5
            CASE WHEN i = 7 THEN 0 ELSE 1 / (i - 7) END => 0
            i = 1 AND i = 2 OR NOT i = 3 => true
            i IN (1, 7) => true
            i NOT IN (1, NULL) => NULL
            n + 1 => NULL
            n = n => NULL
            n IS NULL AND i IS NOT NULL => true
            n > 0 AND i = 0 => false
            coalesce(n, i, p) => 7
            CASE WHEN n > 5 THEN 'A' ELSE 'F' END => 'F'
            CASE WHEN p > 5 THEN 'A' ELSE 'F' END => unknown
            CASE WHEN i = 7 THEN 1 ELSE p END => 1
            p * 10 => unknown
            p = p => unknown
            NOT p IN (1, 2) => unknown
            p IS NULL => unknown
            coalesce(p, 0) => unknown
            n > 0 AND p > 0 AND n > 0 => unknown
            p > 0 OR i = 7 => true
            p > 0 AND i = 0 => false
            """)
    void evaluates(String text, String expected) {
        Value value = read(text).evaluate(ROW);
        assertThat(value.equals(UNKNOWN) ? "unknown" : Values.text(value)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            i / 0 => by zero
            d % 0 => by zero
            r / 0 => by zero
            9223372036854775807 + i => too large
            abs(-9223372036854775807 - 1) => too large
            (-9223372036854775807 - 1) / -1 => too large
            r * 1e308 * 1e308 => too large
            d * 1e999 * 1e999 => 1000 digits
            CAST(t AS INTEGER) => is not a number
            CAST(t AS DATE) => ISO 8601
            CAST(d * 100 AS DECIMAL(3,1)) => too large
            substr(t, 1, -1) => negative length
            """)
    void cannotCompute(String text, String cause) {
        Expression expression = read(text);
        assertThatThrownBy(() -> expression.evaluate(ROW))
                .isInstanceOf(ValueException.class)
                .hasMessageContaining(cause);
    }

    private static Expression read(String text) {
        String schema = "CREATE TABLE x (i INT PRIMARY KEY, d DECIMAL(4,2), r REAL, t TEXT, day DATE, n INT, p INT,"
                + " CHECK ((" + text + ") IS NULL))";
        return Sample.withWest(schema)
                .read()
                .peer("west")
                .tables()
                .get("x")
                .checks()
                .getFirst()
                .condition()
                .operands()
                .getFirst();
    }
}
