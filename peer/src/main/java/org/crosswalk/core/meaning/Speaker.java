package org.crosswalk.core.meaning;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.program.Rule;
import org.crosswalk.core.program.Target;
import org.crosswalk.network.Mapping.Atom;
import org.crosswalk.network.Table;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Tau;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The second step function: what one item's rules give, from the items of its peer and from what it gave at the end of the last
 * transaction. Stepping it again with nothing changed changes nothing, so a runner may step it more often than is needed.
 */
public final class Speaker {
    /** An item that takes back claims more often than this in one transaction stays as it is, and reports a stopped chase. */
    private static final int MOST_FLIPS = 8;

    private static final int MOST_EARLIER = 4;
    private static final int MOST_TURNS = 3;

    /** The births of this item that were deleted at their origin in this transaction. */
    public Stamps dead = Stamps.NONE;
    /** The transactions that brought the rows which it has looked up. Provenance does not name them. */
    public final Map<Integer, Stamps> rests = new HashMap<>(4);
    /** A later round of this transaction in which it must be stepped, even if nothing changes; or 0. */
    public int alarm;

    final Plan plan;

    final Tables tables;
    final Rel rel;
    final List<Value> key;
    final Tau txn;
    /** What it remembers, and whether it has had to ask that. */
    List<Given> memory = List.of();

    boolean hasRecalled;
    /** What it said in the round before. */
    List<Given> lastRound = List.of();
    /** In the pass that sends deletes on, over the rows as they were before the transaction. */
    boolean isErasing;
    /** It is a binding whose reasons do not count in this round. */
    boolean isDoubted;

    private final Rules rules;
    private final boolean isLocal;
    private List<Given> claims = List.of();
    private final Map<Object, Integer> places = new HashMap<>();
    private final List<Given> names = new ArrayList<>();
    private final List<Given> erasures = new ArrayList<>();
    private List<Said.Told> told = List.of();
    private List<Given> frozen = List.of();
    private int stoppedAt = -1;
    private int standing;

    /** An item has two speakers: one for the rules that lead to its own peer, and one for the rest. */
    public Speaker(Plan plan, World world, Rel rel, List<Value> key, boolean isLocal, Tau txn) {
        this.plan = plan;
        rules = plan.rulesAt(txn);
        this.rel = rel;
        this.key = key;
        this.isLocal = isLocal;
        this.txn = txn;
        tables = new Tables(plan, world);
    }

    /** {@code last} is what it said in the round before, and {@code settled} what it said before this transaction. */
    public Said step(Said settled, Said last, int round) {
        told = rules.stillTold(settled.told());
        frozen = rules.kept(settled.claims());
        lastRound = last.claims();
        Doubt doubt = isLocal && rel.isBindings && Unknown.isNameless(key.getFirst())
                ? Doubt.ofLag(last.lag())
                        .next(tables.world.before(txn).sibling(rel, key), tables.world.sibling(rel, key), round)
                : Doubt.NONE;
        isDoubted = round < doubt.until() && doubt.until() < plan.atlas.lastRound;
        alarm = isDoubted ? doubt.until() : 0;
        Said wanted = wanted(settled.claims(), settled.earlier());
        if (round >= plan.atlas.lastRound) {
            return withholding(wanted, last.claims(), last.erasures(), last.flips());
        } else if (last.withheld() != 0 && last.flips() == 0 && fingerprint(wanted) == last.withheld()) {
            return last;
        }
        int lag = rel.isBindings ? doubt.asLag() : plan.atlas.recurses() ? lag(last, round) : 0;
        if (lag == 0) {
            return bounded(wanted, last);
        }
        Said said = bounded(paced(wanted, last, round, lag), last);
        return new Said(
                said.claims(),
                said.earlier(),
                said.erasures(),
                said.told(),
                said.stoppedAt(),
                said.flips(),
                said.withheld(),
                lag);
    }

    /** What rested on a deduction that is taken back now, and is deeper by n, is gone in n rounds. */
    private int lag(Said last, int round) {
        int lag = last.lag();
        for (Given was : last.claims()) {
            if (isDeduced(was)
                    && !(places.get(Deduction.fact(was)) instanceof Integer at && !isDeeper(claims.get(at), was))) {
                lag = Math.max(lag, Tau.ROUNDS + round - was.claim().depth());
            }
        }
        return lag;
    }

