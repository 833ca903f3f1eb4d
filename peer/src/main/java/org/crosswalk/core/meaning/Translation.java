package org.crosswalk.core.meaning;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.core.program.Atoms;
import org.crosswalk.core.program.Inventions;
import org.crosswalk.core.program.Recursion;
import org.crosswalk.core.program.Rule;
import org.crosswalk.core.program.Spot;
import org.crosswalk.core.program.Taint;
import org.crosswalk.core.program.Target;
import org.crosswalk.network.Mapping.Atom;
import org.crosswalk.network.Table;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Expression.Variable;
import org.crosswalk.value.Tau;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** Computes a head's terms for one match, and tells whose each value is, and whether it is an echo. */
final class Translation {
    /** A term's value, and the input that it belongs to. An echo is no news where it goes, perhaps only because the child there states it. */
    record Result(Cell cell, Cell cause, boolean isEcho, boolean isOnlyStated) {
        Result(Cell cell, Cell cause, boolean isEcho) {
            this(cell, cause, isEcho, false);
        }
    }

    /** What the placeholders that it has invented are names of. */
    final List<Given> names = new ArrayList<>();

    boolean isReturn;

    private final Speaker speaker;
    private final Tables tables;
    private final Rule rule;
    private final Target target;
    private final Match match;
    private final Image.Witness witness;
    private Result @Nullable [] identities;
    private Value @Nullable [] inventions;

    Translation(Speaker speaker, Tables tables, Target target, Match match, Image.Witness witness) {
        this.speaker = speaker;
        this.tables = tables;
        this.target = target;
        this.match = match;
        this.witness = witness;
        rule = target.rule;
    }

    List<Value> key() {
        List<Integer> columns = target.atom.table().key();
        Value[] key = new Value[columns.size()];
        for (int i = 0; i < key.length; i++) {
            key[i] = value(target.atom, columns.get(i), Map.of());
        }
        return List.of(key);
    }

    List<Value> subject() {
        Head head = speaker.plan.head(target.id);
        Value[] subject = new Value[head.subjectPlace() < 0 ? 0 : head.key.size()];
        for (int i = 0; i < subject.length; i++) {
            Expression term = head.terms.get(head.key.get(i));
            subject[i] = rule.isInvented(term) ? Value.NULL : Match.compute(term, match.slots());
        }
        return List.of(subject);
    }

    /** A cell's values. A child reads its parent's face first. */
    List<Cell> read(Spot spot) {
        Image row = match.rows()[spot.atom()];
        int position = row.rel().keyPlace[spot.column()];
        if (spot.atom() == target.anchor
                && position >= 0
                && witness != row.witnesses().getFirst()) {
            return List.of(witness.claim().support().with(witness.part().key().get(position), Cell.Kind.ENTERED));
        }
        List<Cell> cells = row.cells().get(spot.column());
        if (spot.atom() == target.anchor
                && row.parts().size() > 1
                && cells.getFirst().verb() == Cell.Verb.UPDATE
                && row.rel().naming != null
                && Arrays.stream(row.rel().naming).anyMatch(column -> column == spot.column())
                && new Tables(speaker.plan, tables.world, true)
                                .row(row.rel(), witness.part().key())
                        instanceof Image alone) {
            // Rows that are one by their names each keep their own, so that they part everywhere when one is renamed.
            cells = alone.cells().get(spot.column());
        }
        if (cells.size() > 1 && !target.choosers.get(spot.atom()).isEmpty()) {
            cells = new ArrayList<>(cells);
            cells.addFirst(row.face(spot.column()));
        }
        return cells;
    }

    /** One of the columns that say which row this is. */
    Result identity(int column) {
        identities = identities != null ? identities : new Result[target.formulas.length];
        return identities[column] != null
                ? identities[column]
                : (identities[column] = of(target.formulas[column], Map.of()));
    }

    /** A short cut: the term reads one cell, whose only value has come from the target column. */
    boolean isOnlyEcho(Target.Formula formula) {
        List<Cell> cells = read(formula.reads().getFirst());
        return formula.reads().size() == 1
                && cells.size() == 1
                && cells.getFirst().route().visited(formula.place(), false)
                && !(cells.getFirst().value() instanceof Value.Placeholder);
    }

