package org.crosswalk.lab.simulation.script;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Definition text as a tree, so that shrinking can leave out any part of it: a table, a rule, an atom or a term. */
public record Text(String opening, List<Text> parts, String separator, String closing) {
    static Text of(String whole) {
        return new Text(whole, List.of(), "", "");
    }

    static Text listing(String opening, List<String> parts, String separator, String closing) {
        return new Text(opening, parts.stream().map(Text::of).toList(), separator, closing);
    }

    static Text mapping(String name, List<Text> body, List<Text> head) {
        List<Text> halves = List.of(new Text("", body, ", ", ""), new Text("", head, ", ", ""));
        return new Text("mapping " + name + ": ", halves, " -> ", ".");
    }

    static Text lines(List<Text> parts) {
        return new Text("", parts, "\n", "\n");
    }

    /** Every text that lacks just one part, the larger parts first. */
    Stream<Text> smaller() {
        return Lists.smaller(parts, Text::smaller).map(fewer -> new Text(opening, fewer, separator, closing));
    }

    @Override
    public String toString() {
        return parts.stream().map(Text::toString).collect(Collectors.joining(separator, opening, closing));
    }
}
