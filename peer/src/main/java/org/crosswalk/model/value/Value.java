package org.crosswalk.model.value;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;

/** What one cell holds. Two values that are fitted to one {@link Type} are the same exactly if they are equal. */
public sealed interface Value extends Content {
    @SuppressWarnings("ClassInitializationDeadlock") // Nothing else makes a Null, so nothing else initializes it.
    Value NULL = new Null();

    @Override
    default Value read() {
        return this;
    }

    /** Neither NULL nor a placeholder. */
    default boolean isReal() {
        return isRealValue(this);
    }

    /** The build calls this in the other's place, since the first compiler cannot bind that. */
    static boolean isRealValue(Value value) {
        return !(value instanceof Null || value instanceof Placeholder);
    }

    // Values are compared all the time, and the generated methods are slow until the optimising compiler has had them.
    record Null() implements Value {
        @Override
        public boolean equals(Object other) {
            return other instanceof Null;
        }

        @Override
        public int hashCode() {
            return 0;
        }
    }

    record Int(long value) implements Value {
        @Override
        public boolean equals(Object other) {
            return other instanceof Int number && value == number.value;
        }

        @Override
        public int hashCode() {
            return Long.hashCode(value);
        }
    }

    /** Finite, and never negative zero. */
    record Real(double value) implements Value {}

    /** Once fitted to a column, it has that column's scale. */
    record Decimal(BigDecimal value) implements Value {}

    record Text(String value) implements Value {
        @Override
        public boolean equals(Object other) {
            return this == other || other instanceof Text text && value.equals(text.value);
        }

        @Override
        public int hashCode() {
            return value.hashCode();
        }
    }

    record Bool(boolean value) implements Value {
        @Override
        public boolean equals(Object other) {
            return other instanceof Bool flag && value == flag.value;
        }

        @Override
        public int hashCode() {
            return Boolean.hashCode(value);
        }
    }

    record Date(LocalDate value) implements Value {
        @Override
        public boolean equals(Object other) {
            return other instanceof Date date && value.equals(date.value);
        }

        @Override
        public int hashCode() {
            return value.hashCode();
        }
    }

    /** In UTC, to the microsecond. */
    record Timestamp(LocalDateTime value) implements Value {}

    /** An unknown value with an identity, which clients see as 32 hexadecimal digits. It fits every type. */
    record Placeholder(long high, long low) implements Value {
        @Override
        public boolean equals(Object other) {
            return other instanceof Placeholder name && high == name.high && low == name.low;
        }

        @Override
        public int hashCode() {
            return 31 * Long.hashCode(high) + Long.hashCode(low);
        }
    }
}
