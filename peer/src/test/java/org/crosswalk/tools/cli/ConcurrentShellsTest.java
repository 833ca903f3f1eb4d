package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.tools.shell.ShellSession;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ConcurrentShellsTest extends WithNumberedRows {
    private ShellSession shell;

    @BeforeEach
    void fill() throws IOException {
        other("INSERT INTO tally VALUES (1, 0, NULL), (2, 0, NULL)");
        shell = new ShellSession(new RemoteTables(registry.network.peer("campus"), client("campus")));
    }

    @Test
    void noIncrementIsLost() throws Exception {
        String alone = "UPDATE tally SET n = n + 1 WHERE id = 1;";
        String transfer = "BEGIN; UPDATE tally SET n = n - 1 WHERE id = 2; " + alone + "COMMIT;";
        try (ExecutorService threads = Executors.newFixedThreadPool(4)) {
            List<Future<?>> shells = new ArrayList<>();
            for (String script : List.of(alone, alone, transfer, transfer)) {
                shells.add(threads.submit(() -> other(script.repeat(50))));
            }
            for (Future<?> each : shells) {
                each.get();
            }
        }
        assertThat(tallies()).containsExactly("1,200,", "2,-100,");
    }

    @Test
    void aCommitWorksItsEditsOutAgainFromWhatIsThereNow() throws IOException {
        run(
                "BEGIN",
                "UPDATE tally SET id = 3, note = 'moved' WHERE id = 1",
                "UPDATE tally SET n = n + 1, note = note || '!' WHERE id = 3",
                "INSERT INTO tally VALUES (1, 5, NULL)",
                "UPDATE tally SET n = n * 2 WHERE id = 1");
        String inserted = shell.run("INSERT INTO student (name) VALUES ('Ada')").message();
        other("UPDATE tally SET n = 40 WHERE id = 1");
        run("COMMIT");

        assertThat(tallies()).containsExactly("1,10,", "2,0,", "3,41,moved!");
        assertThat(inserted)
                .contains(registry.rows("campus", "SELECT id FROM student").getFirst());
    }

    @Test
    void aCommitFailsIfWhatItsUserWasToldNoLongerHolds() throws IOException {
        run("BEGIN", "DELETE FROM tally WHERE n = 0");
        other("UPDATE tally SET n = 7 WHERE id = 1");
        assertThatThrownBy(() -> run("COMMIT")).hasMessageContainingAll("nothing was committed", "n is 7, not 0");

        run("BEGIN", "UPDATE tally SET n = n + 1 WHERE id = 1", "SELECT n FROM tally WHERE id = 1");
        other("UPDATE tally SET n = 8 WHERE id = 1");
        assertThatThrownBy(() -> run("COMMIT")).hasMessageContaining("run the transaction again");
        assertThat(tallies()).containsExactly("1,8,", "2,0,");
    }

    @Test
    void aChangeOfACellThatWasNotReadIsNoObstacle() throws IOException {
        run("BEGIN", "UPDATE tally SET n = n + 1 WHERE id = 1", "SELECT * FROM tally");
        other("UPDATE tally SET note = 'seen' WHERE id = 1");
        run("COMMIT");
        assertThat(tallies()).containsExactly("1,1,seen", "2,0,");
    }

    @Test
    void norIsANewRowInATableThatWasOnlyCounted() throws IOException {
        run(
                "BEGIN",
                "SELECT count(*) FROM student",
                "SELECT n FROM tally WHERE id = 1",
                "DELETE FROM tally WHERE id = 1");
        other("INSERT INTO student (name) VALUES ('Ada')");
        run("COMMIT");
        assertThat(tallies()).containsExactly("2,0,");
    }

    private void run(String... statements) throws IOException {
        for (String statement : statements) {
            shell.run(statement);
        }
    }

    private void other(String script) {
        registry.ok("sql", "campus", script);
    }

    private List<String> tallies() {
        return registry.rows("campus", "SELECT * FROM tally ORDER BY id");
    }
}
