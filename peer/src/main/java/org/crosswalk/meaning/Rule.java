package org.crosswalk.meaning;

import java.util.*;
import org.crosswalk.network.Mapping.Term;
import org.crosswalk.value.*;
import org.crosswalk.value.Expression.Literal;
import org.crosswalk.value.Expression.Variable;

/** A pure function from the images of one match's rows, at one moment, to at most one claim. */
public abstract class Rule {
    /** Stands for a value that cannot be computed. It fits no column. */
    public static final Value ERROR = new Value.Text("\0cannot be computed");

    public record Output(Value[] key, Claim claim) {}

    /** An optional atom is a directory: where it has no row, the id is the placeholder of that name. */
    record Read(Rel rel, List<Term> terms, boolean optional) {}

    /** By which the receiver knows where the claim lands. */
    public int head;
    /** The peer that gets it, and for a rule within this peer its landing. */
    public int target;
    public Rel landing;
    /** Whether many matches give one claim, which is then counted. */
    public boolean gathered;
    /** The atom whose deletion at its origin an end reports, or -1. */
    public int anchor = -1;
    public int salt;
    List<Read> reads;

    public abstract Output give(Claim[] images, Value[][] keys);

    /** A head atom of a declared mapping. */
    static final class Mapped extends Rule {
        private final Rel[] rels;
        private final int table;
        private final Expression[] conditions;
        private final Expression[] terms;
        private final Type[] types;
        private final int[][] termSlots;
        private final int[] keyPlace;
        private final int keySize;
        private final int[] atomOf;
        private final int[] columnOf;
        /** For a value that is looked up by a cell of the anchor, that cell's column; else -1. */
        private final int[] askerOf;
        private final boolean[] isDetermined;
        private final int testTable;
        private final int driver;
        private final List<int[]> tested = new ArrayList<>();
        private final List<Value> constants = new ArrayList<>();

        Mapped(Head of, List<Read> reads) {
            this.reads = reads;
            rels = reads.stream().map(Read::rel).toArray(Rel[]::new);
            salt = head = of.id;
            gathered = of.gathered;
            anchor = of.anchor;
            driver = of.driver;
            table = of.table;
            conditions = of.mapping.conditions().toArray(Expression[]::new);
            terms = of.terms.toArray(Expression[]::new);
            types = new Type[terms.length];
            termSlots = new int[terms.length][];
            keyPlace = new int[terms.length];
            keySize = of.key.size();
            for (int c = 0; c < terms.length; c++) {
                types[c] = c < of.atom.table().columns().size() ? of.atom.table().columns().get(c).type() : null;
                termSlots[c] = terms[c] == null ? null : Rel.ints(terms[c].slots());
                keyPlace[c] = of.key.indexOf(c);
            }
            for (Head.Name name : of.names) {
                for (int i = 0; i < name.unique().size(); i++) {
                    types[name.arguments().get(i)] = name.table().columns().get(name.unique().get(i)).type();
                }
            }
            int variables = of.mapping.variables().size();
            atomOf = new int[variables];
            columnOf = new int[variables];
            askerOf = new int[variables];
            isDetermined = new boolean[rels.length];
            Arrays.fill(atomOf, -1);
            for (int a = 0; a < rels.length; a++) {
                isDetermined[a] = of.determined.contains(a);
                for (Term term : reads.get(a).terms()) {
                    if (term.value() instanceof Literal(Value constant)) {
                        tested.add(new int[] {a, term.column()});
                        constants.add(constant);
                    } else if (term.value() instanceof Variable(int slot) && (atomOf[slot] < 0 || a == anchor)) {
                        atomOf[slot] = a;
                        columnOf[slot] = term.column();
                        askerOf[slot] = gathered || a == anchor ? -1 : asker(Head.slots(of.body.get(a)));
                    }
                }
            }
            int mainAtom = gathered && of.main != null ? of.body.indexOf(of.main.body.get(of.main.anchor)) : -1;
            testTable = mainAtom == driver ? of.main.table : table;
        }

