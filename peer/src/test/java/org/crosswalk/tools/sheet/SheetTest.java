package org.crosswalk.tools.sheet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.crosswalk.host.csv.Guard;
import org.crosswalk.host.csv.SheetException;
import org.crosswalk.host.csv.SheetWriter;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class SheetTest {
    private static final Table GRADE = NetworkReader.read(Map.of(
                    "peers/north/peer.toml",
                    "api = \"127.0.0.1:7001\"",
                    "peers/north/schema.sql",
                    "CREATE TABLE grade (student_id INTEGER PRIMARY KEY, name TEXT, mark DECIMAL(9,3), day DATE,"
                            + " passed BOOLEAN NOT NULL DEFAULT FALSE, sat TIMESTAMP, CHECK (mark <= 2000));"))
            .peer("north")
            .tables()
            .get("grade");
    private static final SheetOptions PLAIN =
            new SheetOptions(UTF_8, Map.of(), null, null, null, null, SheetOptions.Mode.INSERT);
    private static final String CLEAN = "student_id,name,mark,day\n1001,Zoë,8.5,2025-06-30\n1002,Bo,,2025-02-01\n";
    private static final List<String> ROWS = List.of("1001|Zoë|8.500|2025-06-30", "1002|Bo|NULL|2025-02-01");

    @TempDir
    private Path folder;

    static Stream<String> sameSheets() {
        return Stream.of(
                CLEAN,
                "\uFEFF" + CLEAN.replace("\n", "\r\n"),
                CLEAN.replace("\n", "\r").strip(),
                CLEAN.replace(",", " , ").replace("Bo", "Bo\u00A0"),
                CLEAN.replace(",", "\t"),
                "sep=;\n" + CLEAN.replace(',', ';').replace('.', ','),
                "Grades, \"summer\" 2025\nName,Dr No\n,,,\n" + CLEAN.replace("\n1002", "\n\n,,,\n1002") + ",,,\n\n",
                CLEAN.replace("\n", ",,\n"),
                CLEAN.replace("\n1002", "\nstudent_id,name,mark,day\n1002"),
                "\"Day\",\"NAME\",\"Student ID\",\"Mark\"\n30/06/2025,Zoë,\"1,001\",8.50\n01/02/2025,Bo,1002.0,\"\"\n",
                CLEAN.replace("2025-06-30", "6/30/2025").replace("2025-02-01", "2/1/2025 0:00"),
                CLEAN.replace("2025-06-30", "30-Jun-2025").replace("2025-02-01", "\"February 1, 2025\""),
                CLEAN.replace("2025-06-30", "2025/6/30").replace("2025-02-01", "1.2.2025"),
                CLEAN.replace("2025-06-30", "Monday 30th June 2025").replace("2025-02-01", "\"Sat, Feb 1st, 2025\""),
                "Student ID\n\n" + CLEAN.replace(',', ';'),
                "Student ID,,,\nSummer\n" + CLEAN,
                "Grades\n" + CLEAN.replace("student_id", "\"Student\nID\""),
                CLEAN.replace("\n1002", "\n\uFEFFstudent_id,name,mark,day\n\u200B1002") + "\u001A",
                CLEAN.replace("\n1002", "\n\uFEFF\"student_id\",\"name\",\"mark\",\"day\"\n1002"),
                CLEAN.replace("\n1002", "\nstudent_id,name,mark,day,,\n1002"),
                CLEAN.replace("\n", ",\n").replace("\n1002", "\nstudent_id,name,mark,day\n1002"),
                CLEAN.replace("30\n", "30,\n").replace("01\n", "01,\n"),
                CLEAN.replace("8.5", "8.5E+00").replace("1001", "1.001E+03"),
                CLEAN.replace(',', ';').replace("8.5", "8,500000e+000"),
                CLEAN.replace("8.5", "85E-01"),
                CLEAN.replace(',', ';').replace("8.5", "8.500E+00").replace("1002", "1002,0"),
                CLEAN.replace("8.5", "\"8,500E+00\"").replace("1002", "1002.0"),
                CLEAN.replace("8.5", "8.500E+00"),
                CLEAN.replace(',', ';').replace("8.5", "8,500E+00"),
                CLEAN.replace("1001", "'1001"),
                CLEAN.replace("2025-06-30", "'30/06/2025")
                        .replace("2025-02-01", "'01/02/2025")
                        .replace("8.5", "'8.5"),
                CLEAN.replace("2025-06-30", "'30 June 2025"),
                CLEAN.replace("1001", "=\"1001\""));
    }

    @ParameterizedTest
    @MethodSource("sameSheets")
    void aSheetAsItIsReallySavedGivesTheSameRows(String text) throws IOException {
        assertThat(lines(text.getBytes(UTF_8), PLAIN)).isEqualTo(ROWS);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2025-06-30T16:05:00+02:00   | 2025-06-30T14:05:00
            2025-06-30 14:05:00.25      | 2025-06-30T14:05:00.25
            6/30/2025 2:05 PM           | 2025-06-30T14:05:00
            6/30/2025 12:05:09 am       | 2025-06-30T00:05:09
            30.06.2025 9:05             | 2025-06-30T09:05:00
            """)
    void timesOfDayAreRead(String spelling, String iso) throws IOException {
        assertThat(lines(("student_id,sat\n1," + spelling).getBytes(UTF_8), PLAIN))
                .containsExactly("1|" + iso);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            student_id,day~1,01/02/2025            | line 2: day: '01/02/2025' may mean 2025-02-01T00:00:00 or
            student_id;mark~1;1,234                | line 2: mark: '1,234' may mean 1234 or 1.234; say which with --decimal
            student_id,mark~1,"1,234"              | line 2: mark: '1,234' may mean
            student_id,day~1,30/06/25              | line 2: day: '30/06/25' has a year of two digits
            student_id,day~1,45838                 | line 2: day: '45838' is a spreadsheet's number for a day
            ,student_id~0,1                        | line 2: cell 1, '0', is under no heading; give it one
            student_id,day~1,2025-02-30            | line 2: day: '2025-02-30' is not a date
            student_id,sat~1,2025-06-30 14:05.30   | line 2: sat: '2025-06-30 14:05.30' is not a date
            student_id,sat~1,30.06.2025 9:05.5Z    | line 2: sat: '30.06.2025 9:05.5Z' is not a date
            student_id,mark~1,8~2,8500             | line 3: (8500.000) breaks CHECK (mark <= 2000)
            student_id,mark~1,8,5                  | line 2: cell 3, '5', is under no heading
            student_id,mark,name~1,8,5,~2,7,0,     | line 2: it has more cells than the header, as have all others
            student_id,mark,name,passed~1,234,8,0,,| line 2: it has more cells than the header, as have all others
            student_id,mark,name,day~1,8,5,,       | line 2: it has more cells than the header, as have all others
            name,student_id,mark~Oak,1,234,        | line 2: it has more cells than the header, as have all others
            student_id~1E+05                       | line 2: student_id: '1E+05' has lost digits
            student_id~1.2345678901234500E+16      | line 2: student_id: '1.2345678901234500E+16' has lost digits
            student_id,name,mark~1,8               | line 2: the row ends before the column mark
            student_id,name~1,"a~b"~~2,x~1,y       | line 6: the key (1) is on line 2 too
            student_id,name~1,a~2,"b~3,c           | line 3: a quote is never closed
            student_id,mark~1,8~Average,8          | line 3: student_id: 'Average' is not a number
            student_id,mark~1,n/a                  | line 2: mark: 'n/a' is not a number; if it stands for an empty cell
            student_id~1.23457E+11                 | line 2: student_id: '1.23457E+11' has lost digits
            student_id~1.23457E11                  | line 2: student_id: '1.23457E11' has lost digits
            student_id,name~1,1.99801E+11          | line 2: name: '1.99801E+11' has lost digits
            student_id~1.23E+08                    | line 2: student_id: '1.23E+08' has lost digits
            student_id;mark~1;1,2E+03              | line 2: mark: '1,2E+03' has lost digits
            student_id,name~1,a~Name,Student ID    | line 3: it reads like the header in another order
            Student ID~Student ID;Room~1;7         | line 2: grade has no column 'Room'
            student_id~12.000                      | line 2: student_id: '12.000' may mean
            student_id,name~,Ada                   | line 2: student_id: it is empty
            Title~student_id,grade~1,8             | line 2: grade has no column 'grade'
            student_id,name,Name~1,a,b             | line 1: the column 'Name' is there twice
            name,mark~a,8                          | line 1: the header lacks "student_id"
            1,Ada                                  | no line names the columns of grade
            """)
    void whatIsUnclearIsRefusedWithItsLineAndCause(String text, String message) {
        assertThatThrownBy(() -> lines(text.replace('~', '\n').getBytes(UTF_8), PLAIN))
                .isInstanceOf(SheetException.class)
                .hasMessageStartingWith(message);
    }

    @Test
    void optionsSayWhatTheFileCannot() throws IOException {
        SheetOptions options = new SheetOptions(
                ISO_8859_1,
                Map.of("Nr", "student_id", "Room", ""),
                SheetOptions.DecimalMark.COMMA,
                SheetOptions.DateOrder.MDY,
                1950,
                "n/a",
                SheetOptions.Mode.INSERT);
        String text =
                "Nr;name;Room;mark;day;passed\n1.001;Zoë;7;1,234;01/02/2025;Yes\n2;n/a;;n/a;;\n3;;;;1/2/49;\n4;;;;2-Jan-50;\n";
        assertThat(lines(text.getBytes(ISO_8859_1), options))
                .containsExactly(
                        "1001|Zoë|1.234|2025-01-02|true",
                        "2|NULL|NULL|NULL",
                        "3|NULL|NULL|2049-01-02",
                        "4|NULL|NULL|1950-01-02");
    }

    @Test
    void anIgnoredHeadingTellsTheHeaderFromATitle() throws IOException {
        SheetOptions options =
                new SheetOptions(UTF_8, Map.of("Room", ""), null, null, null, null, SheetOptions.Mode.INSERT);
        assertThat(lines("Student ID\nRoom;Student ID\n7;1\n".getBytes(UTF_8), options))
                .containsExactly("1");
    }

    @Test
    void anEncodingIsNeverGuessed() throws IOException {
        assertThat(lines(("\uFEFF" + CLEAN).getBytes(UTF_16LE), PLAIN)).isEqualTo(ROWS);
        assertThatThrownBy(() -> lines(CLEAN.getBytes(UTF_16LE), PLAIN)).hasMessageContaining("--encoding UTF-16LE");
        assertThat(lines(
                        CLEAN.getBytes(UTF_16LE),
                        new SheetOptions(UTF_16LE, Map.of(), null, null, null, null, SheetOptions.Mode.INSERT)))
                .isEqualTo(ROWS);
        assertThat(lines(("\uFEFF" + CLEAN).getBytes(StandardCharsets.UTF_32LE), PLAIN))
                .isEqualTo(ROWS);
        assertThatThrownBy(() -> lines(CLEAN.getBytes(ISO_8859_1), PLAIN))
                .hasMessageStartingWith("line 2: this is not UTF-8 text");
        assertThatThrownBy(() -> lines(CLEAN.replace("Bo", "B\0").getBytes(UTF_8), PLAIN))
                .hasMessageStartingWith("line 3: it has a NUL character");
    }

    @Test
    void aRowWithoutEndIsRefused() {
        byte[] file = (CLEAN + "1003,\"" + "x".repeat(51_000_000)).getBytes(UTF_8);
        assertThatThrownBy(() -> lines(file, PLAIN)).hasMessageStartingWith("line 4: a row may have");
        assertThatThrownBy(() -> lines(",".repeat(2_000_000).getBytes(UTF_8), PLAIN))
                .hasMessageStartingWith("there is no header in its first");
    }

    @Test
    void roundingIsReported() throws IOException {
        Path file = Files.writeString(folder.resolve("sheet.csv"), "student_id,mark\n1,8.1000000000000014\n2,8.1235\n");
        StringWriter said = new StringWriter();
        new CheckedSheet(
                file, SheetLayout.of(file, GRADE, Map.of(), PLAIN), 0, new Progress(new PrintWriter(said)), null);
        assertThat(said.toString()).contains("first on line 3: mark: 8.1235 becomes 8.124");
    }

    @Test
    void anyTextComesBackAsItWasAndIsNoFormula() throws IOException {
        List<String> pieces = List.of(
                "=",
                "+",
                "-",
                "@",
                "'",
                "\"",
                ",",
                ";",
                "\t",
                "\r",
                "\n",
                " ",
                "\u00A0",
                "\u2003",
                "a",
                "é",
                "\uFFFF",
                "\uD83C\uDFFF",
                "#",
                "?placeholder:");
        Random random = new Random(1);
        List<List<Value>> rows = new ArrayList<>(List.of(List.of(new Value.Placeholder(1, 2), Value.NULL)));
        for (int id = -2000; id < 2000; id++) {
            StringBuilder text = new StringBuilder();
            random.ints(random.nextInt(7), 0, pieces.size()).forEach(i -> text.append(pieces.get(i)));
            rows.add(List.of(new Value.Int(id), new Value.Text(text.toString())));
            assertThat(Guard.write(rows.getLast().getLast())).doesNotMatch("(?s)\\s*[-=+@\t\r].*");
        }
        StringBuilder csv = new StringBuilder();
        new SheetWriter(csv).write(List.of("student_id", "name"), rows);
        assertThat(csv.toString().split("[;\t\r\n]"))
                .as("the cells of a spreadsheet that splits elsewhere")
                .noneMatch(cell -> cell.matches("[\\h\"]*[-=+@].*") && !cell.matches("-\\d+,\".*"));
        assertThat(read(csv.toString().getBytes(UTF_8), PLAIN)).isEqualTo(rows);
    }

    @Test
    void aCommaAtTheEndOfEveryRowIsRefusedOnlyIfEveryRowCanBeReadOtherwise() throws IOException {
        Table student = NetworkReader.read(Map.of(
                        "peers/north/peer.toml",
                        "api = \"127.0.0.1:7001\"",
                        "peers/north/schema.sql",
                        "CREATE TABLE student (id INTEGER PRIMARY KEY, name TEXT, faculty TEXT);"))
                .peer("north")
                .tables()
                .get("student");
        String names = "id,name,faculty\n1,Oak, Ula,\n2,Elm, Vik,\n";
        assertThatThrownBy(() -> read(student, names.getBytes(UTF_8), PLAIN))
                .hasMessageContaining("end the header with as many commas");
        assertThat(read(student, names.replace("faculty", "faculty,").getBytes(UTF_8), PLAIN))
                .hasSize(2);
        assertThatThrownBy(() -> read(student, "id,name,faculty\n1,Ula,Law,\n".getBytes(UTF_8), PLAIN))
                .hasMessageContaining("end the header with as many commas");
        assertThat(lines("student_id,mark,name\n1,8,5,\n2,7.5,6,\n".getBytes(UTF_8), PLAIN))
                .containsExactly("1|5|8.000", "2|6|7.500");
    }

    @Test
    void aBareCommaInTheNameOnEveryRowIsRefused() {
        SheetOptions options =
                new SheetOptions(UTF_8, Map.of("Room", ""), null, null, null, null, SheetOptions.Mode.INSERT);
        assertThatThrownBy(() -> lines("student_id,name,Room\n1,Oak,Ula,\n".getBytes(UTF_8), options))
                .isInstanceOf(SheetException.class);
    }

    @Test
    void aRowThatReadsLikeTheHeaderComesBack() throws IOException {
        Table tag = NetworkReader.read(Map.of(
                        "peers/north/peer.toml",
                        "api = \"127.0.0.1:7001\"",
                        "peers/north/schema.sql",
                        "CREATE TABLE tag (name TEXT PRIMARY KEY);"))
                .peer("north")
                .tables()
                .get("tag");
        List<List<Value>> rows = Stream.of("name", "'name", "''name", "surname", "NAME", "'Name", " na_me")
                .map(text -> List.<Value>of(new Value.Text(text)))
                .toList();
        StringBuilder csv = new StringBuilder();
        new SheetWriter(csv).write(List.of("name"), rows);
        assertThat(read(tag, csv.toString().getBytes(UTF_8), PLAIN)).isEqualTo(rows);
    }

    @Test
    void twoQuotesAreAnEmptyTextUnlessTheHeadingsHaveQuotesToo() throws IOException {
        Table note = NetworkReader.read(
                        Map.of(
                                "peers/north/peer.toml",
                                "api = \"127.0.0.1:7001\"",
                                "peers/north/schema.sql",
                                "CREATE TABLE note (id INTEGER PRIMARY KEY, given TEXT NOT NULL DEFAULT 'unknown', free TEXT, mark INTEGER);"))
                .peer("north")
                .tables()
                .get("note");
        Value empty = new Value.Text("");
        String header = "id,given,free,mark";
        String rows = "\n1,\"\",\"\",\"\"\n2,\"\",,\n\"\",\"\",\"\",\"\"\n";

        assertThat(read(note, (header + rows).getBytes(UTF_8), PLAIN))
                .containsExactly(
                        List.of(new Value.Int(1), empty, empty, Value.NULL),
                        List.of(new Value.Int(2), empty, Value.NULL, Value.NULL));
        assertThat(read(note, (header.replaceAll("\\w+", "\"$0\"") + rows).getBytes(UTF_8), PLAIN))
                .containsExactly(
                        List.of(new Value.Int(1), Value.NULL, Value.NULL),
                        List.of(new Value.Int(2), Value.NULL, Value.NULL));
    }

    private List<String> lines(byte[] file, SheetOptions options) throws IOException {
        return read(file, options).stream()
                .map(row -> String.join("|", row.stream().map(Values::plain).toList()))
                .toList();
    }

    private List<List<Value>> read(byte[] bytes, SheetOptions options) throws IOException {
        return read(GRADE, bytes, options);
    }

    private List<List<Value>> read(Table table, byte[] bytes, SheetOptions options) throws IOException {
        Path file = Files.write(folder.resolve("sheet.csv"), bytes);
        List<List<Value>> rows = new ArrayList<>();
        new CheckedSheet(
                        file,
                        SheetLayout.of(file, table, Map.of(), options),
                        0,
                        new Progress(new PrintWriter(Writer.nullWriter())),
                        null)
                .forEach((_, cells) -> rows.add(List.copyOf(new TreeMap<>(cells).values())));
        return rows;
    }
}
