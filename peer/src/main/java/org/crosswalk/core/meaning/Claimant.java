package org.crosswalk.core.meaning;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosswalk.core.program.Atlas;
import org.crosswalk.core.program.Atoms;
import org.crosswalk.core.program.Rule;
import org.crosswalk.core.program.Spot;
import org.crosswalk.core.program.Taint;
import org.crosswalk.core.program.Target;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Expression.Literal;
import org.crosswalk.value.Tau;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** One head atom of one match: either the support of a row further on, or an update of the row that the match came from. */
final class Claimant {
    private static final int MOST_DEPTH = 110;

    private record Address(List<Value> key, Tau birth) {
        boolean isOf(Given given) {
            return (given.claim().birth().equals(birth) || given.claim().birth().isNone())
                    && given.row().equals(key);
        }
    }

    private final Speaker speaker;
    private final Atlas atlas;
    private final Rule rule;
    private final Target target;
    private final Match match;
    private final Image.Witness witness;
    /** Null, unless the match is of a row that has left. */
    private final @Nullable Life ghost;

    private final Translation translation;
    private final int line;
    private @Nullable List<Value> guards;
    private @Nullable Home home;
    private boolean isReturn;
    private boolean movesHome;

    /** Of the anchor's supports, one speaks for each spelling and taint: if possible, one that did not come from the target. */
    static void give(Speaker speaker, Tables tables, Target target, Match match, @Nullable Life ghost) {
        if (speaker.plan.atlas.recursion.deduces(target.id) && !match.isBroken()) {
            if (ghost == null && !speaker.isErasing) {
                Deduction.give(speaker, tables, target, match);
            }
            return;
        }
        List<Image.Witness> speaking = new ArrayList<>(1);
        for (int pass = 0; pass < 2; pass++) {
            for (Image.Witness witness : match.rows()[target.anchor].witnesses()) {
                boolean speaks = hasBeenThere(target, witness) == (ghost == null) == (pass == 1)
                        && (target.anchor != match.join().start
                                || witness.part().key().equals(speaker.key));
                for (Image.Witness other : speaking) {
                    speaks &= other.part() != witness.part()
                            || !other.claim()
                                    .support()
                                    .taint()
                                    .equals(witness.claim().support().taint());
                }
                if (speaks) {
                    speaking.add(witness);
                    new Claimant(speaker, tables, target, match, witness, ghost).send();
                }
            }
        }
    }

    private static boolean hasBeenThere(Target target, Image.Witness witness) {
        return witness.claim().route().visited(target.place(), target.gathers);
    }

    private Claimant(
            Speaker speaker, Tables tables, Target target, Match match, Image.Witness witness, @Nullable Life ghost) {
        this.speaker = speaker;
        this.target = target;
        this.match = match;
        this.witness = witness;
        this.ghost = ghost;
        atlas = speaker.plan.atlas;
        rule = target.rule;
        translation = new Translation(speaker, tables, target, match, witness);
        line = Long.hashCode(mix(
                mix(target.id, witness.part().life().birth.hash()),
                target.anchor == match.join().start ? 0 : witness.part().key().hashCode()));
        home = rule.tables[target.anchor] == target.table
                ? homeHere(target.anchor, witness.part())
                : Home.in(witness.claim().homes(), target.table);
    }

    private static long mix(long hash, long more) {
        return Long.rotateLeft((hash ^ more) * 0x9E3779B97F4A7C15L, 29);
    }

    private Image row(int atom) {
        return match.rows()[atom];
    }

