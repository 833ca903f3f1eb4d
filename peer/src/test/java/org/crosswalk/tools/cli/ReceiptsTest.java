package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A receipt says what a read at that peer shows, and a key finds the row that has it. */
@Timeout(180)
class ReceiptsTest extends WithRegistry {
    @Override
    Path network() {
        return Path.of("src/test/resources/networks/receipts");
    }

    @Test
    void anIdHasArrivedOnlyWhereItsPlaceholderIsReplaced() {
        registry.commit("north", "INSERT INTO subject VALUES ('L1'), ('L2'); INSERT INTO offer VALUES ('L1'), ('L2')");
        registry.ok("offline", "west");
        String fill = registry.commit("south", "UPDATE course SET id = 7 WHERE code = 'L1'");
        assertThat(notArrived(fill)).contains("west is still to get it from south");
        registry.ok("online", "west");
        registry.ok("wait");
        assertThat(registry.ok("arrived", fill)).contains("shown at 2 of 4");

        registry.ok("offline", "west");
        String undo = registry.ok("undo", fill).replaceAll("(?s).*(south:\\d+).*", "$1");
        assertThat(notArrived(undo)).contains("west is still to get it");
    }

    @Test
    void aDeleteIsNotMeantForWhoeverHadLostTheRowBefore() {
        registry.commit("north", "INSERT INTO scale VALUES (1, 1), (2, 2); INSERT INTO room VALUES (9)");
        registry.commit("north", "DELETE FROM room");
        registry.ok("arrived", registry.commit("north", "UPDATE scale SET worth = 5"));
        registry.ok("arrived", registry.commit("north", "DELETE FROM scale WHERE grade = 1"));

        registry.commit("north", "INSERT INTO room VALUES (9)");
        registry.ok("offline", "south");
        assertThat(notArrived(registry.commit("north", "DELETE FROM scale"))).contains("south is still to get it");
    }

    @Test
    void aCorrectionOfARowThatIsHiddenHasLost() {
        registry.commit("north", "INSERT INTO exam VALUES (1, 4)");
        String delete = registry.commit("south", "DELETE FROM exam");
        assertThat(notArrived(registry.commit("north", "UPDATE exam SET grade = 9")))
                .contains("south has it, but a value lost", "is hidden: " + delete + " deleted it");
    }

    @Test
    void aGradeThatItsHostHasReplacedHasLostUntilItShowsAgain() {
        String grade = registry.commit("north", "INSERT INTO exam VALUES (1, 4)");
        String other = registry.commit("south", "UPDATE exam SET grade = 9");
        assertThat(notArrived(grade)).contains("south has it, but a value lost", other + " replaced it");

        registry.commit("south", "UPDATE exam SET grade = grade - 1;".repeat(7));
        registry.ok("arrived", other);
        registry.commit("south", "UPDATE exam SET grade = NULL");
        assertThat(notArrived(grade)).contains(other + " replaced it");

        registry.commit("south", "UPDATE exam SET grade = 4");
        registry.ok("arrived", grade);
    }

    @Test
    void aRowOfAKeyAloneHasLostWhereItIsDeleted() {
        String room = registry.commit("north", "INSERT INTO room VALUES (1)");
        String delete = registry.commit("west", "DELETE FROM room");
        assertThat(notArrived(room)).contains("west has it, but a value lost", delete + " deleted it");
    }

    @Test
    void nobodyIsStillToGetTheClearingOfAGradeThatHadGoneThere() {
        registry.commit("north", "INSERT INTO exam VALUES (1, 4)");
        registry.commit("south", "UPDATE exam SET grade = NULL");
        registry.ok("offline", "south");
        String clearing = registry.commit("north", "UPDATE exam SET grade = NULL");
        assertThat(notArrived(clearing)).contains("south is still to get it");
        registry.ok("online", "south");
        registry.ok("wait");
        registry.ok("arrived", clearing);
    }

    @Test
    void aCorrectionOfARowThatWaitsHasNotArrived() throws Exception {
        registry.ok("offline", "east");
        registry.commit("north", "BEGIN; INSERT INTO exam VALUES (1, 4); INSERT INTO room VALUES (1); COMMIT");
        TestNetwork.await(
                "south shows the exam",
                () -> !registry.rows("south", "SELECT * FROM exam").isEmpty());
        String correction = registry.commit("south", "UPDATE exam SET grade = 9");
        TestNetwork.await("west has decided", () -> !state("west", correction).equals("not_yet"));
        assertThat(state("west", correction)).isEqualTo("held");
        registry.ok("online", "east");
        registry.ok("wait");
        assertThat(state("west", correction)).isEqualTo("shown");
    }

