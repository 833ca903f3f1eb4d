package org.crosswalk.host.sql.translate;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.BooleanSupplier;
import org.crosswalk.host.sql.layout.Cells;
import org.crosswalk.host.sql.layout.SortableDecimal;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;
import org.sqlite.Function;
import org.sqlite.ProgressHandler;
import org.sqlite.core.Codes;

/** What SQLite calls while a statement runs on one connection: computations, the exact sum, and the time limit. */
public final class Callbacks {
    static final String COMPUTE = "compute";
    static final String SUM = "decimal_sum";

    private static final int INSTRUCTIONS_BETWEEN_CHECKS = 2000;

    private static final Program NO_PROGRAM = new Program(0, HiddenCells.AS_NULL, () -> {});

    private Program program = NO_PROGRAM;
    private BooleanSupplier stop = () -> false;

    /** SQLite passes on only the text of an exception. */
    private @Nullable RuntimeException failure;

    public Callbacks(Connection connection) throws SQLException {
        Function.create(connection, COMPUTE, new Compute(), -1, Function.FLAG_DETERMINISTIC);
        Function.create(connection, SUM, new Sum(), 1, Function.FLAG_DETERMINISTIC);
        ProgressHandler.setHandler(connection, INSTRUCTIONS_BETWEEN_CHECKS, new ProgressHandler() {
            @Override
            protected int progress() {
                return stop.getAsBoolean() ? 1 : 0;
            }
        });
    }

    /** Gets ready for the next query, which SQLite gives up as soon as {@code mustStop} says so. */
    public void serve(TranslatedQuery query, BooleanSupplier mustStop) {
        program = query.program;
        stop = mustStop;
        failure = null;
    }

    /** Lets go of the last query and its time limit. */
    public void rest() {
        program = NO_PROGRAM;
        stop = () -> false;
    }

    public void rethrowFailure() {
        if (failure != null) {
            throw failure;
        }
    }

    private final class Compute extends Function {
        @Override
        protected void xFunc() throws SQLException {
            try {
                program.checkpoint.run();
                Computation computation = program.computation(value_int(0));
                Value[] arguments = new Value[computation.parameters().size()];
                for (int i = 0; i < arguments.length; i++) {
                    arguments[i] = Cells.decode(
                            argument(i + 1), computation.parameters().get(i));
                }
                switch (Cells.encode(computation.body().apply(arguments))) {
                    case null -> result();
                    case Long number -> result(number.longValue());
                    case Double number -> result(number.doubleValue());
                    case byte[] bytes -> result(bytes);
                    case Object text -> result((String) text);
                }
            } catch (RuntimeException e) {
                failure = e;
                error("the computation failed");
            }
        }

        private @Nullable Object argument(int index) throws SQLException {
            return switch (value_type(index)) {
                case Codes.SQLITE_INTEGER -> value_long(index);
                case Codes.SQLITE_FLOAT -> value_double(index);
                case Codes.SQLITE_TEXT -> value_text(index);
                case Codes.SQLITE_BLOB -> value_blob(index);
                default -> null;
            };
        }
    }

    /** The driver clones it for each group. */
    private static final class Sum extends Function.Window {
        private BigDecimal total = BigDecimal.ZERO;
        private long count;

        @Override
        protected void xStep() throws SQLException {
            add(1);
        }

        @Override
        protected void xInverse() throws SQLException {
            add(-1);
        }

        private void add(int sign) throws SQLException {
            String cell = value_text(0);
            if (cell != null) {
                BigDecimal number = SortableDecimal.decode(cell, 0);
                total = sign > 0 ? total.add(number) : total.subtract(number);
                count += sign;
            }
        }

        @Override
        protected void xValue() throws SQLException {
            if (count == 0) {
                result();
            } else {
                result(SortableDecimal.encode(total));
            }
        }

        @Override
        protected void xFinal() throws SQLException {
            xValue();
        }
    }
}
