package org.crosswalk.host.definition;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.crosswalk.model.network.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Of a table of PostgreSQL's, each rule is kept with its meaning, or named, or an error. */
class DumpTest {
    private static final String START = """
            CREATE TYPE public.mood AS ENUM ('sad', 'glad');
            CREATE TABLE public.t (id bigint PRIMARY KEY, a text, b text, m public.mood, d date, net inet, n numeric);
            """;

    private final List<String> omissions = new ArrayList<>();

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            ((a)::text = ANY ((ARRAY['x, y'::character varying, ']'::character varying])::text[])) => ((a)::TEXT IN ('x, y', ']'))
            (id <> ALL (ARRAY[(1)::bigint, (2)::bigint])) => (id NOT IN ((1)::INTEGER, (2)::INTEGER))
            (a !~~ 'x%'::text) => (a NOT LIKE 'x%')
            (TRIM(BOTH FROM a) <> ''::text) => (TRIM (a) <> '')
            (a = ANY (ARRAY['A '::bpchar, 'B+'::bpchar])) => (a IN ('A', 'B+'))
            (length(a) > 0) => (length (a) > 0)
            ((m <> 'sad'::public.mood) OR (net IS NOT NULL)) => ((m <> 'sad') OR (net IS NOT NULL))
            """)
    void aCheckIsKept(String dumped, String kept) {
        assertThat(read("ALTER TABLE public.t ADD CHECK (" + dumped + ")").checks())
                .map(Table.Check::text)
                .endsWith(kept);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            (a < b) => another order
            (lower(a) >= 'a'::text) => another order
            (m > 'sad'::public.mood) => another order
            (a ~~ 'x\\_%'::text) => no escape character
            (a ~~* 'x%'::text) => heeds case
            (a ~ 'x'::text) => cannot compute
            (net <> '127.0.0.1'::inet) => only text
            ((a)::jsonb = (b)::jsonb) => only text
            (d < 'infinity'::date) => 'infinity'
            (n <> 'NaN'::numeric) => 'NaN'
            (public.lower(a) = a) => cannot compute
            """)
    void aCheckThatWouldMeanSomethingElseIsNamed(String dumped, String reason) {
        assertThat(read("ALTER TABLE public.t ADD CHECK (" + dumped + ")").checks())
                .hasSize(1);
        assertThat(omissions).anyMatch(told -> told.contains(dumped) && told.contains(reason));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            (a, b DESC) INCLUDE (n) => true
            (a, b) WHERE ((a IS NOT NULL) AND (b IS NOT NULL)) => true
            (a, b) WHERE (n IS NOT NULL) => false
            (a, b) WHERE ((a IS NOT NULL) AND (n > (0)::numeric)) => false
            (a, lower(b)) => false
            (a, ((b || a))) => false
            (a, b COLLATE public.loose) => false
            """)
    void aUniqueIndexIsKeptOrNamed(String index, boolean isKept) {
        assertThat(read("CREATE UNIQUE INDEX i ON public.t USING btree " + index)
                        .uniques())
                .isEqualTo(isKept ? List.of(List.of(1, 2)) : List.of());
        assertThat(omissions.stream().anyMatch(told -> told.contains("INDEX i")))
                .isEqualTo(!isKept);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            ALTER TABLE public.t RENAME COLUMN owner TO b => unexpected 'RENAME
            ALTER TABLE public.t DROP COLUMN a, OWNER TO x => unexpected 'DROP
            ALTER TABLE public.t ALTER a TYPE integer => unexpected 'TYPE
            ALTER TABLE public.t ALTER a SET DATA TYPE text => leave out 'public.'
            ALTER TABLE public.t RENAME TO u => leave out 'public.'
            ALTER TABLE public.tt ADD UNIQUE (a) => did you mean public.t?
            ALTER TABLE public.t ADD x intger => did you mean INTEGER?
            ALTER TABLE public.t ADD a text => duplicate column a
            ALTER TYPE public.mood ADD VALUE 'odd' => syntax error
            CREATE TABLE public."T" (id int PRIMARY KEY) => duplicate table
            CREATE TABLE public.u (id int, PRIMARY KEY (di)) => unknown column di
            CREATE FUNCTION f() AS $x$ $$ => never closed
            INSERT INTO public.t VALUES (1) => syntax error
            \\i more.sql => syntax error
            """)
    void whatIsNotKnownIsAnError(String statement, String cause) {
        assertThat(Sample.withWest(START + statement).problems())
                .singleElement()
                .asString()
                .contains("schema.sql:3: ", cause);
    }

    @Test
    void whatIsPassedOverHidesNoRuleAndKeepsTheLines() {
        Table table = read("""
                GRANT USAGE, CREATE ON SCHEMA public TO x
                ALTER TABLE public.t ADD UNIQUE (a);
                CREATE FUNCTION f() AS $_$ it's 😀;
                  $$ ALTER TABLE public.t ADD UNIQUE (n); $_$;
                ALTER TABLE ONLY public.t ADD CONSTRAINT b_is_there NOT NULL b;
                ALTER TABLE t ADD UNIQUE (b);
                CREATE VIEW public.v AS SELECT 1;""");
        assertThat(table.uniques()).containsExactly(List.of(1), List.of(2));
        assertThat(table.columns().get(2).notNull()).isTrue();
        assertThat(omissions).contains("peers/west/schema.sql:9: CREATE VIEW (1): v");
    }

    @Test
    void aDamagedDumpIsReadOrRefusedWithItsLine() throws IOException {
        String whole = Files.readString(Path.of("src/test/resources/postgres/campus.sql"));
        Random random = new Random(1);
        for (int i = 0; i < 300; i++) {
            StringBuilder damaged = new StringBuilder(whole);
            for (int cut = 0; cut < 8; cut++) {
                int at = random.nextInt(damaged.length());
                damaged.delete(at, at + 1 + random.nextInt(12));
            }
            assertThat(Sample.withWest(damaged.toString()).problems())
                    .allMatch(problem -> problem.startsWith("peers/west/schema.sql:"));
        }
    }

    private Table read(String more) {
        return requireNonNull(
                NetworkReader.read(Sample.withWest(START + more).files, told -> omissions.add(told.toString()))
                        .peer("west")
                        .tables()
                        .get("t"));
    }
}