        private int asker(Set<Integer> joined) {
            for (Term term : reads.get(anchor).terms()) {
                if (rels[anchor].keyPlace[term.column()] < 0 && term.value() instanceof Variable(int slot) && joined.contains(slot)) {
                    return term.column();
                }
            }
            return -1;
        }

        @Override
        public Output give(Claim[] images, Value[][] keys) {
            Route way = images[driver].avoiding(testTable);
            boolean exists = way != null;
            if (!exists && (gathered || !hasCorrection(images[anchor]))) {
                return null;
            }
            for (int i = 0; i < constants.size(); i++) {
                Cell cell = images[tested.get(i)[0]].cells()[tested.get(i)[1]];
                if (cell == null || !cell.value().equals(constants.get(i))) {
                    return null;
                }
            }
            Value[] slots = new Value[atomOf.length];
            for (int s = 0; s < slots.length; s++) {
                Cell cell = atomOf[s] < 0 ? null : images[atomOf[s]].cells()[columnOf[s]];
                slots[s] = cell == null ? Value.NULL : cell.value();
            }
            for (Expression condition : conditions) {
                if (!(compute(condition, slots) instanceof Value.Bool(boolean holds) && holds)) {
                    return null;
                }
            }
            int from = anchor < 0 ? driver : anchor;
            long root = anchor < 0 ? Tau.ageless(images[from].root()) : images[from].root();
            Route route = (gathered || !exists ? images[from].route() : way).then(rels[from].id);
            if (gathered && (route = route.home()).has(table)) {
                return null;
            }
            Value[] key = new Value[keySize];
            Cell[] cells = new Cell[terms.length];
            boolean says = exists;
            for (int c = 0; c < terms.length; c++) {
                if (terms[c] == null) {
                    continue;
                }
                Value value = terms[c] instanceof Variable v && atomOf[v.slot()] < 0
                        ? invent(v.slot(), keys) : types[c].fitOrKeep(compute(terms[c], slots));
                if (keyPlace[c] >= 0) {
                    key[keyPlace[c]] = value;
                } else if (!(value instanceof Value.Null)) {
                    cells[c] = cell(value, termSlots[c], images, root, route, exists);
                    says |= cells[c] != null;
                }
            }
            return says ? new Output(key, new Claim(root, exists ? route : null, gathered ? Claim.WEAK : 0, cells)) : null;
        }

        private boolean hasCorrection(Claim image) {
            for (Cell cell : image.cells()) {
                if (cell != null && cell.author() > image.root() && !cell.route().has(table)) {
                    return true;
                }
            }
            return false;
        }

        /** A value has the provenance of its latest input. An anchor carries nothing into a table on its route. */
        private Cell cell(Value value, int[] inputs, Claim[] images, long root, Route route, boolean exists) {
            Cell latest = null;
            int atom = -1;
            for (int slot : inputs) {
                int a = atomOf[slot] >= 0 && askerOf[slot] >= 0 ? anchor : atomOf[slot];
                Cell input = a < 0 ? null : images[a].cells()[askerOf[slot] >= 0 ? askerOf[slot] : columnOf[slot]];
                boolean isKey = input != null && !gathered && a == anchor && askerOf[slot] < 0 && rels[a].keyPlace[columnOf[slot]] >= 0;
                if (input != null && !isKey && (latest == null || input.author() > latest.author())) {
                    latest = input;
                    atom = a;
                }
            }
            if (latest == null) {
                return exists ? new Cell(value, root, route, gathered) : null;
            }
            Route onward = latest.route().then(rels[atom].id);
            if (gathered) {
                boolean repeats = !isDetermined[atom] && latest.author() == images[atom].root();
                return onward.home().has(table) ? null : new Cell(value, repeats ? Tau.ageless(latest.author()) : latest.author(), onward.home(), true);
            }
            boolean passes = atom == anchor ? !latest.route().has(table) && (exists || latest.author() > root) : exists;
            return passes ? new Cell(value, latest.author(), onward, latest.weak()) : null;
        }

        private Value invent(int slot, Value[][] keys) {
            return Rel.placeholder(-1 - head / Plan.HEADS, slot, Arrays.stream(keys).flatMap(Arrays::stream).toArray(Value[]::new));
        }

