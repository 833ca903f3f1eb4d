package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.await;

import org.junit.jupiter.api.Test;

/** Attach asks why PostgreSQL is silent, and gives up only if that is not working for it. */
class AttachedSilenceTest extends WithLikeCampuses {
    @Test
    void aForgottenConnectionIsMadeAgainAndALongStatementIsWaitedFor() throws Exception {
        sql("south", """
                CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(25); RETURN NULL; END $$;
                CREATE TRIGGER dawdle AFTER INSERT ON sitting FOR EACH ROW EXECUTE FUNCTION dawdle(); ALTER TABLE sitting ENABLE ALWAYS TRIGGER dawdle""");
        attach("south");
        try (Firewall firewall = new Firewall(postgres.port)) {
            startAttach("north", firewall.port());
            await("attach has started", () -> said("north").contains("Attached"));

            firewall.forgetAll();
            registry.commit("north", "INSERT INTO sitting (id) VALUES (1)");

            awaitRows("north", "SELECT id FROM sitting", "1");
            awaitRows("south", "SELECT id FROM sitting", "1");
            assertThat(said("north")).contains("Trying again");
            assertThat(said("south")).doesNotContain("Trying again");
            stopAttach("north");
        }
    }
}