    /** The winners' result. A term that only converts one cell also takes the best of every other class along. */
    List<Result> all(Target.Formula formula) {
        List<Result> results = List.of(of(formula, Map.of()));
        if (formula.takesLosers()
                && results.getFirst().cell.kind() != Cell.Kind.NULL
                && read(formula.operands().getFirst()).size() > 1) {
            List<Cell> front = speaker.rel.authors.front(read(formula.operands().getFirst()));
            for (Cell loser : front.subList(1, front.size())) {
                Map<Spot, Cell> instead = Map.of(formula.operands().getFirst(), loser);
                boolean isPast = loser.kind() == Cell.Kind.REPLACED
                        && front.getFirst().age().isBefore(rule.changed)
                        && front.getFirst().taint().isEmpty();
                if (!isPast && Boolean.TRUE.equals(match.passes(slots(instead)))) {
                    results = State.plus(results, of(formula, instead));
                }
            }
        }
        return results;
    }

    /** Whether the edits that a value translates are still in the cells that its term reads, by the same route, as winners or not. */
    boolean stands(Cell sent, Target.Formula formula) {
        Stamps causes = Stamps.NONE;
        for (Spot spot : formula.reads()) {
            for (Cell cell : read(spot)) {
                if (!formula.owners().contains(spot)
                        ? !isCopyOf(cell, formula.place())
                                && (witness.part().life().isLive() || !cell.route().isCopy)
                        : !cell.route().visited(formula.place(), true)
                                && sent.route().covers(cell.route())) {
                    causes = causes.with(cell.causes());
                }
            }
        }
        return causes.hasAll(sent.causes());
    }

    /** For a ghost: a tombstone for each correction that it passed on while it was there, and that has been undone since. */
    List<Cell> undoneSince(Target.Formula formula) {
        List<Cell> tombstones = new ArrayList<>();
        for (Spot spot : formula.owners()) {
            Image ghost = match.rows()[spot.atom()];
            if (!ghost.life().isLive()
                    && tables.current(ghost) instanceof Image then
                    && then.winner(spot.column()) instanceof Cell was
                    && was.isCorrection()
                    && read(spot).stream().noneMatch(cell -> cell.age().isAtLeast(was.age()))) {
                tombstones.add(Cell.bare(Value.NULL, was.age(), Route.EMPTY));
            }
        }
        return tombstones;
    }

    private static boolean isCopyOf(Cell cell, int place) {
        return cell.route().isCopy && cell.route().visited(place, true);
    }

    private Cell input(Spot spot, Map<Spot, Cell> losers) {
        return !losers.isEmpty() && losers.get(spot) instanceof Cell loser
                ? loser
                : read(spot).getFirst();
    }

    /** A term's value belongs to the latest edit among its inputs, and is an echo if that has been where it goes. */
    private Result of(Target.Formula formula, Map<Spot, Cell> losers) {
        int place = formula.place();
        Spot from = formula.owners().getFirst();
        for (Spot spot : formula.owners()) {
            from = isLater(input(spot, losers), input(from, losers), place) ? spot : from;
        }
        Cell input = input(from, losers);
        boolean isGathered = target.isGathered(from);
        Cell choice = isGathered ? null : choice(from.atom(), losers, place);
        Result result = choice != null
                ? fromParent(place, from, input, choice, losers.isEmpty())
                : new Result(
                        input,
                        input,
                        input.route()
                                .visited(
                                        place,
                                        isGathered
                                                || (input.route().isCopy
                                                        && (target.combines
                                                                || formula.owners()
                                                                                .size()
                                                                        > 1))));
        Cell cause = result.cell;
        boolean isEcho = result.isEcho;
        Route route = extend(cause.route(), isGathered).plus(place);
        Map<Spot, Cell> instead = losers;
        for (Spot other : formula.owners()) {
            if (!other.equals(from)) {
                route = route.plus(Route.beside(rule.place(other)));
                isEcho |= isReturn && isHomesOwnWork(cause, from, other, place);
                instead = new HashMap<>(instead);
                instead.put(
                        other,
                        read(other).stream()
                                .filter(cell -> !isCopyOf(cell, place))
                                .findFirst()
                                .orElse(read(other).getFirst()));
            }
        }
        Stamps needs = cause.needs();
        Taint taint = cause.taint();
        for (Spot spot : formula.reads()) {
            needs = needs.with(input(spot, losers).needs());
            taint = taint.with(input(spot, losers).taint());
        }
        Value value = value(target.atom, formula.column(), instead);
        route = route.flagged(isReturn, route.isCopy || cause.route().visited(place, true));
        return new Result(
                new Cell(
                        value,
                        kind(value, cause),
                        cause.verb(),
                        cause.author(),
                        cause.age(),
                        cause.causes(),
                        isGathered && cause.isInsert() ? Stamps.NONE : needs,
                        taint,
                        route,
                        Tau.NONE,
                        null),
                input,
                isEcho,
                result.isOnlyStated);
    }