    private void send() {
        List<Value> key = translation.key();
        Tau birth = target.combines
                ? Arrays.stream(match.rows())
                        .map(row -> row.life().birth)
                        .max(Tau::compareTo)
                        .orElseThrow()
                : witness.part().life().birth;
        if (match.isBroken()) {
            List<Value> unknown = Collections.nCopies(
                    key.size(), Unknown.ERROR.of(speaker.plan.tags, new Encoder().fixed32(speaker.source(line))));
            give(new Address(unknown, birth), support(new Address(unknown, birth), new Cell[target.formulas.length]));
            return;
        }
        if ((atlas.isCyclic(rule) && depth() > (atlas.recurses() ? Tau.LAST_ROUND : MOST_DEPTH))
                || (depth() > 2 && breeds())) {
            speaker.stop(rule);
            return;
        }
        boolean hasHomesKey = home != null && speaker.plan.seal.matches(home.key(), key);
        boolean hasOwnId = !target.gathers
                && Collections.disjoint(target.identity, target.atom.table().key());
        boolean mayReturn = !target.combines && !isNewSibling();
        movesHome = mayReturn
                && home != null
                && home.canMove()
                && !hasOwnId
                && !hasHomesKey
                && !target.gathers
                && hasBeenThere(target, witness)
                && target.identity.stream().anyMatch(this::isCorrectedKey);
        translation.isReturn =
                isReturn = movesHome || (mayReturn && comesBack(home != null && (hasOwnId || hasHomesKey)));
        if (isReturn && !movesHome && ghost == null && !hasHomesKey && (home == null || differsBeyondIds(home, key))) {
            speaker.stop(rule);
        }
        if (isReturn && home == null) {
            return;
        }
        Address to = isReturn && home != null ? new Address(home.key(), home.birth()) : new Address(key, birth);
        if (!isReturn && guards().contains(rowHash(target.table, key))) {
            return;
        } else if (speaker.isErasing) {
            passErasures(to);
        } else {
            sendValues(to);
        }
    }

    /** The guard rows that this match rests on, as far as its row could support them. It gives no row that it rests on. */
    private List<Value> guards() {
        if (guards == null) {
            guards = atlas.supports(target.table, rule.tables[target.anchor]) ? guardsOf(witness.claim()) : List.of();
            for (int atom : target.circularGuards) {
                for (Value guard : State.plus(
                        guardsOf(row(atom).support()),
                        rowHash(rule.tables[atom], row(atom).parts().getFirst().key()))) {
                    guards = guards.contains(guard) ? guards : State.plus(guards, guard);
                }
            }
        }
        return guards;
    }

    private static List<Value> guardsOf(Claim support) {
        return Home.in(support.homes(), Home.GUARDS) instanceof Home all ? all.key() : List.of();
    }

    private Value rowHash(int table, List<Value> key) {
        return new Value.Int((int)
                speaker.plan.tags.shared(new Encoder().number(table).tuple(key)).high());
    }

    private boolean differsBeyondIds(Home home, List<Value> key) {
        IntPredicate isId = i -> Unknown.NAMED.is(key.get(i))
                || rule.isInvented(
                        Atoms.term(target.atom, target.atom.table().key().get(i)));
        return Seal.isSealed(home.key())
                ? IntStream.range(0, key.size()).noneMatch(isId)
                : IntStream.range(0, key.size())
                        .anyMatch(i ->
                                !isId.test(i) && !key.get(i).equals(home.key().get(i)));
    }

    /** A row comes back if it has been there, or if its name has. It is a new row if an update has given it another key. */
    private boolean comesBack(boolean hasHomesKey) {
        boolean isEcho = hasBeenThere(target, witness);
        for (int column : isEcho && (hasHomesKey || ghost != null) ? List.<Integer>of() : target.identity) {
            Translation.Result result = translation.identity(column);
            if (ghost == null && !hasHomesKey && isCorrectedKey(column)) {
                return false;
            }
            isEcho |= result.isEcho() && !result.cause().route().isReturned && home != null;
            for (Spot child : target.references) {
                Route route = translation.read(child).getFirst().route();
                if (Home.in(row(child.atom()).support().homes(), target.table) instanceof Home childs
                        && route.visited(target.formulas[column].place(), true)
                        && !route.isReturned
                        && !isOnlyBeside(route, column)) {
                    home = home != null ? home : childs;
                    isEcho = true;
                }
            }
        }
        return isEcho;
    }

