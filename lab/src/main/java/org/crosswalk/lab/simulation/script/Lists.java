package org.crosswalk.lab.simulation.script;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Shrinks lists. */
final class Lists {
    private Lists() {}

    /** The list without each half in turn, then without each quarter, and so on down to pairs. */
    static <T> Stream<List<T>> withoutStretches(List<T> list) {
        List<List<T>> all = new ArrayList<>();
        for (int length = list.size() / 2; length > 1; length /= 2) {
            for (int end = list.size(); end >= length; end -= length) {
                List<T> fewer = new ArrayList<>(list);
                fewer.subList(end - length, end).clear();
                all.add(fewer);
            }
        }
        return all.stream();
    }

    /** The list without each element in turn, from the last, and then with each element made smaller. */
    static <T> Stream<List<T>> smaller(List<T> list, Function<T, Stream<T>> shrink) {
        List<List<T>> all = new ArrayList<>();
        for (int i = list.size() - 1; i >= 0; i--) {
            List<T> fewer = new ArrayList<>(list);
            fewer.remove(i);
            all.add(fewer);
        }
        for (int i = 0; i < list.size(); i++) {
            for (T smaller : shrink.apply(list.get(i)).toList()) {
                List<T> changed = new ArrayList<>(list);
                changed.set(i, smaller);
                all.add(changed);
            }
        }
        return all.stream();
    }
}
