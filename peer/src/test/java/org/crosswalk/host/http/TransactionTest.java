package org.crosswalk.host.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.host.process.TestNetwork;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionTest {
    private static final Peer PEER = NetworkReader.read(Map.of(
                    "peers/north/schema.sql", TestNetwork.SCHEMA, "peers/north/peer.toml", "api = \"127.0.0.1:1\""))
            .peer("north");
    private static final Table STUDENT = PEER.tables().get("student");
    private static final Table EXAM = PEER.tables().get("exam");

    @Test
    void readsEveryTypeExactlyWithFieldsInAnyOrderAndNamesInAnyCase() throws IOException {
        CommitBody transaction = read("\uFEFF" + """
                {"edits": [
                  {"row": {"STUDENT": 9007199254740993, "grade": 0.12345678901234567891, "weight": 2, "passed": true,
                           "day": "2026-02-28", "entered": "2026-02-28T10:00:00.5+02:00"}, "table": "Exam", "op": "upsert"},
                  {"op": "update", "table": "student", "key": {"id": {"placeholder": "0000000000000001ffffffffffffffff"}},
                   "set": {"name": null}},
                  {"op": "delete", "table": "exam", "key": {"course": "É", "student": 7.0}}],
                 "id": "sheet-17"}""");
        assertThat(transaction.id()).isEqualTo("sheet-17");
        assertThat(transaction.edits())
                .containsExactly(
                        new Edit.Upsert(
                                EXAM,
                                Map.of(
                                        0, new Value.Int(9007199254740993L),
                                        2, new Value.Decimal(new BigDecimal("0.12345678901234567891")),
                                        3, new Value.Real(2),
                                        4, new Value.Bool(true),
                                        5, new Value.Date(LocalDate.of(2026, 2, 28)),
                                        6, new Value.Timestamp(LocalDateTime.parse("2026-02-28T08:00:00.5")))),
                        new Edit.Update(STUDENT, List.of(new Value.Placeholder(1, -1)), Map.of(1, Value.NULL)),
                        new Edit.Delete(EXAM, List.of(new Value.Int(7), new Value.Text("É"))));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ``                                  | must be a JSON object
            []                                  | must be a JSON object
            {"edits": [                         | not valid JSON
            {"edits": []}                       | at least one edit
            {"edits": {}}                       | must be an array
            {"edits": [1]}                      | must be an object
            {"edit": []}                        | unknown field 'edit'
            {"id": 7}                           | 'id' must be a string
            {"id": ""}                          | 'id' must have
            {"id": "a", "id": "b"}              | Duplicate
            {"id": "a"} {}                      | more after
            """)
    void refusesAMalformedBody(String body, String cause) {
        assertRefused(body, 400, cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "table": "student", "row": {"id": 1}                                   | 400 | 'op' is missing
            "op": "insert", "row": {"id": 1}                                       | 400 | 'table' is missing
            "op": "merge", "table": "student", "row": {"id": 1}                    | 400 | unknown op 'merge'
            "op": "insert", "table": "pupil", "row": {"id": 1}                     | 400 | no table 'pupil'
            "op": "insert", "table": "student", "row": {"id": 1, "age": 3}         | 400 | no column 'age'
            "op": "insert", "table": "student", "row": {"id": 1, "ID": 2}          | 400 | student.id is given twice
            "op": "insert", "table": "student", "row": {"name": "Ada"}             | 400 | key column student.id
            "op": "insert", "table": "student", "row": {"id": "1"}                 | 400 | student.id: expected a number
            "op": "insert", "table": "student", "row": {"id": [1]}                 | 400 | expected a number
            "op": "insert", "table": "student", "row": {"id": 1, "name": 5}        | 400 | expected a string
            "op": "insert", "table": "exam", "row": {"student": 1, "passed": 1}    | 400 | true or false
            "op": "insert", "table": "student", "row": {"id": {"placeholder": "x"}} | 400 | 32 hexadecimal digits
            "op": "insert", "row": 5, "table": "student"                           | 400 | expected an object
            "op": "insert", "table": "student", "key": {"id": 1}                   | 400 | insert takes 'row'
            "op": "update", "table": "student", "key": {"id": 1}                   | 400 | 'key' and 'set'
            "op": "update", "table": "student", "key": {"id": 1}, "set": {}        | 400 | names no column
            "op": "delete", "table": "exam", "key": {"student": 1}                 | 400 | value for exam.course
            "op": "delete", "table": "student", "key": {"id": 1, "name": "Ada"}    | 400 | not part of the key
            "op": "insert", "table": "student", "row": {"id": null}                | 409 | not_null
            "op": "insert", "table": "student", "row": {"id": 1.5}                 | 409 | "type"
            "op": "insert", "table": "student", "row": {"id": 9223372036854775808} | 409 | "type"
            "op": "insert", "table": "student", "row": {"id": 1e999999999}         | 409 | "type"
            "op": "insert", "table": "student", "row": {"id": 1e99999999999}       | 409 | "type"
            "op": "insert", "table": "student", "row": {"id": 1, "name": "Augusta Ada King, Countess"} | 409 | edits[0]: student.name
            "op": "insert", "table": "exam", "row": {"student": 1, "day": "2026-02-30"} | 409 | exam.day
            "op": "insert", "table": "exam", "row": {"student": 1, "weight": 1e400} | 409 | exam.weight
            """)
    void refusesABadEdit(String fields, int status, String cause) {
        assertRefused("{\"edits\": [{" + fields + "}]}", status, cause);
    }

    @Test
    void takesAHundredThousandEditsAndNoMore() throws IOException {
        assertThat(read(deletes(100_000)).edits()).hasSize(100_000);
        assertRefused(deletes(100_001), 413, "up to 100000 edits");
    }

    private static String deletes(int count) {
        String edit = "{\"op\": \"delete\", \"table\": \"student\", \"key\": {\"id\": 1}}";
        return "{\"edits\": [" + String.join(",", Collections.nCopies(count, edit)) + "]}";
    }

    private static CommitBody read(String json) throws IOException {
        return CommitBody.read(json.getBytes(UTF_8), PEER);
    }

    private static void assertRefused(String json, int status, String cause) {
        Reply.Body reply = ApiError.of(catchThrowable(() -> read(json))).reply();
        assertThat(reply.content().toString(UTF_8)).contains(cause);
        assertThat(reply.status()).isEqualTo(status);
    }
}
