package org.crosswalk.core.program;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Mapping.Atom;
import org.crosswalk.model.network.Mapping.Term;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Expression.Variable;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** What can be told about a mapping from its text alone. */
public final class Rule {
    public final Version version;
    public final int number;
    public final Mapping mapping;
    /** The editions that added it, and that last changed its text. */
    public final Tau added, changed;

    public final List<Atom> body;
    /** The number in routes of each body atom's table. */
    public final int[] tables;

    /** Of each body atom. */
    public final Term[][] terms;

    public final List<Target> targets = new ArrayList<>();
    public final Set<Integer> bound = new HashSet<>();
    /** The same. It is also asked about the variables of a later text. */
    private final BitSet isBound = new BitSet();
    /** The atoms that a foreign key of another leads to. */
    public final boolean[] isImplied;
    /** The atom whose rows find the matches, and remember what those gave: one that decides as many others as any. */
    public final int driver;
    /** All its heads give deductions. */
    public final boolean deduces;

    /** Null while the atlas itself is being made. */
    private final @Nullable Atlas atlas;

    private final Map<Integer, Optional<FirstText>> firstTexts = new HashMap<>();
    private final Map<Integer, List<Integer>> namings = new HashMap<>();
    private final Map<Integer, Optional<Atom>> owners = new HashMap<>();
    private final List<Set<Integer>> reaches = new ArrayList<>();
    private final Map<Integer, List<Integer>> valuesRead = new HashMap<>();
    private final Map<Integer, Set<Integer>> sharedKeys = new HashMap<>();
    private @Nullable Map<Integer, Set<Integer>> frontiers;

    public Rule(Version version, Atlas atlas) {
        this(version, atlas.numbers, atlas);
    }

    Rule(Version version, Numbers numbers, @Nullable Atlas atlas) {
        this.version = version;
        this.atlas = atlas;
        number = version.number();
        mapping = version.mapping();
        added = version.added();
        changed = version.from();
        body = mapping.body();
        tables = body.stream()
                .mapToInt(atom -> numbers.table(mapping.source(), atom.table().name()))
                .toArray();
        terms = body.stream().map(atom -> atom.terms().toArray(Term[]::new)).toArray(Term[][]::new);
        isImplied = new boolean[body.size()];
        for (int a = 0; a < body.size(); a++) {
            Atom atom = body.get(a);
            bound.addAll(Atoms.slots(atom));
            isImplied[a] = body.stream().anyMatch(child -> reference(child, atom) != null);
            reaches.add(new HashSet<>(decided(Atoms.slots(atom)).keySet()));
            reaches.getLast().add(a);
        }
        bound.forEach(isBound::set);
        mapping.head()
                .forEach(atom -> targets.add(new Target(
                        this,
                        targets.size(),
                        numbers.table(mapping.target(), atom.table().name()))));
        targets.forEach(Target::findGuards);
        // The atlas has no use for the drivers of the rules that it makes for itself.
        deduces = atlas != null && targets.stream().allMatch(target -> atlas.recursion.deduces(target.id));
        driver = atoms().max(Comparator.comparingInt((Integer atom) ->
                                reach(atom).size() + (!deduces && decidesAllAnchors(atom) ? body.size() : 0))
                        .thenComparing(atom -> deduces
                                && requireNonNull(atlas).recursion.feeds(targets.getFirst().table, tables[atom]))
                        .thenComparing(atom -> targets.stream().anyMatch(target -> target.anchor == atom))
                        .thenComparing(Comparator.reverseOrder()))
                .orElseThrow();
    }

    private boolean decidesAllAnchors(int atom) {
        return targets.stream().allMatch(target -> reach(atom).contains(target.anchor));
    }

    static Set<Integer> variables(Atom atom, List<Integer> columns) {
        Set<Integer> variables = new TreeSet<>();
        for (Term term : atom.terms()) {
            if (columns.contains(term.column())) {
                variables.addAll(term.value().slots());
            }
        }
        return variables;
    }

