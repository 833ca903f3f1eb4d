package org.crosswalk.lab.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.formats.OldNetwork.commit;
import static org.crosswalk.lab.formats.OldNetwork.rows;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.model.api.Hold;
import org.crosswalk.upgrade.picture.Picture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An upgrade keeps what was stored, and not only what showed. The laptop is away, and {@code make-hidden.sh} tells what was entered. */
class HiddenValuesTest {
    private OldNetwork old;
    private Cluster cluster;

    @BeforeEach
    void upgradeTheCampuses(@TempDir Path folder) throws IOException {
        old = new OldNetwork("0487a0ad-hidden", folder);
        cluster = old.converted(0);
        cluster.startAll();
        cluster.runUntilQuiet();
        assertThat(Picture.isIn(cluster.host("north").disk())).isFalse();
    }

    @Test
    void tablesAndHoldsStayWithoutTheLaptopWithItAndAfterALostDisk() throws IOException {
        assertAsBefore();

        cluster.host("laptop").setOffline(false);
        assertAsBefore();

        cluster.host("north").wipe();
        cluster.startAll();
        assertAsBefore();
    }

    @Test
    void anUndoBringsBackWhatTheLaptopHadEntered() throws IOException {
        undo("north", "regrade");
        undo("north", "delete");

        assertThat(rows(cluster.hosts())).contains("north.exam[4, 2, 7]", "north.exam[5, 2, 7]", "south.exam[5, 2, 7]");
    }

    @Test
    void aCorrectionWhoseRowIsStillOutCanStillBeUndone() throws IOException {
        undo("west", "appeal");

        assertThat(rows(cluster.hosts())).contains("north.thesis[1, 9]", "north.thesis[2, 4]");
    }

    private void undo(String peer, String name) throws IOException {
        commit(
                cluster,
                "%s {'op': 'undo', 'transaction': '%s'}"
                        .formatted(peer, old.noted(name).get("transaction").asText()));
    }

    private void assertAsBefore() throws IOException {
        cluster.runUntilQuiet();
        assertThat(rows(cluster.hosts())).containsExactlyInAnyOrderElementsOf(old.notedRows("before"));
        for (String campus : List.of("north", "south")) {
            assertThat(cluster.host(campus).engine().held(null, 100))
                    .map(Hold::transaction)
                    .containsExactlyInAnyOrderElementsOf(
                            old.noted("before/" + campus).findValuesAsText("transaction"));
        }
    }
}
