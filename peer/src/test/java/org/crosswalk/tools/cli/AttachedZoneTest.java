package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The role may not read the server's files, and signs in over TLS. */
class AttachedZoneTest extends WithAttachedPostgres {
    @Test
    void anArrivalsDefaultHasTheZoneOfTheServerAndNotOfItsLog() throws Exception {
        sql("ALTER TABLE student ADD zone text NOT NULL DEFAULT current_setting('TimeZone')");
        for (String setting : List.of("timezone = 'Asia/Tokyo'", "log_timezone = 'America/Lima'")) {
            sql("ALTER SYSTEM SET " + setting);
        }
        sql("SELECT pg_reload_conf()");
        attach();
        awaitAttached(1);

        at("south", "INSERT INTO student (id, name, locker, credits) VALUES (3, 'Cy', 3, 0)");

        awaitRows("SELECT count(*) FROM student", "3");
        assertThat(sql("SELECT zone FROM student WHERE id = 3")).isEqualTo("Asia/Tokyo");
    }
}
