package org.crosswalk.host.definition;

import static org.assertj.core.api.Assertions.assertThat;

import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Trust;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerReaderTest {
    @Test
    void readsAddressesAndTrust() {
        Network network = new Sample()
                .with("peers/south/peer.toml", "api = '[::1]:7002'\n[trust.tables.EXAM]\ndistrust = ['north']")
                .read();

        assertThat(network.peer("north").link()).isEqualTo(new Peer.Address("127.0.0.1", 8001));
        assertThat(network.peer("south").api()).isEqualTo(new Peer.Address("::1", 7002));
        assertThat(network.peer("south").link()).isNull();
        Trust north = network.peer("north").trust();
        assertThat(north.rank("student", "south")).isEqualTo(-1);
        assertThat(north.rank("exam", "south")).isEqualTo(20);
        assertThat(north.acceptsDeletes("exam", "south")).isTrue();
        assertThat(north.strictOrder()).containsExactly("south");
        assertThat(network.peer("south").trust().distrusts("exam", "north")).isTrue();
        assertThat(network.peer("south").trust().distrusts("student", "north")).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            lnik = "h:1" => unknown key lnik; did you mean link?
            link = 8002 => link must be a host and a port
            link = "http://h:8002" => link must be a host and a port
            link = "h:70000" => must be 1 to 65535
            link = "LOCALHOST:8001" => first used at peers/north/peer.toml:2
            link = "h:1 => syntax error
            trust = 3 => trust must be a table
            trust.distrusts = [] => in [trust]; did you mean distrust?
            trust.distrust = "north" => trust.distrust must be a list of names
            trust.distrust = [1] => trust.distrust must be a list of names
            trust.distrust = ["nort"] => unknown peer nort; did you mean north?
            trust.distrust = ["south"] => cannot distrust itself
            trust.rank = { North = 1 } => did you mean north?
            trust.rank.north = 1.5 => trust.rank.north must be a whole number
            trust.rank.north = 3000000000 => a rank must lie within
            [trust.tables.exams] => unknown table exams at peer south; did you mean exam?
            trust.tables.exam.strict_order = [] => unknown key strict_order in [trust.tables.exam]
            """)
    void reportsOneMistakeOnce(String line, String cause) {
        assertThat(new Sample()
                        .with("peers/south/peer.toml", "api = 'h:7002'\n" + line + "\n")
                        .problems())
                .singleElement()
                .asString()
                .startsWith("peers/south/peer.toml:2: ")
                .contains(cause);
    }
}
