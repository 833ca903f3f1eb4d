package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** What only north's database has stays with its row, whatever arrives. */
class AttachedUnsharedTest extends WithLikeCampuses {
    @Test
    void anUndoneDeleteBringsBackEachUnsharedValueAsItWas() throws Exception {
        north(
                "ALTER TABLE student ADD note text, ADD form json, ADD extra jsonb, ADD terms integer[], ADD code char(3)");
        south("INSERT INTO student (number, name) VALUES ('S1', 'Ann')");
        attach("north");
        String cells = north(
                "UPDATE student SET note = 'ramp', form = '[1,  2]', extra = 'null', terms = '[0:1]={7,8}', code = 'ab' RETURNING *");
        String slip = registry.commit("south", "DELETE FROM student");
        awaitRows("north", "TABLE student");
        north("ALTER TABLE student RENAME note TO memo");

        registry.ok("undo", slip);

        awaitRows("north", "TABLE student; TABLE crosswalk.deleted", cells);
    }

    @Test
    void aHeldDeleteLiftsWhenItIsUndone() throws Exception {
        south("INSERT INTO guest (number, name) VALUES ('S1', 'Ann')");
        north("CREATE TABLE card (guest text REFERENCES guest)");
        attach("north");
        north("INSERT INTO card VALUES ('S1'); UPDATE guest SET remark = 'ramp'");
        String slip = registry.commit("south", "DELETE FROM guest");
        awaitHeld(1);
        stopAttach("north");

        registry.ok("undo", slip);
        south("INSERT INTO visit (guest, term) VALUES ('S1', 1)");
        attach("north");

        awaitRows("north", "SELECT term, remark FROM visit, guest; TABLE crosswalk.held", "1|ramp");
    }

    @Test
    void grandchildrenFollowANewKey() throws Exception {
        south("INSERT INTO guest (number) VALUES ('S1')");
        north("""
                CREATE TABLE card (copy integer, guest text REFERENCES guest ON UPDATE CASCADE, PRIMARY KEY (copy, guest));
                CREATE TABLE loan (holder text, copy integer, FOREIGN KEY (copy, holder) REFERENCES card ON UPDATE CASCADE)""");
        attach("north");
        north("INSERT INTO card VALUES (1, 'S1'); INSERT INTO loan VALUES ('S1', 1)");

        south("UPDATE guest SET number = 'S2'");

        awaitRows("north", "TABLE card; TABLE loan", "1|S2", "S2|1");
    }

    @Test
    void anApplicationsUpdateFindsARowThatIsExchangingItsKey() throws Exception {
        south("INSERT INTO guest (number, name) VALUES ('S1', 'Ann'), ('S2', 'Bob')");
        attach("north");
        north("""
                CREATE FUNCTION linger() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                  WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted) LOOP PERFORM pg_sleep(0.05); END LOOP; RETURN NULL; END $$;
                CREATE TRIGGER linger AFTER INSERT ON crosswalk._guest EXECUTE FUNCTION linger();
                ALTER TABLE crosswalk._guest ENABLE ALWAYS TRIGGER linger""");
        south("UPDATE guest SET number = name; UPDATE guest SET number = CASE name WHEN 'Ann' THEN 'S2' ELSE 'S1' END");
        awaitRows(
                "north",
                "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE 'INSERT%'",
                "1");

        assertThat(north("UPDATE guest SET remark = 'ramp' WHERE name = 'Ann' RETURNING number"))
                .isEqualTo("S2");
    }

    @Test
    void aRowThatIsRetypedKeepsItsUnsharedChildren() throws Exception {
        south("INSERT INTO guest (number, name) VALUES ('S1', 'Ann')");
        north("CREATE TABLE card (guest text REFERENCES guest)");
        attach("north");
        north("INSERT INTO card VALUES ('S1')");

        south("DELETE FROM guest; INSERT INTO guest (number, name) VALUES ('S1', 'Ann')");
        south("INSERT INTO visit (guest, term) VALUES ('S1', 1)");

        awaitRows("north", "SELECT term FROM visit; TABLE crosswalk.held", "1");
    }
}