    static Set<Integer> keyOf(Atom atom) {
        return variables(atom, atom.table().key());
    }

    /** The foreign key that leads from the one's row to the other's, or null. */
    @SuppressWarnings("ReferenceEquality") // A mapping may have the same atom twice.
    public static Table.@Nullable ForeignKey reference(Atom child, Atom parent) {
        for (Table.ForeignKey key :
                child == parent ? List.<Table.ForeignKey>of() : child.table().foreignKeys()) {
            if (key.parent().equals(parent.table().name())
                    && IntStream.range(0, key.columns().size())
                            .allMatch(i -> Atoms.term(child, key.columns().get(i)) instanceof Expression term
                                    && term.equals(Atoms.term(
                                            parent, key.parentColumns().get(i))))) {
                return key;
            }
        }
        return null;
    }

    public static boolean isReference(Table table, int column) {
        return table.foreignKeys().stream().anyMatch(key -> key.columns().contains(column));
    }

    /** Whether the body reads another row of that atom's table. */
    public boolean hasATwin(int atom) {
        for (int other = 0; other < tables.length; other++) {
            if (other != atom && tables[other] == tables[atom]) {
                return true;
            }
        }
        return false;
    }

    public Stream<Integer> atoms() {
        return IntStream.range(0, body.size()).boxed();
    }

    public boolean isInvented(@Nullable Expression term) {
        return term instanceof Variable(int slot) && !isBound.get(slot);
    }

    /** The head atom whose own column an invented variable is, as opposed to those that refer to it; or null. */
    public @Nullable Atom owner(int variable) {
        return owners.computeIfAbsent(
                        variable,
                        _ -> mapping.head().stream()
                                .filter(atom -> atom.terms().stream()
                                        .anyMatch(term -> term.value().slots().contains(variable)
                                                && !isReference(atom.table(), term.column())))
                                .min(Comparator.comparingInt(atom -> keyOf(atom).contains(variable)
                                        ? atom.table().key().size()
                                        : Integer.MAX_VALUE)))
                .orElse(null);
    }

    /** The head atom for whose row a variable outside all keys is invented. */
    public Atom holder(int variable) {
        return owner(variable) instanceof Atom owner
                ? owner
                : mapping.head().stream()
                        .filter(atom -> Atoms.slots(atom).contains(variable))
                        .findFirst()
                        .orElseThrow();
    }

    /** Tells a mapping's inventions apart by their head and column. Unlike a variable's number, that stays when the mapping gains a column. */
    public int placeOfInvention(int variable) {
        Atom atom = holder(variable);
        int column = atom.terms().stream()
                .filter(term -> term.value().slots().contains(variable))
                .mapToInt(Term::column)
                .min()
                .orElseThrow();
        return Places.of(targets.indexOf(targetOf(atom)), column);
    }

    /** The body atoms whose rows an invented id stands for, if it has neither a name nor a shared key. */
    public List<Integer> sourcesOf(int variable) {
        List<Integer> deciding = deciding(Objects.requireNonNull(frontiers().get(variable)));
        return deciding.isEmpty() ? atoms().toList() : deciding.subList(0, 1);
    }

    public @Nullable FirstText firstText(int variable) {
        return firstTexts
                .computeIfAbsent(
                        variable,
                        _ -> requireNonNull(atlas)
                                .firstRule(number)
                                .flatMap(first -> FirstText.of(first, this, variable)))
                .orElse(null);
    }

    public boolean isInAKey(int variable) {
        return mapping.head().stream().anyMatch(atom -> keyOf(atom).contains(variable));
    }

    /** The UNIQUE columns that say who the row with this invented id is. If the best are made from the id itself, only the body's values will do. */
    public List<Integer> naming(int variable) {
        return namings.computeIfAbsent(
                variable, _ -> bestUnique(variable, isMadeFromItself(variable) ? bound::containsAll : _ -> true));
    }

