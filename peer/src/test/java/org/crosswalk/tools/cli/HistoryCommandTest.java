package org.crosswalk.tools.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HistoryCommandTest extends WithClerks {
    private static final String ADAS_EXAM = "'student': 1, 'course': 'L101'";

    /** As lines of CSV, without the times and the numbers of the transactions. */
    private List<String> history(String peer, String... arguments) {
        return registry.ok(
                        "history",
                        Stream.concat(Stream.of(peer, "--format", "csv"), Stream.of(arguments))
                                .toArray())
                .lines()
                .skip(1)
                .map(line -> line.replaceFirst("^[^,]*,(\\w+):\\d+", "$1").replaceFirst("\"?\\w+\\(.*\\)\"?,", ""))
                .toList();
    }

    private static void regrade(Clerk clerk, int grade, String more) throws Exception {
        assertThat(clerk.commit("{" + more + "'edits': [" + update("exam", ADAS_EXAM, "'grade': " + grade) + "]}"))
                .startsWith("200");
    }

    @Test
    void aRowThatIsGoneSaysWhoChangedItFromWhatAndWhy() throws Exception {
        regrade(clerk("eve", GRADES), 9, "'reason': '=appeal', ");
        registry.ok("sql", "north", "--reason", "left", "DELETE FROM student WHERE id = 1");

        assertThat(history("north", "exam", "student=1", "course=L101"))
                .filteredOn(line -> line.contains(",grade,"))
                .containsExactly(
                        "north,,,insert,grade,,7",
                        "north,eve,\"'=appeal\",update,grade,7,9",
                        "north,,left,delete,grade,9,");
        assertThat(history("north", "--user", "eve")).hasSize(1);
        assertThat(history("north", "--user", "bob")).isEmpty();
        assertThat(history("north", "exam", "course=A1")).hasSize(8);
        assertThat(registry.ok("history", "north", "exam", "grade=9")).contains("update grade 7 -> 9", "(2 changes)");
    }

    @Test
    void aReasonStaysAtItsOrigin() {
        registry.ok("sql", "south", "--reason", "oral", "INSERT INTO exam VALUES (2, 'A1', NULL, 4)");
        registry.ok("wait");

        assertThat(history("south")).contains("south,,oral,insert,grade,,4");
        assertThat(history("north", "exam", "student=2", "course=A1")).contains("south,,,insert,grade,,4");
    }

    @Test
    void aHeldChangeIsNotListed() {
        registry.commit("south", "INSERT INTO exam VALUES (2, 'A1', NULL, 4); UPDATE exam SET grade = 11");

        assertThat(history("north", "exam", "student=2", "course=A1"))
                .hasSize(4)
                .allMatch(line -> line.contains("insert"));
    }

    @Test
    void itSurvivesALostDiskAndABackup() throws Exception {
        Clerk eve = clerk("eve", GRADES);
        regrade(eve, 8, "'reason': 'appeal', ");
        regrade(eve, 9, "'id': 'sheet', ");
        registry.commit(
                "south", "INSERT INTO exam VALUES (2, 'A1', NULL, 4); UPDATE exam SET grade = 5; DELETE FROM exam");
        String before = registry.ok("history", "north", "--format", "json");
        assertThat(new ObjectMapper().readTree(before).path("history")).hasSize(11);
        registry.ok("backup", "north", scratch.resolve("north.zip"));

        registry.restart("north", scratch.resolve("new disk"));
        registry.ok("wait");
        assertThat(registry.ok("history", "north", "--format", "json")).isEqualTo(before);

        registry.stop("north");
        Site.run(0, "restore", scratch.resolve("north.zip"), "--data", scratch.resolve("restored"));
        registry.restart("north", scratch.resolve("restored"));
        registry.ok("wait");
        assertThat(registry.ok("history", "north", "--format", "json")).isEqualTo(before);
    }

    @Test
    void timesLimitIt() throws Exception {
        Thread.sleep(5);
        north("UPDATE exam SET grade = 1 WHERE student = 2");
        String time = registry.ok("history", "north", "exam", "grade=1", "--format", "csv")
                .lines()
                .toList()
                .getLast()
                .split(",", 2)[0];
        String elsewhere = Instant.parse(time).atOffset(ZoneOffset.ofHours(2)).toString();

        assertThat(history("north", "--since", elsewhere)).containsExactly("north,,,update,grade,6,1");
        assertThat(history("north", "exam", "student=2", "course=L101", "--since", time))
                .hasSize(1);
        assertThat(history("north", "--until", time)).hasSize(24);
        assertThat(history("north", "--until", time.substring(0, 10))).hasSize(25);
        assertThat(history("north", "--since", "2200-01-01")).isEmpty();
        assertThat(registry.failure("history", "north", "--since", "Monday")).contains("'Monday' is no time");
    }

    @Test
    void aLargeTransactionComesInPages() throws Exception {
        north(IntStream.range(0, 2500)
                .mapToObj(i -> "(3, 'C" + i + "', NULL, 1)")
                .collect(joining(",", "INSERT INTO exam VALUES ", "")));

        assertThat(new ObjectMapper()
                        .readTree(registry.ok("history", "north", "exam", "--format", "json"))
                        .path("history"))
                .hasSize(2503);
    }

    @Test
    void aClerkGetsOnlyHerRowsAndColumns() throws Exception {
        north(
                "UPDATE exam SET remark = 'secret t'; UPDATE student SET faculty = 'secret f', name = 'secret Bo' WHERE id = 2");
        Clerk eve = clerk("eve", GRADES, "read student(name) where faculty = 'Law'");

        String all = eve.get("/v1/history");
        assertThat(all).doesNotContain("secret", "A1", "remark").contains("'before':{'id':2,'name':'Bo'},'after':null");
        assertThat(all.split("'transaction'", -1)).hasSize(1 + 5);
        assertThat(eve.get("/v1/history?table=student&key=%7B%22id%22:3%7D")).isEqualTo("200 {'history':[]}");
        assertThat(eve.get("/v1/history?table=fee")).startsWith(FORBIDDEN);
        assertThat(eve.get("/v1/history?after=x")).startsWith("400");
        assertThat(eve.get("/v1/history?key=1")).startsWith("400");
    }
}
