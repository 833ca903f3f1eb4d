package org.crosswalk.core.meaning;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.ciphers.Tags;
import org.crosswalk.core.program.Atlas;
import org.crosswalk.core.program.Numbers;
import org.crosswalk.core.program.Rule;
import org.crosswalk.core.program.Target;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Mapping.Atom;
import org.crosswalk.network.Mapping.Term;
import org.crosswalk.network.Network;
import org.crosswalk.network.Table;
import org.crosswalk.plan.OldNames;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Expression.Literal;
import org.crosswalk.value.Expression.Variable;
import org.crosswalk.value.Tau;
import org.crosswalk.value.Type;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** One peer's program: its kinds of item, and the rules that each drives. */
public final class Plan {
    public static final int HEADS = Target.HEADS;
    /** The head of the claims that no mapping gives: open guards, bindings and placeholder parents. */
    public static final int SCOUT = 0;

    /** A guard's subject is in this column, or is the name of the parent that it refers to. */
    record Scout(int peer, int column, @Nullable Rel parent, int nameColumn) {}

    /** The rules that one table drives, with those apart that a guard's constant picks. */
    private record Program(List<Join> always, Map<Join.Switch, Map<Value, List<Join>>> picked, List<Join> ofGhosts) {}

    public final Network network;
    /** Its edition's stamp, or 0; and the program before that, or null. */
    public final Tau since;

    public final @Nullable Plan earlier;
    /** By number, also those that have ended. */
    public final List<Mapping> mappings;

    public final Atlas atlas;
    public final List<String> peers;
    public final int self;
    /** The tables, then the bindings, then the open guards. */
    public final List<Rel> rels = new ArrayList<>();

    public final Rel bindings;
    public final Rel openGuards;
    public final Rel keyedEdits;
    /** The bindings by each value that they have ever been offered. */
    public final Rel.Access byBoundValue;
    /** For each table, its items with an own correction that has found no row. */
    public final List<Rel.Access> strays = new ArrayList<>();
    /** The tables whose key is an id that may be a placeholder. */
    public final List<Rel> owners = new ArrayList<>();

    public boolean hasLocalMappings;

    final Tags tags;
    final Seal seal;
    List<Rule> rules;
    final OldNames oldNames;
    /** Tables by each key column that is an id of their own, and may be a placeholder. */
    final List<Rel.Access> byIds = new ArrayList<>();

    private final Map<String, Rel> byName = new HashMap<>();
    /** Twice for each kind of item: towards others, and towards this peer. */
    private final List<Program> programs = new ArrayList<>();

    private final Map<List<Object>, List<Scout>> scouts = new HashMap<>();
    private final BitSet circling = new BitSet();
    private final BitSet computing = new BitSet();
    private final BitSet fed = new BitSet();
    private final BitSet keptAt = new BitSet();
    private final Head[][] heads;

    public Plan(Network network, String name, byte[] networkKey, byte[] peerKey) {
        this.network = network;
        tags = new Tags(networkKey, peerKey);
        seal = new Seal(tags, networkKey, peerKey);
        atlas = Atlas.of(network);
        oldNames = new OldNames(network, networkKey);
        since = network.edition() == null ? Tau.NONE : network.edition().stamp();
        earlier = network.edition() == null
                        || !network.edition().earlier().peers().containsKey(name)
                ? null
                : new Plan(network.edition().earlier(), name, networkKey, peerKey);
        mappings =
                atlas.numbers.mappings.stream().map(Numbers.Numbered::mapping).toList();
        peers = atlas.numbers.peers;
        self = peer(name);
        heads = new Head[mappings.size()][];
        network.peer(name)
                .tables()
                .values()
                .forEach(table -> byName.put(
                        table.name(),
                        add(id(name, table), table, table.key(), table.columns().size())));
        rels.forEach(this::describe);
        Table.Column any = new Table.Column("id", Type.of(Type.Kind.TEXT), false, Value.NULL);
        Table hidden = new Table(
                "the fill of ",
                Collections.nCopies(Binding.WIDTH, any),
                List.of(0),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                Map.of());
        bindings = add(atlas.idOfBindings(self), hidden, List.of(0), Binding.WIDTH);
        bindings.isBindings = bindings.speaksHere = true;
        bindings.trust(network.peer(name).trust(), peers);
        Arrays.fill(bindings.isRead, true);
        byBoundValue = bindings.listing("offered", Plan::offeredValues);
        strays.add(bindings.listing(
                "strays", state -> Binding.lostFills(state).isEmpty() ? List.of() : List.of(Value.NULL)));
        strays.getLast().isWatched = false;
        openGuards = add(-1, hidden, List.of(0), 1);
        keyedEdits = add(-1, hidden, List.of(0, 1), 2);
        keyedEdits.speaksHere = true;
        addRules(name);
        rels.stream().filter(rel -> rel.hasRows).forEach(this::addReadersIndexes);
        for (Rel rel : byName.values()) {
            rel.canMove = !rel.isParent && circles(rel);
            rel.speaksHere |= rel.canMove;
        }
        rels.forEach(Rel::keepEarlierIndexes);
        rels.stream().filter(rel -> rel.hasRows && !rel.isBindings).forEach(this::findInterests);
    }

