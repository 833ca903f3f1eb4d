package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.tools.cli.WithClerks.update;

import java.net.http.HttpClient;
import java.util.List;
import org.crosswalk.host.client.Addresses;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** People are known by their names and dates of birth, and a refusal names them so. A clerk hears only what she may read of that. */
class RefusalsOfClerksTest extends WithOwnNetwork {
    @AutoClose
    private final HttpClient http = HttpClient.newHttpClient();

    @BeforeEach
    void enrol() throws Exception {
        for (String name : List.of("north", "south", "west")) {
            campus(name, """
                    CREATE TABLE person (id INTEGER PRIMARY KEY, name TEXT NOT NULL, born DATE NOT NULL, UNIQUE (name, born));
                    CREATE TABLE fee (person INTEGER PRIMARY KEY REFERENCES person, amount INTEGER);""");
        }
        String rule = "mapping %1$s_%2$s: %1$s.person(name: n, born: d) -> %2$s.person(id: p, name: n, born: d).";
        start(
                rule.formatted("north", "south"),
                rule.formatted("south", "north"),
                rule.formatted("south", "west"),
                rule.formatted("west", "south"));
        registry.commit("north", "INSERT INTO person VALUES (1, 'Ada', '2001-03-04'), (2, 'Bo', '2001-03-04')");
    }

    @Test
    void aRefusedSwapQuotesOnlyHerColumns() throws Exception {
        String[] swap = {rename("Ada", "Bo"), rename("Bo", "Ada")};

        assertThat(clerk("ines", "write person(name)").edit(swap))
                .startsWith("409")
                .contains("person(name = 'Bo', ...) would pass")
                .doesNotContain("born", "2001");
        assertThat(clerk("olga", "write person(name, born)").edit(swap)).contains("born = ", "2001-03-04");
    }

    private String rename(String from, String to) {
        String id = registry.rows("west", "SELECT id FROM person WHERE name = '" + from + "'")
                .getFirst();
        return update(
                "person", "'id': {'placeholder': '" + id.substring(id.indexOf(':') + 1) + "'}", "'name': '" + to + "'");
    }

    private Clerk clerk(String name, String right) {
        String token = Site.run(0, "user", "add", registry.folder, "west", name, "--may", right);
        return new Clerk(http, Addresses.apiUri(registry.network.peer("west")), token.strip());
    }
}
