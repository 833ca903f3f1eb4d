package org.crosswalk.lab.week;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ComparisonTest {
    private static final List<Map<String, Object>> EXPECTED =
            List.of(Map.of("id", Rows.PLACEHOLDER, "mark", new BigDecimal("8.0")));
    private static final String RIGHT = "[{\"placeholder\": \"9f\"}, 8.0]";

    private static List<String> differences(String rows) throws IOException {
        return Comparison.differences(
                EXPECTED, Peers.JSON.readTree("{\"columns\": [\"id\", \"mark\"], \"rows\": [" + rows + "]}"));
    }

    @Test
    void anyPlaceholderMatchesButNoTextDoes() throws IOException {
        assertThat(differences(RIGHT)).isEmpty();
        assertThat(differences("[\"<placeholder>\", 8.0]")).hasSize(2);
    }

    @Test
    void findsMissingWrongAndDoubledRows() throws IOException {
        assertThat(differences("")).containsExactly("(<placeholder>, 8) is missing");
        assertThat(differences("[{\"placeholder\": \"9f\"}, 8.5]")).hasSize(2);
        assertThat(differences(RIGHT + ", " + RIGHT)).containsExactly("(<placeholder>, 8) is unexpected");
    }
}