    /** An invented id follows its row's renames. So only a new reference gives a child another key there. */
    private boolean isOnlyRenamed(Target.Formula reference) {
        return rule.isInvented(reference.term())
                && reference.reads().stream()
                        .allMatch(spot -> spot.atom() != target.anchor
                                || translation.read(spot).getFirst().isInsert());
    }

    /** A child that was only joined with a parent did not read its key there. */
    private boolean isOnlyBeside(Route route, int column) {
        return target.formulas[column].place() == target.place() && !route.wasIn(target.place());
    }

    /** On a cycle, nothing is invented for a row whose key is itself made from an invention without a name. */
    private boolean breeds() {
        boolean isInvention = false;
        for (int slot : target.key) {
            isInvention |= match.slots()[slot] instanceof Value.Placeholder && !Unknown.NAMED.is(match.slots()[slot]);
        }
        return isInvention
                && atlas.isCyclic(rule)
                && Arrays.stream(target.formulas)
                        .anyMatch(formula -> formula != null
                                && rule.isInvented(formula.term())
                                && formula.operands().isEmpty())
                && (atlas.recursion.isAround(target.table) || atlas.recursion.inventions.mayNotEnd(rule));
    }

    private int depth() {
        int depth = witness.claim().depth();
        for (int atom = 0; atom < rule.body.size(); atom++) {
            depth = atom == target.anchor || rule.isImplied[atom]
                    ? depth
                    : Math.max(depth, row(atom).support().depth());
        }
        // Round a recursion, depth must grow by at least the rounds that pass.
        return depth
                + (atlas.recurses()
                                && target.peer != speaker.plan.self
                                && atlas.canFlip(target.id)
                                && atlas.recursion.isAround(target.table)
                        ? Tau.ROUNDS_OF_A_HOP
                        : 1);
    }

    private void sendValues(Address to) {
        Map<Address, Cell[]> said = new LinkedHashMap<>(2);
        if (!isReturn && ghost == null) {
            said.put(to, new Cell[target.formulas.length]);
        }
        for (Target.Formula formula : target.formulas) {
            if (formula != null && formula.place() != target.place()) {
                send(formula, isReturn ? homeOf(formula, to) : to, said);
            }
        }
        if (movesHome) {
            sendKey(to, said);
        }
        said.forEach((address, cells) -> give(
                address,
                isReturn || ghost != null
                        ? Claim.patch(address.birth, isReturn ? 0 : Claim.LATE, cells)
                        : support(address, cells)));
        if (!said.isEmpty() && (ghost == null || isReturn)) {
            for (Given name : translation.names) {
                if (!isReturn || mentions(said, name.row().getFirst())) {
                    speaker.name(name);
                }
            }
        }
    }

    /** A return goes by its home's key. To name the id that it would have had would bind it there, and wake all that refer to that row. */
    private static boolean mentions(Map<Address, Cell[]> said, Value id) {
        return said.entrySet().stream()
                .anyMatch(each -> each.getKey().key.contains(id)
                        || Plan.valuesOf(Claim.patch(Tau.NONE, 0, each.getValue()))
                                .contains(id));
    }

    /** Of several rows there, a value goes back to the one whose value it has replaced. */
    private Address homeOf(Target.Formula formula, Address usual) {
        Spot spot = formula.owners().getFirst();
        Address found = usual;
        Cell strongest = null;
        for (int i = 0;
                spot.atom() == target.anchor
                        && i < witness.part().life().statements.size();
                i++) {
            Claim claim = witness.part().life().statements.get(i).claim();
            Cell said = claim.cell(spot.column());
            if (said != null
                    && Home.in(claim.homes(), target.table) instanceof Home theirs
                    && (strongest == null || row(spot.atom()).rel().compareStrength(said, strongest) < 0)) {
                strongest = said;
                found = new Address(theirs.key(), theirs.birth());
            }
        }
        return found;
    }

