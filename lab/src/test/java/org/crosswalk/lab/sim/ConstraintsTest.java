package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

class ConstraintsTest {
    private static final Value ONE = new Value.Int(1);
    private static final Value TWO = new Value.Int(2);
    private static final Value UNKNOWN = new Value.Placeholder(1, 2);

    private final Peer peer = NetworkReader.read(Map.of(
                    "peers/north/peer.toml", "api = \"127.0.0.1:7001\"",
                    "peers/north/schema.sql", """
                    CREATE TABLE staff (id INTEGER PRIMARY KEY CHECK (id > 0), name VARCHAR(3) NOT NULL UNIQUE,
                                        boss INTEGER REFERENCES staff (id));
                    """))
            .peer("north");

    @Test
    void placeholdersCountAsValuesAndPassChecks() {
        assertThat(brokenBy(UNKNOWN, UNKNOWN, UNKNOWN)).isEmpty();
    }

    @Test
    void eachKindOfRuleIsChecked() {
        Value bo = new Value.Text("Bo");
        assertThat(brokenBy(TWO, bo, ONE)).isEmpty();
        assertThat(brokenBy(TWO, Value.NULL, ONE)).singleElement().asString().contains("NULL in name");
        assertThat(brokenBy(TWO, new Value.Text("Ada"), ONE))
                .singleElement()
                .asString()
                .contains("unique");
        assertThat(brokenBy(TWO, new Value.Text("Bert"), ONE))
                .singleElement()
                .asString()
                .contains("does not fit");
        assertThat(brokenBy(TWO, bo, UNKNOWN)).singleElement().asString().contains("no parent");
        assertThat(brokenBy(new Value.Int(0), bo, ONE))
                .singleElement()
                .asString()
                .contains("CHECK");
    }

    private List<String> brokenBy(Value... row) {
        Table staff = Objects.requireNonNull(peer.tables().get("staff"));
        Tables tables = new Tables(peer);
        tables.apply(List.of(
                new Step.Change(staff, List.of(ONE), List.of(ONE, new Value.Text("Ada"), Value.NULL)),
                new Step.Change(staff, List.of(row[0]), List.of(row))));
        return Constraints.broken(tables);
    }
}
