package org.crosswalk.lab.register;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.Locale;

/** A table that every campus has. */
enum Kind {
    STUDENT(ImmutableList.of("no"), ImmutableList.of(Kind.NAME, Kind.TRACER)),
    COURSE(ImmutableList.of("code"), ImmutableList.of("title", Kind.TRACER)),
    EXAM(ImmutableList.of("student", "course"), ImmutableList.of("grade", "remark", Kind.TRACER));

    /** The last cell of each row. Nobody edits it. */
    static final String TRACER = "tracer";

    /** Of a student. */
    static final String NAME = "name";

    static final String ID = "id";

    /** A column of each table that no mapping reads or writes. */
    static final String NOTE = "note";

    static final List<Kind> PARENTS = List.of(STUDENT, COURSE);

    /** The columns that say who a row is. */
    final ImmutableList<String> naming;

    final ImmutableList<String> cells;

    Kind(ImmutableList<String> naming, ImmutableList<String> cells) {
        this.naming = naming;
        this.cells = cells;
    }

    /** Of a student or a course. */
    String code() {
        return naming.getFirst();
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