    /** The first that is given in full. Keys of the body come first, then NOT NULL ones. */
    private List<Integer> bestUnique(int variable, Predicate<Set<Integer>> mayName) {
        Atom atom = owner(variable);
        if (atom == null || atom.table().key().size() > 1 || !keyOf(atom).contains(variable)) {
            return List.of();
        }
        return atom.table().uniques().stream()
                .filter(unique -> unique.stream().allMatch(column -> Atoms.term(atom, column) != null)
                        && !variables(atom, unique).contains(variable))
                .filter(unique -> mayName.test(variables(atom, unique)))
                .min(Comparator.comparing((List<Integer> unique) ->
                                decided(variables(atom, unique)).isEmpty())
                        .thenComparing(unique -> !unique.stream()
                                .allMatch(column ->
                                        atom.table().columns().get(column).notNull())))
                .orElse(List.of());
    }

    private boolean isMadeFromItself(int variable) {
        List<Integer> open = new ArrayList<>(partsOf(variable));
        for (int i = 0; i < open.size(); i++) {
            partsOf(open.get(i)).stream().filter(part -> !open.contains(part)).forEach(open::add);
        }
        return open.contains(variable);
    }

    /** The variables whose values would go into this one's placeholder. */
    private Set<Integer> partsOf(int variable) {
        return bound.contains(variable)
                ? Set.of()
                : isInAKey(variable)
                        ? variables(holder(variable), bestUnique(variable, _ -> true))
                        : keyOf(holder(variable));
    }

    /** The variables of the body that these stand for. An id without a name stands for the head rows that it ties. */
    Set<Integer> ground(Set<Integer> variables) {
        List<Integer> open = new ArrayList<>(variables);
        for (int i = 0; i < open.size(); i++) {
            int next = open.get(i);
            if (!bound.contains(next)) {
                Stream<Integer> more = naming(next).isEmpty()
                        ? mapping.head().stream()
                                .map(Atoms::slots)
                                .filter(all -> all.contains(next))
                                .flatMap(Set::stream)
                        : variables(holder(next), naming(next)).stream();
                more.distinct().filter(one -> !open.contains(one)).toList().forEach(open::add);
            }
        }
        open.retainAll(bound);
        return new TreeSet<>(open);
    }

    /** The body atoms whose rows these variables decide, each with the variables that ask for it. */
    Map<Integer, Set<Integer>> decided(Set<Integer> variables) {
        Set<Integer> known = new HashSet<>(variables);
        Map<Integer, Set<Integer>> found = new LinkedHashMap<>();
        for (int before = -1; before < found.size(); ) {
            before = found.size();
            for (int a = 0; a < body.size(); a++) {
                Atom atom = body.get(a);
                for (int k = -1; k < atom.table().uniques().size() && !found.containsKey(a); k++) {
                    List<Integer> key =
                            k < 0 ? atom.table().key() : atom.table().uniques().get(k);
                    if (key.stream()
                            .allMatch(column -> Atoms.term(atom, column) instanceof Expression term
                                    && known.containsAll(term.slots()))) {
                        found.put(a, variables(atom, key));
                        known.addAll(Atoms.slots(atom));
                    }
                }
            }
        }
        return found;
    }

    /** The atom, and those that its row decides. */
    public Set<Integer> reach(int atom) {
        return reaches.get(atom);
    }

    /** The body atoms that each decide all of these variables, the nearest first. */
    public List<Integer> deciding(Set<Integer> variables) {
        return atoms().filter(atom -> reach(atom).stream()
                        .flatMap(other -> Atoms.slots(body.get(other)).stream())
                        .toList()
                        .containsAll(variables))
                .sorted(Comparator.comparingInt(atom -> reach(atom).size()))
                .toList();
    }