    private static Cell.Kind kind(Value value, Cell cause) {
        if (value instanceof Value.Null) {
            return Cell.Kind.NULL;
        }
        return Unknown.BLANK.is(value) || (Unknown.isNameless(value) && cause.isInsert())
                ? Cell.Kind.PLACEHOLDER
                : isEntered(cause) ? cause.kind() : Cell.Kind.DEFAULT;
    }

    private static boolean isEntered(Cell cell) {
        return cell.kind().compareTo(Cell.Kind.DEFAULT) > 0;
    }

    private static boolean isLater(Cell one, Cell other, int place) {
        int order = Boolean.compare(isEntered(one), isEntered(other));
        order = order != 0 ? order : one.age().compareTo(other.age());
        order = order != 0 ? order : Boolean.compare(other.route().isCopy, one.route().isCopy);
        return order != 0
                ? order > 0
                : one.route().visited(place, true) && !other.route().visited(place, true);
    }

    /** One input came from the target column, and the latest is home's or goes there by itself. So a new maximum changes no points. */
    private boolean isHomesOwnWork(Cell latest, Spot from, Spot other, int place) {
        boolean isHomes = latest.route().touches(target.table);
        return (isHomes || speaker.plan.atlas.carries(rule.place(from), target.table))
                && read(other).stream()
                        .anyMatch(cell -> cell.route().visited(place, true)
                                && (isHomes || !cell.route().isCopy)
                                && (isHomes
                                        || cell.age()
                                                .isAtLeast(
                                                        read(other).getFirst().age())));
    }

    /** Gathering takes the whole route back into account. A new combination starts its own. */
    Route extend(Route route, boolean gathers) {
        return gathers || target.combines ? route.aged(!gathers) : route;
    }

    /** The latest of the cells that chose this atom's row, or null if it is no look-up. */
    private @Nullable Cell choice(int atom, Map<Spot, Cell> losers, int place) {
        Cell latest = null;
        for (Spot spot : target.choosers.get(atom)) {
            Cell cell = input(spot, losers);
            boolean isOwnKeyComeBack = place == target.place() && cell.route().visited(place, true) && !cell.isInsert();
            if (!isOwnKeyComeBack
                    && (target.choosers.get(spot.atom()).isEmpty() || !cell.isInsert())
                    && (latest == null || isLater(cell, latest, place))) {
                latest = cell;
            }
        }
        return latest;
    }

    /** A parent's value goes on as the child's. Its name is the reference itself, and a later move takes its values along. */
    private Result fromParent(int place, Spot spot, Cell answer, Cell choice, boolean isWinner) {
        List<Integer> naming = speaker.plan.atlas.naming(rule.tables[spot.atom()]);
        boolean isName = naming != null && naming.contains(spot.column());
        boolean hasBeenThere = answer.route().visited(place, true);
        if (isName && (answer.isInsert() || answer.age().isBefore(choice.age()) || hasBeenThere)) {
            Cell reference = choice.by(choice.route().plus(rule.place(spot)), choice.taint());
            return new Result(reference, choice, choice.route().visited(place, choice.route().isCopy));
        }
        boolean isHomesChoice = isReturn && choice.route().touches(target.table);
        boolean isMoved =
                !choice.isInsert() && choice.age().isAtLeast(answer.age()) && !isName && !isHomesChoice && isWinner;
        Value stated = isReturn && !isName ? statedByHome(spot, isHomesChoice) : Value.NULL;
        boolean keepsItsOwn = isHomesChoice
                && choice.value() instanceof Value.Placeholder
                && choice.isInsert()
                && stated.isReal()
                && (hasBeenThere || answer.isInsert());
        boolean isEcho = (choice.route().visited(place, false) && !isName) || isCopyOf(answer, place) || keepsItsOwn;
        boolean isStated = hasBeenThere && stated.isReal() && stated.equals(answer.value());
        Cell edit = isMoved ? choice : answer;
        Cell.Verb verb = isReturn && !isHomesChoice && choice.isCorrection() ? Cell.Verb.CORRECTION : edit.verb();
        return new Result(
                new Cell(
                        answer.value(),
                        answer.kind(),
                        verb,
                        answer.author(),
                        edit.age(),
                        edit.causes().with(choice.causes()),
                        answer.needs(),
                        answer.taint(),
                        choice.route().under(answer.route()),
                        Tau.NONE,
                        null),
                answer,
                isEcho || isStated,
                isStated && !isEcho);
    }

