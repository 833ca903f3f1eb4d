package org.crosswalk.host.http;

import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.List;

/** A witness as text: its numbers in base 36, with dashes between them. Several witnesses have dots between them. */
final class Witnesses {
    private Witnesses() {}

    static String write(List<Long> numbers) {
        return numbers.stream()
                .map(number -> Long.toUnsignedString(number, Character.MAX_RADIX))
                .collect(joining("-"));
    }

    static List<List<Long>> read(String text) {
        try {
            return Arrays.stream(text.split("\\.", -1))
                    .map(witness -> Arrays.stream(witness.split("-", -1))
                            .map(number -> Long.parseUnsignedLong(number, Character.MAX_RADIX))
                            .toList())
                    .toList();
        } catch (NumberFormatException _) {
            throw ApiError.malformed("'witness' must be the witness of a source that /v1/why gave");
        }
    }
}
