package org.crosswalk.core.engine;

import org.crosswalk.core.delivery.Debt;
import org.crosswalk.core.delivery.Message;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * What some work is done for.
 *
 * @param debt stays open until the work is done; null if nobody waits for it
 * @param flags those that its messages inherit: see {@link Message}
 */
record Cause(@Nullable Debt debt, int flags, Tau wave) {
    boolean isPaced() {
        return Message.isPaced(flags);
    }

    boolean isRepair() {
        return (flags & Message.REPAIR) != 0;
    }

    /** How often a peer on its way here has changed what it had said before. */
    int rewrites() {
        return Message.rewrites(flags);
    }

    boolean isOnCredit() {
        return (flags & Message.CREDIT) != 0;
    }

    /** Such a message only keeps its wave open, also if that is a repair. */
    Cause onCredit() {
        return new Cause(debt, (flags & ~Message.REPAIR) | Message.CREDIT, wave);
    }

    Cause paced() {
        return new Cause(debt, flags | Message.PACED, wave);
    }

    Cause unpaced() {
        return new Cause(debt, flags & ~Message.PACED, wave);
    }

    /** The count stops short of the value that means "paced". */
    Cause afterRewrite() {
        return isPaced() || Message.isPaced(flags + Message.REWRITE)
                ? this
                : new Cause(debt, flags + Message.REWRITE, wave);
    }
}
