package org.crosswalk.tools.sheet;

import java.nio.charset.Charset;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a user has said about a file that the file cannot say itself.
 *
 * @param encoding counts only if the file has no byte order mark
 * @param columns the table's column for a heading of another name; an empty name leaves that column of the file out
 * @param yearsFrom the first of the hundred years that two digits may stand for
 * @param nullText a text that stands for an empty cell, such as {@code n/a}
 */
public record SheetOptions(
        Charset encoding,
        Map<String, String> columns,
        @Nullable DecimalMark decimal,
        @Nullable DateOrder dates,
        @Nullable Integer yearsFrom,
        @Nullable String nullText,
        Mode mode) {
    public enum Mode {
        INSERT,
        /** An empty cell gives no value, as if its column were not in the file. */
        UPSERT,
        /** An empty cell gives what it would in a new row. */
        UPSERT_ERASING
    }

    public enum DecimalMark {
        POINT,
        COMMA
    }

    public enum DateOrder {
        DMY,
        MDY
    }
}