    private void findInterests(Rel rel) {
        rel.interests = new Interest[rels.size()];
        for (Rel reader : rels.stream()
                .filter(other -> other != rel && other.speaksAbroad)
                .toList()) {
            Interest interest = rel.interests[reader.index] = new Interest(rel);
            Program program = programs.get(2 * reader.index);
            Stream.concat(
                            Stream.of(program.always, program.ofGhosts),
                            program.picked.values().stream().flatMap(byConstant -> byConstant.values().stream()))
                    .flatMap(List::stream)
                    .forEach(join -> join.rule.body.stream()
                            .filter(atom -> rel(atom.table().name()) == rel)
                            .forEach(atom -> note(interest, rel, atom)));
            scouts.values().stream()
                    .flatMap(List::stream)
                    .filter(scout -> scout.parent == rel)
                    .forEach(scout -> interest.isRead[scout.nameColumn] = true);
        }
    }

    private static void note(Interest interest, Rel rel, Atom atom) {
        List<Object> constant = null;
        for (Term term : atom.terms()) {
            interest.isRead[term.column()] |= rel.isRead[term.column()];
            if (term.value() instanceof Literal(Value.Text text)
                    && rel.keyPlace[term.column()] >= 0
                    && !rel.mayBeUnknown[term.column()]) {
                constant = List.of(rel.keyPlace[term.column()], text);
            }
        }
        // Outside its key, a row that has moved has the edits of its former self.
        interest.isInAll |= constant == null || atom.terms().stream().anyMatch(term -> rel.keyPlace[term.column()] < 0);
        interest.constants.add(constant);
    }

    /** Admission asks for these later. They must have their numbers before the next edition takes any. */
    private void addReadersIndexes(Rel rel) {
        rel.table.uniques().forEach(rel::access);
        for (Table.ForeignKey key : rel.table.foreignKeys()) {
            rel.access(key.columns());
            rel(key.parent()).access(key.parentColumns());
        }
        IntStream.range(0, rel.width)
                .filter(column -> rel.mayBeUnknown[column])
                .forEach(column -> rel.access(List.of(column)));
    }

    /** The program that is in force at a tau. */
    public Plan at(Tau tau) {
        return tau.isAtLeast(since) || earlier == null ? this : earlier.at(tau);
    }

    /** The first edition after a tau, or the greatest long. */
    public Tau editionAfter(Tau tau) {
        return tau.isAtLeast(since) ? Tau.NEVER : earlier == null ? since : Tau.min(since, earlier.editionAfter(tau));
    }

    /** Whether a claim stays as it is, since its mapping has ended with {@code --keep-rows}. Bindings do once no mapping leads there. */
    boolean keeps(Given given) {
        return given.head() != SCOUT
                ? atlas.numbers.mappings.get(given.head() / HEADS - 1).fate() == Numbers.Fate.KEPT
                : given.peer() != self && !feeds(given.peer()) && keptAt.get(given.peer());
    }

    boolean keepsAny() {
        return !keptAt.isEmpty();
    }

    boolean feeds(int peer) {
        return fed.get(peer);
    }

    /** In any edition. */
    public boolean maySpeakHere(Rel rel, List<Value> key, State state) {
        return speaksHere(rel, key, state)
                || (state.txn.isBefore(since)
                        && earlier != null
                        && earlier.maySpeakHere(requireNonNull(rel.earlier), key, state));
    }

    private Rel add(int id, Table table, List<Integer> key, int width) {
        rels.add(new Rel(
                atlas,
                oldNames,
                self,
                rels.size(),
                id,
                table,
                Rel.ints(key),
                width,
                since,
                earlier == null ? null : earlier.rels.get(rels.size())));
        programs.add(new Program(new ArrayList<>(), new LinkedHashMap<>(), new ArrayList<>()));
        programs.add(new Program(new ArrayList<>(), new LinkedHashMap<>(), new ArrayList<>()));
        return rels.getLast();
    }

