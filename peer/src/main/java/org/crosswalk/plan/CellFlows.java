package org.crosswalk.plan;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** How the rules of the whole network make each cell from others. */
public final class CellFlows {
    /** A column of a table, or its existence. */
    public record Cell(Relation table, int column) {}

    private record Making(Rule rule, Rule.Cell cell, Head head) {
        Cell read(Rule.Read read) {
            return new Cell(rule.body().atoms().get(read.atom()).relation(), read.column());
        }
    }

    private final Catalogue catalogue;
    private final Flows flows;
    private final Map<Cell, List<Making>> makings = new LinkedHashMap<>();
    private final Ancestry byCarriers = new Ancestry(this::carriers);
    private final Ancestry byPremises = new Ancestry(this::premises);
    private final Ancestry byTests = new Ancestry(this::tests);
    private final Ancestry byUngathered = new Ancestry(this::ungatheredPremises);
    private final Map<Cell, Ancestry.Found> carried = new HashMap<>();
    private final Map<Relation, Ancestry.Found> deciding = new HashMap<>();
    private final Map<Relation, Ancestry.Found> reaching = new HashMap<>();

    public CellFlows(Catalogue catalogue) {
        this.catalogue = catalogue;
        flows = catalogue.drafts().flows;
        catalogue
                .drafts()
                .byBody
                .forEach((body, heads) -> heads.stream()
                        .filter(head -> flows.fires(body, head))
                        .forEach(head -> {
                            Rule rule = Rules.outline(catalogue.drafts(), body, head);
                            for (Rule.Cell cell : rule.cells()) {
                                makings.computeIfAbsent(
                                                new Cell(head.relation(), cell.column()), _ -> new ArrayList<>())
                                        .add(new Making(rule, cell, head));
                            }
                        }));
    }

    /** The cells whose values some chain of mappings gathers, as many exams state one course's credits. */
    public Map<Cell, Gatherings> gatherings() {
        SetMultimap<Cell, List<Integer>> found = LinkedHashMultimap.create();
        Deque<Map.Entry<Cell, List<Integer>>> open = new ArrayDeque<>();
        makings.values().stream()
                .flatMap(List::stream)
                .filter(making -> making.cell().sharing() == Rule.Sharing.ANY_SOURCE)
                .forEach(making -> open.add(
                        gathering(making, making.head().relation().table().key())));
        while (!open.isEmpty()) {
            Map.Entry<Cell, List<Integer>> next = open.remove();
            if (found.put(next.getKey(), next.getValue())) {
                makingsOf(next.getKey()).forEach(making -> open.add(gathering(making, next.getValue())));
            }
        }
        return Map.copyOf(Maps.transformValues(found.asMap(), Gatherings::of));
    }

    /** Whether a chain of mappings carries the values of one cell into another. */
    public boolean carries(Cell from, Cell to) {
        return carried.computeIfAbsent(to, _ -> byCarriers.of(Stream.of(to))).contains(from);
    }

    /** Whether a cell can decide what comes to a table, other than by being carried there. */
    public boolean decides(Cell from, Relation to) {
        return deciding.computeIfAbsent(to, _ -> byPremises.of(byTests.next(byPremises.of(cellsOf(to)).stream())))
                .contains(from);
    }

