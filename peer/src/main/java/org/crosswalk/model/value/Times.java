package org.crosswalk.model.value;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.chrono.IsoChronology;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Locale;
import java.util.Objects;

/** Dates and timestamps, and their ISO 8601 spellings. */
final class Times {
    private static final DateTimeFormatter ISO = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .append(DateTimeFormatter.ISO_LOCAL_DATE)
            .optionalStart()
            .appendLiteral('T')
            .append(DateTimeFormatter.ISO_LOCAL_TIME)
            .optionalStart()
            .parseLenient()
            .appendOffset("+HH", "Z")
            .toFormatter(Locale.ROOT)
            .withChronology(IsoChronology.INSTANCE)
            .withResolverStyle(ResolverStyle.STRICT);

    private Times() {}

    /** In UTC and to the microsecond. A date counts as its midnight, and a text without an offset as UTC. */
    static LocalDateTime timestamp(Value value) {
        LocalDateTime time = switch (value) {
            case Value.Date(LocalDate date) -> date.atStartOfDay();
            case Value.Timestamp(LocalDateTime given) -> given;
            case Value.Text(String text) -> parse(text);
            default -> throw new ValueException(Values.text(value) + " is not a date or a timestamp");
        };
        // Years of four digits keep the order of the ISO texts the same as the order of the times.
        if (time.getYear() < 1 || time.getYear() > 9999) {
            throw new ValueException(Values.text(value) + " is outside the years 1 to 9999");
        }
        return time.truncatedTo(ChronoUnit.MICROS);
    }

    /** Without the time of day. Of a text it is the day that is written, whatever the offset. */
    static LocalDate day(Value value) {
        LocalDate inUtc = timestamp(value).toLocalDate();
        return value instanceof Value.Text(String text) ? date(new Value.Date(LocalDate.from(fields(text)))) : inUtc;
    }

    static LocalDate date(Value value) {
        LocalDateTime time = timestamp(value);
        if (!time.toLocalTime().equals(LocalTime.MIDNIGHT)) {
            throw new ValueException(Values.text(value) + " has a time of day, which a DATE cannot keep");
        }
        return time.toLocalDate();
    }

    private static TemporalAccessor fields(String text) {
        return ISO.parse(text.replace(' ', 'T'));
    }

    private static LocalDateTime parse(String text) {
        try {
            TemporalAccessor parsed = fields(text);
            LocalTime time = Objects.requireNonNullElse(parsed.query(TemporalQueries.localTime()), LocalTime.MIDNIGHT);
            ZoneOffset offset = Objects.requireNonNullElse(parsed.query(TemporalQueries.offset()), ZoneOffset.UTC);
            return LocalDate.from(parsed).atTime(time).minusSeconds(offset.getTotalSeconds());
        } catch (DateTimeException e) {
            throw new ValueException(Values.text(new Value.Text(text))
                    + " is not an ISO 8601 date or timestamp, such as 2025-06-30 or 2025-06-30T14:05:00Z");
        }
    }
}
