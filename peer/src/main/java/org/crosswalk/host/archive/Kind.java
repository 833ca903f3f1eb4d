package org.crosswalk.host.archive;

import java.util.List;

/** The first byte of a value. A count follows, and then so many bytes, or so many integers. Other values are named by their offsets. */
enum Kind {
    NULL,
    /** These have their text. */
    TEXT,
    BOOLEAN,
    INTEGER,
    LONG,
    DOUBLE,
    DECIMAL,
    DATE,
    TIMESTAMP,
    /** A set of bits as bytes. */
    BITS,
    /** A set of few bits, by their numbers. */
    FEW_BITS,
    INTS,
    IMMUTABLE_INTS,
    LIST,
    SET,
    /** Keys and values in turn. */
    MAP,
    /** The name of its class, and its own. */
    ENUM,
    /** The name of its class, and its components. */
    RECORD;

    static final List<Kind> ALL = List.of(values());
}
