package org.crosswalk.host.sql;

import static org.crosswalk.host.sql.FakeEngine.ask;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** Prints what a row and a query cost in the copy. Its arguments are an empty folder and a number of rows. */
final class TablesBenchmark {
    private static final Table EXAM = FakeEngine.NORTH.tables().get("exam");

    private final Random random = new Random(1);
    private long step;

    public static void main(String[] arguments) throws IOException {
        new TablesBenchmark().run(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
    }

    private void run(Path folder, int rows) throws IOException {
        try (SqlTables tables = new SqlTables(folder, FakeEngine.NORTH, 1, 0, new FakeEngine())) {
            apply(tables, rows, Backlog.GROUP_ROWS);
            System.out.printf("%d bytes a row%n", Files.size(folder.resolve("tables.db")) / rows);
            for (int group : List.of(Backlog.GROUP_ROWS, 200, 1)) {
                apply(tables, Math.min(50_000, 3000 * group), group);
            }
            time(tables, 3000, "SELECT * FROM exam WHERE course = 'C17' AND student = 7");
            time(tables, 2, "SELECT count(*) FROM exam WHERE grade > 5");
            time(tables, 2, "SELECT sum(grade) FROM exam");
            time(tables, 2, "SELECT max(grade * 2) FROM exam");
            time(tables, 2, "SELECT * FROM exam LIMIT 100000");
        }
    }

    private void apply(SqlTables tables, int rows, int group) {
        long before = followerCpuNs();
        for (int done = 0; done < rows; done += group) {
            List<Step.Change> changes = new ArrayList<>();
            for (int i = 0; i < group; i++) {
                List<Value> row = List.of(
                        new Value.Int(random.nextInt(200_000)),
                        new Value.Text("C" + random.nextInt(2000)),
                        new Value.Decimal(BigDecimal.valueOf(random.nextInt(1000), 2)),
                        new Value.Timestamp(LocalDateTime.of(2025, 6, 30, 9, 0)));
                changes.add(new Step.Change(EXAM, List.of(row.get(1), row.get(0)), row));
            }
            tables.publish(List.of(new Step(++step, List.of(), changes)));
            ask(tables, "SELECT 1");
        }
        System.out.printf(
                "%d rows in groups of %d: %.1f us of CPU a row%n",
                rows, group, (followerCpuNs() - before) / 1e3 / rows);
    }

    private static void time(SqlTables tables, int repeats, String query) {
        long start = System.nanoTime();
        for (int i = 0; i < repeats; i++) {
            ask(tables, query);
        }
        System.out.printf("%.2f ms: %s%n", (System.nanoTime() - start) / 1e6 / repeats, query);
    }

    private static long followerCpuNs() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().equals("tables"))
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
                .sum();
    }
}