    @Test
    void aValueHasLostToOneWhoseDeleteIsHeld() throws IOException {
        registry.commit("north", "INSERT INTO exam VALUES (1, 1);" + "UPDATE exam SET grade = grade + 1;".repeat(4));
        String loser = registry.commit("east", "INSERT INTO exam VALUES (1, 0)");
        registry.commit("north", "BEGIN; DELETE FROM exam; INSERT INTO exam VALUES (2, 11); COMMIT");
        assertThat(state("south", loser)).isEqualTo("lost");
        assertThat(client("south").get("/v1/conflicts?table=exam").path("rows")).hasSize(1);
    }

    @Test
    void whatAChangeOfDefinitionHasTakenBackIsNotShown() throws Exception {
        for (String peer : registry.network.peers().keySet()) {
            registry.stop(peer);
        }
        Site site = new Site(registry.folder, scratch);
        site.up();
        try {
            String taken = registry.commit("north", "INSERT INTO exam VALUES (1, 4)");
            String kept = registry.commit("north", "INSERT INTO exam VALUES (2, 4), (7, 4)");
            Path mappings = registry.folder.resolve("mappings/all.map");
            Files.writeString(mappings, Files.readString(mappings).replace("i > 0", "i > 5"));
            registry.ok("apply", "--drop-rows");
            site.settle();
            assertThat(state("south", taken)).isEqualTo("unaffected");
            assertThat(registry.ok("arrived", taken)).contains("shown at 1 of 4");
            assertThat(registry.ok("arrived", kept)).contains("shown at 3 of 4");
        } finally {
            site.down();
        }
    }

    @Test
    void aKeyThatDoesNotFitCanBeAskedAbout() throws IOException {
        registry.commit("north", "INSERT INTO offer VALUES ('too long')");
        String key = client("south").held(null, 1).at("/held/0/key").toString();
        assertThat(client("south").why("offer", key).at("/existence/0/state").asText())
                .isEqualTo("held");
        assertThat(client("south")
                        .get("/v1/conflicts?table=offer&after=" + URLEncoder.encode(key, UTF_8))
                        .path("rows"))
                .isEmpty();
    }

    @Test
    void aNumberThatIsLookedForIsNotRounded() throws IOException {
        send("{'table': 'scale', 'row': {'grade': 7.96, 'worth': 0.96}, 'op': 'insert'}");
        String delete = "{'op': 'delete', 'table': 'scale', 'key': {'grade': 8.00}}";
        assertThatThrownBy(() -> send(delete.replace("8.00", "7.96"))).hasMessageContaining("does not exist");
        assertThatThrownBy(() -> send(
                        "{'table': 'scale', 'key': {'grade': 8}, 'row': {'worth': 0.96}, 'op': 'expect'}," + delete))
                .hasMessageContaining("worth is 1.0, not 0.96");
        send(delete);
    }

    @Test
    void aBodyInNoEncodingAndAnIdThatCannotBeStoredAreMalformed() throws IOException {
        String edits = "', 'edits': [{'op': 'insert', 'table': 'room', 'row': {'id': 1}}]}";
        for (byte[] body : new byte[][] {{0, 0, 0, '{', 127, 127, 127, 127}, json("{'id': 'a\\ud800" + edits)}) {
            assertThatThrownBy(() -> client("north").commit(body))
                    .isInstanceOfSatisfying(
                            ApiException.class, e -> assertThat(e.status()).isEqualTo(400));
        }
        client("north").commit(json("{'id': '" + "😀".repeat(1000) + edits));
    }

    private void send(String edits) throws IOException {
        client("north").commit(json("{'edits': [" + edits + "]}"));
    }

    private static byte[] json(String text) {
        return text.replace('\'', '"').getBytes(UTF_8);
    }

    private PeerClient client(String peer) throws IOException {
        return PeerClient.of(registry.folder, registry.network.peer(peer));
    }

    private String state(String peer, String transaction) throws IOException {
        return client(peer).receipt(transaction).path("state").asText();
    }

    private String notArrived(String transaction) {
        Registry.Outcome outcome = registry.run("arrived", transaction);
        assertThat(outcome.exitCode()).as(outcome.out()).isEqualTo(1);
        return WithConsortium.squeezed(outcome.out());
    }
}
