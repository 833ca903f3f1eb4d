package org.crosswalk.tools.sheet;

import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.ValueException;
import org.crosswalk.model.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * Settles which of two ways of spelling a file follows, such as day or month first. The user's word counts first, and
 * then the cells that can be read in only one way. Without either, a cell that reads in both ways is refused.
 */
final class Convention<Way extends Enum<Way>> {
    private final String option;
    private final List<Way> ways;
    private final BiFunction<String, Way, @Nullable Value> reader;
    private final @Nullable Way given;
    private final Set<Way> seen;

    /** The reader gives null for a text that makes no sense in that way. */
    Convention(String option, Class<Way> type, @Nullable Way given, BiFunction<String, Way, @Nullable Value> reader) {
        this.option = option;
        this.ways = List.of(type.getEnumConstants());
        this.reader = reader;
        this.given = given;
        this.seen = EnumSet.noneOf(type);
    }

    void observe(String text) {
        boolean first = reader.apply(text, ways.getFirst()) != null;
        if (first != (reader.apply(text, ways.getLast()) != null)) {
            seen.add(first ? ways.getFirst() : ways.getLast());
        }
    }

    /** What holds if no cell says otherwise. */
    void presume(Way way) {
        if (seen.isEmpty()) {
            seen.add(way);
        }
    }

    @Nullable
    Value read(String text) {
        if (given != null || seen.size() == 1) {
            return reader.apply(text, given == null ? seen.iterator().next() : given);
        }
        Value first = reader.apply(text, ways.getFirst());
        Value last = reader.apply(text, ways.getLast());
        if (first == null || last == null || Objects.equals(first, last)) {
            return first == null ? last : first;
        }
        throw new ValueException(Values.text(new Value.Text(text)) + " may mean " + Values.plain(first) + " or "
                + Values.plain(last) + "; say which with " + flag(ways.getFirst()) + " or " + flag(ways.getLast()));
    }

    private String flag(Way way) {
        return option + " " + way.name().toLowerCase(Locale.ROOT);
    }
}