    private void describe(Rel rel) {

        rel.trust(network.peer(peers.get(self)).trust(), peers);
        rel.isParent = rels.stream().anyMatch(child -> Target.refers(child.table, rel.table));
        for (int c = 0; c < rel.width; c++) {
            rel.isReference[c] = Rule.isReference(rel.table, c);
            rel.speaksHere |= rel.isRead[c] = rel.mayBeUnknown[c] = atlas.mayBeUnknown(rel.id, c);
            if (rel.mayBeUnknown[c] && rel.keyPlace[c] >= 0 && !rel.isReference[c]) {
                byIds.add(rel.access(List.of(c)));
                byIds.getLast().isWatched = true;
            }
        }
        if (rel.key.length == 1 && rel.mayBeUnknown[rel.key[0]] && !rel.isReference[rel.key[0]]) {
            owners.add(rel);
            rel.byOldName = rel.listing("old name", rel::oldNameEntries);
        }
        if (atlas.naming(rel.id) instanceof List<Integer> naming) {
            rel.byName = rel.access(naming);
            rel.byName.isWatched = true;
            rel.naming = rel.byName.columns();
            Arrays.stream(rel.naming).forEach(column -> rel.isRead[column] = true);
        }
        for (List<Integer> unique : rel.naming != null ? List.<List<Integer>>of() : rel.table.uniques()) {
            if (Arrays.stream(rel.key).anyMatch(c -> rel.mayBeUnknown[c] && !rel.isReference[c] && !unique.contains(c))
                    && (rel.key.length > 1 || rel.sameRows.isEmpty())) {
                rel.sameRows.add(rel.access(unique));
                rel.sameRows.getLast().isWatched = true;
                unique.forEach(column -> rel.isRead[column] = true);
            }
        }
        strays.add(rel.listing("strays", state -> state.strays(rel).isEmpty() ? List.of() : List.of(Value.NULL)));
        strays.getLast().isWatched = false;
    }

    private static List<Value> offeredValues(State state) {
        List<Value> values = new ArrayList<>();
        state.marks.forEach(mark -> values.add(mark.cell().value()));
        state.inputs.stream()
                .filter(input -> input.claim().cell(Binding.LOST) == null
                        && input.claim().cell(Binding.DOUBTED) == null)
                .forEach(input -> values.addAll(valuesOf(input.claim())));
        return values;
    }

    public static List<Value> valuesOf(Claim claim) {
        return Arrays.stream(claim.cells())
                .flatMap(first -> Stream.iterate(first, Objects::nonNull, Cell::next))
                .map(Cell::value)
                .toList();
    }

    private void addRules(String name) {
        rules = atlas.inForce()
                .filter(m -> mappings.get(m).source().equals(name))
                .mapToObj(m -> new Rule(m, mappings.get(m), atlas))
                .toList();
        Map<Integer, List<Target>> byTable = rules.stream()
                .flatMap(rule -> rule.targets.stream())
                .collect(Collectors.groupingBy(target -> target.table));
        atlas.numbers.mappings.stream()
                .filter(one -> one.fate() == Numbers.Fate.KEPT
                        && one.mapping().source().equals(name))
                .forEach(one -> keptAt.set(peer(one.mapping().target())));
        for (Rule rule : rules) {
            int peer = peer(rule.mapping.target());
            fed.set(peer);
            for (Target target : rule.targets) {
                target.complete(peer, atlas, requireNonNull(byTable.get(target.table)));
                rel(rule.body.get(rule.driver).table().name()).isEager |=
                        peer != self && atlas.recursion.paces(target.id);
                Rel anchor = rel(rule.body.get(target.anchor).table().name());
                anchor.targets = IntStream.concat(
                                Arrays.stream(anchor.targets),
                                IntStream.of(target.table).filter(_ -> !atlas.recursion.deduces(target.id)))
                        .distinct()
                        .toArray();
                noteInheritor(target);
                computing.set(
                        target.id,
                        atlas.isCyclic(rule)
                                && target.atom.terms().stream()
                                        .anyMatch(term -> term.value().slots().size() > 1));
            }
            noteReads(rule);
            Target only = rule.targets.getFirst();
            if (peer == self
                    && rule.targets.size() == 1
                    && only.anchor == rule.driver
                    && !only.gathers
                    && !only.combines
                    && rule.keepsKey(only)
                    && only.table != rule.tables[only.anchor]
                    && !rel(only.atom.table().name()).isParent
                    && rules.stream()
                                    .flatMapToInt(other -> Arrays.stream(other.tables))
                                    .filter(table -> table == rule.tables[only.anchor])
                                    .count()
                            == 1) {
                rel(only.atom.table().name()).soleSources.set(rule.tables[only.anchor]);
            }
            addJoin(
                    new Join(rule, rule.driver, this),
                    rel(rule.body.get(rule.driver).table().name()),
                    peer == self);
            rule.atoms()
                    .filter(atom -> atom != rule.driver
                            && atlas.isCyclic(rule)
                            && !rule.deduces
                            && rule.targets.stream().anyMatch(target -> target.recalls(atom)))
                    .forEach(atom -> {
                        Rel twin = rel(rule.body.get(atom).table().name());
                        program(twin, peer == self).ofGhosts.add(new Join(rule, atom, this));
                        circling.set(twin.index);
                    });
            if (peer != self && heads(rule.number)[0].guard instanceof Head.Guard guard) {
                addScout(guard, peer);
            }
        }
    }

