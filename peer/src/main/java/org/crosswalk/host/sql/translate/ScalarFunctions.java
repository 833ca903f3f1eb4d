package org.crosswalk.host.sql.translate;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.text.Normalizer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.crosswalk.host.sql.layout.Cells;
import org.crosswalk.host.sql.layout.SqlType;
import org.crosswalk.host.sql.syntax.StatementException;
import org.crosswalk.model.value.Call;
import org.crosswalk.model.value.Cast;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Operator;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Type.Kind;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** The operators and the functions of single rows. Those that mappings have too are computed by the same code. */
record ScalarFunctions(Program program) {
    private static final int MAX_REPLACED_CHARS = 1 << 20;
    private static final int MAX_SOUGHT_CHARS = 1000;
    private static final Pattern ACCENTS = Pattern.compile("\\p{Mn}+");
    private static final int CHARS_OF_A_PIECE = 2000;

    Term binary(String sign, Term left, Term right) {
        if (sign.equals("||")) {
            return operator(Operator.CONCAT, SqlType.TEXT, List.of(left, right));
        }
        if (left.type().equals(SqlType.DATE) && (sign.equals("+") || sign.equals("-"))) {
            return days(sign, left, right);
        }
        Term a = number(left);
        Term b = number(right);
        SqlType type = a.type().with(b.type());
        boolean decimal = type.kind() == Kind.DECIMAL;
        List<Term> both = List.of(a, b);
        return switch (sign) {
            case "+" -> operator(Operator.ADD, type, both);
            case "-" -> operator(Operator.SUBTRACT, type, both);
            case "*" ->
                operator(
                        Operator.MULTIPLY,
                        decimal ? SqlType.decimal(a.type().scale() + b.type().scale()) : type,
                        both);
            case "/" ->
                operator(Operator.DIVIDE, decimal ? SqlType.decimal(a.type().scale()) : type, both);
            default -> operator(Operator.REMAINDER, type, both);
        };
    }

    Term call(String name, List<Term> arguments) {
        int count = arguments.size();
        return switch (name + "/" + count) {
            case "lower/1" -> letterCase(Operator.LOWER, arguments);
            case "upper/1" -> letterCase(Operator.UPPER, arguments);
            case "trim/1" -> operator(Operator.TRIM, SqlType.TEXT, texts(arguments));
            case "length/1", "char_length/1" -> operator(Operator.LENGTH, SqlType.INTEGER, texts(arguments));
            case "substr/2", "substr/3", "substring/2", "substring/3" ->
                operator(Operator.SUBSTR, SqlType.TEXT, withFirst(arguments, text(arguments.getFirst())));
            case "replace/3" -> program.strict(name, SqlType.TEXT, texts(arguments), ScalarFunctions::replace);
            case "unaccent/1" -> unaccent(text(arguments.getFirst()));
            case "abs/1" -> operator(Operator.ABS, number(arguments.getFirst()).type(), numbers(arguments));
            case "mod/2" -> binary("%", arguments.getFirst(), arguments.getLast());
            case "round/1", "round/2" -> round(numbers(arguments));
            case "floor/1" -> whole(arguments, RoundingMode.FLOOR);
            case "ceil/1", "ceiling/1" -> whole(arguments, RoundingMode.CEILING);
            case "sqrt/1" -> real(name, arguments, x -> Math.sqrt(x[0]));
            case "power/2" -> real(name, arguments, x -> Math.pow(x[0], x[1]));
            case "date/1" -> cast(arguments.getFirst(), Type.of(Kind.DATE));
            case "year/1", "month/1", "day/1" -> field(name, arguments.getFirst());
            case "ifnull/2", "nullif/2" -> builtIn(name, arguments);
            case String _ when name.equals("coalesce") && count > 1 -> builtIn(name, arguments);
            default ->
                throw new StatementException(
                        "there is no function " + name + " of " + count + (count == 1 ? " argument" : " arguments"));
        };
    }

    Term cast(Term term, Type type) {
        if (type.size() == 0 && term.type().kind() == type.kind()) {
            return term;
        }
        Cast cast = new Cast(new Expression.Variable(0), type);
        return program.strict("cast " + type, SqlType.of(type), List.of(term), cast::evaluate);
    }