    /** The columns outside its key whose values matter in this body atom. */
    public List<Integer> valuesRead(int atom) {
        return valuesRead.computeIfAbsent(atom, _ -> {
            List<Integer> uses = Stream.concat(
                            Stream.concat(body.stream(), mapping.head().stream())
                                    .flatMap(one -> one.terms().stream())
                                    .map(Term::value),
                            mapping.conditions().stream())
                    .flatMap(term -> term.slots().stream())
                    .toList();
            return body.get(atom).terms().stream()
                    .filter(term -> !(term.value() instanceof Variable(int slot))
                            || uses.indexOf(slot) < uses.lastIndexOf(slot))
                    .map(Term::column)
                    .filter(column -> !body.get(atom).table().key().contains(column))
                    .toList();
        });
    }

    /** For each invented variable, those of the body that it stands for. */
    public Map<Integer, Set<Integer>> frontiers() {
        if (frontiers == null) {
            frontiers = new HashMap<>();
            mapping.head().stream()
                    .flatMap(atom -> Atoms.slots(atom).stream())
                    .filter(slot -> !bound.contains(slot))
                    .forEach(slot -> frontiers.put(slot, ground(Set.of(slot))));
        }
        return frontiers;
    }

    /** The variables of a key in the head that decides this invented one, and that many drivers share; or none. All of those invent one value. */
    public Set<Integer> sharedKey(int variable) {
        return sharedKeys.computeIfAbsent(variable, _ -> sharedKey(variable, List.of(variable)));
    }

    private Set<Integer> sharedKey(int variable, List<Integer> underWay) {
        return mapping.head().stream()
                .filter(atom -> Atoms.slots(atom).contains(variable))
                .flatMap(atom -> Stream.concat(
                                Stream.of(atom.table().key()),
                                isOwnKey(atom, variable) ? atom.table().uniques().stream() : Stream.of())
                        .filter(key -> key.stream().allMatch(column -> Atoms.term(atom, column) != null))
                        .map(key -> variables(atom, key)))
                .<Set<Integer>>map(key -> new TreeSet<>(key.stream()
                        .flatMap(one -> !bound.contains(one)
                                        && !underWay.contains(one)
                                        && sharedKey(
                                                        one,
                                                        Stream.concat(underWay.stream(), Stream.of(one))
                                                                .toList())
                                                instanceof Set<Integer> theirs
                                        && !theirs.isEmpty()
                                ? theirs.stream()
                                : Stream.of(one))
                        .toList()))
                .filter(known -> bound.containsAll(known) && !decided(known).containsKey(driver))
                .min(Comparator.comparingInt(Set::size))
                .orElse(Set.of());
    }

    private static boolean isOwnKey(Atom atom, int variable) {
        return variables(
                        atom,
                        atom.table().key().stream()
                                .filter(column -> !isReference(atom.table(), column))
                                .toList())
                .contains(variable);
    }

    @SuppressWarnings("ReferenceEquality") // A mapping may have the same atom twice.
    public Target targetOf(Atom atom) {
        int position = 0;
        while (targets.get(position).atom != atom) {
            position++;
        }
        return targets.get(position);
    }

    public int place(Spot spot) {
        return Places.of(
                tables[spot.atom()], body.get(spot.atom()).table().key().contains(spot.column()) ? -1 : spot.column());
    }

    /** Whether the head's key is made from its anchor's key alone. */
    public boolean keepsKey(Target target) {
        Atom anchor = body.get(target.anchor);
        List<Object> key = anchor.table().key().stream()
                .<Object>map(column -> Atoms.term(anchor, column))
                .toList();
        return target.atom.table().key().stream()
                .map(column -> Atoms.term(target.atom, column))
                .allMatch(term -> term != null && key.contains(term));
    }

    @SuppressWarnings("ReferenceEquality") // A mapping may have the same atom twice.
    boolean isOwner(Atom atom, int variable) {
        return owner(variable) == atom;
    }
}