    /** News replaces what the claim said. An echo is not sent: the claim goes on saying what it did, while that edit stands. */
    private void send(Target.Formula formula, Address to, Map<Address, Cell[]> said) {
        if (isReturn && !speaker.remembersReturns() && translation.isOnlyEcho(formula)) {
            return;
        }
        List<Cell> cells = new ArrayList<>(1);
        List<Translation.Result> results = translation.all(formula);
        Map<Address, Cell> standing =
                isReturn || results.size() > 1 || results.getFirst().isEcho() ? standing(formula) : Map.of();
        for (Translation.Result result : results) {
            Cell cell = result.cell();
            boolean mayReturn = cell.kind() != Cell.Kind.NULL && isKept(cell, formula);
            boolean takesBack = result.isOnlyStated()
                    && standing.get(to) instanceof Cell sent
                    && !sent.value().equals(cell.value())
                    && sent.age().isBefore(cell.age());
            speaker.hasRecalled |= takesBack;
            if ((!result.isEcho() || takesBack) && (!isReturn || (mayReturn && !wentElsewhere(cell, to, standing)))) {
                cells.add(cell);
            } else if (!isReturn
                    && (target.identity.contains(formula.column()) || (isName(formula) && !standing.containsKey(to)))) {
                cells.add(cell.replaced());
            } else {
                speaker.hasRecalled |= results.size() > 1 || !standing.isEmpty();
                if (standing.get(to) instanceof Cell earlier) {
                    cells.add(earlier);
                }
                if (!isReturn && needsCopy(formula, result, standing.containsKey(to))) {
                    cells.add(target.gathers ? cell.replaced() : cell);
                }
            }
        }
        say(to, formula, cells, said);
        standing.forEach((other, cell) -> {
            if (isReturn && !other.equals(to) && cell.isCorrection()) {
                say(other, formula, new ArrayList<>(List.of(cell)), said);
            }
        });
    }

    private boolean isName(Target.Formula formula) {
        return atlas.naming(target.table) instanceof List<Integer> naming && naming.contains(formula.column());
    }

    /** A correction stays addressed to the row that it was first sent to. */
    private static boolean wentElsewhere(Cell cell, Address to, Map<Address, Cell> standing) {
        boolean wentElsewhere = false;
        for (Map.Entry<Address, Cell> sent : standing.entrySet()) {
            if (sent.getValue().causes().equals(cell.causes()) && cell.isCorrection()) {
                if (sent.getKey().equals(to)) {
                    return false;
                }
                wentElsewhere = true;
            }
        }
        return wentElsewhere;
    }

    /** An outgoing claim takes an echo along if its row would lack it. */
    private boolean needsCopy(Target.Formula formula, Translation.Result result, boolean hasOther) {
        Route route = result.cause().route();
        return rule.isInvented(formula.term())
                || hasBeenThere(target, witness)
                || (!hasOther && result.cell().isCorrection() && !target.isCounted)
                || (route.isReturned
                        && (!hasOther
                                || Arrays.stream(target.formulas)
                                        .noneMatch(other -> other != null && route.wasIn(other.place()))));
    }

    /** By address, the latest value that this line has sent whose edit still stands. */
    private Map<Address, Cell> standing(Target.Formula formula) {
        Map<Address, Cell> standing = Map.of();
        for (Given given : speaker.memory) {
            Claim claim = given.claim();
            if (given.line() != line
                    || given.head() != target.id
                    || claim.is(Claim.NAME)
                    || isReturn == (claim.exists() || claim.is(Claim.LATE))) {
                continue;
            }
            Address address = new Address(given.row(), claim.birth().isSome() ? claim.birth() : claim.member());
            for (Cell cell = (claim.member().isNone() ? claim : claim.datedBy(claim.member())).cell(formula.column());
                    cell != null;
                    cell = cell.next()) {
                if (translation.stands(cell, formula)
                        && !(translation.isClearedSince(formula, cell) && !speaker.saidLast(given))) {
                    standing = standing.isEmpty() ? new LinkedHashMap<>(2) : standing;
                    standing.merge(
                            address,
                            cell.before(null),
                            (one, other) -> one.age().isAfter(other.age()) ? one : other);
                }
            }
        }
        return standing;
    }