    private void noteInheritor(Target target) {
        Arrays.stream(target.formulas)
                .filter(Objects::nonNull)
                .flatMap(formula -> formula.owners().stream())
                .forEach(spot -> {
                    Rel parent = rel(target.rule.body.get(spot.atom()).table().name());
                    if (!target.choosers.get(spot.atom()).isEmpty()
                            && (parent.naming == null
                                    || Arrays.stream(parent.naming).noneMatch(c -> c == spot.column()))) {
                        parent.inheritors[spot.column()] = IntStream.concat(
                                        Arrays.stream(parent.inheritors[spot.column()]), IntStream.of(target.table))
                                .distinct()
                                .toArray();
                    }
                });
    }

    /** A column whose variable stands nowhere else is not read. */
    private void noteReads(Rule rule) {
        List<Integer> uses = Stream.concat(
                        Stream.concat(rule.body.stream(), rule.mapping.head().stream())
                                .flatMap(atom -> atom.terms().stream())
                                .map(Term::value),
                        rule.mapping.conditions().stream())
                .flatMap(term -> term.slots().stream())
                .toList();
        for (Atom atom : rule.body) {
            for (Term term : atom.terms()) {
                rel(atom.table().name()).isRead[term.column()] |=
                        !(term.value() instanceof Variable(int slot)) || Collections.frequency(uses, slot) > 1;
                rel(atom.table().name()).isCircling[term.column()] |= atlas.isCyclic(rule);
            }
        }
    }

    /** The program that a rule is to be added to. */
    private Program program(Rel rel, boolean isLocal) {
        hasLocalMappings |= isLocal;
        rel.speaksHere |= isLocal;
        rel.speaksAbroad |= !isLocal;
        return programs.get(2 * rel.index + (isLocal ? 1 : 0));
    }

    /** The rules that a table's ghosts recall although another table drives them. */
    List<Join> joinsOfGhosts(Rel rel, boolean isLocal) {
        return programs.get(2 * rel.index + (isLocal ? 1 : 0)).ofGhosts;
    }

    private void addJoin(Join join, Rel driver, boolean isLocal) {
        Program program = program(driver, isLocal);
        circling.set(driver.index, circling.get(driver.index) || (atlas.isCyclic(join.rule) && !join.rule.deduces));
        (join.guard == null
                        ? program.always
                        : program.picked
                                .computeIfAbsent(join.guard, _ -> new HashMap<>())
                                .computeIfAbsent(join.guardConstant, _ -> new ArrayList<>()))
                .add(join);
    }

    private void addScout(Head.Guard guard, int peer) {
        Rel rel = rel(guard.atoms().getFirst().table().name());
        List<Term> terms = guard.atoms().getFirst().terms();
        Rel parent = guard.atoms().size() == 1
                ? null
                : rel(guard.atoms().getLast().table().name());
        Scout scout = new Scout(
                peer,
                terms.getFirst().column(),
                parent,
                guard.atoms().getLast().terms().getLast().column());
        rel.speaksAbroad = true;
        List<Scout> known = scouts.computeIfAbsent(
                List.of(
                        rel,
                        rel.keyPlace[terms.getLast().column()],
                        guard.constant().value()),
                _ -> new ArrayList<>());
        if (!known.contains(scout) && (parent == null || parent.key.length == 1)) {
            known.add(scout);
        }
    }

    List<Scout> scouts(Rel rel, List<Value> key) {
        List<Scout> found = List.of();
        for (int i = 0; key.size() == 2 && i < 2 && found.isEmpty(); i++) {
            found = scouts.getOrDefault(List.of(rel, i, key.get(i)), found);
        }
        return found;
    }

