package org.crosswalk.lab.shapes;

/** How a site keeps an entity. */
enum Form {
    /** Its name is its primary key. */
    NATURAL,
    /** It has a surrogate id, and its name is UNIQUE. */
    ID,
    /** It has no table, and each child repeats its name and values. */
    FLAT,
    /** It is one column of its parent. */
    COLUMN,
    /** The site does not keep it at all. */
    NONE;

    boolean hasTable() {
        return this == NATURAL || this == ID;
    }
}