    private void say(Address to, Target.Formula formula, List<Cell> cells, Map<Address, Cell[]> said) {
        if (!target.distrusted.isEmpty()) {
            cells.removeIf(cell -> cell.taint().meets(target.distrusted));
        }
        // Each child has a blank of its own, so no two would say the same. One that this head invents is the same for
        // all.
        if (target.isCounted
                && target.isGathered(formula)
                && !target.identity.contains(formula.column())
                && !rule.isInvented(formula.term())) {
            cells.removeIf(cell -> Unknown.BLANK.is(cell.value()));
        }
        if (ghost != null) {
            cells.removeIf(cell -> !isKept(cell, formula)
                    || (Tau.max(ghost.left, cell.age()).isBefore(rule.changed) && !speaker.hasSent(target.peer, cell)));
            cells.addAll(isReturn || ghost.left.isBefore(rule.added) ? List.of() : translation.undoneSince(formula));
        }
        if (!cells.isEmpty()) {
            said.computeIfAbsent(to, _ -> new Cell[target.formulas.length])[formula.column()] = Cell.chain(
                    cells.size() == 1 ? cells : cells.stream().distinct().toList());
        }
    }

    private Claim support(Address to, Cell[] cells) {
        Cell exists = witness.claim().support();
        Route route = exists.route();
        Taint taint = exists.taint();
        List<Home> homes = homes();
        for (int atom = 0; atom < rule.body.size(); atom++) {
            if (atom != target.anchor) {
                taint = rule.isImplied[atom]
                        ? taint
                        : taint.with(row(atom).support().support().taint());
                route = joinParent(atom, route, homes);
                restOn(row(atom));
            }
        }
        if (target.gathers || target.combines) {
            homes.replaceAll(Home::asSource);
        }
        if (!target.keepsKeys) {
            homes.replaceAll(one -> one.withKey(speaker.plan.seal.closeForItsPeer(one.key())));
        }
        if (!guards().isEmpty()) {
            homes.add(new Home(Home.GUARDS, Tau.NONE, guards(), false));
        }
        for (Spot spot : target.tested) {
            taint = taint.with(translation.read(spot).getFirst().taint());
        }
        for (int column : target.identity) {
            Cell part = translation.identity(column).cell();
            taint = taint.with(part.taint());
            route = route.plusColumnsOf(part.route());
        }
        Tau latest = Tau.NONE;
        for (Image.Witness other : row(target.anchor).witnesses()) {
            latest = target.gathers
                            || hasBeenThere(target, other)
                            || (other != witness
                                    && other.claim().root().origin() == target.peer
                                    && target.peer != speaker.plan.self)
                    ? latest
                    : Tau.max(latest, other.latest(row(target.anchor).rel()));
            latest = target.gathers
                            || hasBeenThere(target, other)
                            || row(target.anchor).rel().isParent
                            || other.claim().is(Claim.DEDUCED)
                    ? latest
                    : Tau.max(latest, other.statement().members().last().txn());
        }
        for (int atom = 0; atom < rule.body.size() && latest.isSome() && !target.isCounted; atom++) {
            latest = target.isGuard[atom] && row(atom).own() != null
                    ? Tau.max(latest, row(atom).life().birth.txn())
                    : latest;
        }
        boolean isOfAnotherBirth =
                !witness.claim().birth().equals(witness.part().life().birth)
                        && latest.isSome()
                        && exists.author().equals(to.birth.txn());
        int flags = (isMoved(to, taint) ? Claim.MOVED : 0)
                | (isOfAnotherBirth
                                || witness.claim().is(Claim.LINGERS)
                                || !witness.part().life().isLive()
                        ? Claim.LINGERS
                        : 0);
        flags |= target.mentions ? Claim.MENTION : 0;
        // Once this is remembered, another match that gives the same row has moved too.
        speaker.hasRecalled |= (flags & Claim.MOVED) != 0;
        return new Claim(
                to.birth,
                exists.by(translation.extend(route, target.gathers).plus(target.place()), taint),
                homes,
                latest,
                depth(),
                flags,
                Tau.NONE,
                cells);
    }

