package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class UndoneInsertRightsTest extends WithClerks {
    @Override
    Path network() {
        return Path.of("src/test/resources/networks/exams-both-ways");
    }

    @Test
    void sheCannotTakeBackARowWithAValueThatSheMayNotWrite() throws Exception {
        Clerk ada = clerk("ada", "write exam(student, course, grade)");

        assertThat(undoAfterSouthSets(ada, "B1", "remark = 'cheated'")).startsWith(FORBIDDEN);
        assertThat(undoAfterSouthSets(ada, "B2", "grade = 3")).startsWith("200");
        assertThat(registry.rows("north", "SELECT course, remark FROM exam WHERE course LIKE 'B%'"))
                .containsExactly("B1,cheated");
    }

    private String undoAfterSouthSets(Clerk clerk, String course, String cell) throws Exception {
        String transaction = clerk.edit(put("insert", "exam", "'student': 1, 'course': '" + course + "', 'grade': 5"))
                .replaceAll(".*'transaction':'([^']*)'.*", "$1");
        registry.ok("wait");
        registry.commit("south", "UPDATE exam SET %s WHERE course = '%s'".formatted(cell, course));
        return clerk.edit("{'op': 'undo', 'transaction': '" + transaction + "'}");
    }
}