    /** A new or deeper deduction waits until it cannot rest on one that was taken back. So no rows are left supporting each other. */
    private Said paced(Said wanted, Said last, int round, int lag) {
        Map<Object, Given> standing = new HashMap<>();
        last.claims().stream().filter(Speaker::isDeduced).forEach(was -> standing.put(Deduction.fact(was), was));
        List<Given> ripe = new ArrayList<>();
        for (Given given : wanted.claims()) {
            int due = Math.min(lag - Tau.ROUNDS + given.claim().depth(), plan.atlas.lastRound);
            if (due <= round
                    || !isDeduced(given)
                    || (standing.get(Deduction.fact(given)) instanceof Given was && !isDeeper(given, was))) {
                ripe.add(given);
            } else {
                alarm = alarm == 0 ? due : Math.min(alarm, due);
            }
        }
        return new Said(ripe, wanted.earlier(), wanted.erasures(), wanted.told(), wanted.stoppedAt(), 0, 0);
    }

    private static boolean isDeduced(Given given) {
        return given.claim().is(Claim.DEDUCED);
    }

    private boolean canFlip(Given given) {
        return plan.atlas.canFlip(given.head());
    }

    private Said bounded(Said wanted, Said last) {
        if ((last.claims().isEmpty() && last.flips() < MOST_FLIPS)
                || wanted.claims().equals(last.claims())) {
            return flipped(wanted, last.flips());
        }
        Map<Object, Given> next = new HashMap<>();
        wanted.claims().forEach(given -> next.put(place(given), given));
        if (last.flips() < MOST_FLIPS) {
            boolean takesBack = last.claims().stream()
                    .anyMatch(was -> canFlip(was)
                            && !(next.get(place(was)) instanceof Given is
                                    && (isDeeper(is, was) || is.equals(was) || bindsAlike(is, was))));
            return flipped(wanted, last.flips() + (takesBack ? 1 : 0));
        }
        // From here on its claims can only deepen or end.
        List<Given> kept = last.claims().stream()
                .filter(was -> canFlip(was) && next.containsKey(place(was)))
                .map(was -> next.get(place(was)) instanceof Given is && isDeeper(is, was) ? is : was)
                .distinct()
                .toList();
        kept = both(wanted.claims().stream().filter(given -> !canFlip(given)).toList(), kept);
        return withholding(wanted, kept, wanted.erasures(), last.flips());
    }

    private static boolean isDeeper(Given one, Given other) {
        return one.claim().depth() > other.claim().depth();
    }

    /** It stays so until what it would say changes in a later transaction. */
    private Said withholding(Said wanted, List<Given> kept, List<Given> passed, int flips) {
        if (kept.equals(wanted.claims())) {
            return new Said(kept, wanted.earlier(), passed, told, wanted.stoppedAt(), flips, 0);
        }
        int mapping = wanted.claims().stream()
                .mapToInt(given -> given.head() / Plan.HEADS - 1)
                .reduce(0, Math::max);
        return new Said(
                kept,
                wanted.earlier(),
                passed,
                wanted.told(),
                mapping,
                flips,
                fingerprint(wanted(kept, wanted.earlier())));
    }

    private static Said flipped(Said said, int flips) {
        return flips == 0
                ? said
                : new Said(said.claims(), said.earlier(), said.erasures(), said.told(), said.stoppedAt(), flips, 0);
    }

    private static int fingerprint(Said said) {
        return said.claims().hashCode() | 1;
    }

    /** What it says must be what it would say again, having said it. */
    private Said wanted(List<Given> said, List<Given> earlier) {
        if (rel == plan.keyedEdits) {
            KeyedEdit.speak(this);
            return new Said(List.of(), List.of(), List.copyOf(erasures), told, -1, 0, 0);
        }
        speak(said, earlier);
        for (int turn = 0;
                turn < MOST_TURNS
                        && hasRecalled
                        && !both(claims, superseded(said, earlier)).equals(memory);
                turn++) {
            speak(claims, superseded(said, earlier));
        }
        if (rel.isHeeded(txn)) {
            isErasing = true;
            speakFor(tables.before(txn));
            isErasing = false;
        }
        return new Said(claims, superseded(said, earlier), List.copyOf(erasures), told, stoppedAt, 0, 0);
    }

