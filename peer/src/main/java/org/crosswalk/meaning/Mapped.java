package org.crosswalk.meaning;

import java.util.*;
import org.crosswalk.meaning.Address.Way;
import org.crosswalk.meaning.Presence.Standing;
import org.crosswalk.meaning.Roles.Role;
import org.crosswalk.meaning.Roles.Spot;
import org.crosswalk.meaning.Support.Home;
import org.crosswalk.network.Mapping.Term;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Expression.Literal;
import org.crosswalk.value.Value;

/** A head atom of a declared mapping. Where rows can come back there is a second such rule, which reads the rows that have left. */
final class Mapped extends Rule {
    private final Reading reading;
    private final Roles roles;
    private final Presence presence;
    /** The atom that reads the rows which have left: the anchor, its child, or -1. */
    private final int leftAtom;
    /** An anchor has one match at most, so one that fails says that none passes. */
    private final boolean isOnlyMatch;
    private final int width;
    private final Spot[] variables;
    private final int[] wholes;
    /** What a notice says of a claim that is stuck: the subject of its guard, in the place that {@link Reach} expects. */
    private final Expression[] label;

    Mapped(Reading reading, Head outline, Stage stage, int leftAtom) {
        super(stage);
        this.reading = reading;
        this.leftAtom = leftAtom;
        roles = reading.roles;
        presence = new Presence(roles);
        head = outline.id;
        anchor = roles.anchor;
        isOnlyMatch = roles.body.positions().noneMatch(a -> roles.of(a) == Role.OTHER || roles.isOneOfMany(a));
        width = outline.atom.table().columns().size();
        variables = new Spot[outline.mapping.variables().size()];
        roles.spots.forEach((slot, spot) -> variables[slot] = spot);
        wholes = roles.body.positions().filter(reading::isWhole).toArray();
        label = new Expression[outline.subjectPlace() < 0 ? 0 : outline.key.size()];
        for (int i = 0; i < label.length; i++) {
            Expression term = outline.terms.get(outline.key.get(i));
            label[i] = (i == outline.subjectPlace() || label.length == 2) && roles.spots.keySet().containsAll(term.slots()) ? term : new Literal(Value.NULL);
        }
    }

    @Override
    public boolean readsAlike(int atom, Claim one, Claim other) {
        if (one == null || other == null || one.flags() != other.flags() || one.since() != other.since() || !one.supports().equals(other.supports())) {
            return one == other;
        }
        for (Term term : roles.atom(atom).terms()) {
            if (!Objects.equals(one.cells()[term.column()], other.cells()[term.column()])) {
                return false;
            }
        }
        int key = roles.keySpot(atom).column();
        return Objects.equals(one.cells()[key], other.cells()[key]) && Objects.equals(one.deletes(), other.deletes())
                && (atom != anchor || one.lastCorrection(false) == other.lastCorrection(false));
    }

    @Override
    public void give(Claim[] rows, List<Output> outputs) {
        Standing standing = leftAtom < 0 ? presence.ofPlaced(rows) : leftAtom == anchor ? presence.ofLeft(rows) : presence.ofLeftChild(rows);
        if (standing == Standing.NONE) {
            return;
        }
        Value[] slots = new Value[variables.length];
        for (int s = 0; s < slots.length; s++) {
            slots[s] = variables[s] == null ? Value.NULL : Cell.valueOf(rows[variables[s].atom()].cells()[variables[s].column()]);
        }
        Match match = new Match(rows, slots, roles.body.conditions(), standing != Standing.LIVE);
        Match.Verdict verdict = hasConstants(rows) ? match.test(slots) : Match.Verdict.FAILS;
        boolean withdraws = standing == Standing.WITHDRAWN || verdict == Match.Verdict.FAILS;
        if (withdraws && (!isOnlyMatch || rows[anchor].lastCorrection(false) == 0 || verdict == Match.Verdict.FAILS && isTestedAtHome(match))) {
            return;
        }
        List<Support> speakers = reading.speakers(rows[anchor]);
        for (int i = 0; i < speakers.size(); i++) {
            if (verdict != Match.Verdict.BROKEN) {
                speak(match, speakers.get(i), withdraws, outputs);
            } else if (standing == Standing.LIVE) {
                outputs.add(broken(match, speakers.get(i)));
            }
        }
    }

    private boolean hasConstants(Claim[] rows) {
        for (int a = 0; a < rows.length; a++) {
            List<Term> terms = roles.atom(a).terms();
            for (int i = 0; i < terms.size(); i++) {
                if (terms.get(i).value() instanceof Literal(Value constant) && !constant.equals(Cell.valueOf(rows[a].cells()[terms.get(i).column()]))) {
                    return false;
                }
            }
        }
        return true;
    }

    /** A filter that only home's own values close takes no correction from home. */
    private boolean isTestedAtHome(Match match) {
        return roles.tested.stream().map(match::at).allMatch(cell -> cell.isInsert() || cell.route().has(reading.descent.table));
    }

