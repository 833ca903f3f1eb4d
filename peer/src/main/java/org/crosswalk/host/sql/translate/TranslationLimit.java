package org.crosswalk.host.sql.translate;

import java.util.function.Supplier;
import org.crosswalk.host.sql.syntax.StatementException;

/**
 * Bounds the time and memory of a translation. A short query can repeat a long term many times over, in more ways than rules
 * could list. So each term is counted here when it is made, and again whenever its text is taken.
 */
final class TranslationLimit {
    private static final int MAX_CHARS = 32 << 20;
    private static final ScopedValue<TranslationLimit> CURRENT = ScopedValue.newInstance();

    private final Runnable checkpoint;
    private long spentChars;

    private TranslationLimit(Runnable checkpoint) {
        this.checkpoint = checkpoint;
    }

    /** The checkpoint throws once the statement is to be given up. */
    static <T> T within(Runnable checkpoint, Supplier<T> translation) {
        return ScopedValue.where(CURRENT, new TranslationLimit(checkpoint)).call(translation::get);
    }

    static void spend(int chars) {
        TranslationLimit budget = CURRENT.get();
        budget.checkpoint.run();
        budget.spentChars += chars;
        if (budget.spentChars > MAX_CHARS) {
            throw new StatementException("the query is too large");
        }
    }
}
