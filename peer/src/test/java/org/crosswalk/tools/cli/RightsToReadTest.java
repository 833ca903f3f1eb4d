package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.File;
import java.net.http.HttpResponse;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.host.client.Addresses;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RightsToReadTest extends WithClerks {
    private static final String LAW = "read student(name) where faculty = 'Law'";

    @Test
    void queriesAndExportsHaveOnlyHerRowsAndColumns() throws Exception {
        Clerk ada = clerk("ada", GRADES, "READ Student(Name) WHERE lower(faculty) LIKE 'l%'");
        assertThat(ada.query("SELECT * FROM exam ORDER BY student"))
                .contains("['student','course','grade']", "[[1,'L101',7],[2,'L101',6]]");
        assertThat(ada.rows("SELECT count(*), (SELECT min(grade) FROM exam) FROM student"))
                .isEqualTo("[[2,6]]");
        assertThat(
                        ada.rows(
                                "WITH exam AS (SELECT * FROM exam) SELECT name, grade FROM student s FULL JOIN exam e ON e.student = s.id ORDER BY 1"))
                .isEqualTo("[['Ada',7],['Bo',6]]");
        assertThat(ada.rows("SELECT id FROM student WHERE id = 3 AND CAST(name AS INTEGER) = 1"))
                .isEqualTo("[]");
        for (String sql : List.of(
                "SELECT remark FROM exam",
                "SELECT 1 FROM exam e WHERE e.remark = 'x'",
                "SELECT id FROM student ORDER BY faculty",
                "SELECT (SELECT count(*) FROM fee)")) {
            assertThat(ada.query(sql)).as(sql).startsWith(FORBIDDEN);
        }
        assertThat(ada.query("SELECT grde FROM exam")).startsWith("400");
        assertThat(ada.get("/v1/export?table=exam"))
                .contains("student,course,grade", "1,L101,7", "2,L101,6")
                .hasLineCount(3);
        assertThat(ada.get("/v1/export?table=fee")).startsWith(FORBIDDEN);
        assertThat(ada.get("/v1/network"))
                .contains("'user':'ada'", "'grade'")
                .doesNotContain("remark", "diagnosis", "fee");
    }

    @Test
    void rightsAddUpCellByCell() throws Exception {
        north("INSERT INTO student (id, name) VALUES (4, 'Di')");
        assertThat(clerk("ada", "read student(faculty)", LAW).rows("SELECT * FROM student ORDER BY id"))
                .isEqualTo("[[1,'Ada','Law'],[2,'Bo','Law'],[3,null,'Art'],[4,null,null]]");
        assertThat(clerk("bo", "read student where faculty <> 'Art' AND 2 / (id - 1) > 0")
                        .rows("SELECT id FROM student"))
                .isEqualTo("[[2]]");
        Clerk cy = clerk("cy", "read * where student IN (2, 3)");
        assertThat(cy.rows("SELECT (SELECT count(*) FROM exam), (SELECT count(*) FROM fee)"))
                .isEqualTo("[[1,0]]");
        assertThat(cy.query("SELECT * FROM student")).startsWith(FORBIDDEN);
    }

    @Test
    void whyExplainsAHiddenRowAsOneThatNeverWas() throws Exception {
        Clerk ada = clerk("ada", GRADES, LAW);
        assertThat(ada.why("exam", "{'student': 1, 'course': 'L101'}"))
                .contains("'value':7", "north:")
                .doesNotContain("secret", "remark");
        assertThat(ada.why("student", "{'id': 1}")).contains("'value':'Ada'").doesNotContain("secret", "Law");
        assertThat(ada.why("exam", "{'student': 1, 'course': 'A1'}"))
                .isEqualTo(ada.why("exam", "{'student': 1, 'course': 'B1'}").replace("B1", "A1"));
        String never = ada.why("student", "{'id': 9}").replace('9', '3');
        assertThat(ada.why("student", "{'id': 3}")).startsWith("200").isEqualTo(never);
        north("DELETE FROM student WHERE id = 3");
        assertThat(ada.why("student", "{'id': 3}")).isEqualTo(never);
        assertThat(ada.why("fee", "{'id': 1}")).startsWith(FORBIDDEN);
    }

    @Test
    void whyGivesNoValueOfATimeWhenTheCellOfHerConditionWasEmpty() throws Exception {
        north("""
                INSERT INTO student (id, name) VALUES (4, 'secret Dee');
                UPDATE student SET faculty = NULL, name = 'secret Bo' WHERE id = 2;
                UPDATE student SET faculty = 'Law', name = 'New' WHERE id IN (2, 4);
                UPDATE student SET name = 'New' WHERE id = 1""");
        Clerk ada = clerk("ada", LAW);
        assertThat(ada.why("student", "{'id': 4}")).contains("New").doesNotContain("secret");
        assertThat(ada.why("student", "{'id': 2}")).contains("New").doesNotContain("secret");
        assertThat(ada.why("student", "{'id': 1}")).contains("New", "Ada");
    }

    @Test
    void whyGivesNoValueOfAnEarlierRowOrOfATimeBeforeItsOriginMadeItHers() throws Exception {
        registry.commit("south", "INSERT INTO exam VALUES (3, 'B1', 'secret', NULL), (3, 'B2', 'secret', 1)");
        north("""
                DELETE FROM exam WHERE course = 'B1';
                INSERT INTO exam VALUES (3, 'B1', 'oral', 9);
                UPDATE exam SET remark = 'oral' WHERE course = 'B2'""");
        registry.commit("south", "UPDATE exam SET grade = 9 WHERE course = 'B2'");
        Clerk ada = clerk("ada", "read exam where grade = 9");
        for (String course : List.of("B1", "B2")) {
            assertThat(ada.why("exam", "{'student': 3, 'course': '" + course + "'}"))
                    .contains("oral")
                    .doesNotContain("secret");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"UPDATE exam SET grade = 1", "DELETE FROM exam"})
    void aResumedStreamTellsOfARowThatALateEditHasTakenAway(String late) throws Exception {
        registry.commit("south", "INSERT INTO exam VALUES (3, 'B1', 'written', 9), (3, 'secret', 'written', 9)");
        registry.ok("offline", "south");
        registry.ok("sql", "south", late);
        north("UPDATE exam SET remark = 'oral' WHERE course = 'B1'; UPDATE student SET name = 'Al' WHERE id = 1");
        Clerk ada = clerk("ada", "read exam where remark = 'oral' AND grade = 9");
        String start = ada.stream("").headers().firstValue("Last-Event-ID").orElseThrow();
        registry.ok("online", "south");
        registry.commit("south", "INSERT INTO exam VALUES (3, 'B2', 'oral', 9)");
        assertThat(changes(ada.stream(start)).findFirst().orElseThrow())
                .contains("{'student':3,'course':'B1'},'row':null")
                .doesNotContain("secret");
    }

    @Test
    void holdsAndTheStatusNameOnlyHerRows() throws Exception {
        registry.commit("south", """
                INSERT INTO exam VALUES (3, 'secret 1', NULL, 11);
                INSERT INTO exam VALUES (3, 'L101', 'secret t', 9), (3, 'secret 2', NULL, 12);
                INSERT INTO exam VALUES (8, 'L101', 'secret u', 1);
                INSERT INTO exam VALUES (9, 'L101', 'secret v', 1);
                INSERT INTO exam VALUES (1, 'A1', NULL, 4)""");
        Clerk ada = clerk("ada", GRADES);
        String first = ada.get("/v1/held?limit=1");
        assertThat(first).contains("'student':8", "foreign_key", "'next'").doesNotContain("secret");
        assertThat(ada.get("/v1/held?limit=1&after=" + first.replaceFirst(".*'next':'(.*)'}", "$1")))
                .contains("'student':9")
                .doesNotContain("secret", "'next'");
        assertThat(ada.why("exam", "{'student': 3, 'course': 'L101'}"))
                .contains("'state':'held'")
                .doesNotContain("secret");
        assertThat(ada.get("/v1/status")).contains("'collisions':{'count':1,'rows':[]}");
    }

    @Test
    void aConditionOutsideTheKeyGivesHoldsAndLosersToo() throws Exception {
        registry.commit("south", """
                INSERT INTO exam VALUES (8, 'L101', 'oral', 1);
                INSERT INTO exam VALUES (3, 'L101', 'oral', 4)""");
        String hidden = registry.commit("south", "INSERT INTO exam VALUES (9, 'secret 1', 'secret v', 1)");
        north("UPDATE exam SET grade = 5 WHERE student = 3");
        Clerk ada = clerk("ada", "read exam(grade) where remark = 'oral'");
        assertThat(ada.get("/v1/held")).contains("'student':8").doesNotContain("secret");
        assertThat(ada.why("exam", "{'student': 8, 'course': 'L101'}")).contains("'state':'held'", "'value':1");
        assertThat(ada.why("exam", "{'student': 9, 'course': 'secret 1'}")).doesNotContain("held");
        assertThat(ada.why("exam", "{'student': 3, 'course': 'L101'}")).contains("'value':4", "'value':5");
        assertThat(ada.get("/v1/receipt?transaction=" + hidden))
                .contains("'state':'held'")
                .doesNotContain("secret");
    }

    @Test
    void premisesHaveOnlyHerRowsAndColumns() throws Exception {
        String sent = registry.commit(
                "south", "INSERT INTO exam VALUES (3, 'L101', 'secret t', 9), (3, 'secret 2', NULL, 2)");
        String token = Site.run(0, "user", "add", registry.folder, "south", "ada", "--may", GRADES)
                .strip();
        Clerk atSouth = new Clerk(http, Addresses.apiUri(registry.network.peer("south")), token);
        Clerk all = clerk("bo", "read *");
        for (String course : List.of("L101", "secret 2")) {
            String witness = all.why("exam", "{'student': 3, 'course': '" + course + "'}")
                    .replaceFirst(".*'witness':'([^']*)'.*", "$1");
            assertThat(atSouth.get("/v1/premises?mapping=exams&transaction=" + sent + "&witness=" + witness))
                    .contains(course.equals("L101") ? "'grade':9" : "'rows':[]")
                    .doesNotContain("secret");
        }
    }

    @Test
    void aStreamTellsOfARowOnlyWhileItIsHers() throws Exception {
        Clerk ada = clerk("ada", GRADES, LAW);
        HttpResponse<Stream<String>> stream = ada.stream("");
        north("""
                UPDATE exam SET grade = 1;
                UPDATE student SET name = 'secret Di' WHERE id = 3;
                INSERT INTO fee (purpose) VALUES ('secret');
                DELETE FROM student WHERE id = 3;
                UPDATE student SET faculty = 'Art', name = 'secret Bo' WHERE id = 2;
                DELETE FROM student WHERE id = 2;
                DELETE FROM exam WHERE course = 'A1';
                INSERT INTO student VALUES (5, 'secret e', 'Eve', 'Law');
                DELETE FROM student WHERE id = 5""");
        List<String> events = changes(stream).limit(5).toList();
        assertThat(events)
                .containsExactly(
                        "{'table':'exam','key':{'student':1,'course':'L101'},'row':{'student':1,'course':'L101','grade':1}},"
                                + "{'table':'exam','key':{'student':2,'course':'L101'},'row':{'student':2,'course':'L101','grade':1}}",
                        "{'table':'student','key':{'id':2},'row':null}",
                        "{'table':'exam','key':{'student':2,'course':'L101'},'row':null}",
                        "{'table':'student','key':{'id':5},'row':{'id':5,'name':'Eve'}}",
                        "{'table':'student','key':{'id':5},'row':null}");
        String start = stream.headers().firstValue("Last-Event-ID").orElseThrow();
        assertThat(changes(ada.stream(start)).limit(5)).isEqualTo(events);
        assertThat(changes(clerk("bo", GRADES).stream(start)).limit(2))
                .hasSize(2)
                .noneMatch(event -> event.contains("A1"));
        assertThat(ada.get("/v1/changes?table=fee")).startsWith(FORBIDDEN);
    }

    @Test
    void aLargeStepIsFilteredToo() throws Exception {
        Iterator<String> events = changes(clerk("ada", "read room(keeper) where keeper = 'ada'").stream(""))
                .iterator();
        registry.commit("south", """
                INSERT INTO room WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 30000)
                SELECT 'secret ' || i, CASE WHEN i = 20000 THEN 'ada' ELSE 'secret' END FROM n""");
        assertThat(events.next())
                .containsOnlyOnce("'table'")
                .contains("'keeper':'ada'")
                .doesNotContain("secret");
    }

    @Test
    void everyOtherDocumentedCallIsForbidden() throws Exception {
        Set<String> open = Set.of(
                "transactions",
                "ids",
                "births",
                "query",
                "export",
                "changes",
                "held",
                "why",
                "history",
                "receipt",
                "premises",
                "network",
                "status",
                "health",
                "revocations");
        Clerk ada = clerk("ada", "write *");
        int refused = 0;
        for (var path : new YAMLMapper()
                .readTree(new File("../docs/openapi.yaml"))
                .path("paths")
                .properties()) {
            for (var method : path.getValue().properties()) {
                if (!open.contains(path.getKey().replace("/v1/", ""))) {
                    assertThat(ada.call(method.getKey().toUpperCase(Locale.ROOT), path.getKey(), ""))
                            .as(path.getKey())
                            .startsWith(FORBIDDEN);
                    refused++;
                }
            }
        }
        assertThat(refused).isGreaterThanOrEqualTo(8);
    }

    private static Stream<String> changes(HttpResponse<Stream<String>> stream) {
        return stream.body()
                .filter(line -> line.startsWith("data: "))
                .map(line -> line.replace('"', '\'').replaceFirst(".*'changes':\\[(.*)]}", "$1"));
    }
}
