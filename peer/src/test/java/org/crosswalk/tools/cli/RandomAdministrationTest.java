package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.await;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two databases renumber, delete and enter people on a few keys, and write on each other's, while their attachments are stopped, held up and
 * made to compare. The model knows no keys: it has what was last written on each person. {@code -Dattach.seeds=100-300} runs other seeds.
 */
class RandomAdministrationTest extends WithLikeCampuses {
    private static final List<String> CAMPUSES = List.of("north", "south");
    private static final List<String> TABLES = List.of("student", "exam", "guest", "visit");
    private static final int NUMBERS = 5;
    private static final int BURSTS = 6;
    private static final int ACTS_A_BURST = 30;

    /** A student with her exam, or a guest with her visit. Each of the two rows has her name, which never changes. */
    private static final class Person {
        final String name;
        final String home;
        final List<String> tables;
        final Map<String, String> written = new HashMap<>();

        /** In the unshared column, now and in north's backup. */
        final Map<String, String> remarks = new HashMap<>();

        final Map<String, String> savedRemarks = new HashMap<>();
        String number;

        Person(String name, String home, boolean isStudent, String number) {
            this.name = name;
            this.home = home;
            this.number = number;
            tables = isStudent ? TABLES.subList(0, 2) : TABLES.subList(2, 4);
        }

        boolean isStudent() {
            return tables.contains("student");
        }

        String renumber(String other) {
            number = other;
            return "UPDATE %s SET number = '%s' WHERE name = '%s';".formatted(tables.getFirst(), other, name);
        }
    }

    private final List<Person> people = new ArrayList<>();
    private final StringBuilder story = new StringBuilder();
    private Random random;
    private int count;
    private boolean hasBackup;

