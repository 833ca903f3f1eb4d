package org.crosswalk.meaning;

import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/**
 * The first primitive: an item that folds its inputs. It is immutable, and knows nothing of arrival, waves or holds.
 * The inputs of one tau come in the {@link #order} below.
 */
public sealed interface State permits Entry, Pool {
    int END = 0;
    int START = 1;
    int CHANGE = 2;
    /** The source of this peer's own edits. */
    long OWN = 0;

    State next(Rel rel, long tau, long source, int kind, Claim body);

    /** What rules read of it, or null. */
    Claim image(Rel rel);

    /** The id of a row that was here and has been deleted at its origin, or 0. */
    long dead();

    void write(Encoder out);

    static State empty(Rel rel) {
        return rel.sort == Rel.Sort.ENTRIES ? Entry.EMPTY : Pool.EMPTY;
    }

    static State read(Rel rel, Decoder in) {
        return rel.sort == Rel.Sort.ENTRIES ? Entry.read(in) : Pool.read(in);
    }

    /** Ends, then starts, then changes; and then by content, so that the order does not depend on arrival. */
    static int order(int kind, Claim body, int otherKind, Claim otherBody) {
        return kind != otherKind ? kind - otherKind : Integer.compare(body.hashCode(), otherBody.hashCode());
    }
}
