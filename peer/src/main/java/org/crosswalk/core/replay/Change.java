package org.crosswalk.core.replay;

import java.util.List;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Given;
import org.crosswalk.core.meaning.Packing;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Stamps;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Weights;
import org.jspecify.annotations.Nullable;

/** An event on its way to a row (count 1), its retraction (-1), or for a gathered claim so many matches more. Changes commute. */
public final class Change {
    /** The kind of a gathered claim, beside those of {@link State}. */
    public static final int COUNT = 7;

    /** The feed of this peer's own edits. */
    static final int OWN_EDITS = 0;

    /** The feed of what this peer's own rules give. Each neighbour has a higher one. */
    public static final int OWN_RULES = 1;

    private static final int ADOPTED = 8;
    private static final int HAS_START = 16;

    public final int head;
    /** What delivery knows of it: see {@link Given#subject}. For an own change it is the row's key. */
    public final Value[] key;

    private final List<Value> subject;
    /** The key that it is addressed to. */
    public final List<Value> row;

    public final Tau tau;
    /** The transaction that it is held with: see {@link Claim#heldWith}. */
    public Tau txn = Tau.NONE;

    public final int source;
    public final int kind;
    public final Claim body;
    public int count;
    /** If it ends matches of a gathered claim, or takes that back: the transaction that they came with, as far as that is known. */
    public Tau start = Tau.NONE;
    /** Which edit of the wave's transaction caused it. */
    public int edit;
    /** Which of the transactions that its message rests on it needs itself. Null stands for all. */
    public @Nullable Stamps rests;
    /** At the receiver: where it lands, and by which life of which link it came; 0 is own edits and 1 own rules. */
    @SuppressWarnings("NullAway.Init") // A change on its way to another peer has none, and nobody asks for it there.
    public Rel rel;

    public int feed;
    private boolean isAdopted;

    Change(Given given, Tau tau, int kind, Claim body, int count) {
        this(given.head(), given.subject(), given.row(), tau, given.source(), kind, body, count);
    }

    Change(int head, List<Value> subject, List<Value> row, Tau tau, int source, int kind, Claim body, int count) {
        this.head = head;
        this.subject = subject;
        key = subject.toArray(new Value[subject.size()]);
        this.row = row;
        this.tau = tau;
        txn = tau.txn();
        this.source = source;
        this.kind = kind;
        this.body = body;
        this.count = count;
    }

    public static Change own(Rel rel, List<Value> key, Tau stamp, int kind, Claim body, int edit) {
        return new Change(rel.index, key, key, stamp, 0, kind, body, 1).at(rel, 0, edit);
    }

    /** The changes of an entry of this peer's log. */
    public static List<Change> readEntry(Plan plan, Tau stamp, byte[] entry) {
        Decoder in = new Decoder(entry);
        in.tau();
        List<Change> changes = in.list(() -> read(in, stamp));
        changes.forEach(change -> change.at(plan.rels.get(change.head), change.feed, change.edit));
        return changes;
    }

    /** Those of them that are a client's edits. */
    public static List<Change> readLogged(Plan plan, Tau stamp, byte[] entry) {
        List<Change> changes = readEntry(plan, stamp, entry);
        changes.removeIf(change -> change.isAdopted);
        return changes;
    }

    /** For the log alone: this peer runs an edition only from a later stamp on. */
    public static Change lateStart(Plan plan, Tau edition, Tau start) {
        return own(plan.keyedEdits, List.of(), start, State.END, Claim.NOTHING, 0)
                .heldWith(edition)
                .adopted();
    }

    /** Whether this peer says it for itself, and logs it. Its head is then the number of a table, and not of a mapping's head. */
    public boolean isAdopted() {
        return isAdopted;
    }

    public boolean isLateStart() {
        return isAdopted && row.isEmpty();
    }

    /** For the log alone: what a campus has decided of a limited laptop's change. */
    public static Change verdict(Plan plan, List<Value> record) {
        return own(plan.keyedEdits, record, Tau.NONE, State.END, Claim.NOTHING, 0)
                .adopted();
    }

    /** Whether an edit at this peer has made it, and no mapping. */
    public boolean isOwnEdit() {
        return feed == OWN_EDITS;
    }

    public boolean isFromNeighbour() {
        return feed > OWN_RULES;
    }

    public boolean isVerdict() {
        return isAdopted && isOwnEdit() && !row.isEmpty() && kind == State.END;
    }

    /** For the log alone. */
    static Change frozenSpeaker(Plan plan, Value record) {
        return own(plan.keyedEdits, List.of(record), Tau.NONE, State.START, Claim.NOTHING, 0)
                .adopted();
    }

    public boolean isFrozenSpeaker() {
        return isAdopted && isOwnEdit() && kind == State.START;
    }

    /** This peer says for itself, and logs, a correction that an event had brought. */
    public static Change kept(Row row, Tau tau, Tau txn, Claim correction, int count) {
        return new Change(0, List.of(), row.key, tau, correction.hashCode() | 1, State.START, correction, -count)
                .heldWith(txn)
                .at(row.rel, OWN_RULES, 0)
                .adopted();
    }

    /** Likewise a delete or a NULL, in place of the one that is retracted. */
    public static Change keptErasure(Row row, Change retraction, Claim erasure) {
        return new Change(0, List.of(), row.key, retraction.tau, erasure.hashCode() | 1, State.ERASE, erasure, -1)
                .at(row.rel, OWN_RULES, 0)
                .adopted();
    }

    /** Likewise the very event that this retracts. */
    public Change keptUnder(int ownSource) {
        return new Change(0, List.of(), row, tau, ownSource, kind, body, count)
                .heldWith(txn)
                .at(rel, OWN_RULES, 0)
                .adopted();
    }