    /**
     * The cells in which a fact may leave a trace although it ends in the transaction that brings it. It may sway a verdict that feeds
     * itself round a cycle, introduce a placeholder, or take one over.
     */
    Set<Cell> keepingTraces() {
        SetMultimap<Relation, Relation> fed = HashMultimap.create();
        makings.forEach((cell, all) -> all.forEach(
                making -> making.rule().body().atoms().forEach(atom -> fed.put(atom.relation(), cell.table()))));
        // What is left leads to a cycle.
        for (boolean hasShrunk = true; hasShrunk; ) {
            Set<Relation> feeding = Set.copyOf(fed.keySet());
            hasShrunk = fed.values().retainAll(feeding);
        }
        List<Relation> tables = catalogue.relations().stream()
                .filter(table ->
                        fed.containsKey(table) || bindable(table).findAny().isPresent())
                .toList();
        Stream<Cell> existences = tables.stream().map(table -> new Cell(table, Relation.EXISTS));
        Stream<Cell> onCycles = byPremises.of(fed.keySet().stream().flatMap(CellFlows::cellsOf)).stream();
        return byPremises.of(Stream.concat(existences, byTests.next(onCycles))).stream()
                .collect(Collectors.toUnmodifiableSet());
    }

    public boolean reaches(Cell from, Relation to) {
        return decides(from, to) || cellsOf(to).anyMatch(cell -> carries(from, cell));
    }

    /** Whether it bears on a table other than by bringing a parent along, as an exam does its student, and by what that then meets. */
    public boolean reachesByItself(Cell from, Relation to) {
        return reaching.computeIfAbsent(to, _ -> byUngathered.of(cellsOf(to))).contains(from);
    }

    public static Stream<Cell> cellsOf(Relation table) {
        return IntStream.range(Relation.EXISTS, table.table().columns().size())
                .filter(column -> column == Relation.EXISTS || table.keyPosition(column) < 0)
                .mapToObj(column -> new Cell(table, column));
    }

    /** The carrier's cell, and the columns in which its rows agree if they give rows that agree in these. */
    private static Map.Entry<Cell, List<Integer>> gathering(Making making, List<Integer> headColumns) {
        Rule.Read carrier = making.cell().carrier();
        List<Term> terms = headColumns.stream().map(making.head().terms()::get).toList();
        return Map.entry(making.read(carrier), new Groups(making.rule().body(), carrier).behind(terms));
    }

    private List<Making> makingsOf(Cell cell) {
        return makings.getOrDefault(cell, List.of());
    }

    private Stream<Cell> carriers(Cell cell) {
        return makingsOf(cell).stream().map(making -> making.read(making.cell().carrier()));
    }

    private Stream<Cell> premises(Cell cell) {
        return Stream.concat(byCarriers.next(Stream.of(cell)), byTests.next(Stream.of(cell)));
    }

    private Stream<Cell> tests(Cell cell) {
        Stream<Cell> ofRules = makingsOf(cell).stream()
                .flatMap(making -> making.cell().reads().stream()
                        .filter(read -> !read.equals(making.cell().carrier())
                                || (read.slot() >= 0
                                        && making.rule().structural().get(read.slot())))
                        .map(making::read));
        return cell.column() == Relation.EXISTS ? Stream.concat(ofRules, evidence(cell.table())) : ofRules;
    }

    private Stream<Cell> ungatheredPremises(Cell cell) {
        return makingsOf(cell).stream()
                .filter(making -> making.rule().group() == null)
                .flatMap(making -> making.cell().reads().stream().map(making::read));
    }

    /** The cells at a table's peer that can bind a placeholder in it. */
    private Stream<Cell> evidence(Relation table) {
        return bindable(table).findAny().isEmpty()
                ? Stream.of()
                : catalogue.relationsOf(table.peer()).stream()
                        .flatMap(other -> bindable(other).flatMap(column -> {
                            if (other.keyPosition(column) < 0) {
                                return Stream.of(new Cell(other, column));
                            }
                            Stream<Integer> unique =
                                    other.table().uniques().stream().flatMap(List::stream);
                            return other.table().uniques().isEmpty()
                                    ? Stream.of()
                                    : Stream.concat(Stream.of(Relation.EXISTS), unique)
                                            .map(each -> new Cell(other, each));
                        }));
    }

    private Stream<Integer> bindable(Relation table) {
        return IntStream.range(0, table.table().columns().size())
                .filter(column -> flows.mayBeBindable(table, column))
                .boxed();
    }
}
