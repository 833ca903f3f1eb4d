package org.crosswalk.plan;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * One head row of one mapping, or one way for a row to offer its id to a placeholder.
 *
 * @param mapping the id of its mapping; 0 for an offer
 * @param target null for an offer, whose key is a placeholder and whose one cell is the binding
 * @param structural the slots that decide whether the rule fires and for which key; the others are only carried
 * @param ifPlaceholder if not empty, the rule fires only when one of these gives a placeholder
 * @param group if many matches can give one row, the slots that those share; else null
 * @param erases whether one head row stands for one body row, which is no mere part of it, so that a delete can travel
 * @param echoes if it closes a cycle that computes or translates keys, the origins whose rows can reach it only by way of its target
 */
public record Rule(
        int id,
        int mapping,
        Body body,
        @Nullable Relation target,
        List<Term> key,
        List<Cell> cells,
        BitSet structural,
        List<Term> ifPlaceholder,
        @Nullable List<Integer> group,
        boolean erases,
        Carries carries,
        Toll toll,
        Set<Integer> echoes) {

    /** The chase is stopped beyond this depth. */
    public static final int MAX_DEPTH = 100;

    /** The same rule with no conditions, and with the same reads. */
    public Rule unconditional() {
        return with(new Body(body.atoms(), List.of(), body.constants()));
    }

    Rule with(Body other) {
        return new Rule(
                id,
                mapping,
                other,
                target,
                key,
                cells,
                structural,
                ifPlaceholder,
                group,
                erases,
                carries,
                toll,
                echoes);
    }

    /** The body row that the head row stands for. */
    public int driver() {
        return cells.getFirst().carrier().atom();
    }

    /** The table of a cell's carrier. */
    public Relation tableOf(Cell cell) {
        return body.atoms().get(cell.carrier().atom()).relation();
    }

    /** Whether it repeats another rule without what some facts may outlive, and carries only those. */
    public boolean isRepetition() {
        return carries != Carries.ALL;
    }

    /** Whether it carries those own rows for which a key column has been recalled, to say that they are under a derived parent. */
    public boolean recallsOwnRow() {
        return carries == Carries.OWN_ROWS
                && cells.getFirst().recalled().stream().anyMatch(read -> read.atom() == driver());
    }

    /**
     * Whether a cell's fact only stands in for the one that needs the parents. Nothing of it comes back, or it would keep
     * those parents alive.
     */
    public boolean standsIn(Cell cell) {
        return carries == Carries.OWN_ROWS && (!cell.recalled().isEmpty() || (cell.isDefault() && !cell.isStopgap()));
    }

    /**
     * Whether a cell takes its source from a body row that the head row does not stand for, or not for that one alone. The head's
     * existence then says nothing of whether that row is still there.
     */
    public boolean isJoinedIn(Cell cell) {
        return !isRepetition()
                && (cell.sharing() == Sharing.ANY_SOURCE || cell.carrier().atom() != driver());
    }

    /** Whether a cell is shared, and takes its source from a row that only lets the match through, as an enrolment does. */
    public boolean isCarriedByGuard(Cell cell) {
        return cell.sharing() != Sharing.NONE
                && !body.keyConstants(body.atoms().get(cell.carrier().atom())).isEmpty();
    }

    /** Whether a read takes only the values that win their cell, and not just the stopgaps that do. */
    public boolean tests(Cell cell, Read read) {
        return read.slot() >= 0
                && (structural.get(read.slot()) || cell.needsWinner() || !read.equals(cell.carrier()))
                && !namesCorrectedParent(cell, read);
    }

    /** A correction stays with the parent that its author saw when the child moves on. A UNIQUE value may pass to another parent. Patches of several rows may stray to one key. */
    private boolean namesCorrectedParent(Cell cell, Read read) {
        if (carries == Carries.STRAY_PATCHES) {
            return cell.recalled().contains(read);
        }
        if (carries == Carries.PATCHES_WITH_CHILDREN) {
            return cell.recalled().contains(read) && cell.carrier().atom() == driver() && read.atom() != driver();
        }
        return carries == Carries.PATCHES_OF_PARENTS
                && cell.recalled().contains(read)
                && Term.slotsOf(key).contains(read.slot())
                && key.stream().allMatch(Term.Computed.class::isInstance);
    }

    /** What a read has to do with the new fact, besides carrying it. */
    public Part partOf(Cell cell, Read read) {
        // A value shows only with its row, which answers for itself.
        boolean isOwnRow = read.slot() < 0 && read.atom() == cell.carrier().atom() && !isJoinedIn(cell);
        if (isOwnRow || read.equals(cell.carrier())) {
            return Part.NONE;
        }
        return read.slot() < 0 ? Part.GUARD : cell.operands().contains(read) ? Part.OPERAND : Part.CONDITION;
    }

    /** Whether a fact of its making can be distrusted for the sake of another origin than its own. */
    public boolean joinsOrigins() {
        return cells.stream()
                .anyMatch(cell ->
                        cell.reads().stream().anyMatch(read -> read.slot() >= 0 && partOf(cell, read) != Part.NONE));
    }

    /** The value of an entry that could not be computed. It names no data, since the mapping may not select any. */
    public Value failure(Catalogue catalogue) {
        return new Value.Text("mapping " + catalogue.mapping(mapping).name() + " could not compute it");
    }

    /**
     * How one cell of the head is made. A column has one of these for each input that may carry its value.
     *
     * @param reads the cells of the body that it needs; the first is the carrier, whose source the new fact inherits
     * @param operands the cells that its value is computed from, unless it is invented
     * @param recalled in a repetition, the reads that take what was logged with an edit and nothing else, children first
     * @param needsWinner whether a loser must not carry: it would be combined with winners, or outlast a winner that gives NULL
     * @param isStopgap whether it only fills a column that the mapping does not know, and so comes and goes with the existence
     */
    public record Cell(
            int column,
            Term term,
            List<Read> reads,
            Carriers carriers,
            List<Read> operands,
            List<Read> recalled,
            boolean needsWinner,
            boolean isDefault,
            boolean isStopgap,
            boolean converts,
            Sharing sharing) {
        public Read carrier() {
            return reads.getFirst();
        }

        /** Whether its carrier only asks for the value, in a parent whose ids are invented. */
        public boolean asksParent() {
            return carrier().slot() >= 0 && !term.slots().contains(carrier().slot()) && carriers.hasAnswers();
        }
    }

    /** One cell of one body atom, and the slot that it binds: -1 for the row's existence. */
    public record Read(int atom, int column, int slot) {}

    /** Which facts can be its carriers. */
    public enum Carries {
        ALL,
        /** Those that are no erasures. */
        PATCHES,
        /** The patches that name a row, where that row only repeats its parent's cell. */
        PATCHES_OF_PARENTS,
        /** The patches of a parent that travels with its children, whose existence is recalled too. */
        PATCHES_WITH_CHILDREN,
        /** What was logged in an own row under a derived parent. */
        OWN_ROWS,
        /** The patches and erasures of an own row that have come home under another key. */
        STRAY_PATCHES,
        /** What was recalled with a patch, for the rules of a neighbour that has {@link Copies} of its tables. */
        RECOLLECTIONS;

        /** Whether a patch meets only what was recalled with it or since, of a value that is no later than itself. */
        public boolean needsOwnRecollections() {
            return this == PATCHES_OF_PARENTS || this == PATCHES_WITH_CHILDREN;
        }

        /** Whether it meets only what is recalled until its cell has another value. */
        public boolean needsCurrentValues() {
            return this == PATCHES_WITH_CHILDREN || this == OWN_ROWS;
        }
    }

    public enum Part {
        NONE,
        /** There is no fact if the rule's target distrusts this. Further on it is forgotten, or each path would give another fact. */
        GUARD,
        /** The fact is distrusted wherever this is. */
        CONDITION,
        /** It is also held if this is. */
        OPERAND
    }

    /** Whether other matches may derive the same fact. */
    public enum Sharing {
        NONE,
        /** They would derive it from the same source. */
        SAME_SOURCE,
        /** They would be sources of their own. */
        ANY_SOURCE
    }
}