    /** Readers count the matches of a counted row themselves. */
    private void restOn(Image row) {
        if (!target.isCounted && (row.own() != null || !row.rel().isParent)) {
            speaker.rests.merge(target.peer, Stamps.of(row.life().since), Stamps::with);
        }
    }

    /** A copy has moved if its anchor has, or if this line gave it under another key before. */
    private boolean isMoved(Address to, Taint taint) {
        if (!target.canMove) {
            return false;
        }
        boolean isMoved = witness.claim().is(Claim.MOVED);
        for (int column : target.identity) {
            isMoved |= !translation.identity(column).cell().isInsert();
        }
        boolean wasElsewhere = false;
        for (Given given : target.isCounted ? List.<Given>of() : speaker.memory) {
            boolean isSame = given.line() == line
                    && given.claim().exists()
                    && given.claim().support().taint().equals(taint);
            if (isSame && to.isOf(given)) {
                return isMoved || given.claim().is(Claim.MOVED);
            }
            wasElsewhere |= isSame;
        }
        return isMoved || wasElsewhere;
    }

    /** Only those that a row there can come back to. A gathered row goes on naming the homes that it began with. */
    private List<Home> homes() {
        List<Home> homes = new ArrayList<>(witness.claim().homes().size() + 2);
        for (Home earlier : witness.claim().homes()) {
            if (earlier.table() != rule.tables[target.anchor] && isRemembered(earlier.table())) {
                Home first = witness.claim().latest().isNone()
                        ? Home.in(witness.part().life().homes, earlier.table())
                        : null;
                homes.add(first != null ? first : earlier);
            }
        }
        if (isRemembered(rule.tables[target.anchor])) {
            homes.add(homeHere(target.anchor, witness.part()));
        }
        return homes;
    }

    private boolean isRemembered(int table) {
        if (!atlas.knows(table)) {
            speaker.tables.world.noteGuess();
        }
        return atlas.leads(target.table, table);
    }

    private Home homeHere(int atom, Image.Piece part) {
        boolean isOwn = atom == target.anchor && witness.statement().isOwn();
        List<Value> key = isOwn ? witness.storedKey() : part.key();
        boolean isOpen = true;
        for (int i = 0; i < key.size(); i++) {
            isOpen &= !key.get(i).isReal() || match.join().isKeySelected[atom][i];
        }
        return new Home(
                rule.tables[atom],
                part.life().birth,
                isOpen ? key : speaker.plan.seal.close(key),
                true,
                isOwn && row(atom).rel().canMove);
    }

    /** A parent, and the rows that it is a copy of, are homes too. It is not supported in return, unless it was gathered. */
    private Route joinParent(int atom, Route route, List<Home> homes) {
        Image parent = row(atom);
        if ((target.roles[atom] == Target.Role.OTHER && !target.combines)
                || target.isGuard[atom]
                || parent.rel() == row(target.anchor).rel()) {
            return route;
        }
        boolean wasGathered = parent.life().route.wasIn(target.place());
        boolean isGatheredFurtherOn = !wasGathered
                && parent.support().latest().isNone()
                && parent.life().isLive()
                && parent.life()
                        .route
                        .tables()
                        .anyMatch(table -> table != rule.tables[atom] && atlas.supports(target.table, table));
        for (int i = isGatheredFurtherOn ? 0 : -1; i < parent.life().homes.size(); i++) {
            int table = i < 0 ? rule.tables[atom] : parent.life().homes.get(i).table();
            if ((i < 0 || parent.life().homes.get(i).isOriginal()) && isRemembered(table)) {
                if (Home.in(homes, table) == null) {
                    homes.add((i < 0
                                    ? homeHere(atom, parent.parts().getFirst())
                                    : parent.life().homes.get(i))
                            .asSource());
                }
                route = wasGathered ? route : route.plus(Route.beside(Route.place(table, -1)));
            }
        }
        return route;
    }

