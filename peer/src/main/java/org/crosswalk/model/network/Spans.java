package org.crosswalk.model.network;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.primitives.ImmutableIntArray;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Each form that some named things have had, by name and then oldest first.
 *
 * @param from for each form the position of the first edition that has it
 * @param until that of the first which has it no more
 */
public record Spans<T>(List<T> forms, ImmutableIntArray from, ImmutableIntArray until) {
    /** Whether an edition between these two, or one of them, has the form. */
    boolean isIn(int form, int first, int last) {
        return from.get(form) <= last && first < until.get(form);
    }

    Stream<T> in(int edition) {
        return IntStream.range(0, forms.size())
                .filter(form -> isIn(form, edition, edition))
                .mapToObj(forms::get);
    }

    /** By {@link #from} or {@link #until}. */
    ListMultimap<Integer, T> by(ImmutableIntArray editions) {
        ListMultimap<Integer, T> found = ArrayListMultimap.create();
        IntStream.range(0, forms.size()).forEach(form -> found.put(editions.get(form), forms.get(form)));
        return found;
    }

    Spans<T> map(UnaryOperator<T> change) {
        return new Spans<>(forms.stream().map(change).toList(), from, until);
    }
}
