package org.crosswalk.lab.rivals;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Crosswalk's side of the comparison, which needs no rival. */
class RivalsTest {
    @Test
    void theBacklogCaseEndsWithEveryRowRightAndEveryWaitMeasured() throws Exception {
        BacklogCase work = new BacklogCase();
        work.rows = 2_500;
        try (Yard yard = new Yard()) {
            Crosswalk chain = new Crosswalk(yard, BacklogCase.PEERS, "");

            assertThat(work.run(chain)).allMatch(figure -> Double.isFinite(figure.value()));
            assertThat(chain.query(2, "SELECT grade2 FROM exam WHERE id = 7500"))
                    .containsExactly(List.of(Long.toString(new Exam(7_500).grade())));
        }
    }

    @Test
    void anExtraAWrongOrAMissingRowVoidsARun() throws Exception {
        try (Yard yard = new Yard()) {
            Crosswalk chain = new Crosswalk(yard, 2, "");
            Register right = new Register(chain, 0);
            new Load(right, 1).flood(2, 4, 5);
            Register.check(2, List.of(right));

            chain.commit(1, List.of(new Exam(1_000)));
            assertThatThrownBy(() -> Register.check(2, List.of(right))).hasMessageContaining("21 rows, not 20");

            // These two commit nothing, and expect what the first one entered.
            Register wrong = new Register(new Reading(chain, "id, student, course, student"), 0);
            wrong.enter(20);
            assertThatThrownBy(() -> Register.check(1, List.of(wrong))).hasMessageContaining("wrong or missing");

            Register missing = new Register(new Reading(chain, "*"), 0);
            missing.enter(20);
            Register.check(1, List.of(missing));
            missing.enter(1);
            assertThatThrownBy(() -> Register.check(1, List.of(missing))).hasMessageContaining("wrong or missing");
        }
    }

    private record Reading(Chain chain, String columns) implements Chain {
        @Override
        public void commit(int peer, List<Exam> exams) {}

        @Override
        public List<List<String>> query(int peer, String sql) throws IOException {
            return chain.query(peer, sql.replace("SELECT *", "SELECT " + columns));
        }
    }
}