    /** What the child at home has itself said of this cell of its parent. If the parent's members agree, it is what they all say. */
    private Value statedByHome(Spot spot, boolean isHomesChoice) {
        Cell guess = null;
        Tau child = witness.claim().birth();
        for (Image.Witness parent : match.rows()[spot.atom()].witnesses()) {
            Cell said = parent.claim().cell(spot.column());
            Stamps members = parent.statement().members();
            if (said == null || !said.route().touches(target.table)) {

            } else if (members.size() == 0
                    ? parent.claim().birth().equals(child)
                    : parent.part().life().isDisputed(match.rows()[spot.atom()].rel())
                            ? members.has(child)
                            : isHomesChoice) {
                return said.route().isCopy ? Value.NULL : said.value();
            } else if (isHomesChoice
                    && members.size() >= State.MOST_MEMBERS
                    && (guess == null || said.route().isCopy)) {
                guess = said;
            }
        }
        return guess == null || guess.route().isCopy ? Value.NULL : guess.value();
    }

    private Value[] slots(Map<Spot, Cell> instead) {
        Value[] slots = instead.isEmpty() ? match.slots() : match.slots().clone();
        for (int slot = 0; !instead.isEmpty() && slot < slots.length; slot++) {
            if (target.spots[slot] != null && instead.get(target.spots[slot]) instanceof Cell cell) {
                slots[slot] = tables.binding.resolve(cell.value());
            }
        }
        return slots;
    }

    /** Placeholders travel as they are spelled. What they stand for follows by itself. */
    private Value value(Atom atom, int column, Map<Spot, Cell> instead) {
        Expression term = Atoms.term(atom, column);
        Table.Column declared = atom.table().columns().get(column);
        if (term == null) {
            return declared.defaultValue();
        } else if (term instanceof Variable(int slot)) {
            if (target.spots[slot] == null) {
                inventions = inventions != null ? inventions : new Value[target.spots.length];
                return inventions[slot] != null
                        ? inventions[slot]
                        : (inventions[slot] = rule.naming(slot).isEmpty() ? invent(slot) : name(slot));
            } else if (input(target.spots[slot], instead).value() instanceof Value.Placeholder spelled) {
                speaker.tell(target.peer, tables.binding.local(spelled));
                return tables.binding.local(spelled);
            }
        }
        Value value = Match.compute(term, slots(instead));
        return value instanceof Value.Placeholder && !Unknown.ERROR.is(value)
                ? Unknown.BLANK.of(
                        speaker.plan.tags,
                        new Encoder().number(target.id).number(column).value(value))
                : declared.type().fitOrKeep(value);
    }

    /** An id with UNIQUE values is their code. If they may be NULL and the row is a copy, it stands for its source row instead. */
    private Value name(int slot) {
        Target owner = rule.targetOf(rule.holder(slot));
        Cell[] cells = new Cell[owner.formulas.length];
        List<Value> code = new ArrayList<>(1);
        boolean hasNull = false;
        for (int column : rule.naming(slot)) {
            cells[column] = Cell.bare(value(owner.atom, column, Map.of()), Tau.NONE, Route.EMPTY);
            code.add(Unknown.usual(cells[column].value()));
            hasNull |= cells[column].value() instanceof Value.Null;
        }
        Value id = !hasNull && !owner.standsForItsSource
                ? Unknown.CODE.like(
                        speaker.plan.oldNames.ofCode(
                                rule.mapping.target(), owner.atom.table(), rule.naming(slot), code),
                        0)
                : oldName(slot, Stream.of(owner.anchor)) instanceof Value old
                        ? old
                        : Unknown.ID.of(speaker.plan.tags, identify(new Encoder().number(owner.table), owner.anchor));
        if (rule.naming(slot).equals(speaker.plan.atlas.naming(owner.table))) {
            List<Value> subject =
                    Collections.nCopies(speaker.plan.head(owner.id).key.size(), Value.NULL);
            names.add(new Given(
                    owner.peer, owner.id, List.of(id), subject, 0, 0, Claim.patch(Tau.NONE, Claim.NAME, cells)));
            // Where a code may be NULL, an earlier release gave each child a name of its own for the parent.
            if (Unknown.CODE.is(id) && oldName(slot, rule.atoms()) instanceof Value old && Unknown.SHARED.is(old)) {
                names.add(new Given(
                        owner.peer, owner.id, List.of(old), subject, 0, 0, Claim.patch(Tau.NONE, Claim.NAME, cells)));
            }
        }
        return id;
    }

