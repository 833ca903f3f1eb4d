package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.crosswalk.host.client.Addresses;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** A campus with three students. Each value that its clerks are not to see has the word "secret" in it. */
@Timeout(180)
abstract class WithClerks extends WithRegistry {
    static final String FORBIDDEN = "403 {'error':{'code':'forbidden'";
    static final String GRADES = "write exam(grade) where course = 'L101'";

    final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @Override
    Path network() {
        return Path.of("src/test/resources/networks/clerks");
    }

    @BeforeEach
    void enrol() {
        north("""
                INSERT INTO student VALUES (1, 'secret a', 'Ada', 'Law'), (2, 'secret b', 'Bo', 'Law'), (3, 'secret c', 'secret Cy', 'Art');
                INSERT INTO exam VALUES (1, 'L101', 'secret r', 7), (1, 'A1', 'secret s', 5), (2, 'L101', NULL, 6)""");
    }

    @AfterEach
    void hangUp() {
        http.shutdownNow();
    }

    void north(String sql) {
        registry.ok("sql", "north", sql);
    }

    Clerk clerk(String name, String... rights) {
        String printed = Site.run(
                0,
                Stream.concat(Stream.of("user", "add", registry.folder, "north", name, "--may"), Stream.of(rights))
                        .toArray());
        assertThat(printed).matches("[0-9a-f]{64}\\R");
        return new Clerk(http, Addresses.apiUri(registry.network.peer("north")), printed.strip());
    }

    static String update(String table, String key, String set) {
        return "{'op': 'update', 'table': '%s', 'key': {%s}, 'set': {%s}}".formatted(table, key, set);
    }

    static String put(String op, String table, String row) {
        return "{'op': '%s', 'table': '%s', 'row': {%s}}".formatted(op, table, row);
    }

    static String delete(String table, String key) {
        return "{'op': 'delete', 'table': '%s', 'key': {%s}}".formatted(table, key);
    }
}
