package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.crosswalk.host.client.PeerClient;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class UndoCommandTest extends WithConsortium {
    private String grade;

    @BeforeEach
    void enterAGrade() {
        grade = registry.commit("north", "INSERT INTO exam VALUES (1, 'LAW1', 7)");
    }

    @Test
    void aValueThatLostUpstreamToTheOverrideComesBackRoundTheCycle() {
        String override = registry.commit("west", "UPDATE result SET letter = 'A'");
        assertThat(registry.rows("south", "SELECT mark FROM exam")).containsExactly("100");
        assertThat(registry.ok("undo", override)).startsWith("Undone in west:");
        registry.ok("wait");
        assertThat(registry.rows("north", "SELECT grade FROM exam")).containsExactly("7");
        assertThat(registry.rows("south", "SELECT mark FROM exam")).containsExactly("70");
        assertThat(registry.rows("west", "SELECT letter FROM result")).containsExactly("B");
        assertThat(registry.ok("held", "west")).contains("holds nothing");
        assertThat(registry.failure("undo", override)).contains("nothing to undo");
    }

    @Test
    void aDeleteIsFoundByWhyAndUndoneInItsRow() {
        String delete = registry.commit("south", "DELETE FROM exam");
        registry.commit("south", "INSERT INTO course VALUES (501, 'LAW1')");
        assertThat(registry.rows("west", "SELECT * FROM result")).isEmpty();
        assertThat(registry.ok("why", "south", "exam", "student=1", "course=501"))
                .contains(delete + " deleted it");
        assertThat(registry.failure("undo", delete, "exam", "student=2", "course=501"))
                .contains("in that row");
        String undo = registry.ok("undo", delete, "exam", "student=1", "course=501");
        registry.ok("wait");
        assertThat(registry.rows("west", "SELECT * FROM result")).containsExactly("1,LAW1,B");
        assertThat(registry.failure("undo", undo.replaceAll("Undone in |\\.\\s*", "")))
                .contains("is an undo itself");
    }

    @Test
    void aKeyThatWasFilledInIsAPlaceholderAgain() {
        List<String> before = registry.rows("south", "SELECT course, mark FROM exam");
        String fill = registry.commit("south", "UPDATE course SET id = 501");
        assertThat(registry.rows("south", "SELECT course, mark FROM exam")).containsExactly("501,70");

        registry.ok("undo", fill);
        registry.ok("wait");

        assertThat(registry.rows("south", "SELECT course, mark FROM exam")).isEqualTo(before);
        assertThat(registry.rows("west", "SELECT * FROM result")).containsExactly("1,LAW1,B");
    }

    @Test
    void whatCannotBeUndoneIsRefusedWithTheCause() throws IOException {
        assertThat(registry.failure("undo", "north:5")).contains("north has committed no transaction north:5");
        assertThat(registry.failure("undo", grade, "exam")).contains("name one row of exam");
        PeerClient south = PeerClient.of(registry.folder, registry.network.peer("south"));
        String edit = "{\"op\": \"undo\", \"transaction\": \"" + grade + "\"}";
        assertThatThrownBy(() -> south.commit(("{\"edits\": [" + edit + "]}").getBytes(UTF_8)))
                .hasMessageContaining("only north can undo");
        assertThatThrownBy(() -> south.commit(("{\"edits\": [" + edit + "," + edit + "]}").getBytes(UTF_8)))
                .hasMessageContaining("the only edit");

        String struck = registry.commit("laptop", "DELETE FROM grade");
        assertThat(registry.failure("undo", struck)).contains("north accepts the deletes of laptop");
    }
}
