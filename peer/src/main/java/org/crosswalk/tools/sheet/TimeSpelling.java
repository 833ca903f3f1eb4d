package org.crosswalk.tools.sheet;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosswalk.model.value.Value;
import org.crosswalk.tools.sheet.SheetOptions.DateOrder;
import org.jspecify.annotations.Nullable;

/** Reads dates, with or without a time of day. A century is never guessed: 55 is as likely a birth as an expiry. */
final class TimeSpelling {
    private record Spelling(Pattern start, DateTimeFormatter dayFirst, DateTimeFormatter monthFirst) {
        Spelling(String start, String dayFirst, String monthFirst) {
            this(Pattern.compile(start), formatter(dayFirst), formatter(monthFirst));
        }

        Spelling(String start, String pattern) {
            this(start, pattern, pattern);
        }
    }

    private static final String GAP = "[-][/][.][,][ ]";
    private static final String MONTH = "[MMMM][MMM]";
    private static final String WEEKDAY = "[EEEE[,] ][EEE[,] ]";

    /** What people write and no pattern reads: the ends of "1st" and of "Sept". */
    private static final Pattern FLOURISH = Pattern.compile("(?i)(?<=\\d)(st|nd|rd|th)\\b|(?<=\\bsep)t\\b");

    private static final Pattern SHORT_YEAR = Pattern.compile(
            "(?:\\d\\d?[-/. ]+(?:\\d\\d?|\\p{L}+)|\\p{L}+\\.? \\d\\d?)[-/., ]+(?<year>\\d\\d)(?![\\d:])");

    /** Where dots part a date, the day comes first unless the user says otherwise. */
    private static final Spelling DOTTED = new Spelling("\\d\\d?\\. ?\\d", "d.[ ]M.[ ]uuuu[.]", "M.[ ]d.[ ]uuuu[.]");

    /** The first whose start fits is the one. */
    private static final List<Spelling> SPELLINGS = List.of(
            new Spelling("\\d{8}$", "uuuuMMdd"),
            new Spelling("\\d{4}\\D", "uuuu" + GAP + "M" + GAP + "d"),
            DOTTED,
            new Spelling("\\d\\d?[-/]\\d", "d[-][/]M[-][/]uuuu", "M[-][/]d[-][/]uuuu"),
            new Spelling("\\d", "d" + GAP + MONTH + GAP + "uuuu"),
            new Spelling("\\p{L}+,? \\d\\d?\\W+\\p{L}", WEEKDAY + "d" + GAP + MONTH + GAP + "uuuu"),
            new Spelling("\\p{L}", WEEKDAY + MONTH + GAP + "d" + GAP + "uuuu"));

    private TimeSpelling() {}

    static boolean hasShortYear(String text) {
        return SHORT_YEAR.matcher(text).lookingAt();
    }

    /** A timestamp in UTC, which a time without an offset is taken to be in. */
    static @Nullable Value read(String written, DateOrder order, SheetOptions options) {
        Integer yearsFrom = options.yearsFrom();
        String text = FLOURISH.matcher(written).replaceAll("");
        Matcher shortYear = SHORT_YEAR.matcher(text);
        if (yearsFrom != null && shortYear.lookingAt()) {
            int year = yearsFrom + Math.floorMod(Integer.parseInt(shortYear.group("year")) - yearsFrom, 100);
            text = text.substring(0, shortYear.start("year")) + year + text.substring(shortYear.end());
        }
        for (Spelling spelling : SPELLINGS) {
            if (spelling.start().matcher(text).lookingAt()) {
                boolean isDayFirst = order == DateOrder.DMY || (spelling.equals(DOTTED) && options.dates() == null);
                return read(text.replace('\u202F', ' '), isDayFirst ? spelling.dayFirst() : spelling.monthFirst());
            }
        }
        return null;
    }

    private static @Nullable Value read(String text, DateTimeFormatter formatter) {
        try {
            TemporalAccessor parsed = formatter.parse(text);
            LocalTime time = Objects.requireNonNullElse(parsed.query(TemporalQueries.localTime()), LocalTime.MIDNIGHT);
            ZoneOffset offset = Objects.requireNonNullElse(parsed.query(TemporalQueries.offset()), ZoneOffset.UTC);
            return new Value.Timestamp(LocalDate.from(parsed).atTime(time).minusSeconds(offset.getTotalSeconds()));
        } catch (DateTimeException _) {
            return null;
        }
    }

    private static DateTimeFormatter formatter(String date) {
        return new DateTimeFormatterBuilder()
                .parseCaseInsensitive()
                .appendPattern(date + "[[,][ ]['T']h:mm[:ss][ ]a]")
                .optionalStart()
                .appendPattern("[,][ ]['T']H:mm")
                .optionalStart()
                .appendPattern(":ss")
                .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
                .optionalEnd()
                .appendPattern("[ ]['UTC'][XXX][XX][X]")
                .toFormatter(Locale.ENGLISH)
                .withResolverStyle(ResolverStyle.STRICT);
    }
}