    private void speak(Match match, Support speaker, boolean withdraws, List<Output> outputs) {
        Address address = withdraws ? reading.homeOf(speaker) instanceof Home home ? new Address(Way.HOME, home.id(), false) : null
                : Address.of(reading, match, speaker);
        if (address == null || (taintOfPremises(match) & reading.distrusted) != 0) {
            return;
        }
        if (address.isStopped() && !match.hasLeft()) {
            outputs.add(Output.STOP);
        }
        if (address.way() == Way.HOME || match.hasLeft() && address.way() == Way.ONWARD) {
            patch(match, speaker, address.id(), withdraws, outputs);
        } else if (address.way() != Way.NOWHERE && (match.hasLeft() ? wasMovedTo(match, speaker) : !presence.guardsItself(match.rows(), address.id()))) {
            state(match, speaker, address, outputs);
        }
    }

    /** Whether it is a gathered parent to which a correction has moved a row that has left. */
    private boolean wasMovedTo(Match match, Support speaker) {
        return reading.identity == Reading.Identity.GATHERED && !match.rows()[anchor].is(Claim.DEAD)
                && speaker.route().hasAnyOf(reading.firstTargetTable, reading.endOfTargetTables) && Arrays.stream(reading.recipes)
                        .anyMatch(recipe -> recipe.isIdentifying && Arrays.stream(recipe.reads).map(match::at).anyMatch(Cell::isCorrection));
    }

    private long taintOfPremises(Match match) {
        long taint = 0;
        for (int a = 0; a < match.rows().length; a++) {
            long least = a == anchor || presence.isImplied(a) ? 0 : -1;
            for (int i = 0; least != 0 && i < match.rows()[a].supports().size(); i++) {
                least &= match.rows()[a].supports().get(i).taint();
            }
            taint |= least;
        }
        for (int i = 0; i < roles.tested.size(); i++) {
            taint |= match.at(roles.tested.get(i)).by().taint();
        }
        return taint;
    }

    private void state(Match match, Support speaker, Address address, List<Output> outputs) {
        Translation translation = new Translation(reading, match, speaker, address.way());
        Cell[] cells = new Cell[width + 1];
        long taint = speaker.taint() | taintOfPremises(match);
        long keyedAt = speaker.born();
        boolean hasNews = false;
        for (Recipe recipe : reading.recipes) {
            Cell cell = cells[recipe.column] = translation.cell(recipe);
            hasNews |= !recipe.isIdentifying && recipe.isSingle && cell != null && cell.kind() == Cell.Kind.ENTERED;
            if (recipe.isIdentifying && cell != null) {
                taint |= recipe.isId && cell.isCorrection() ? 0 : cell.by().taint();
                keyedAt = address.way() == Way.BY_KEY ? Math.max(keyedAt, translation.source(recipe).stamp()) : 0;
            }
        }
        if ((taint & reading.distrusted) != 0 || address.way() == Way.BESIDE && !hasNews
                || reading.identity == Reading.Identity.COMBINED && restsOnItself(match, address.id())) {
            return;
        }
        boolean isByKey = address.way() == Way.BY_KEY;
        cells[width] = isByKey ? null : deletes(match, speaker);
        Route route = reading.identity == Reading.Identity.COMBINED ? Route.EMPTY : speaker.route().thenTable(reading.descent.anchorTable);
        // What only lingers counts as deeper, so that a real support is passed on in its place.
        int depth = isByKey ? Address.depth(reading, match) : speaker.depth() + (match.rows()[anchor].is(Claim.GHOST) ? 1 : 0);
        Support support = isByKey ? new Support(address.id(), 0, 0, 0, route, List.of(), depth, taint, route.length())
                : new Support(address.id(), speaker.root(), speaker.born(), 0, route, homes(match, speaker, address.id(), route), depth, taint, speaker.borrowed());
        Claim claim = new Claim(address.id(), (reading.isCounted ? Claim.COUNTED : 0) | (isByKey ? Claim.GATHERED : 0), head, 0, 0, List.of(support), cells);
        outputs.add(new Output(null, label(match), source(match, speaker, false), claim, speaker.id(),
                reading.identity == Reading.Identity.GATHERED ? keyedAt : 0));
    }

    private static boolean restsOnItself(Match match, long id) {
        return Arrays.stream(match.rows()).anyMatch(row -> row.supports().stream().allMatch(support -> support.id() == id));
    }

