package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AttachmentTest extends WithTwoDatabases {
    private static final String GUESTS = "SELECT * FROM guest ORDER BY id";

    @Test
    void anEditNeverShowsInALaterRowUnderItsKey() throws Exception {
        registry.commit("south", "INSERT INTO guest (id, name) VALUES (1, 'Ines'), (2, 'Jo'), (3, 'Kim'), (4, 'Lu')");
        sql("north", "INSERT INTO guest VALUES (5, 'Max')");
        attach("north");
        awaitAtPeer("south", "SELECT count(*) FROM guest", "5");
        stopAttach("north");
        registry.commit("south", "DELETE FROM guest WHERE id = 1");
        registry.commit("south", """
                UPDATE guest SET note = 'on Max' WHERE id = 5; UPDATE guest SET name = 'Lou' WHERE id = 4;
                INSERT INTO guest (id, name) VALUES (1, 'Otto');
                BEGIN; DELETE FROM guest WHERE id IN (2, 3); INSERT INTO guest (id, name, credits) VALUES (2, 'Pia', NULL), (3, 'Kim', 9); COMMIT""");
        sql(
                "north",
                "UPDATE guest SET credits = 5, remark = 'of ' || name WHERE id IN (1, 4); DELETE FROM guest WHERE id = 2");
        sql("north", "UPDATE guest SET credits = 5 WHERE id = 3");
        sql("north", "UPDATE guest SET credits = 6 WHERE id = 3");
        sql(
                "north",
                "DELETE FROM guest WHERE id = 5; INSERT INTO guest (id, name, remark) VALUES (5, 'Rui', 'of Rui')");
        sql("north", "UPDATE guest SET credits = 1 WHERE id = 5");
        attach("north");
        awaitRows("north", GUESTS, "1|Otto|||", "2|Pia|||", "3|Kim||9|", "4|Lou||5|of Lu", "5|Rui||1|of Rui");
        awaitAtPeer("south", GUESTS, "1,Otto,,,", "2,Pia,,,", "3,Kim,,9,", "4,Lou,,5,", "5,Rui,,1,");
        assertThat(sql("north", "SELECT changes FROM crosswalk.orphaned"))
                .hasLineCount(3)
                .contains("Ines")
                .doesNotContain("Lu");

        // An edit of the new row still finds it, although that has changed meanwhile.
        stopAttach("north");
        registry.commit("south", "UPDATE guest SET name = 'Ott' WHERE id = 1");
        sql("north", "UPDATE guest SET credits = 2 WHERE id = 1");
        attach("north");
        awaitAtPeer("south", "SELECT name, credits FROM guest WHERE id = 1", "Ott,2");
    }

    @Test
    void aRowThatIsReplacedInOneStepLosesItsUnsharedColumns() throws Exception {
        registry.commit("south", "INSERT INTO guest (id, name) VALUES (1, 'Ines')");
        attach("north");
        sql("north", "UPDATE guest SET remark = 'of Ines'");
        registry.commit("south", "BEGIN; DELETE FROM guest; INSERT INTO guest (id, name) VALUES (1, 'Otto'); COMMIT");
        awaitRows("north", "SELECT name FROM guest", "Otto");
        assertThat(sql("north", "SELECT remark FROM guest")).isEmpty();
    }

    @Test
    void aStudentWhomBothHadStaysOneUnderACorrectedNumber() throws Exception {
        sql(
                "north",
                "INSERT INTO student VALUES (11, 'S1', 'Ada'); INSERT INTO exam VALUES (21, 11, 'ART', 6), (22, 11, 'LAW', 7)");
        sql(
                "south",
                "INSERT INTO person VALUES (51, 'S1', 'Ada'); INSERT INTO result VALUES (61, 51, 'LAW', 70), (62, 51, 'MED', 80)");
        attach("north");
        attach("south");
        awaitNumber("S1", 6);
        sql("north", "UPDATE student SET number = 'S2'");
        awaitNumber("S2", 6);
        sql("south", "UPDATE person SET code = 'S3'; UPDATE result SET mark = 90 WHERE subject = 'ART'");
        awaitNumber("S3", 9);

        stopAttach("north");
        sql("north", "UPDATE student SET number = 'S4'");
        sql("south", "UPDATE person SET code = 'S4'");
        attach("north");
        awaitNumber("S4", 9);
        stopAttach("north");
        registry.ok("offline", "north");
        sql("south", "UPDATE person SET code = 'S5'");
        awaitAtPeer("south", "SELECT code FROM person", "S5");
        sql("north", "UPDATE student SET number = 'S6'");
        attach("north");
        registry.ok("online", "north");
        awaitNumber("S5", 9);
        sql("north", "INSERT INTO student VALUES (12, 'S1', 'Bo')");
        awaitRows(
                "south",
                "SELECT code, full_name, (SELECT count(*) FROM result WHERE person = p.id) FROM person p ORDER BY 1",
                "S1|Bo|0",
                "S5|Ada|3");

        // An exam that both had does not come back under a new id.
        sql("north", "DELETE FROM exam WHERE course = 'LAW'");
        awaitAtPeer("north", "SELECT course FROM exam ORDER BY 1", "ART", "MED");
    }

    private void awaitNumber(String number, int art) throws Exception {
        awaitRows(
                "south",
                "SELECT p.id, code, r.id, subject, mark FROM person p LEFT JOIN result r ON person = p.id ORDER BY 3",
                "51|%1$s|1|ART|%2$d0\n51|%1$s|61|LAW|70\n51|%1$s|62|MED|80".formatted(number, art));
        registry.ok("wait");
        String query =
                "SELECT s.id, number, e.id, course, grade FROM student s LEFT JOIN exam e ON student = s.id ORDER BY 3";
        String rows = "11|%1$s|1|MED|8\n11|%1$s|21|ART|%2$d\n11|%1$s|22|LAW|7".formatted(number, art);
        awaitAtPeer("north", query, rows.replace('|', ','));
        awaitRows("north", query, rows);
    }

    @Test
    void aCommitThatLosesAUniqueValueIsHeldAndReturnsWithItsUnsharedColumns() throws Exception {
        attach("north");
        stopAttach("north");
        registry.commit("south", "INSERT INTO guest (id, name, locker) VALUES (1, 'Cy', 9)");
        sql("north", "INSERT INTO guest VALUES (2, 'Di', 9, NULL, 'only here')");
        sql("north", "UPDATE guest SET credits = 3");
        sql("north", "INSERT INTO loan VALUES (1, 2)");
        attach("north");
        awaitRows("north", GUESTS + "; TABLE loan; TABLE crosswalk.held; TABLE crosswalk.orphaned", "1|Cy|9||");
        assertThat(registry.ok("held", "north")).contains("north:", "locker");
        awaitAtPeer("south", "SELECT name, credits FROM guest JOIN loan ON guest = guest.id", "Di,3");

        registry.commit("south", "UPDATE guest SET locker = 8 WHERE id = 1");
        awaitRows("north", GUESTS + "; TABLE loan; TABLE crosswalk.set_aside", "1|Cy|8||", "2|Di|9|3|only here", "1|2");
    }

    @Test
    void aCommitOfAnySizeIsOneTransactionInTheOtherDatabase() throws Exception {
        sql(
                "south",
                "ALTER TABLE guest ADD came xid8 DEFAULT pg_current_xact_id(); ALTER TABLE loan ADD came xid8 DEFAULT pg_current_xact_id()");
        attach("north");
        attach("south");
        int rows = 10 * MOST_ROWS;
        sql(
                "north",
                "INSERT INTO guest SELECT i FROM generate_series(1, %d) i; INSERT INTO loan SELECT id, id FROM guest"
                        .formatted(rows));
        awaitRows("south", "SELECT count(*) FROM loan", String.valueOf(rows));
        assertThat(sql("south", "SELECT came FROM guest UNION SELECT came FROM loan"))
                .hasLineCount(1);
        sql("north", "UPDATE guest SET name = 'Later' WHERE id = 1");
        awaitRows("south", "SELECT name FROM guest WHERE id = 1", "Later");
    }

    @Test
    void aClashTakesNoOtherRowOfASmallFirstCopyAway() throws Exception {
        clashAfterAFirstCopyOf(20);

        assertThat(sql("north", "SELECT count(*) FROM guest WHERE id > 0")).isEqualTo("19");
        stopAttach("north");
        assertThat(registry.failure(
                        "attach",
                        "north",
                        "--postgres",
                        postgres.url("admin").replaceFirst("postgres$", "north"),
                        "--detach"))
                .contains("set_aside");
        sql("north", "UPDATE guest SET remark = '' WHERE id = 0; ALTER TABLE guest ALTER remark SET NOT NULL");
        attach("north");
        registry.commit("south", "UPDATE guest SET locker = 0 WHERE id = 0");
        awaitRows("north", "SELECT count(*) FROM guest WHERE remark = 'own'", "20");
    }

    @Test
    void aClashTakesNoOtherRowOfALargeFirstCopyAway() throws Exception {
        clashAfterAFirstCopyOf(2_000);

        assertThat(sql("north", "SELECT count(*) FROM guest WHERE id > 0")).isEqualTo("1999");
    }

    private void clashAfterAFirstCopyOf(int rows) throws Exception {
        sql(
                "north",
                "INSERT INTO guest (id, locker, remark) SELECT n, n, 'own' FROM generate_series(1, %d) n"
                        .formatted(rows));
        attach("north");
        registry.commit("south", "INSERT INTO guest (id, locker) VALUES (0, 1)");
        awaitRows("north", "SELECT id FROM guest WHERE locker = 1", "0");
    }
}
