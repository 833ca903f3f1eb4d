package org.crosswalk.admission;

import java.util.*;
import java.util.function.Function;
import org.crosswalk.admission.Constraints.*;
import org.crosswalk.admission.Trial.EntryTouch;
import org.crosswalk.admission.Trial.RowTouch;
import org.crosswalk.meaning.*;
import org.crosswalk.replay.*;
import org.crosswalk.value.Value;

/** What is wrong with the rows of a trial, and whom to hold for it. */
final class Faults {
    /** In the order in which they are mended. */
    enum Kind { FOLLOWER, ROW, UNIQUE, FOREIGN_KEY }

    /**
     * @param weighed the rows by whose history the culprit was chosen, the faulty one first
     * @param leader the held transaction that the culprit cannot do without, or 0
     */
    record Fault(String reason, String message, Register register, Value[] key, long culprit, List<Row> weighed, long leader) {}

    private final Rows rows;
    private final Curtain curtain;
    private final View view;
    private final Constraints constraints;
    private final Followers followers;
    private boolean blames;

    Faults(Rows rows, Curtain curtain, View view, Constraints constraints) {
        this.rows = rows;
        this.curtain = curtain;
        this.view = view;
        this.constraints = constraints;
        followers = new Followers(curtain, view);
    }

    /** Those of the first kind that there is. Without {@code blames} they have no culprit. */
    List<Fault> first(List<EntryTouch> entries, List<RowTouch> touches, boolean blames) {
        List<Fault> faults = new ArrayList<>();
        for (Kind kind : Kind.values()) {
            if (faults.isEmpty()) {
                find(kind, entries, touches, blames, faults);
            }
        }
        return faults;
    }

    void find(Kind kind, List<EntryTouch> entries, List<RowTouch> touches, boolean blames, List<Fault> faults) {
        this.blames = blames;
        for (int i = 0; kind == Kind.FOLLOWER && !curtain.held.isEmpty() && i < entries.size(); i++) {
            followers.find(entries.get(i), faults);
        }
        for (int i = 0; kind != Kind.FOLLOWER && i < touches.size(); i++) {
            RowTouch touch = touches.get(i);
            if (kind == Kind.UNIQUE && touch.now != null && view.image(touch.row).is(Claim.CLASH)) {
                faults.add(voidFill(touch.row));
            }
            if (touch.now != touch.before || touch.isUntested) {
                Value[] before = touch.isUntested ? null : touch.before;
                switch (kind) {
                    case ROW -> flaws(touch, faults);
                    case UNIQUE -> clashes(touch.row, before, touch.now, faults);
                    default -> orphans(touch, before, faults);
                }
            }
        }
    }

    private static Fault fault(String reason, String message, Row row, long culprit, List<Row> others) {
        List<Row> weighed = new ArrayList<>(others);
        weighed.addFirst(row);
        return new Fault(reason, message, row.rel.register, row.key, culprit, weighed, 0);
    }

    private void flaws(RowTouch touch, List<Fault> faults) {
        if (touch.now != null && Constraints.flaw(touch.row.rel.table, touch.now) instanceof Flaw flaw) {
            long culprit = flaw.columns().length == 0 ? writer(touch.row) : 0;
            for (int column : flaw.columns()) {
                culprit = worse(culprit, writer(touch.row, column));
            }
            faults.add(fault(flaw.reason(), flaw.message(), touch.row, culprit, List.of()));
        }
    }

    /** The row that has the id is held in place of the fill only if it is remote, and would lose a UNIQUE value to it. */
    private Fault voidFill(Row row) {
        Register register = row.rel.register;
        Cell fill = view.image(row).cells()[register.idColumn];
        long culprit = changer(row, image -> image != null && image.is(Claim.CLASH));
        for (Support support : view.image(row).supports()) {
            Claim binding = curtain.image(rows.get(register.directory, Ids.key(support.id())));
            long rival = binding != null && binding.is(Claim.CLASH) ? binding.cells()[0].author() : 0;
            culprit = distance(rival) == 3 && loser(register, rival, fill.stamp()) == rival ? rival : culprit;
        }
        return fault("unique", "another row has the id that was filled in", row, culprit, List.of());
    }

    private long loser(Register register, long one, long other) {
        int order = one == 0 || other == 0 ? 0 : Integer.compare(register.rank(Tau.origin(one)), register.rank(Tau.origin(other)));
        return order < 0 ? one : order > 0 ? other : worse(one, other);
    }

    /** Of the rivals the worst is held: the lower rank, then a remote one, then the later. */
    private void clashes(Row row, Value[] before, Value[] now, List<Fault> faults) {
        for (Columns unique : constraints.of(row.rel).uniques()) {
            Value[] values = unique.differ(before, now) ? unique.of(now) : null;
            List<Row> rivals = values == null ? List.of() : constraints.having(unique, values, Integer.MAX_VALUE);
            if (rivals.size() > 1) {
                long worst = 0;
                Row loser = row;
                for (Row rival : rivals) {
                    long writer = writer(rival, unique.columns());
                    worst = loser(row.rel.register, worst, writer);
                    loser = worst == writer ? rival : loser;
                }
                faults.add(fault("unique", "another row has " + unique.describe(values), loser, worst, rivals));
            }
        }
    }

    private void orphans(RowTouch touch, Value[] before, List<Fault> faults) {
        Rules rules = constraints.of(touch.row.rel);
        for (Reference reference : rules.parents()) {
            Value[] values = reference.child().differ(before, touch.now) ? reference.child().of(touch.now) : null;
            if (values != null && constraints.having(reference.parent(), values, 1).isEmpty()) {
                faults.add(orphan(touch.row, reference, values));
            }
        }
        for (Reference reference : rules.children()) {
            Value[] values = reference.parent().differ(touch.before, touch.now) ? reference.parent().of(touch.before) : null;
            if (values != null && constraints.having(reference.parent(), values, 1).isEmpty()) {
                constraints.having(reference.child(), values, blames ? Integer.MAX_VALUE : 1).forEach(child -> faults.add(orphan(child, reference, values)));
            }
        }
    }

    private Fault orphan(Row child, Reference reference, Value[] values) {
        long culprit = writer(child, reference.child().columns());
        List<Row> parents = constraints.everHaving(reference.parent(), values);
        for (Row parent : parents) {
            culprit = worse(culprit, changer(parent,
                    image -> image != null && Arrays.equals(values, reference.parent().of(parent.rel.register.valuesOf(image)))));
        }
        return fault("foreign_key", child.rel.table.name() + " refers to " + reference.parent().describe(values) + ", which is not there", child, culprit, parents);
    }

    private long writer(Row row, int... columns) {
        return changer(row, image -> image == null ? null : Arrays.stream(columns).mapToObj(column -> Cell.valueOf(image.cells()[column])).toList());
    }

    private long changer(Row row, Function<Claim, Object> gist) {
        return blames ? new Blame(rows, curtain, view).lastChanger(row, gist) : 0;
    }

    /** A remote transaction, before what has come back of an own one, before that itself; and then the later. */
    private long worse(long a, long b) {
        return distance(a) != distance(b) ? distance(a) > distance(b) ? a : b : Math.max(a, b);
    }

    private int distance(long writer) {
        return writer == 0 ? 0 : Tau.origin(writer) != curtain.self ? 3 : 1 + Tau.round(writer);
    }
}