    private void give(Address to, Claim claim) {
        if (speaker.isErasing || (claim.exists() && claim.support().taint().meets(target.distrusted))) {
            return;
        }
        int source = target.isCounted
                ? 0
                : speaker.source(
                        claim.exists()
                                ? distinction()
                                : mix(mix(distinction(), to.birth.hash() + claim.flags()), line));
        speaker.give(new Given(
                target.peer,
                target.id,
                to.key,
                translation.subject(),
                line,
                source,
                target.isCounted ? repeatable(claim) : claim));
    }

    /** Matches of one driver make one claim, unless they say different things. */
    private long distinction() {
        long hash = mix(
                mix(target.id, witness.part().key().hashCode()),
                witness.claim().support().taint().hashCode());
        for (int atom = 0; atom < target.roles.length; atom++) {
            if (target.roles[atom] == Target.Role.OTHER) {
                hash = mix(
                        hash,
                        target.combines
                                ? row(atom).life().birth.hash()
                                        + row(atom).parts().getFirst().key().hashCode()
                                : row(atom).support().support().taint().hashCode());
            }
        }
        for (int slot : target.combines ? Set.<Integer>of() : target.said) {
            if (target.roles[target.spots[slot].atom()] == Target.Role.OTHER) {
                Cell cell = translation.read(target.spots[slot]).getFirst();
                hash = mix(hash, cell.value().hashCode() * 31L + cell.route().hashCode());
            }
        }
        return hash;
    }

    /** Takes out when the driver was inserted, so that all drivers which say the same give one claim. The receiver dates it. */
    private Claim repeatable(Claim claim) {
        Tau member =
                target.gathers ? witness.part().life().birth : row(rule.driver).life().birth;
        Tau stamp = member.txn();
        boolean isGathered = target.gathers && claim.exists();
        boolean isDated = isGathered;
        Cell[] cells = claim.cells().clone();
        for (int c = 0; c < cells.length; c++) {
            if (cells[c] != null && cells[c].isInsert() && target.isGathered(target.formulas[c])) {
                cells[c] = cells[c].redated(stamp, stamp.ageless());
                isDated |= !cells[c].equals(claim.cell(c));
            }
            if (cells[c] != null && target.isGathered(target.formulas[c])) {
                cells[c] = cells[c].lessChoosers();
            }
        }
        Cell support = claim.exists() ? claim.support() : null;
        if (support != null && isGathered) {
            Tau age = support.age().equals(stamp) || claim.depth() == 1
                    ? support.age().ageless()
                    : support.age();
            support = new Cell(
                    Value.NULL,
                    support.kind(),
                    support.verb(),
                    age,
                    age,
                    Stamps.of(age),
                    Stamps.NONE,
                    support.taint(),
                    support.route(),
                    Tau.NONE,
                    null);
        }
        return !isDated
                ? claim.withCells(cells)
                : new Claim(
                        isGathered ? Tau.NONE : claim.birth(),
                        support,
                        claim.homes(),
                        claim.latest(),
                        claim.depth(),
                        claim.flags(),
                        member,
                        cells);
    }

    /** A delete or a NULL follows the matches that there were before its transaction. */
    private void passErasures(Address to) {
        if (!target.gathers || witness.claim().route().wasIn(target.place())) {
            target.wholes.forEach(atom -> passErasure(new Spot(atom, Erasure.ROW), to, Erasure.ROW));
        }
        for (Target.Formula formula : target.formulas) {
            if (formula != null
                    && formula.place() != target.place()
                    && formula.operands().size() == 1) {
                passErasure(formula.owners().getFirst(), isReturn ? homeOf(formula, to) : to, formula.column());
            }
        }
    }

