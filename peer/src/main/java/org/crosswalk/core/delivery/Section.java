package org.crosswalk.core.delivery;

/** The parts of a frame. Each begins with its code. */
enum Section {
    /** A seal, and the notices that go before it. */
    PAGE,
    /** A request for a page. */
    WANT,
    /** An addressee's answer, in place of a message's notices. */
    REFINE,
    MESSAGE,
    /** All that a message has caused has arrived, or lies behind these notices. */
    ANSWER,
    DEPOSITS,
    FLOOR,
    WORD,
    HIDES,
    /** All the transactions of a laptop that its campus has refused. */
    REFUSED;

    private static final Section[] ALL = values();

    @SuppressWarnings("EnumOrdinal") // The order of the constants is part of the protocol.
    int code() {
        return ordinal();
    }

    static Section of(int code) {
        return ALL[code];
    }
}
