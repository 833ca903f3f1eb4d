package org.crosswalk.core.storage;

import org.crosswalk.core.store.Encoder;

/** The first byte of every key. */
public enum Space {
    COUNTER('c'),
    META('m'),
    MIGRATED_UP_TO('#'),
    RESTEPPED_UP_TO('|'),
    LOG('l'),
    REQUEST('q'),
    SIGNATURE('A'),
    ID_BLOCK('B'),
    DEPOSIT('n'),
    FORWARDED('>'),
    FORMER_NEIGHBOUR('<'),
    SHOWN('@'),
    LOSS('E'),
    REPEAT('Q'),
    RUN('N'),
    LEFTOVER('F'),
    LOST_SOURCE(')'),
    SET_ASIDE('_'),
    REPAIR_NEED('?'),
    EARLY_MESSAGE('('),
    DEFINITION('D'),
    OLD_PAGE('Y'),
    PICTURE('Z'),
    ALIAS('='),
    OLD_EVENT('~'),
    LATE_START('+'),
    LIMITED('!'),
    ROW('r'),
    ARCHIVE('z'),
    LONG_TEXT('"'),
    INDEX('i'),
    TALLY('y'),
    JOB('f'),
    SAID('a'),
    FROZEN('*'),
    FORMER_BLANK('$'),
    CHANGED_BY_UPGRADE('&'),
    READER('u'),
    STOP('v'),
    NEED('j'),
    EDITION_ROW('H'),
    KEPT_CHANGE('K'),
    LINK('k'),
    OUTBOX('o'),
    TOPIC('^'),
    WITHDRAWAL('V'),
    DEBT('d'),
    STUCK('w'),
    PAGE('e'),
    NOTICE('b'),
    REFINEMENT('%'),
    RIDER('R'),
    WORD('W'),
    TRAIL('T'),
    REWRITE('X'),
    SLIP('p'),
    LISTED('L'),
    PART('t'),
    EXCUSE('x'),
    HERALD('g'),
    KEY_TAG('G'),
    HOLD('h'),
    SPILL('S'),
    COLLISION('C'),
    ENDED_MATCH('M'),
    MATCH_END('-'),
    STEP('s'),
    STEP_PART('P');

    public final char code;

    Space(char code) {
        this.code = code;
    }

    public Encoder key() {
        return new Encoder(52).octet(code);
    }
}