    /** The rules that may have a match with this driver. */
    List<Join> joins(Image driver, boolean isLocal, Tables tables) {
        Program program = programs.get(2 * driver.rel().index + (isLocal ? 1 : 0));
        if (program.picked.isEmpty()) {
            return program.always;
        }
        List<Join> joins = new ArrayList<>(program.always);
        program.picked.forEach((guard, byConstant) -> {
            for (Image row : tables.find(
                    guard.access(), List.of(guard.access().probe(0, driver.values()[guard.driverColumn()])))) {
                joins.addAll(byConstant.getOrDefault(row.values()[guard.constantColumn()], List.of()));
            }
        });
        return joins;
    }

    /** Whether an item can have anything to say to its own peer. */
    public boolean speaksHere(Rel rel, List<Value> key, State state) {
        if (rel.isBindings) {
            return Binding.found(state.live(rel)).size() > (Unknown.isNameless(key.getFirst()) ? 0 : 1);
        }
        Program program = programs.get(2 * rel.index + 1);
        if (rel == keyedEdits
                || !program.always.isEmpty()
                || !program.picked.isEmpty()
                || !program.ofGhosts.isEmpty()
                || (rel.naming != null && Unknown.canBeBound(key.getFirst()))) {
            return true;
        }
        for (Life life : rel.speaksHere ? state.lives(rel) : List.<Life>of()) {
            if (life.isRekeyed || (!life.isLive() && Unknown.canBeBound(key.getFirst()) && owners.contains(rel))) {
                return true;
            }
            for (List<Cell> cells : Merge.of(rel, key, life).cells()) {
                for (Cell cell : cells) {
                    if (Unknown.SHARED.is(cell.value())
                            || (Unknown.isNameless(cell.value())
                                    && (rel.key.length < rel.width || !rel.sameRows.isEmpty()))) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    /** Whether it drives a rule on a cycle. Only then can its ghosts have anything to say. */
    boolean circles(Rel rel) {
        return circling.get(rel.index);
    }

    public int peer(String name) {
        return atlas.numbers.peer(name);
    }

    /** The id by which clients know a transaction. */
    public String name(Tau stamp) {
        return atlas.numbers.name(stamp.origin()) + ":" + stamp.clock();
    }

    /** Stands for a value in scouts and notices. It is never 0. */
    public int tag(Value value) {
        return (int) tags.shared(new Encoder().value(value)).high() | 1;
    }

    public Rel rel(String table) {
        return requireNonNull(byName.get(table));
    }

    /** The table whose id a column refers to, at once or by way of others, if that id may be a placeholder. Else null. */
    public @Nullable Rel parentWithId(Rel child, int column) {
        for (int hops = 0; hops < rels.size() && child.isReference[column]; hops++) {
            int position = column;
            Table.ForeignKey reference = child.table.foreignKeys().stream()
                    .filter(key -> key.columns().contains(position))
                    .findFirst()
                    .orElseThrow();
            column = reference.parentColumns().get(reference.columns().indexOf(position));
            if (owners.contains(child = rel(reference.parent())) && child.key[0] == column) {
                return child;
            }
        }
        return null;
    }

    /** Where a claim lands. One that no mapping gives says that by its subject. */
    public Rel landing(int head, List<Value> subject) {
        if (head != SCOUT) {
            return rel(mappings.get(head / HEADS - 1)
                    .head()
                    .get(head % HEADS)
                    .table()
                    .name());
        }
        return subject.isEmpty()
                ? bindings
                : subject.size() == 1 ? openGuards : rels.get((int) ((Value.Int) subject.getFirst()).value());
    }

    /** The key that a claim is addressed to, which a return has as this peer sealed it. */
    public List<Value> open(List<Value> address) {
        return seal.open(address);
    }

    /** Stands for the key that a claim is addressed to, both at its sender, which may have it sealed, and at its receiver. */
    public Value tagOfAddress(List<Value> address) {
        return seal.tagOf(address);
    }

    public Head head(int id) {
        return heads(id / HEADS - 1)[id % HEADS];
    }

    public Head[] heads(int m) {
        if (heads[m] == null) {
            Mapping mapping = mappings.get(m);
            Head[] all = new Head[mapping.head().size()];
            Arrays.setAll(
                    all,
                    h -> new Head(
                            (m + 1) * HEADS + h,
                            mapping,
                            mapping.head().get(h),
                            id(mapping.target(), mapping.head().get(h).table())));
            Head.join(all);
            heads[m] = all;
        }
        return heads[m];
    }

    public void forgetOthersHeads() {
        Arrays.fill(heads, null);
    }

    public int id(String peer, Table table) {
        return atlas.id(peer, table);
    }

    boolean computesOnACycle(int head) {
        return computing.get(head);
    }
}
