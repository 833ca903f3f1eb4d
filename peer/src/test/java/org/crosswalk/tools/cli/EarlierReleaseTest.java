package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.await;
import static org.crosswalk.tools.cli.Site.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.process.Bundle;
import org.crosswalk.host.rocks.DataFolder;
import org.crosswalk.model.api.Status;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The data folders, backups and secrets that each release wrote open whole. {@code formats/make.sh} tells what was
 * entered. Never write those files again with a later version: a change of format needs a migration.
 */
@Execution(ExecutionMode.CONCURRENT)
@Timeout(300)
@ParameterizedClass
@EnumSource(EarlierRelease.class)
class EarlierReleaseTest {
    private static final String EXAMS = "SELECT * FROM exam ORDER BY student, course";
    private static final String NORTH_BEFORE = "[[1,'BIO1',8],[1,'LAW1',7],[2,'ART1',9],[2,'LAW1',6],[3,'ART1',4]]";
    private static final String NORTH_WITH_THE_LAPTOPS_EDITS =
            "[[1,'BIO1',8],[1,'LAW1',7],[2,'ART1',9],[2,'LAW1',10],[3,'ART1',4],[3,'LAW1',5]%s]";

    @Parameter
    EarlierRelease release;

    @TempDir
    Path folder;

    private Site site;

    @BeforeEach
    void unpack() throws IOException {
        site = release.unpack(folder);
    }

    @AfterEach
    void down() {
        site.down();
    }

    @Test
    void dataFoldersShowWhatTheyHadAndGoOn() throws Exception {
        site.up();
        site.settle();
        // That release must refuse the folder, which it would misread.
        assertThat(site.data().resolve("north/crosswalk-data")).content().contains("format=" + DataFolder.FORMAT);
        assertRows("north", EXAMS, NORTH_BEFORE);
        assertNorthsOwn();
        assertOverridesHoldsAndPlaceholders();
        assertThat(site.client("laptop").status().offline()).isTrue();
        assertRows(
                "laptop",
                "SELECT * FROM grade ORDER BY student",
                "[[1,'LAW1',7],[2,'LAW1',10],[3,'LAW1',5],[4,'LAW2',3]]");
        assertRepeatGetsFirstAnswer("laptop", "train-1");

        run(0, "online", site.net(), "laptop");
        site.settle();
        assertRows("north", EXAMS, NORTH_WITH_THE_LAPTOPS_EDITS.formatted(",[4,'LAW2',3]"));
        assertRows(
                "west",
                "SELECT student, letter FROM result WHERE course = 'LAW1' ORDER BY 1",
                "[[1,'B'],[2,'A'],[3,'C']]");

        run(0, "sql", site.net(), "south", "INSERT INTO course VALUES (502, 'ART1')");
        run(0, "sql", site.net(), "west", "INSERT INTO recognised VALUES ('BIO1')");
        site.settle();
        assertRows("south", "SELECT student, mark FROM exam WHERE course = 502 ORDER BY 1", "[[2,90],[3,40]]");
        assertRows("west", "SELECT student, letter FROM result WHERE course = 'BIO1'", "[[1,'B']]");
    }

    @Test
    void backupsShowWhatTheyHadAndGetTheRest() throws Exception {
        for (String peer : List.of("north", "laptop")) {
            PrivateFiles.deleteAll(site.data().resolve(peer));
            run(
                    0,
                    "restore",
                    folder.resolve(peer + ".zip"),
                    "--data",
                    site.data().resolve(peer));
        }
        site.up("north", "laptop");
        assertRows("north", EXAMS, NORTH_BEFORE);
        assertThat(site.students("north")).isEqualTo(3);
        assertRows("laptop", "SELECT * FROM grade ORDER BY student", "[[1,'LAW1',7],[2,'LAW1',10],[3,'LAW1',5]]");
        assertRepeatGetsFirstAnswer("laptop", "train-1");

        site.up();
        run(0, "online", site.net(), "laptop");
        site.settle();
        assertThat(site.students("north")).isEqualTo(4);
        assertRows("north", EXAMS, NORTH_WITH_THE_LAPTOPS_EDITS.formatted(""));
        assertNorthsOwn();
        assertOverridesHoldsAndPlaceholders();
    }

    @Test
    void aLostDiskIsRecoveredFromTheLogThatNeighboursKept() throws Exception {
        PrivateFiles.deleteAll(site.data().resolve("south"));
        site.up();
        site.settle();
        assertOverridesHoldsAndPlaceholders();
    }

    @Test
    void dataIsNotTiedToKeysThatWereMadeLater() throws Exception {
        PrivateFiles.deleteAll(site.net().resolve("secrets"));
        assertThat(run(1, "up", site.net(), "--data", site.data())).contains("is missing. Put back the secrets/");
        run(0, "bundle", site.net(), "north", folder.resolve("bundle"));
        assertThat(run(1, "up", site.net(), "--data", site.data(), "--only", "north"))
                .contains("north has others");
    }