    private List<Home> homes(Match match, Support speaker, long id, Route route) {
        if (id == speaker.id() && !reading.picksByConstants && reading.parents.length == 0) {
            return speaker.homes();
        }
        List<Home> homes = new ArrayList<>(speaker.homes());
        if (id != speaker.id() || reading.picksByConstants) {
            int keyHash = 0;
            for (int column : reading.computesKey ? roles.atom(anchor).table().key() : List.<Integer>of()) {
                keyHash += Translation.keyHash(column, Cell.valueOf(match.rows()[anchor].cells()[column]));
            }
            homes.add(new Home(speaker.id(), route, head, keyHash));
        }
        for (int atom : reading.parents) {
            Support parent = match.rows()[atom].support();
            if (parent.root() == 0 && parent.route().lastTable() == reading.descent.table && reading.atlas.invented.idColumn(roles.tables[atom]) < 0) {
                continue; // It was gathered from the target, and this child will state it too.
            }
            // A gathered parent has never been in the tables of the child that brought it. Its other children have no home there.
            for (Home earlier : parent.homes()) {
                addParent(homes, new Home(earlier.id(), earlier.route().after(earlier.isParent() ? 0 : parent.borrowed()), 0, 0));
            }
            addParent(homes, new Home(parent.id(), parent.route().after(parent.borrowed()).thenTable(roles.tables[atom]), 0, 0));
        }
        return homes;
    }

    private static void addParent(List<Home> homes, Home parent) {
        homes.removeIf(known -> known.isParent() && known.id() == parent.id() && parent.route().has(known.route().lastTable()));
        homes.add(parent);
    }

    /** Each row that holds some of the values speaks for itself, so that its later patches replace its earlier ones. */
    private void patch(Match match, Support speaker, long id, boolean withdraws, List<Output> outputs) {
        Translation translation = new Translation(reading, match, speaker, Way.HOME);
        for (int holder = 0; holder < match.rows().length; holder++) {
            if (holder != anchor && (roles.of(holder) != Role.OTHER || match.hasLeft())) {
                continue;
            }
            Cell[] cells = new Cell[width + 1];
            cells[width] = holder == anchor && !withdraws ? deletes(match, speaker) : null;
            boolean hasInserts = false;
            boolean hasUpdates = withdraws || cells[width] != null || match.rows()[holder].is(Claim.TOOK_BACK);
            for (Recipe recipe : withdraws ? new Recipe[0] : reading.recipes) {
                int atom = recipe.inputs[0].spot().atom();
                if ((roles.of(atom) == Role.OTHER ? atom : anchor) == holder) {
                    Cell cell = cells[recipe.column] = translation.cell(recipe);
                    hasInserts |= cell != null && cell.kind() != Cell.Kind.KEEP;
                    hasUpdates |= cell != null && !cell.isInsert() || match.rows()[atom].is(Claim.TOOK_BACK) && !recipe.isIdentifying
                            || match.rows()[atom].is(Claim.TOOK_BACK) && recipe.inputs[0].isName();
                }
            }
            if (hasInserts || hasUpdates) {
                boolean hasLine = hasUpdates || !reading.isCounted;
                for (int c = 0; c < width && !hasLine; c++) {
                    cells[c] = cells[c] == null || cells[c].kind() == Cell.Kind.KEEP ? null : cells[c];
                }
                int line = hasLine ? Long.hashCode(holder == anchor ? speaker.id() : match.rows()[holder].id()) | 1 : 0;
                outputs.add(new Output(null, label(withdraws ? null : match), source(match, speaker, true), new Claim(id, 0, head, line, 0, List.of(), cells), 0, 0));
            }
        }
    }

    /** The latest delete of the whole row that has not been at the target. */
    private Cell deletes(Match match, Support speaker) {
        for (int atom : wholes) {
            for (Cell cell = match.rows()[atom].deletes(); cell != null; cell = cell.next()) {
                if (!cell.route().has(reading.descent.table) && (atom != anchor || cell.of() == 0 || cell.of() == speaker.id())) {
                    return new Cell(cell.value(), cell.kind(), cell.by(), cell.route().thenTable(roles.tables[atom]));
                }
            }
        }
        return null;
    }

    /** A condition that cannot be computed holds its transaction at the target, which is told nothing of the row. */
    private Output broken(Match match, Support speaker) {
        Cell[] cells = new Cell[width + 1];
        Arrays.fill(cells, 0, width, new Cell(ERROR, Cell.Kind.ENTERED, Author.NOBODY, Route.EMPTY));
        long id = Ids.mix(speaker.id(), -head);
        Support support = new Support(id, speaker.root(), 0, 0, speaker.route().thenTable(reading.descent.anchorTable), List.of(), 0, speaker.taint());
        return new Output(null, label(null), source(match, speaker, false), new Claim(id, 0, head, 0, 0, List.of(support), cells), 0, 0);
    }

    private int source(Match match, Support speaker, boolean isPatch) {
        long hash = Ids.mix(speaker.id() + speaker.taint(), isPatch ? -head : head);
        for (int a = 0; a < match.rows().length && !isPatch; a++) {
            hash = roles.of(a) == Role.SCALE && roles.isOneOfMany(a) ? Ids.mix(hash, match.rows()[a].id()) : hash;
        }
        return reading.isCounted ? 0 : Long.hashCode(hash) | 1;
    }

    private Value[] label(Match match) {
        Value[] values = new Value[label.length];
        for (int i = 0; i < values.length; i++) {
            values[i] = match == null ? Value.NULL : Match.compute(label[i], match.slots());
        }
        return values;
    }
}
