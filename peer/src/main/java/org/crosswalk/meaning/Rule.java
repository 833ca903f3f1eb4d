package org.crosswalk.meaning;

import java.util.List;
import java.util.Objects;
import org.crosswalk.network.Mapping.Term;
import org.crosswalk.value.Value;

/** The second primitive: a pure function from the images of one match's rows, at one moment, to claims. */
public abstract class Rule {
    /** Stands for a value that cannot be computed. It fits no column. */
    public static final Value ERROR = new Value.Text("\0cannot be computed");

    /**
     * @param landing null if it is at another peer
     * @param source tells it from the other claims of this peer for that item. A counted claim needs none
     * @param from the id of the row whose delete at its origin an end reports
     * @param asOf for a gathered statement: when the row that gives it got its key; else 0
     */
    public record Output(Rel landing, Value[] key, int source, Claim claim, long from, long asOf) {
        /** Says that the chase was stopped at this match. */
        public static final Output STOP = new Output(null, null, 0, Claim.NOTHING);

        Output(Rel landing, Value[] key, long source, Claim claim) {
            this(landing, key, Long.hashCode(source) | 1, claim, claim.id(), 0);
        }
    }

    /** An optional atom is found by its whole key, and its image may be null. */
    record Read(Rel rel, List<Term> terms, boolean optional) {}

    public final Stage stage;
    /** By which the receiver knows where the claims land. */
    public int head;
    public int target;
    /** The atom whose row it translates. */
    public int anchor;
    List<Read> reads;

    Rule(Stage stage) {
        this.stage = stage;
    }

    public abstract void give(Claim[] images, List<Output> outputs);

    /** Whether it is sure to give the same for these two images of an atom, which may be null. */
    public boolean readsAlike(int atom, Claim one, Claim other) {
        return Objects.equals(one, other);
    }
}