        private static Value compute(Expression term, Value[] slots) {
            try {
                return term.evaluate(slots);
            } catch (ValueException e) {
                return ERROR;
            }
        }
    }

    /** Moves a landed row into its table, under the ids that the directories have for its names. */
    static final class Place extends Rule {
        private final List<Head.Name> names;

        Place(List<Head.Name> names) {
            this.names = names;
            anchor = 0;
        }

        @Override
        public Output give(Claim[] images, Value[][] keys) {
            Claim landed = images[0];
            Cell[] cells = new Cell[landing.width];
            System.arraycopy(landed.cells(), 0, cells, 0, cells.length);
            int flags = landed.flags() & Claim.WEAK;
            for (int n = 0; n < names.size(); n++) {
                Head.Name name = names.get(n);
                if (name.column() < cells.length) {
                    Cell by = null;
                    for (int argument : name.arguments()) {
                        Cell cell = landed.cells()[argument];
                        by = by == null || cell != null && cell.author() > by.author() ? cell : by;
                    }
                    Value id = Shape.lookedUp(reads.get(n + 1).rel(), keys[n + 1], images[n + 1]);
                    cells[name.column()] = by == null ? new Cell(id, 0, Route.EMPTY, false) : new Cell(id, by.author(), by.route(), by.weak());
                    flags |= landing.keyPlace[name.column()] >= 0 ? Claim.PLACED : 0;
                }
            }
            Value[] key = new Value[landing.key.length];
            for (int i = 0; i < key.length; i++) {
                key[i] = cells[landing.key[i]].value();
            }
            for (int c = 0; c < cells.length; c++) {
                cells[c] = landing.keyPlace[c] >= 0 || !landed.exists() && reads.get(0).rel().keyPlace[c] >= 0 ? null : cells[c];
            }
            return new Output(key, new Claim(landed.root(), landed.route(), flags, cells, landed.detours()));
        }
    }

    /** A row that was given a real id offers it to the directory. */
    static final class Offer extends Rule {
        private final int[] unique;

        Offer(List<Integer> unique) {
            this.unique = Rel.ints(unique);
        }

        @Override
        public Output give(Claim[] images, Value[][] keys) {
            if ((images[0].flags() & Claim.PLACED) != 0 || !keys[0][0].isReal()) {
                return null;
            }
            Value[] name = new Value[unique.length];
            for (int i = 0; i < name.length; i++) {
                if (images[0].cells()[unique[i]] == null) {
                    return null;
                }
                name[i] = images[0].cells()[unique[i]].value();
            }
            Cell[] cells = new Cell[name.length + 1];
            cells[name.length] = new Cell(keys[0][0], 0, Route.EMPTY, false);
            return new Output(name, new Claim(0, Route.EMPTY, 0, cells));
        }
    }

    /** Tells a guarded mapping's target of each subject for which the guard is open. */
    static final class Scout extends Rule {
        private static final Claim OPEN = new Claim(0, Route.EMPTY, 0, new Cell[1]);
        private final Plan plan;
        private final int atom;
        private final int column;

        Scout(Plan plan, int atom, int column) {
            this.plan = plan;
            this.atom = atom;
            this.column = column;
        }

        @Override
        public Output give(Claim[] images, Value[][] keys) {
            Cell cell = images[atom].cells()[column];
            return cell == null ? null : new Output(new Value[] {new Value.Int(plan.tag(cell.value()))}, OPEN);
        }
    }

    /** Gives the placeholder in a foreign key that was left out its parent. */
    static final class Parent extends Rule {
        private final int column;

        Parent(int column) {
            this.column = column;
        }

        @Override
        public Output give(Claim[] images, Value[][] keys) {
            Cell cell = images[0].cells()[column];
            return cell == null || !(cell.value() instanceof Value.Placeholder) ? null
                    : new Output(new Value[] {cell.value()}, new Claim(images[0].root(), images[0].route(), 0, new Cell[landing.width]));
        }
    }
}
