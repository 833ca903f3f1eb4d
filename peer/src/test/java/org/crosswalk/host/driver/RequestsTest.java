package org.crosswalk.host.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.crosswalk.core.boundary.Ready;
import org.crosswalk.model.api.Outcome;
import org.junit.jupiter.api.Test;

class RequestsTest {
    private final Requests requests = new Requests();
    private final List<Long> submitted = new ArrayList<>();

    @Test
    void pushesBackPastItsLimitUntilACommitIsAnswered() {
        var first = requests.openCommit(Requests.MAX_OPEN_EDITS, submitted::add);
        assertThat(code(requests.openCommit(Requests.SMALL, submitted::add))).isEqualTo("overloaded");
        assertThat(submitted).hasSize(1);
        assertThat(requests.openCommit(1, submitted::add)).isNotDone();

        Outcome committed = new Outcome.Committed("north:1", "1");
        requests.answer(new Ready.Answer(submitted.getFirst(), committed));
        assertThat(first).isCompletedWithValue(committed);
        assertThat(requests.openCommit(Requests.SMALL, submitted::add)).isNotDone();
    }

    @Test
    void aFailureLeavesOpenCommitsInDoubtAndRefusesLaterOnes() {
        var commit = requests.openCommit(1, submitted::add);
        var read = requests.openRead(_ -> {});
        requests.failAll(new UnavailableException("store_failed", "the store failed"));
        assertThat(code(commit)).isEqualTo("outcome_unknown");
        assertThat(code(read)).isEqualTo("store_failed");
        assertThat(code(requests.openCommit(1, submitted::add))).isEqualTo("store_failed");
        assertThat(submitted).hasSize(1);
    }

    private static String code(CompletableFuture<?> failed) {
        return ((UnavailableException) failed.exceptionNow()).code();
    }
}