    private static List<Given> both(List<Given> some, List<Given> others) {
        return others.isEmpty()
                ? some
                : Stream.concat(some.stream(), others.stream()).toList();
    }

    private List<Given> superseded(List<Given> said, List<Given> earlier) {
        List<Given> returns = List.of();
        for (Given given : both(said, earlier)) {
            boolean isReturn = !given.claim().exists() && given.claim().flags() == 0 && given.head() != Plan.SCOUT;
            returns = (isReturn || isComputedAnew(given)) && returns.size() < MOST_EARLIER && !claims.contains(given)
                    ? State.plus(returns, given)
                    : returns;
        }
        return returns;
    }

    private void speak(List<Given> said, List<Given> earlier) {
        memory = both(said, earlier);
        standing = said.size();
        claims = new ArrayList<>();
        places.clear();
        names.clear();
        hasRecalled = false;
        stoppedAt = -1;
        frozen.forEach(this::give);
        if (isLocal && !plan.speaksHere(rel, key, tables.world.sibling(rel, key))) {
            return;
        }
        Image row = speakFor(tables);
        for (Given name : names) {
            if (claims.stream()
                    .noneMatch(given -> given.head() == name.head()
                            && given.claim().exists()
                            && given.row().equals(name.row()))) {
                give(name);
            }
        }
        if (isLocal) {
            Tables unbound = new Tables(plan, tables.world, true);
            new Directory(this, unbound).speak(row);
            new Equalities(this, unbound).speak(row);
            if (row != null) {
                new PlaceholderParents(this).speak(row);
            }
        } else {
            if (row != null) {
                scout(row);
            }
            tellBindings();
        }
    }

    /** Returns its live row, or null. */
    private @Nullable Image speakFor(Tables now) {
        if (rel.isBindings) {
            return null;
        }
        List<Life> lives = now.world.sibling(rel, key).lives(rel);
        Image merged = now.row(rel, key, true);
        Image row = lives.isEmpty() || !lives.getFirst().isLive() ? null : merged;
        boolean mayLinger = merged == null && rel.isParent && !lives.isEmpty() && !lives.getFirst().isDeleted;
        Image driver = mayLinger ? now.ghost(rel, new Image.Piece(key, lives.getFirst())) : row;
        if (driver != null) {
            for (Join join : rules.joins(driver, isLocal, now)) {
                for (Match match : mayLinger && !join.rule.isImplied[join.rule.driver]
                        ? List.<Match>of()
                        : matches(join, driver, now)) {
                    for (Target target : join.rule.targets) {
                        Claimant.give(this, now, target, match, null);
                    }
                }
            }
        }
        for (Life life : lives) {
            boolean goesOnUnderItsId = rel.naming != null
                    && merged != null
                    && merged.parts().stream().anyMatch(part -> part.life() == life);
            if (life.isRekeyed) {
                if (isLocal && !isErasing) {
                    showUnderNewKey(life);
                }
            } else if (!life.isLive() && !goesOnUnderItsId && (plan.circles(rel) || isErasing)) {
                recall(now, now.ghost(rel, new Image.Piece(key, life)));
            }
            if (life.isDead && life.left.equals(txn)) {
                dead = dead.with(Stamps.of(life.birth));
            }
        }
        return row;
    }

