package org.crosswalk.upgrade.picture;

import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Encoder;

/** The second byte of the picture's keys. */
enum PictureSpace {
    /** The {@link PictureState}. It sorts last, so a picture that is dropped in part is still known as one. */
    STATE('z'),
    /** table, key: a {@link PictureRow}. */
    ROW('r'),
    /** table: the columns by which its rows are indexed. */
    INDEXED('d'),
    /** table, columns, their values, key. */
    INDEX('i'),
    /** placeholder, table, key. */
    MENTION('m'),
    /** placeholder: the value that an edit has put in its place. */
    REPLACED('p'),
    /** placeholder, or id, table and column: the name that is logged for it, and whether it is to become the alias of that. */
    SPELLING('n'),
    /** cursor: a hold of the earlier release. */
    HOLD('h'),
    /** clock: the edits of an own transaction. */
    TYPED('t'),
    /** laptop, clock, number: an edit that stands in for what that laptop had given. */
    STAND_IN('l'),
    /** The first edition and the peers by which the log and the deposits are numbered. */
    NUMBERS('n'),
    /** origin, clock: a deposit while peers get other numbers. */
    DEPOSIT('k'),
    /** number: a step of the picture. */
    STEP('s'),
    /** There if any row differs. It sorts first, so a list that is dropped in part is never taken for the whole. */
    ANY_CHANGED('a'),
    /** table, key: the row in the picture and in the core, which differ. */
    CHANGED('c');

    private final char code;

    PictureSpace(char code) {
        this.code = code;
    }

    Encoder key() {
        return Space.PICTURE.key().octet(code);
    }
}