    /** This peer says a claim for itself, and logs that, for some rounds of an edition. The start and the end are held with these. */
    public static List<Change> briefly(Row item, Claim claim, Tau from, int rounds, Tau starter, Tau ender) {
        List<Change> both = between(item, claim, from, claim.ended(false), from.inRound(from.round() + rounds));
        return List.of(both.getFirst().heldWith(starter), both.getLast().heldWith(ender));
    }

    /** Likewise from one tau to another. */
    public static List<Change> between(Row item, Claim claim, Tau from, Claim end, Tau until) {
        int own = claim.hashCode() | 1;
        return Stream.of(
                        new Change(0, List.of(), item.key, from, own, State.START, claim, -1),
                        new Change(0, List.of(), item.key, until, own, State.END, end, -1))
                .map(change -> change.at(item.rel, OWN_RULES, 0).adopted())
                .toList();
    }

    /** Whether it is one of those, or a kept erasure or move. */
    public boolean isBrief() {
        return isAdopted && feed == OWN_RULES && !body.is(Claim.KEPT);
    }

    Change heldWith(Tau other) {
        txn = other;
        return this;
    }

    /** The event that this retracts, as the log keeps it. */
    public Change adopted() {
        Change logged = new Change(rel.index, List.of(), row, tau, source, kind, body, -count)
                .heldWith(txn)
                .at(rel, feed, 0);
        logged.isAdopted = true;
        logged.start = start;
        return logged;
    }

    /** A logged one as it is applied with a wave. Its head in the log is its table, which admission would take for a mapping's. */
    public Change withoutAHead() {
        Change applied = new Change(Plan.SCOUT, List.of(), row, tau, source, kind, body, count)
                .heldWith(txn)
                .at(rel, feed, edit);
        applied.isAdopted = isAdopted;
        return applied;
    }

    /** Itself, or what a keyed edit has passed on. */
    public Stream<Change> asApplied(Plan plan, Rows rows) {
        return rel != plan.keyedEdits
                ? Stream.of(this)
                : new Sayings(rows.batch)
                        .since(rows.get(rel, row), Side.LOCAL, tau).stream()
                                .filter(saying -> saying.tau().equals(tau))
                                .flatMap(saying -> saying.said().erasures().stream())
                                .map(given -> own(
                                        plan.landing(given.head(), given.subject()),
                                        given.row(),
                                        tau,
                                        given.line(),
                                        given.claim(),
                                        edit));
    }

    /** See {@link Weights}. */
    public int weight() {
        long chars = 0;
        for (Cell cell : body.cells()) {
            chars += cell == null ? 0 : Weights.chars(cell.value());
        }
        return Weights.ofRow(chars);
    }

    public Rel landing(Plan plan) {
        return plan.landing(head, subject);
    }

    public Change at(Rel landing, int by, int ofEdit) {
        rel = landing;
        feed = by;
        edit = ofEdit;
        return this;
    }

    Change causedBy(int ofEdit) {
        edit = ofEdit;
        return this;
    }

    /** Of two sets of {@link #rests}. */
    static @Nullable Stamps union(@Nullable Stamps some, @Nullable Stamps more) {
        return some == null || more == null ? null : some.with(more);
    }

    /** What it comes to if these matches of a counted claim take the place of the other's. */
    public Change replacing(Change old) {
        return new Change(head, subject, row, tau, source, State.CHANGE, old.body.changeTo(body), 1).causedBy(edit);
    }

    /** For a check alone: the same with another body. */
    public Change saying(Claim other) {
        return new Change(head, subject, row, tau, source, kind, other, count).at(rel, feed, edit);
    }

    public Change counted(int other) {
        Change change = new Change(head, subject, row, tau, source, kind, body, other);
        change.start = start;
        return change.heldWith(txn).at(rel, feed, edit);
    }

    public void write(Encoder out, Tau wave) {
        Packing packing = new Packing(tau.txn());
        int flags = (isAdopted ? ADOPTED : 0) | (start.isSome() ? HAS_START : 0);
        packing.write(out.tau(tau, wave).octet(kind | flags).number(head), subject);
        packing.write(out, row);
        out.flag(source != 0);
        if (source != 0) {
            out.fixed32(source);
        }
        packing.write(out, body);
        out.signed(count).number(isAdopted ? feed : edit);
        if (tau.isEdition()) {
            out.tau(txn);
        }
        if (start.isSome()) {
            out.tau(start, tau);
        }
    }

    public static Change read(Decoder in, Tau wave) {
        Tau tau = in.tau(wave);
        Packing packing = new Packing(tau.txn());
        int kind = in.octet();
        Change change = new Change(
                in.integer(),
                packing.readKey(in),
                packing.readKey(in),
                tau,
                in.flag() ? in.fixed32() : 0,
                kind & ~(ADOPTED | HAS_START),
                packing.readClaim(in),
                (int) in.signed());
        change.isAdopted = (kind & ADOPTED) != 0;
        change.edit = change.isAdopted ? 0 : in.integer();
        change.feed = change.isAdopted ? in.integer() : 0;
        change.txn = tau.isEdition() ? in.tau() : change.txn;
        change.start = (kind & HAS_START) != 0 ? in.tau(tau) : Tau.NONE;
        return change;
    }

    /** Equal changes add up. */
    @Override
    public boolean equals(Object other) {
        return other instanceof Change c
                && tau.equals(c.tau)
                && txn.equals(c.txn)
                && start.equals(c.start)
                && source == c.source
                && kind == c.kind
                && head == c.head
                && rel == c.rel
                && row.equals(c.row)
                && body.equals(c.body);
    }

    @Override
    public int hashCode() {
        return ((row.hashCode() * 31 + head) * 31 + source + body.member().hashCode()) * 31
                + tau.hashCode()
                - start.hashCode();
    }
}
