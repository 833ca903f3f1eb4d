package org.crosswalk.store;

/** The first byte of every key. DESIGN.md gives the rest of each layout. */
public enum Space {
    COUNTER('c'), META('m'), LOG('l'), REQUEST('q'), ID_BLOCK('B'), DEPOSIT('n'), DEFINITION('D'),
    ROW('r'), ARCHIVE('z'), INDEX('i'), TALLY('y'), MENTION('M'), JOB('f'),
    LINK('k'), OUTBOX('o'), DEBT('d'), STUCK('w'), PAGE('e'), NOTICE('b'),
    SLIP('p'), PART('t'), EXCUSE('x'), HERALD('g'), HOLD('h'), STEP('s');

    public final char code;

    Space(char code) {
        this.code = code;
    }

    public Encoder key() {
        return new Encoder().octet(code);
    }
}