    private void passErasure(Spot from, Address to, int column) {
        for (Image.Piece part : row(from.atom()).parts()) {
            for (Erasure erasure : speaker.tables.world.state(row(from.atom()).rel(), part.key()).passing) {
                if (erasure.stamp().equals(speaker.txn)
                        && erasure.column() == from.column()
                        && erasure.birth().equals(part.life().birth)) {
                    Claim body = new Claim(
                            to.birth,
                            Cell.bare(Value.NULL, Tau.NONE, Route.EMPTY),
                            List.of(),
                            erasure.until(),
                            0,
                            0,
                            Tau.NONE,
                            new Cell[column + 1]);
                    speaker.erase(new Given(
                            target.peer, target.id, to.key, translation.subject(), line, speaker.source(line), body));
                }
            }
        }
    }

    /**
     * A ghost sends corrections. If it was deleted here, or moved to this row by a correction, it also leaves the values that it gave, but
     * for those of own rows that went with it.
     */
    private boolean isKept(Cell cell, Target.Formula formula) {
        if (cell.isCorrection() || ghost == null) {
            return true;
        }

        return cell.kind() == Cell.Kind.ENTERED
                && (ghost.isDeleted
                        || target.references.stream()
                                .anyMatch(spot ->
                                        translation.read(spot).getFirst().isCorrection()))
                && (cell.author().origin() != speaker.plan.self
                        || (speaker.txn.isAfter(ghost.left) && speaker.stillSends(target.peer, cell))
                        || formula.owners().stream()
                                .allMatch(spot -> speaker.tables.current(row(spot.atom())) instanceof Image now
                                        && now.life().isLive()));
    }

    /** Its row came from the rows that other heads return to, and has since got a value for this head. That is for a row of its own. */
    private boolean isNewSibling() {
        return !target.rivals.isEmpty()
                && home != null
                && ghost == null
                && row(target.anchor).witnesses().stream()
                        .allMatch(other -> !(Home.in(other.claim().homes(), target.table) instanceof Home theirs)
                                || isRivals(theirs))
                && Arrays.stream(target.formulas)
                        .filter(formula -> formula != null && formula.place() != target.place())
                        .flatMap(formula -> formula.owners().stream())
                        .flatMap(spot -> translation.read(spot).stream())
                        .anyMatch(cell -> cell.kind().compareTo(Cell.Kind.REPLACED) >= 0
                                && !cell.route().touches(target.table));
    }

    private boolean isRivals(Home other) {
        return !Seal.isSealed(other.key())
                && target.rivals.stream()
                        .anyMatch(term -> other.key()
                                .get(target.atom.table().key().indexOf(term.column()))
                                .equals(((Literal) term.value()).value()));
    }

    private boolean isCorrectedKey(int column) {
        Translation.Result result = translation.identity(column);
        return !result.isEcho() && !result.cell().isInsert() && !isOnlyRenamed(target.formulas[column]);
    }

    /** The parts of the key that differ from its home's. They all belong to the latest correction of it. */
    private void sendKey(Address to, Map<Address, Cell[]> said) {
        Cell latest = target.identity.stream()
                .filter(this::isCorrectedKey)
                .map(column -> translation.identity(column).cell())
                .max(Comparator.comparing(Cell::age))
                .orElseThrow();
        for (int column : target.identity) {
            Value value = translation.identity(column).cell().value();
            if (Seal.isSealed(to.key)
                    || !Unknown.usual(to.key.get(target.atom.table().key().indexOf(column)))
                            .equals(Unknown.usual(value))) {
                say(
                        to,
                        target.formulas[column],
                        new ArrayList<>(List.of(latest.with(value, Cell.Kind.ENTERED)
                                .by(latest.route().flagged(true, false), latest.taint()))),
                        said);
            }
        }
    }
}