    /** A row that has left goes on sending corrections, joined with the rows of its last moment. */
    private void recall(Tables now, Image ghost) {
        Life life = ghost.life();
        Tables then = tables.before(life.left);
        boolean isLate = readCells(ghost)
                .map(List::getFirst)
                .anyMatch(cell -> cell.isCorrection() && cell.age().isAfter(life.left));
        Image asThen = then.resolved(
                life.isDeleted && then.current(ghost) instanceof Image last ? ghost.withEntriesOf(last) : ghost);
        boolean isCorrected = readCells(ghost).flatMap(List::stream).anyMatch(Cell::isCorrection);
        List<Join> joins = new ArrayList<>(rules.joins(asThen, isLocal, then));
        rules.joinsOfGhosts(rel, isLocal).stream()
                .filter(join -> isCorrected || join.rule.reach(join.start).contains(join.rule.driver))
                .forEach(joins::add);
        joins.forEach(join -> recall(now, then, isLate ? now : then, join, asThen, life));
        // A hidden row may be moved at its source. The corrections of the parents that it had stay at home all the
        // same.
        if (life.isHidden
                && then.current(ghost) instanceof Image last
                && !Arrays.equals(last.values(), asThen.values())) {
            rules.joins(last, isLocal, then).forEach(join -> recall(now, then, then, join, last, life));
        }
    }

    private void recall(Tables now, Tables then, Tables spare, Join join, Image row, Life ghost) {
        for (Match match : !join.rule.deduces && (plan.atlas.isCyclic(join.rule) || isErasing)
                ? Match.all(join, row, then, spare)
                : List.<Match>of()) {
            for (Target target : join.rule.targets) {
                if (target.recalls(join.start)
                        && (row.life() == ghost || target.roles[join.start] != Target.Role.TWIN)
                        && !match.isBroken()
                        && updated(now, then, match, target, ghost) instanceof Match updated) {
                    Claimant.give(this, then, target, updated, ghost);
                }
            }
        }
    }

    private Stream<List<Cell>> readCells(Image row) {
        return IntStream.range(0, rel.width)
                .filter(column -> rel.isRead[column])
                .mapToObj(row.cells()::get);
    }

    /** Own guards are read as they are now. Other rows only lose what has been undone. */
    private @Nullable Match updated(Tables now, Tables then, Match match, Target target, Life ghost) {
        int start = match.join().start;
        Image[] rows = match.rows().clone();
        for (int atom = 0; atom < rows.length; atom++) {
            Image current = atom == start ? null : now.current(rows[atom]);
            if (target.isGuard[atom]
                    && rows[atom].own() != null
                    && (current == null
                            || (!current.life().isLive() && !current.life().left.equals(ghost.left)))) {
                return null;
            } else if (current != null) {
                rows[atom] = then.resolved(lessUndone(rows[atom], current));
            }
        }
        return match.seenAs(rows);
    }

    private static Image lessUndone(Image frozen, Image current) {
        List<List<Cell>> cells = new ArrayList<>(frozen.cells());
        Value[] values = frozen.values().clone();
        for (int c = 0; c < values.length; c++) {
            List<Cell> present = current.cells().get(c);
            List<Cell> standing = new ArrayList<>(cells.get(c));
            if (standing.removeIf(cell -> cell.isCorrection()
                    && present.stream()
                            .noneMatch(other -> other.age().isAtLeast(cell.age()) && !other.route().isCopy))) {
                Tau undone = frozen.winner(c).age();
                present.stream()
                        .filter(cell -> cell.isCorrection() && cell.age().isBefore(undone) && !standing.contains(cell))
                        .toList()
                        .forEach(standing::add);
                standing.sort(frozen.rel()::compareStrength);
                cells.set(
                        c,
                        standing.isEmpty()
                                ? List.of(frozen.support().support().with(Value.NULL, Cell.Kind.NULL))
                                : standing);
                values[c] = cells.get(c).getFirst().value();
            }
        }
        return new Image(frozen.rel(), frozen.parts(), frozen.witnesses(), cells, values);
    }

    /** Tells a guarded mapping's target of each subject for which the guard is open. */
    private void scout(Image row) {
        for (Rules.Scout scout : rules.scouts(rel, key)) {
            Value subject = row.values()[scout.column()];
            if (scout.parent() != null) {
                List<Image> parents = tables.find(scout.parent().byKey, List.of(subject));
                subject = parents.isEmpty() ? Value.NULL : parents.getFirst().values()[scout.nameColumn()];
            }
            if (!(subject instanceof Value.Null)) {
                List<Value> tag = List.of(new Value.Int(plan.tag(subject)));
                Claim open = new Claim(
                        Binding.BIRTH,
                        Cell.bare(Value.NULL, Tau.NONE, Route.EMPTY),
                        List.of(),
                        Tau.NONE,
                        1,
                        0,
                        Tau.NONE,
                        new Cell[1]);
                give(new Given(scout.peer(), Plan.SCOUT, tag, tag, 0, source(0), open));
            }
        }
    }

