package org.crosswalk.lab.reference;

/** How much more work a reference may do. The unit is one try of a row, a fact or a binding. */
final class Budget {
    private long triesLeft;

    Budget(long tries) {
        triesLeft = tries;
    }

    /** Throws {@link TooLargeException} once the work has become too much. */
    void spend(int tries) {
        triesLeft -= tries;
        if (triesLeft < 0) {
            throw new TooLargeException();
        }
    }
}