    Term text(Term term) {
        return cast(term, Type.of(Kind.TEXT));
    }

    Term number(Term term) {
        if (!term.type().isNumber()) {
            throw new StatementException(
                    "a number is needed, not " + term.type().kind() + "; CAST it");
        }
        return program.widen(term, term.type().with(SqlType.INTEGER));
    }

    Term extract(String part, Term time) {
        if (part.equalsIgnoreCase("second")) {
            return program.strict(
                    "second",
                    SqlType.decimal(0),
                    List.of(time),
                    x -> new Value.Decimal(
                            BigDecimal.valueOf(time(x[0]).getLong(ChronoField.MICRO_OF_DAY) % 60_000_000, 6)));
        }
        return program.widen(field(part, time), SqlType.decimal(0));
    }

    private Term field(String part, Term time) {
        ChronoField field = switch (part.toLowerCase(Locale.ROOT)) {
            case "year" -> ChronoField.YEAR;
            case "month" -> ChronoField.MONTH_OF_YEAR;
            case "day" -> ChronoField.DAY_OF_MONTH;
            case "hour" -> ChronoField.HOUR_OF_DAY;
            case "minute" -> ChronoField.MINUTE_OF_HOUR;
            default -> throw new StatementException("EXTRACT knows YEAR, MONTH, DAY, HOUR, MINUTE and SECOND");
        };
        return program.strict(
                field.name(),
                SqlType.INTEGER,
                List.of(time),
                x -> new Value.Int(
                        field.isDateBased() && x[0] instanceof Value.Text
                                ? day(x[0]).get(field)
                                : time(x[0]).get(field)));
    }

    /** Java takes quadratic time for letters such as ß and Σ. So a long text goes in pieces, if possible of whole words. */
    private Term letterCase(Operator operator, List<Term> arguments) {
        Call whole = new Call(operator, List.of(new Expression.Variable(0)));
        return program.strict(operator.name(), SqlType.TEXT, texts(arguments), x -> {
            String text = Values.plain(x[0]);
            StringBuilder result = new StringBuilder();
            for (int start = 0; start < text.length(); ) {
                program.checkpoint.run();
                String piece = piece(text, start);
                result.append(Values.plain(whole.evaluate(new Value[] {new Value.Text(piece)})));
                start += piece.length();
            }
            return new Value.Text(result.toString());
        });
    }

    /** Most texts have no accent, which SQLite sees several times as fast. */
    private Term unaccent(Term text) {
        Term bare = program.strict("unaccent", SqlType.TEXT, List.of(text), ScalarFunctions::withoutAccents);
        return text.form() != Term.Form.COLUMN
                ? bare
                : Term.open("iif(" + text.isAscii() + ", " + text.sql() + ", " + bare.sql() + ")", SqlType.TEXT);
    }

    /** Marks are taken out first too, since Java takes quadratic time to sort a long run of them. */
    private static Value withoutAccents(Value[] text) {
        String bare = ACCENTS.matcher(Values.plain(text[0])).replaceAll("");
        String apart =
                ACCENTS.matcher(Normalizer.normalize(bare, Normalizer.Form.NFD)).replaceAll("");
        return new Value.Text(Normalizer.normalize(apart, Normalizer.Form.NFC));
    }

    private static String piece(String text, int start) {
        int end = start + CHARS_OF_A_PIECE;
        if (end >= text.length()) {
            return text.substring(start);
        }
        String most = text.substring(start, Character.isLowSurrogate(text.charAt(end)) ? end - 1 : end);
        return most.contains(" ") ? most.substring(0, most.lastIndexOf(' ') + 1) : most;
    }

    private Term days(String sign, Term date, Term other) {
        if (sign.equals("-") && !other.type().isNumber()) {
            return program.strict(
                    "days",
                    SqlType.INTEGER,
                    List.of(date, other),
                    x -> new Value.Int(ChronoUnit.DAYS.between(date(x[1]), date(x[0]))));
        }
        Term days = binary(sign, Term.of(new Value.Int(0)), other);
        return program.strict("later", SqlType.DATE, List.of(date, days), x -> {
            long step = ((Value.Int) Type.of(Kind.INTEGER).fit(x[1])).value();
            // Any step that the clamp shortens still leaves the years that a DATE can keep.
            LocalDate later = date(x[0]).plusDays(Math.clamp(step, -4_000_000, 4_000_000));
            return Type.of(Kind.DATE).fit(new Value.Date(later));
        });
    }