    static IntStream seeds() {
        String[] range = System.getProperty("attach.seeds", "1-3").split("-", 2);
        return IntStream.rangeClosed(Integer.parseInt(range[0]), Integer.parseInt(range[1]));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void allThatWasWrittenStaysWithItsPerson(int seed) throws Exception {
        random = new Random(new SplittableRandom(seed).nextLong());
        vouchesForChangedRows = true;
        for (String campus : CAMPUSES) {
            for (String table : TABLES) {
                sql(
                        campus,
                        "ALTER TABLE %s ADD IF NOT EXISTS remark text, ADD CHECK (weight <> %d)"
                                .formatted(table, CAMPUSES.indexOf(campus)));
            }
            attach(campus);
        }
        try {
            for (int burst = 0; burst < BURSTS; burst++) {
                burst();
                awaitTheModel();
                if (hasBackup) {
                    restoreNorth();
                    awaitTheModel();
                }
            }
        } catch (AssertionError | SQLException e) {
            throw new AssertionError("seed %d:%n%s%s%s".formatted(seed, story, state("north"), state("south")), e);
        }
    }

    private String state(String campus) throws SQLException {
        StringBuilder text = new StringBuilder(said(campus));
        for (String table : TABLES) {
            String query = "SELECT * FROM " + table + " ORDER BY name";
            text.append("%s's database: %s%nand peer: %s%n"
                    .formatted(campus, sql(campus, query).lines().toList(), registry.rows(campus, query)));
        }
        for (String id : registry.rows(
                campus,
                "SELECT id FROM student WHERE by_north NOT LIKE name || '.%' OR by_south NOT LIKE name || '.%'")) {
            text.append(registry.run("why", campus, "student", "id=" + id).out());
        }
        return text
                + sql(
                        campus,
                        "SELECT 'orphaned', changes FROM crosswalk.orphaned; SELECT reason, changes FROM crosswalk.held")
                + registry.run("held", campus).out();
    }

    /** A comparison stops at a new number, so a burst has either those or comparisons. */
    private void burst() throws Exception {
        boolean compares = random.nextInt(3) == 0;
        for (int act = 0; act < ACTS_A_BURST; act++) {
            String campus = any(CAMPUSES);
            boolean isStudent = random.nextBoolean();
            List<Person> own = people.stream()
                    .filter(one -> one.home.equals(campus) && one.isStudent() == isStudent)
                    .toList();
            switch (random.nextInt(10)) {
                case 0, 1 -> run(campus, enter(campus, isStudent));
                case 2, 3, 4, 5 -> write(campus, !compares || campus.equals("south"));
                case 6, 7 -> {
                    if (compares) {
                        administer(campus);
                    } else if (!own.isEmpty()) {
                        run(campus, passKeys(any(own), any(own)));
                    }
                }
                default -> disturb(campus);
            }
            Thread.sleep(random.nextInt(4) == 0 ? random.nextInt(250) : 0);
        }
    }

    private Optional<String> freeNumber(String campus, boolean isStudent) {
        List<String> free = IntStream.range(0, NUMBERS)
                .mapToObj(i -> campus + i)
                .filter(number ->
                        people.stream().noneMatch(one -> one.isStudent() == isStudent && one.number.equals(number)))
                .toList();
        return free.isEmpty() ? Optional.empty() : Optional.of(any(free));
    }

    private String enter(String campus, boolean isStudent) {
        return freeNumber(campus, isStudent)
                .map(number -> enter(new Person("P" + ++count, campus, isStudent, number)))
                .orElse("");
    }

    private String enter(Person person) {
        people.add(person);
        return "WITH p AS (INSERT INTO %1$s (number, name) VALUES ('%3$s', '%4$s') RETURNING *) INSERT INTO %2$s (%1$s, term, name) SELECT %5$s, 1, name FROM p;"
                .formatted(
                        person.tables.getFirst(),
                        person.tables.getLast(),
                        person.number,
                        person.name,
                        person.isStudent() ? "id" : "number");
    }

    private String passKeys(Person one, Person other) {
        String first = one.number;
        String second = other.number;
        String free = freeNumber(one.home, one.isStudent()).orElse(first);
        return switch (random.nextInt(5)) {
            case 0 -> one.renumber(free);
            case 1 -> free.equals(first) ? "" : one.renumber(free) + other.renumber(first);
            case 2 -> one.renumber("aside") + other.renumber(first) + one.renumber(second);
            case 3 -> delete(one);
            default -> delete(one) + enter(new Person("P" + ++count, one.home, one.isStudent(), first));
        };
    }

    private String delete(Person person) {
        people.remove(person);
        return "DELETE FROM %s WHERE name = '%s';".formatted(person.tables.getFirst(), person.name);
    }

    /** The peer refuses a NaN, and the other database its own number. Only her home writes those, and no backup gets any. */
    private void write(String campus, boolean mayBeRefused) throws SQLException {
        if (people.isEmpty()) {
            return;
        }
        Person person = any(people);
        String table = any(person.tables);
        String value = person.name + "." + ++count;
        String weight = mayBeRefused && person.home.equals(campus) && random.nextInt(5) == 0
                ? ", weight = " + any(List.of("'NaN'", "NULL", String.valueOf(1 - CAMPUSES.indexOf(campus))))
                : "";
        if (!run(
                        campus,
                        "UPDATE %s SET by_%s = '%3$s', remark = '%3$s'%4$s WHERE name = '%5$s' RETURNING 1;"
                                .formatted(table, campus, value, weight, person.name))
                .isEmpty()) {
            person.written.put(table + campus, value);
            person.remarks.put(table + campus, value);
        }
    }

    private void administer(String campus) throws Exception {
        switch (random.nextInt(hasBackup ? 4 : 6)) {
            case 4 -> backUpNorth();
            case 5 -> renumberWithoutTheLog(campus);
            case 0 -> run(campus, """
                    BEGIN; LOCK student, exam;
                    CREATE TEMPORARY TABLE s AS SELECT *, coalesce(lead(id) OVER (ORDER BY id), min(id) OVER ()) AS next FROM student;
                    CREATE TEMPORARY TABLE e AS TABLE exam;
                    UPDATE e SET student = next FROM s WHERE s.id = student; UPDATE s SET id = next; ALTER TABLE s DROP next;
                    TRUNCATE student, exam; INSERT INTO student TABLE s; INSERT INTO exam TABLE e; COMMIT""");
            case 1 -> run(campus, "VACUUM FULL " + any(TABLES));
            case 2 -> loseTheLog(campus);
            default -> run(campus, "ALTER TABLE %s ADD extra%d text".formatted(any(TABLES), ++count));
        }
    }

    private void loseTheLog(String campus) throws Exception {
        stop(campus);
        run(
                campus,
                "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE database = current_database()");
    }

    /** Attach has to stop at that, and to go on once it is taken back. */
    private void renumberWithoutTheLog(String campus) throws Exception {
        List<Person> own =
                people.stream().filter(one -> one.home.equals(campus)).toList();
        if (own.isEmpty()) {
            return;
        }
        Person one = any(own);
        Person other = any(
                own.stream().filter(peer -> peer.isStudent() == one.isStudent()).toList());
        Supplier<String> swap = () -> {
            String first = one.number;
            String second = other.number;
            return one.renumber("aside") + other.renumber(first) + one.renumber(second);
        };
        String number = one.number;
        stop(campus);
        start(campus);
        await("attach has started", () -> said(campus).contains("Attached") || !isAttached(campus));
        loseTheLog(campus);
        write(campus, false);
        run(campus, one.equals(other) ? one.renumber("new") : swap.get());
        vouchesForChangedRows = false;
        start(campus);
        vouchesForChangedRows = true;
        await("attach has decided", () -> said(campus).contains("Attached") || !isAttached(campus));
        assertThat(said(campus)).contains("No log says which row is which");
        stop(campus);
        run(campus, one.equals(other) ? one.renumber(number) : swap.get());
        startAttach(campus);
    }

    private void backUpNorth() throws Exception {
        stop("north");
        story.append("north is backed up\n");
        backUp();
        hasBackup = true;
        for (Person person : people) {
            person.savedRemarks.clear();
            person.savedRemarks.putAll(person.remarks);
        }
    }

    /** All but the unshared columns comes back from the peer. */
    private void restoreNorth() throws Exception {
        stop("north");
        story.append("north is restored\n");
        restore();
        hasBackup = false;
        // As the manual says, the applications wait for this: their edits could not be told from the backup's.
        start("north");
        await("attach has started", () -> said("north").contains("Attached"));
        for (Person person : people) {
            person.tables.forEach(table ->
                    person.remarks.put(table + "north", person.savedRemarks.getOrDefault(table + "north", "")));
        }
    }

    private void disturb(String campus) throws Exception {
        if (random.nextInt(20) == 0) {
            story.append("crash\n");
            postgres.close();
            postgres.start();
        } else if (isAttached(campus)) {
            stop(campus);
            if (!hasBackup && random.nextInt(3) == 0) {
                run(campus, "UPDATE crosswalk.state SET event = '0-0' WHERE event IS NOT NULL");
            }
        } else {
            start(campus);
        }
    }

    private void stop(String campus) throws Exception {
        story.append(campus).append(": attach stops\n");
        stopAttach(campus);
    }

    private void start(String campus) {
        assertThat(said(campus)).doesNotContain("ClashException", "NullPointerException", "IllegalArgumentException");
        story.append(campus).append(": attach starts\n");
        startAttach(campus);
    }

    private void awaitTheModel() throws Exception {
        for (String campus : CAMPUSES) {
            for (String table : TABLES) {
                sql(campus, "UPDATE %s SET weight = NULL WHERE weight IS NOT NULL".formatted(table));
            }
            if (!isAttached(campus)) {
                start(campus);
            }
        }
        for (String campus : CAMPUSES) {
            List<String> rows = new ArrayList<>();
            for (Person person : people) {
                for (String table : person.tables) {
                    rows.add(String.join(
                            "|",
                            person.name,
                            table,
                            person.number,
                            person.written.getOrDefault(table + "north", ""),
                            person.written.getOrDefault(table + "south", ""),
                            person.remarks.getOrDefault(table + campus, "")));
                }
            }
            WithAttachedPostgres.awaitText(() -> differences(campus, rows), "");
        }
        story.append("all agree\n");
    }

    private String differences(String campus, List<String> expected) throws SQLException {
        List<String> rows = sql(campus, """
                SELECT name, 'student', number, by_north, by_south, remark FROM student;
                SELECT c.name, 'exam', number, c.by_north, c.by_south, c.remark FROM exam c LEFT JOIN student p ON p.id = student;
                SELECT name, 'guest', number, by_north, by_south, remark FROM guest;
                SELECT name, 'visit', guest, by_north, by_south, remark FROM visit;
                SELECT refused_by, reason, changes FROM crosswalk.held;
                SELECT commits FROM crosswalk.outbox WHERE transaction IS NULL""").lines().toList();
        return Stream.concat(
                        expected.stream().filter(row -> !rows.contains(row)).map(row -> campus + " lacks " + row),
                        rows.stream()
                                .filter(row -> Collections.frequency(rows, row) > Collections.frequency(expected, row))
                                .map(row -> campus + " has " + row))
                .collect(Collectors.joining("\n"));
    }

    private String run(String campus, String statements) throws SQLException {
        String answer = sql(campus, statements);
        story.append("%s: %s %s%n".formatted(campus, statements, answer));
        return answer;
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