    /** What is invented for rows of an earlier release keeps the name that it had there. Null for any others. */
    private @Nullable Value oldName(int slot, Stream<Integer> atoms) {
        if (!atoms.allMatch(atom -> match.rows()[atom].life().birth.isOld())) {
            return null;
        }
        Value name = speaker.plan.oldNames.ofVariable(
                rule.mapping,
                slot,
                (atom, column) -> tables.binding.local(
                        read(new Spot(atom, column)).getFirst().value()));
        return Unknown.NAMED.is(name)
                ? (rule.naming(slot).isEmpty() ? name : Unknown.CODE.like(name, 0))
                : name instanceof Value.Null ? null : name;
    }

    private Encoder identify(Encoder out, int atom) {
        Image row = match.rows()[atom];
        row.parts().getFirst().key().forEach(value -> out.value(tables.binding.local(value)));
        return out.number(row.rel().table.name().hashCode()).tau(row.life().birth);
    }

    private Value invent(int slot) {
        Encoder parts = new Encoder().signed(-1 - rule.number).number(slot);
        List<Atom> head = rule.mapping.head();
        Recursion recursion = speaker.plan.atlas.recursion;
        int mark = rule.targets.stream().anyMatch(one -> recursion.isAround(one.table))
                ? recursion.inventions.mark(rule, slot)
                : Inventions.FINITE;
        List<Value> shared = rule.sharedKey(slot).stream().map(this::spelled).toList();
        boolean isShared = !shared.isEmpty() && !shared.contains(Value.NULL);
        // An old name has no room for a mark, without which an endless cycle is not cut.
        boolean mayBeOld = mark == Inventions.FINITE;
        if (rule.isInAKey(slot)) {
            if (isShared) {
                parts.tuple(shared);
            } else if (recursion.deduces(target.id)) {
                requireNonNull(rule.frontiers().get(slot)).forEach(known -> parts.value(spelled(known)));
            } else {
                List<Integer> deciding =
                        rule.deciding(requireNonNull(rule.frontiers().get(slot)));
                List<Integer> sources =
                        (deciding.isEmpty() ? rule.atoms() : deciding.stream().limit(1)).toList();
                if (mayBeOld && oldName(slot, sources.stream()) instanceof Value old) {
                    return old;
                }
                sources.forEach(atom -> identify(parts, atom));
            }
            return (rule.owner(slot) != null ? Unknown.ID : Unknown.SHARED).of(speaker.plan.tags, parts, mark);
        }
        Atom atom = rule.holder(slot);
        parts.tuple(
                isShared
                        ? shared
                        : atom.table().key().stream()
                                .map(column -> value(atom, column, Map.of()))
                                .toList());
        long uses = head.stream()
                .flatMap(one -> one.terms().stream())
                .filter(term -> term.value().slots().contains(slot))
                .count();
        boolean isCopied = atom.terms().stream()
                .anyMatch(term -> term.value().slots().contains(slot)
                        && speaker.plan.atlas.isCopiedWithinItsPeer(rule.targetOf(atom).table, term.column()));
        if (mayBeOld && oldName(slot, rule.atoms()) instanceof Value old && !(isCopied && Unknown.BLANK.is(old))) {
            return old;
        }
        return (uses > 1 || isCopied || rule.owner(slot) == null ? Unknown.SHARED : Unknown.BLANK)
                .of(speaker.plan.tags, parts, mark);
    }

    private Value spelled(int slot) {
        return tables.binding.local(read(target.spots[slot]).getFirst().value());
    }

    /** Whether this head needs an invention for a placeholder that the same endless cycle has invented. */
    boolean inventsFromItsLike() {
        for (Map.Entry<Integer, Set<Integer>> frontier : rule.frontiers().entrySet()) {
            int mark = speaker.plan.atlas.recursion.inventions.mark(rule, frontier.getKey());
            if (mark != Inventions.FINITE
                    && frontier.getValue().stream().anyMatch(slot -> Unknown.markOf(spelled(slot)) == mark)) {
                return !rule.bound.containsAll(Atoms.slots(target.atom));
            }
        }
        return false;
    }

    /** Whether a cell that the term reads has been set to NULL here since this value was sent. */
    boolean isClearedSince(Target.Formula formula, Cell sent) {
        return formula.reads().stream()
                .flatMap(spot -> read(spot).stream())
                .anyMatch(cell -> cell.kind() == Cell.Kind.NULL
                        && cell.isCorrection()
                        && cell.age().isAfter(sent.age())
                        && cell.route().size() == 1);
    }
}