    /** As in PostgreSQL the result is never an integer, so dividing it drops nothing. */
    private Term round(List<Term> given) {
        List<Term> arguments = new ArrayList<>(given);
        if (given.getFirst().type().kind() == Kind.INTEGER) {
            arguments.set(0, program.widen(given.getFirst(), SqlType.decimal(0)));
        }
        SqlType type = arguments.getFirst().type();
        long digits = arguments.size() > 1 && arguments.getLast().constant() instanceof Value.Int(long n) ? n : 0;
        boolean decimal = type.kind() == Kind.DECIMAL;
        return operator(
                Operator.ROUND, decimal ? SqlType.decimal(Math.clamp(digits, 0, Type.MAX_DIGITS)) : type, arguments);
    }

    private Term whole(List<Term> arguments, RoundingMode mode) {
        SqlType type = SqlType.decimal(0);
        Term exact = program.widen(number(arguments.getFirst()), type);
        return program.strict(mode.name(), type, List.of(exact), x -> {
            BigDecimal number = ((Value.Decimal) x[0]).value();
            return new Value.Decimal(number.setScale(0, mode));
        });
    }

    private Term real(String name, List<Term> arguments, Function<double[], Double> body) {
        List<Term> reals = numbers(arguments).stream()
                .map(term -> program.widen(term, SqlType.REAL))
                .toList();
        return program.strict(
                name,
                SqlType.REAL,
                reals,
                x -> Cells.real(body.apply(Arrays.stream(x)
                        .mapToDouble(real -> ((Value.Real) real).value())
                        .toArray())));
    }

    /** These only choose among their arguments, which SQLite does rightly. */
    private Term builtIn(String name, List<Term> arguments) {
        List<Term> same = program.unify(arguments);
        return Term.open(name + "(" + Term.list(same) + ")", same.getFirst().type());
    }

    private Term operator(Operator operator, SqlType type, List<Term> arguments) {
        List<Expression> slots = IntStream.range(0, arguments.size())
                .<Expression>mapToObj(Expression.Variable::new)
                .toList();
        return program.strict(operator.name(), type, arguments, new Call(operator, slots)::evaluate);
    }

    private List<Term> texts(List<Term> terms) {
        return terms.stream().map(this::text).toList();
    }

    private List<Term> numbers(List<Term> terms) {
        return terms.stream().map(this::number).toList();
    }

    private static List<Term> withFirst(List<Term> terms, Term first) {
        return IntStream.range(0, terms.size())
                .mapToObj(i -> i == 0 ? first : terms.get(i))
                .toList();
    }

    private static LocalDate date(Value value) {
        return ((Value.Date) Type.of(Kind.DATE).fit(value)).value();
    }

    /** The one that a text names, whatever its offset. */
    private static LocalDate day(Value text) {
        return ((Value.Date) new Cast(new Expression.Literal(text), Type.of(Kind.DATE)).evaluate(new Value[0])).value();
    }

    private static LocalDateTime time(Value value) {
        return ((Value.Timestamp) Type.of(Kind.TIMESTAMP).fit(value)).value();
    }

    private static Value replace(Value[] arguments) {
        String text = Values.plain(arguments[0]);
        String from = Values.plain(arguments[1]);
        String to = Values.plain(arguments[2]);
        if (from.isEmpty()) {
            return arguments[0];
        }
        if (from.length() > MAX_SOUGHT_CHARS) {
            throw new StatementException("replace may look for " + MAX_SOUGHT_CHARS + " characters");
        }
        long hits = ((long) text.length() - text.replace(from, "").length()) / from.length();
        if (hits * to.length() > MAX_REPLACED_CHARS) {
            throw new StatementException("replace may put in " + MAX_REPLACED_CHARS + " characters");
        }
        return new Value.Text(text.replace(from, to));
    }
}
