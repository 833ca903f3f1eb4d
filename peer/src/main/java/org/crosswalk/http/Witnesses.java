package org.crosswalk.http;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** A witness as text: its tokens in base 36, with dots between them. Two witnesses joined by a dot are one again. */
final class Witnesses {
    private Witnesses() {}

    static String write(List<Long> tokens) {
        return tokens.stream()
                .map(token -> Long.toUnsignedString(token, Character.MAX_RADIX))
                .collect(joining("."));
    }

    static Set<Long> read(String text) {
        try {
            return Arrays.stream(text.split("\\.", -1))
                    .map(token -> Long.parseUnsignedLong(token, Character.MAX_RADIX))
                    .collect(toSet());
        } catch (NumberFormatException _) {
            throw ApiError.malformed("'witness' must be the witness of a source that /v1/why gave");
        }
    }
}