    @Test
    void unsentEditsAreSalvagedWithoutTheKeysAndTheDataStillStartsWithThem() throws Exception {
        Path mislaid = Files.move(site.net().resolve("secrets"), folder.resolve("mislaid"));
        for (String peer : List.of("laptop", "south")) {
            run(
                    0,
                    "salvage",
                    site.net(),
                    peer,
                    folder.resolve(peer),
                    "--data",
                    site.data().resolve(peer));
        }
        assertThat(folder.resolve("laptop").toFile().list()).containsExactly("grade.csv");
        assertThat(Files.readAllLines(folder.resolve("laptop/grade.csv")))
                .containsExactly("\uFEFFstudent,course,grade", "1,LAW1,7", "2,LAW1,10", "3,LAW1,5", "4,LAW2,3");
        assertThat(Files.readAllLines(folder.resolve("south/student.csv"))).contains("1,Ada L.");

        Files.move(mislaid, site.net().resolve("secrets"));
        site.up();
        site.settle();
        assertOverridesHoldsAndPlaceholders();
    }

    @Test
    void bundlesWorkAsTheyAreAndARenewalBringsThemUpToDate() throws Exception {
        // It has the ports of the day on which it was written.
        Files.delete(site.net().resolve(".applied"));
        List<Credentials> bundled = new ArrayList<>();
        for (String peer : List.of("north", "south", "west")) {
            Bundle.write(site.net(), peer, folder.resolve(peer));
            new Site(folder.resolve(peer), site.data()).up();
            bundled.add(Credentials.of(folder.resolve(peer), peer));
        }
        run(0, "sql", site.net(), "north", "UPDATE exam SET grade = 9 WHERE student = 1 AND course = 'LAW1'");
        site.settle();
        assertRows("west", "SELECT letter FROM result WHERE student = 1", "[['A']]");

        String token = bundled.getFirst().token();
        String said = run(0, "renew", site.net());
        assertThat(said).contains("Told 3 of 3");
        if (release == EarlierRelease.FORMAT_4) {
            // Its certificates had no end, so they are due whatever the date.
            assertThat(said).contains("Renewed");
        }
        for (Credentials credentials : bundled) {
            assertThat(credentials.certificate().getNotAfter().toInstant())
                    .isBefore(Instant.now().plus(Duration.ofDays(181)));
            assertThat(credentials.folder().resolve("ca.crt"))
                    .hasSameTextualContentAs(site.net().resolve("secrets/_authority/ca.crt"));
        }
        assertThat(bundled.getFirst().token()).isEqualTo(token);
        run(0, "revoke", site.net(), "west");
        await(
                "west is cut off",
                () -> site.client("west").status().links().stream().noneMatch(Status.Link::connected));
    }

    private void assertNorthsOwn() throws IOException {
        assertRows(
                "north",
                "SELECT * FROM sample ORDER BY id",
                "[[-9223372036854775807,0.1,12345678901234567890.1234,'Žofia 学',true,'2024-02-29',"
                        + "'2026-06-30T14:05:00.123456'],[2,null,-0.5000,'',false,null,null]]");
        assertRepeatGetsFirstAnswer("north", "sheet-17");
    }

    private void assertOverridesHoldsAndPlaceholders() throws IOException {
        assertRows("south", "SELECT * FROM student ORDER BY id", "[[1,'Ada L.'],[2,'Bo'],[3,'Cy']]");
        assertRows("west", "SELECT student, letter FROM result WHERE course = 'ART1'", "[[2,'A']]");
        assertRows("south", "SELECT id FROM course WHERE code = 'LAW1'", "[[501]]");
        assertThat(site.rows("south", "SELECT id FROM course WHERE code = 'ART1'"))
                .isEqualTo(saved("placeholder.json").path("rows").toString());
        assertThat(site.client("west").held(null, 10).findValuesAsText("reason"))
                .containsExactly("foreign_key");
    }

    private void assertRepeatGetsFirstAnswer(String peer, String id) throws IOException {
        JsonNode answer = site.client(peer).commit(Files.readAllBytes(folder.resolve(id + ".request.json")));
        for (String field : List.of("transaction", "stamp")) {
            assertThat(answer.get(field)).isEqualTo(saved(id + ".json").get(field));
        }
    }

    private JsonNode saved(String file) throws IOException {
        return new ObjectMapper().readTree(folder.resolve(file).toFile());
    }

    private void assertRows(String peer, String sql, String expected) throws IOException {
        assertThat(site.rows(peer, sql).replace('"', '\''))
                .as("%s at %s", sql, peer)
                .isEqualTo(expected);
    }
}