    /** Placeholders travel as they are spelled. What they stand for follows to each neighbour that was ever shown one. */
    private void tellBindings() {
        for (int i = 0; i < told.size(); i++) {
            Said.Told one = told.get(i);
            if (rel.naming != null && txn.isOld()) {
                tables.binding.spellings(one.placeholder()).stream()
                        .filter(Unknown.SHARED::is)
                        .forEach(old -> tell(one.peer(), old));
            }
            int place = Route.place(plan.atlas.idOfBindings(one.peer()), Binding.OFFER);
            List<Cell> offers = rel
                    .authors
                    .front(tables.world.about(one.placeholder(), () -> tables.binding.offers(one.placeholder())))
                    .stream()
                    .filter(offer -> !offer.route().wasIn(place))
                    .map(offer -> offer.by(offer.route().plus(place), offer.taint()))
                    .toList();
            if (!offers.isEmpty()) {
                bind(one.peer(), one.placeholder(), Binding.OFFER, Cell.chain(offers), 0);
                offers.forEach(offer -> tell(one.peer(), offer.value()));
            }
        }
    }

    void bind(int peer, Value placeholder, int column, Cell to, int source) {
        Cell[] cells = new Cell[Binding.WIDTH];
        cells[column] = to;
        give(new Given(
                peer,
                Plan.SCOUT,
                Binding.keyOf(placeholder),
                List.of(),
                column,
                source,
                Claim.patch(Binding.BIRTH, 0, cells)));
    }

    void tell(int peer, Value value) {
        if (Unknown.canBeBound(value)
                && peer != plan.self
                && !isErasing
                && !told.contains(new Said.Told(peer, value))) {
            told = State.plus(told, new Said.Told(peer, value));
        }
    }

    /** Of two matches that give one claim, the shallower support counts, and then the later values. */
    void give(Given given) {
        Integer known = places.putIfAbsent(given.isCounted() ? given.identity() : place(given), claims.size());
        if (known == null) {
            claims.add(given);
            return;
        }
        Claim first = claims.get(known).claim();
        Cell[] cells = first.cells().clone();
        for (int c = 0; c < cells.length; c++) {
            Cell other = given.claim().cell(c);
            cells[c] = cells[c] == null || (other != null && other.age().isAfter(cells[c].age())) ? other : cells[c];
        }
        Claim both = (given.claim().depth() < first.depth() ? given.claim() : first).withCells(cells);
        claims.set(
                known,
                new Given(
                        given.peer(), given.head(), given.row(), given.subject(), given.line(), given.source(), both));
    }

    /** Of the matches that give one fact, the shallowest counts, and then the oldest. */
    void deduce(Given given) {
        Integer known = places.putIfAbsent(Deduction.fact(given), claims.size());
        if (known == null) {
            claims.add(given);
        } else if (isDeeper(claims.get(known), given)
                || (!isDeeper(given, claims.get(known))
                        && given.claim()
                                .member()
                                .isBefore(claims.get(known).claim().member()))) {
            claims.set(known, given);
        }
    }

    private static Object place(Given given) {
        return List.of(given.peer(), given.head(), given.row(), given.source());
    }

    /** Says what a placeholder names, unless a support turns out to say so. */
    void name(Given name) {
        names.add(name);
    }

    void erase(Given erasure) {
        if (!erasures.contains(erasure)) {
            erasures.add(erasure);
        }
    }

    /** A ghost that is older than a mapping's text only repeats what that peer has had from it. */
    boolean hasSent(int peer, Cell correction) {
        return hasAge(memory, peer, correction);
    }

    boolean stillSends(int peer, Cell value) {
        return hasAge(memory.subList(0, standing), peer, value);
    }

    private static boolean hasAge(List<Given> claims, int peer, Cell correction) {
        return claims.stream()
                .filter(given -> given.peer() == peer)
                .flatMap(given -> Arrays.stream(given.claim().cells()))
                .flatMap(first -> Stream.iterate(first, cell -> cell != null, Cell::next))
                .anyMatch(cell -> cell.age().equals(correction.age()));
    }

