package org.crosswalk.lab.week;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class GradeEditsTest {
    private final Campus home = new Campus(0, "home", Family.CLASSIC);
    private final GradeEdits edits = new GradeEdits();

    @Test
    void aSheetMustShowOnceAndInOneStep() {
        send("ada", "bao");
        assertThat(found(List.of(3), List.of(3))).isEmpty();
        assertThat(found(List.of(3), List.of(4))).containsExactly(Breach.Kind.SPLIT);
        assertThat(found(List.of(3), List.of())).containsExactly(Breach.Kind.SPLIT);
        assertThat(found(List.of(), List.of())).containsExactly(Breach.Kind.MISSING);
        assertThat(found(List.of(3), List.of(3, 4, 5))).containsExactly(Breach.Kind.REPEATED);
    }

    @Test
    void aGradeThatWasEditedAgainProvesNothing() {
        send("ada", "bao");
        send("bao");
        assertThat(found(List.of(3), List.of(4))).isEmpty();
    }

    private void send(String... students) {
        Transaction sheet = new Transaction(home);
        for (String student : students) {
            sheet.add(Kind.NEW_GRADE, Edit.insert("exam", Map.of("student", student, "course", "K")), Reach.only(0));
        }
        edits.add(sheet);
    }

    private List<Breach.Kind> found(List<Integer> adasSteps, List<Integer> baosSteps) {
        List<Breach.Kind> kinds = new ArrayList<>();
        edits.judge(
                home,
                Map.of(new GradeEdits.Exam("ada", "K"), adasSteps, new GradeEdits.Exam("bao", "K"), baosSteps),
                breach -> kinds.add(breach.kind()));
        return kinds;
    }
}
