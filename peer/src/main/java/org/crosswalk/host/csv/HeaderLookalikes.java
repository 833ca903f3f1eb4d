package org.crosswalk.host.csv;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Rows whose cells are the headings, in any order and spelling. An import cannot tell one from the header of a second file,
 * so an export puts an apostrophe before its first text.
 */
public final class HeaderLookalikes {
    private static final Pattern GAPS = Pattern.compile("[\\h\\v_\\-\\uFEFF]+");

    private final List<String> names;

    public HeaderLookalikes(List<String> headings) {
        names = names(headings).sorted().toList();
    }

    /** "Student ID" and "StudentId" both name {@code student_id}. */
    public static String plain(String heading) {
        return GAPS.matcher(heading).replaceAll("").toLowerCase(Locale.ROOT);
    }

    public List<String> write(List<String> cells) {
        return isLike(cells) ? withFirst(cells, "'" + cells.get(first(cells))) : cells;
    }

    public List<String> read(List<String> cells, long line) {
        if (!isLike(cells)) {
            return cells;
        }
        String first = cells.get(first(cells));
        if (!first.startsWith("'")) {
            throw new SheetException(
                    line,
                    "it reads like the header in another order or spelling; import each part as a file of its own,"
                            + " or, if this is a row, put an apostrophe before its first text");
        }
        return withFirst(cells, first.substring(1));
    }

    private boolean isLike(List<String> cells) {
        return !names.isEmpty()
                && names(cells).allMatch(names::contains)
                && names(cells).sorted().toList().equals(names);
    }

    /** Apostrophes at the start are looked past, so that a row which only looks guarded is guarded itself. */
    private static Stream<String> names(List<String> cells) {
        return cells.stream()
                .map(cell -> plain(CharMatcher.is('\'').trimLeadingFrom(cell)))
                .filter(name -> !name.isEmpty());
    }

    private static int first(List<String> cells) {
        return Iterables.indexOf(cells, cell -> !cell.isEmpty());
    }

    private static List<String> withFirst(List<String> cells, String text) {
        List<String> changed = new ArrayList<>(cells);
        changed.set(first(cells), text);
        return changed;
    }
}