    boolean remembersReturns() {
        for (int i = 0; i < memory.size(); i++) {
            if (!memory.get(i).claim().exists()) {
                return true;
            }
        }
        return false;
    }

    void stop(Rule rule) {
        stoppedAt = isErasing ? stoppedAt : rule.number;
    }

    /** A source that no other item uses. It is never 0. */
    int source(long salt) {
        return (int) plan.tags.own(new Encoder().fixed64(salt).number(rel.index).tuple(key)) | 1;
    }

    /** Whether a claim of its memory is one that it still gives. */
    boolean saidLast(Given given) {
        return memory.indexOf(given) < standing;
    }

    /** A reference that finds no parent is held here, and is read as the last one that did. So its row does not vanish further on. */
    private List<Match> matches(Join join, Image driver, Tables now) {
        List<Match> matches = Match.all(join, driver, now, null);
        Image read = driver;
        for (int i = 0;
                matches.isEmpty() && i < MOST_EARLIER && withEarlierReference(join, read, now) instanceof Image earlier;
                i++) {
            read = earlier;
            matches = Match.all(join, read, now, null);
        }
        return matches;
    }

    /** Null if each parent that the rule joins is there, or the row has never had another. */
    private @Nullable Image withEarlierReference(Join join, Image row, Tables now) {
        for (Atom atom : join.rule.body) {
            Table.ForeignKey reference = Rule.reference(join.rule.body.get(join.start), atom);
            if (reference == null || join.rule.deduces) {
                continue;
            }
            int[] columns = Rel.ints(reference.columns());
            Tau changed =
                    Arrays.stream(columns).mapToObj(c -> row.winner(c).age()).reduce(Tau.NONE, Tau::max);
            if (changed.isAfter(row.life().since)
                    && !row.at(columns).contains(Value.NULL)
                    && !now.hasParent(row, reference)
                    && now.before(changed).row(rel, key, true) instanceof Image earlier
                    && !earlier.at(columns).equals(row.at(columns))) {
                return now.resolved(row.withCellsOf(earlier, columns));
            }
        }
        return null;
    }

    /** The row stays stored under the key that it was given, and supports one under the corrected key with all its values. */
    private void showUnderNewKey(Life life) {
        Image row = Merge.of(rel, key, life);
        Claim own = life.statements.stream()
                .filter(Statement::isOwn)
                .findFirst()
                .orElseThrow()
                .claim();
        Cell[] cells = new Cell[rel.width];
        List<Value> corrected = new ArrayList<>(key);
        for (int c = 0; c < cells.length; c++) {
            if (rel.keyPlace[c] < 0) {
                cells[c] = Cell.chain(row.cells().get(c));
            } else if (Merge.cell(rel, row.parts(), List.of(), c).stream()
                            .filter(cell -> rel.beatsInsert(cell, own.support()))
                            .findFirst()
                            .orElse(null)
                    instanceof Cell cell) {
                cells[c] = cell;
                corrected.set(rel.keyPlace[c], cell.value());
            }
        }
        Claim claim = new Claim(
                life.birth,
                own.support(),
                List.of(new Home(rel.id, life.birth, key, true)),
                own.latest(),
                0,
                0,
                Tau.NONE,
                cells);
        give(new Given(
                plan.self,
                Plan.SCOUT,
                List.copyOf(corrected),
                List.of(new Value.Int(rel.index), Value.NULL),
                0,
                source(life.birth.hash()),
                claim));
    }

    /** A support that is still given, and has a term of several cells. An undo may have to bring back what that was. */
    private boolean isComputedAnew(Given given) {
        return given.claim().exists()
                && !given.isCounted()
                && given.head() != Plan.SCOUT
                && plan.computesOnACycle(given.head())
                && places.containsKey(place(given));
    }

    private static boolean bindsAlike(Given one, Given other) {
        return one.head() == Plan.SCOUT
                && one.subject().isEmpty()
                && one.claim().cell(Binding.FOUND) instanceof Cell is
                && other.claim().cell(Binding.FOUND) instanceof Cell was
                && is.value().equals(was.value());
    }
}
