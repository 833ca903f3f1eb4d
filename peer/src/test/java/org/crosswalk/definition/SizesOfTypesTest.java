package org.crosswalk.definition;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.Objects;
import org.crosswalk.value.Type;
import org.crosswalk.value.Value;
import org.crosswalk.value.ValueException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What SQL's types limit is either kept or refused. */
class SizesOfTypesTest {
    @Test
    @ExpectedToFail("a CHAR without a length has no limit")
    void aCharWithoutALengthHoldsOneCharacter() {
        assertThatThrownBy(() -> type("CHAR").fit(new Value.Text("abc")))
                .isInstanceOfAny(ValueException.class, DefinitionException.class);
    }

    @Test
    @ExpectedToFail("the size of a TIMESTAMP is accepted, and rounds nothing")
    void aTimestampThatWouldRoundIsRefused() {
        assertThatThrownBy(() -> type("TIMESTAMP(0)")).isInstanceOf(DefinitionException.class);
    }

    private static Type type(String name) {
        Map<String, String> files = Map.of(
                "peers/a/peer.toml",
                "api = \"127.0.0.1:1\"",
                "peers/a/schema.sql",
                "CREATE TABLE t (c " + name + " PRIMARY KEY);");
        return Objects.requireNonNull(
                        NetworkReader.read(files).peer("a").tables().get("t"))
                .columns()
                .getFirst()
                .type();
    }
}
