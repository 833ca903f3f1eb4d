package org.crosswalk.definition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.crosswalk.network.Table;
import org.crosswalk.network.Table.Action;
import org.crosswalk.value.Values;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaReaderTest {
    @Test
    void readsSchemasAsPeopleWriteThem() {
        Map<String, Table> tables = Sample.withWest("""
                /* A child before its parent; and a missing semicolon. */
                create table if not exists "Order" (
                  `Key` bigint constraint pk primary key, -- one; two
                  [First Name] character varying(20) not null default 'O''Neill;',
                  end date default '2024-06-30' check (end > DATE '2000-01-01'),
                  value numeric(5, 2) null default (-1.5),
                  text double precision default '0',
                  mapping bool default 1 not null,
                  date timestamp(3) with time zone,
                  parent int(11) references "order" on update cascade on delete set null deferrable initially deferred,
                  y int, c text,
                  constraint fk foreign key (y, c) references course (year, code) on delete restrict
                )
                CREATE TABLE course (id INTEGER, code TEXT, year INTEGER) WITHOUT ROWID, STRICT;;
                ALTER TABLE course ADD CONSTRAINT course_pk PRIMARY KEY (id);
                CREATE UNIQUE INDEX IF NOT EXISTS by_code ON Course (code ASC, year DESC);
                CREATE UNIQUE INDEX again ON course (id);
                CREATE INDEX ON course (year) WHERE year > 2000;
                """).read().peer("west").tables();

        assertThat(tables.keySet()).containsExactly("order", "course");
        Table order = tables.get("order");
        assertThat(order.columns())
                .map(c ->
                        c.name() + " " + c.type() + (c.notNull() ? " NOT NULL " : " ") + Values.text(c.defaultValue()))
                .startsWith(
                        "key INTEGER NOT NULL NULL",
                        "first name VARCHAR(20) NOT NULL 'O''Neill;'",
                        "end DATE 2024-06-30",
                        "value DECIMAL(5,2) -1.50",
                        "text REAL 0",
                        "mapping BOOLEAN NOT NULL true",
                        "date TIMESTAMP NULL");
        assertThat(order.checks()).map(Table.Check::text).containsExactly("end > DATE '2000-01-01'");
        assertThat(order.foreignKeys())
                .containsExactly(
                        new Table.ForeignKey(List.of(7), "order", List.of(0), Action.SET_NULL, Action.CASCADE),
                        new Table.ForeignKey(
                                List.of(9, 8), "course", List.of(1, 2), Action.RESTRICT, Action.NO_ACTION));
        Table course = tables.get("course");
        assertThat(course.key()).containsExactly(0);
        assertThat(course.uniques()).containsExactly(List.of(1, 2));
        assertThat(course.indexes()).containsExactly(List.of(2));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '~', textBlock = """
            a int => table t has no PRIMARY KEY
            a int primary key, b int primary key => a second PRIMARY KEY
            a int primary key, A text => duplicate column a
            code int, primary key (cdoe) => unknown column cdoe in table t; did you mean code?
            a int, primary key (a, a) => listed twice
            a intger primary key => unknown type intger; did you mean INTEGER?
            a int primery key => did you mean PRIMARY?
            a int primary key b text => a comma may be missing
            a int primary key, => unexpected ')' after ','; expected a name
            a serial primary key => does not number rows
            a integer primary key autoincrement => does not number rows
            a text primary key collate nocase => collate is not supported
            a decimal(2,3) primary key => must be 0 to 2
            a varchar(0) primary key => must be 1 to
            a date primary key default current_date => must be a constant
            a timestamp primary key default now() => must be a constant
            a int primary key default '1.5' => not a whole number
            a varchar(2) primary key default 'abc' => too many for VARCHAR(2)
            a int primary key check (a + 1) => a condition is needed
            a int primary key check (a > 'x') => type mismatch
            a int primary key check (lenght('x') > 0) => did you mean length?
            a int primary key check (round(a, 1, 2) > 0) => takes 1 or 2 arguments
            a date primary key check (a > '30.6.2024') => ISO 8601
            a date primary key check (cast(a as int) > 0) => DATE cannot be cast to INTEGER
            a int primary key references paernt => unknown table paernt; did you mean parent?
            a int primary key references parent (size) => parent (size) is neither
            a text primary key references parent => column a is TEXT, but refers to parent.id, which is INTEGER
            a int primary key, b int, foreign key (a, b) references parent => has 2 column(s)
            a text primary key default 'x => never closed
            a int primary key); create table T (a int primary key => duplicate table t, first defined on line 2
            a int primary key); create unique index i on t (a) where (a > 0 => cannot have a WHERE
            """)
    void reportsOneMistakeOnce(String columns, String cause) {
        String schema = "CREATE TABLE parent (id INT PRIMARY KEY, size INT);\nCREATE TABLE t (" + columns + ");";
        assertThat(Sample.withWest(schema).problems())
                .singleElement()
                .asString()
                .startsWith("peers/west/schema.sql:2: ")
                .contains(cause);
    }
}
