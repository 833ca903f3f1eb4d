package org.crosswalk.core.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

class RequestFingerprintTest {
    private final Table scale = NetworkReader.read(Map.of(
                    "peers/north/schema.sql", "CREATE TABLE scale (low DECIMAL(3,1) PRIMARY KEY, high DECIMAL(3,1));",
                    "peers/north/peer.toml", "api = 'north:1'"))
            .peer("north")
            .tables()
            .get("scale");

    /** An earlier release rounded them first, and its hashes answer repeats for 30 days. */
    @Test
    void numbersInKeysAndExpectsCountAsRounded() {
        assertThat(RequestFingerprint.of(edits("2.25")))
                .isEqualTo(RequestFingerprint.of(edits("2.3")))
                .isNotEqualTo(RequestFingerprint.of(edits("2.2")));
    }

    private List<Edit> edits(String number) {
        Value value = new Value.Decimal(new BigDecimal(number));
        return List.of(
                new Edit.Expect(scale, List.of(value), Map.of(1, value)),
                new Edit.Update(scale, List.of(value), Map.of(1, Value.NULL)),
                new Edit.Delete(scale, List.of(value)));
    }
}
