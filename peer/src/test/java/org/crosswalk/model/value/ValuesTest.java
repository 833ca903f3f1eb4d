package org.crosswalk.model.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;

class ValuesTest {
    @Test
    void ordersEveryPair() {
        LocalDate day = LocalDate.of(2024, 1, 1);
        List<Value> ascending = List.of(
                Value.NULL,
                new Value.Real(-1e300),
                new Value.Int(-1),
                Values.number("0.1"),
                new Value.Real(0.2),
                new Value.Real(9007199254740992.0),
                new Value.Int(9007199254740993L),
                new Value.Text(""),
                new Value.Text("Z"),
                new Value.Text("a"),
                new Value.Text("ﬁ"),
                new Value.Text("😀"),
                new Value.Bool(false),
                new Value.Bool(true),
                new Value.Date(day),
                new Value.Timestamp(day.atTime(0, 1)),
                new Value.Date(day.plusDays(1)),
                new Value.Placeholder(0, 1),
                new Value.Placeholder(0, -1),
                new Value.Placeholder(-1, 0));
        for (int i = 0; i < ascending.size(); i++) {
            for (int j = 0; j < ascending.size(); j++) {
                assertThat(Integer.signum(Values.compare(ascending.get(i), ascending.get(j))))
                        .as("%s against %s", ascending.get(i), ascending.get(j))
                        .isEqualTo(Integer.compare(i, j));
            }
        }
    }

    @Test
    void spellsPlaceholdersBothWays() {
        Value.Placeholder placeholder = new Value.Placeholder(-1, 10);
        assertThat(Values.hex(placeholder)).isEqualTo("ffffffffffffffff000000000000000a");
        assertThat(Values.placeholder("FFFFFFFFFFFFFFFF000000000000000A")).isEqualTo(placeholder);
        assertThatThrownBy(() -> Values.placeholder("9f3a")).isInstanceOf(ValueException.class);
        assertThatThrownBy(() -> Values.placeholder("g".repeat(32))).isInstanceOf(ValueException.class);
    }

    @Test
    void keepsMessagesShort() {
        assertThat(Values.text(new Value.Text("O'Neill"))).isEqualTo("'O''Neill'");
        assertThat(Values.text(new Value.Text("x".repeat(500)))).isEqualTo("'" + "x".repeat(80) + "...'");
    }
}
