package org.crosswalk.tools.cli;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.await;
import static org.crosswalk.tools.cli.Site.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.crosswalk.model.api.Status;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Data of an earlier release is opened after {@code ALTER TABLE} has changed its tables. {@code make-edits.sh} has the data. */
@Timeout(300)
class AlteredAfterUpgradeTest {
    private Site site;

    @BeforeEach
    void upgradeTheCampuses(@TempDir Path folder) throws IOException {
        site = EarlierRelease.FORMAT_9.unpackEdits(folder);
        site.up("north", "south", "west");
        site.settle();
    }

    @AfterEach
    void down() {
        site.down();
    }

    @Test
    void aLateLaptopShowsItsRowsAndDeliversItsEdits() throws Exception {
        alter("laptop", """
                ALTER TABLE grade RENAME COLUMN grade TO mark;
                ALTER TABLE grade ALTER COLUMN mark TYPE DECIMAL(4,1);
                ALTER TABLE grade RENAME TO sitting;
                """);
        replace(
                "laptop.map",
                "laptop.grade(student: s, course: code, grade:",
                "laptop.sitting(student: s, course: code, mark:");
        run(0, "apply", site.net());
        site.up("laptop");
        assertThat(site.rows("laptop", "SELECT student, course FROM sitting WHERE mark = 7 ORDER BY 1"))
                .isEqualTo("[[1,\"LAW1\"],[3,\"LAW2\"]]");

        run(0, "online", site.net(), "laptop");
        awaitUpgrade("laptop");
        assertThat(site.rows("north", "SELECT grade FROM exam WHERE student = 5 AND course = 'LAW2'"))
                .isEqualTo("[[5]]");
        assertThat(site.data().resolve("laptop/changed-by-upgrade.csv"))
                .content()
                .contains("sitting,")
                .doesNotContain("student = 3");
    }

    @Test
    void anOldCopyOfACampusIsPutBack(@TempDir Path other) throws Exception {
        String exams = "SELECT student, %s, CAST(mark AS INTEGER) FROM %s JOIN course ON course = id ORDER BY 1, 2";
        String before = site.rows("south", exams.formatted("code", "exam"));
        alter("south", """
                ALTER TABLE course RENAME COLUMN code TO label;
                ALTER TABLE exam DROP COLUMN faculty;
                ALTER TABLE exam ALTER COLUMN mark TYPE DECIMAL(4,1);
                ALTER TABLE exam RENAME TO sitting;
                """);
        replace("campuses.map", "g * 10, faculty: f", "g * 10");
        replace("campuses.map", "south.exam(", "south.sitting(");
        replace("campuses.map", "code: code", "label: code");
        run(0, "apply", site.net(), "--drop-rows");
        site.settle();

        site.kill("south");
        Path south = site.data().resolve("south");
        Files.move(south, other.resolve("lost"));
        Files.move(EarlierRelease.FORMAT_9.unpackEdits(other).data().resolve("south"), south);
        site.up("south");
        awaitUpgrade("south");
        assertThat(site.rows("south", exams.formatted("label", "sitting")))
                .isEqualTo(before)
                .contains("LAW1");
    }

    private void awaitUpgrade(String peer) throws Exception {
        site.settle();
        await(peer + " is upgraded", () -> {
            Status status = site.client(peer).status();
            return status.state().equals("ready") && !status.changing();
        });
    }

    private void alter(String peer, String statements) throws IOException {
        Files.writeString(site.net().resolve("peers/" + peer + "/schema.sql"), statements, APPEND);
    }

    private void replace(String file, String old, String now) throws IOException {
        Path path = site.net().resolve("mappings").resolve(file);
        assertThat(path).content().contains(old);
        Files.writeString(path, Files.readString(path).replace(old, now));
    }
}
