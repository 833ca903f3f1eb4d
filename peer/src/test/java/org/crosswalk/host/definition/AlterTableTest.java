package org.crosswalk.host.definition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AlterTableTest {
    private static final String SCHEMA = """
            CREATE TABLE course (note TEXT, id INTEGER PRIMARY KEY, code VARCHAR(4) UNIQUE);
            CREATE TABLE exam (grade INTEGER CHECK (grade > 0), id SERIAL PRIMARY KEY, code VARCHAR(4) REFERENCES course (code),
                               mark DECIMAL(3,1) CHECK (CASE WHEN id > 5 THEN mark ELSE 0 END < 10));
            CREATE INDEX ON exam (grade, mark);
            """;

    @Test
    void theTablesAreAsIfTheyHadBeenCreatedSo() {
        Map<String, Table> altered = network(SCHEMA + """
                alter table exam drop grade;
                ALTER TABLE exam ADD grade TEXT;
                ALTER TABLE course DROP COLUMN note;
                ALTER TABLE course RENAME TO subject;
                ALTER TABLE subject RENAME code TO type;
                ALTER TABLE subject ALTER type SET DATA TYPE TEXT;
                CREATE INDEX ON subject (type, id);
                """).peer("north").tables();
        assertThat(altered)
                .usingRecursiveComparison()
                .ignoringFieldsMatchingRegexes(".*storedAs", ".*firstName")
                .isEqualTo(network("""
                CREATE TABLE subject (id INTEGER PRIMARY KEY, type TEXT UNIQUE);
                CREATE TABLE exam (id SERIAL PRIMARY KEY, code VARCHAR(4) REFERENCES subject (type),
                                   mark DECIMAL(3,1) CHECK (CASE WHEN id > 5 THEN mark ELSE 0 END < 10), grade TEXT);
                CREATE INDEX ON subject (type, id);
                """).peer("north").tables());
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            exam DROP id => is in the PRIMARY KEY
            course DROP code => a foreign key of exam refers to that column
            exam DROP garde => did you mean grade?
            exam RENAME grade TO mark => duplicate column mark
            exam RENAME TO course => duplicate table course
            exam ALTER mark TYPE DECIMAL(3,2) => can only be widened
            exam ALTER grade TYPE TEXT => can only be widened
            exam RENAME TO old; CREATE TABLE exam (id INTEGER PRIMARY KEY) => create this one under another name
            """)
    void aMistakeIsNamed(String statement, String cause) {
        assertThatThrownBy(() -> network(SCHEMA + "ALTER TABLE " + statement + ";"))
                .hasMessageContaining("schema.sql:5")
                .hasMessageContaining(cause);
    }

    @Test
    void aChangeIsRefusedOnlyIfALogWouldBeMisread() {
        String dropped = SCHEMA + "ALTER TABLE exam DROP grade;";
        assertThat(dangers(SCHEMA, dropped)).isEmpty();
        assertThat(dangers(SCHEMA, SCHEMA.replace("VARCHAR(4)", "VARCHAR(9)").replace("(3,1)", "(5,2)")))
                .isEmpty();
        assertThat(dangers(dropped, SCHEMA)).contains("a dropped column must stay");
        assertThat(dangers(SCHEMA, SCHEMA.replace("grade", "points"))).contains("but by ALTER TABLE");
        assertThat(dangers(SCHEMA, SCHEMA + "ALTER TABLE course ALTER id TYPE REAL;"))
                .contains("part of a key");
    }

    private static String dangers(String before, String after) {
        return String.join("\n", new DefinitionChange(network(before), network(after)).dangers());
    }

    private static Network network(String schema) {
        return NetworkReader.read(Map.of("peers/north/schema.sql", schema, "peers/north/peer.toml", "api = 'north:1'"));
    }
}
