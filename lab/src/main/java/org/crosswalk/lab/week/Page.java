package org.crosswalk.lab.week;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The items in one range of a text key. The pages of a list leave no key out, so they also find rows that are extra. */
record Page<T>(List<T> items, String from, String before) {
    private static final String FIRST = "";
    private static final String PAST_THE_LAST = Character.toString(Character.MAX_CODE_POINT);

    static <T> List<Page<T>> split(List<T> sorted, int size, Function<T, String> key) {
        List<Page<T>> pages = new ArrayList<>();
        String from = FIRST;
        for (int start = 0; start < sorted.size(); start += size) {
            int end = Math.min(start + size, sorted.size());
            String before = end == sorted.size() ? PAST_THE_LAST : key.apply(sorted.get(end));
            pages.add(new Page<>(sorted.subList(start, end), from, before));
            from = before;
        }
        return pages;
    }

    /** The only page has no condition at all. */
    String where(String column) {
        return from.equals(FIRST) && before.equals(PAST_THE_LAST)
                ? ""
                : " WHERE %s >= '%s' AND %s < '%s'".formatted(column, from, column, before);
    }
}
