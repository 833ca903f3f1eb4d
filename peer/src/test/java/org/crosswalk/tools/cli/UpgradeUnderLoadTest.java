package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.crosswalk.host.client.PeerClient;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** North takes edits from its first start on, while the others are upgraded one by one. One that is not yet is as good as stopped. */
@Timeout(300)
class UpgradeUnderLoadTest {
    private static final int FIRST = 1_000;

    @ParameterizedTest
    @EnumSource(names = {"FORMAT_4", "FORMAT_6", "FORMAT_9"})
    void everyGradeArrivesBesideTheOldOnes(EarlierRelease release, @TempDir Path folder) throws Exception {
        Site site = release.unpackEdits(folder);
        AtomicInteger entered = new AtomicInteger();
        AtomicBoolean isOver = new AtomicBoolean();
        try {
            site.up("north");
            FutureTask<Void> clerk = new FutureTask<>(() -> enter(site.client("north"), entered, isOver));
            Thread.ofPlatform().daemon().start(clerk);
            for (String peer : List.of("west", "south", "laptop")) {
                site.up(peer);
                int before = entered.get();
                await("more is entered", () -> entered.get() > before + 10 || clerk.isDone());
            }
            isOver.set(true);
            clerk.get();
            site.settle();

            String all = "[[" + entered + "]]";
            assertThat(site.rows("south", "SELECT count(*) FROM exam WHERE mark = 70 AND student >= " + FIRST))
                    .isEqualTo(all);
            assertThat(site.rows("north", "SELECT count(*) FROM exam WHERE grade = 7 AND student >= " + FIRST))
                    .isEqualTo(all);
            assertThat(site.rows("south", "SELECT mark FROM exam WHERE student = 1 AND course = 502"))
                    .isEqualTo("[[99]]");
        } finally {
            isOver.set(true);
            site.down();
        }
    }

    private static String sheet(int student, int course) {
        return """
            {"edits": [
              {"op": "insert", "table": "student", "row": {"id": %1$d, "name": "Flo", "faculty": "Law"}},
              {"op": "insert", "table": "enrolment", "row": {"student": %1$d, "campus": "south"}},
              {"op": "insert", "table": "exam", "row": {"student": %1$d, "course": "NEW%2$d", "grade": 7}}]}
            """.formatted(student, course);
    }

    private static Void enter(PeerClient north, AtomicInteger entered, AtomicBoolean isOver)
            throws IOException, InterruptedException {
        while (!isOver.get()) {
            north.commit(sheet(FIRST + entered.get(), entered.get() % 20).getBytes(UTF_8));
            entered.incrementAndGet();
            Thread.sleep(100);
        }
        return null;
    }
}
