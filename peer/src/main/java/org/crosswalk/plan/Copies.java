package org.crosswalk.plan;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The tables that a peer sends unchanged to a neighbour, as a laptop does to its campus. Its patches go home by that neighbour's
 * rules, and the neighbour logs nothing for what it only relays. So this peer logs what those rules recall, and sends it along.
 */
public final class Copies {
    private final Drafts drafts;

    /** By the neighbour's table. */
    private final Map<Relation, Relation> originals = new HashMap<>();

    public Copies(Catalogue catalogue, String peer) {
        drafts = catalogue.drafts();
        outlines(peer)
                .filter(rule ->
                        isCopy(rule) && !requireNonNull(rule.target()).peer().equals(peer))
                .forEach(rule -> originals.put(
                        rule.target(), rule.body().atoms().getFirst().relation()));
    }

    /** The neighbours' rules for patches, as they read this peer's tables. They only say what to log, and are not run here. */
    public List<Rule> neighboursRules() {
        return repetitions()
                .map(rule -> rule.with(new Body(
                        rule.body().atoms().stream()
                                .map(atom -> new Body.Atom(
                                        originals.getOrDefault(atom.relation(), atom.relation()),
                                        atom.key(),
                                        atom.cells()))
                                .toList(),
                        rule.body().conditions(),
                        rule.body().constants())))
                .toList();
    }

    /** The repetitions of this peer's rules that carry what the neighbours' recall. */
    List<Rule> sending(List<Rule> rules) {
        Set<Flows.Column> recalled = new HashSet<>();
        repetitions()
                .forEach(rule -> rule.cells()
                        .forEach(cell -> cell.recalled()
                                .forEach(read -> recalled.add(new Flows.Column(
                                        rule.body().atoms().get(read.atom()).relation(), read.column())))));
        return rules.stream()
                .filter(rule -> !recalled.isEmpty() && !rule.isRepetition() && isCopy(rule))
                .flatMap(rule -> sending(rule, recalled))
                .toList();
    }

    private static Stream<Rule> sending(Rule copy, Set<Flows.Column> recalled) {
        List<Rule.Cell> cells = new ArrayList<>(List.of(copy.cells().getFirst()));
        for (Rule.Cell cell : copy.cells()) {
            if (recalled.contains(new Flows.Column(requireNonNull(copy.target()), cell.column()))) {
                List<Rule.Read> reads = List.of(cell.carrier());
                cells.add(new Rule.Cell(
                        cell.column(),
                        cell.term(),
                        reads,
                        Carriers.only(cell.carrier()),
                        List.of(),
                        reads,
                        false,
                        false,
                        false,
                        false,
                        Rule.Sharing.NONE));
            }
        }
        return cells.size() == 1
                ? Stream.of()
                : Stream.of(new Rule(
                        copy.id(),
                        copy.mapping(),
                        copy.body(),
                        copy.target(),
                        copy.key(),
                        List.copyOf(cells),
                        copy.structural(),
                        List.of(),
                        null,
                        false,
                        Rule.Carries.RECOLLECTIONS,
                        copy.toll(),
                        copy.echoes()));
    }

    private Stream<Rule> repetitions() {
        return originals.keySet().stream()
                .map(Relation::peer)
                .distinct()
                .sorted()
                .flatMap(this::outlines)
                .flatMap(rule -> PatchRules.of(rule, List.of()).stream())
                .filter(rule -> !rule.carries().needsCurrentValues() && recallsOnlyCopies(rule));
    }

    private boolean recallsOnlyCopies(Rule rule) {
        return rule.cells().stream()
                .flatMap(cell -> Stream.concat(Stream.of(cell.carrier()), cell.recalled().stream()))
                .allMatch(read -> originals.containsKey(
                        rule.body().atoms().get(read.atom()).relation()));
    }

    private Stream<Rule> outlines(String peer) {
        return drafts.all.stream()
                .filter(draft -> draft.mapping().source().equals(peer))
                .flatMap(draft -> draft.heads().stream().map(head -> Rules.outline(drafts, draft.body(), head)));
    }

    private static boolean isCopy(Rule rule) {
        Body body = rule.body();
        Body.Atom atom = body.atoms().getFirst();
        Relation target = rule.target();
        return target != null
                && body.atoms().size() == 1
                && rule.ifPlaceholder().isEmpty()
                && target.table().equals(atom.relation().table())
                && atom.slots().noneMatch(slot -> body.isJoined(slot) || body.isFiltered(slot))
                && IntStream.range(0, atom.key().size())
                        .allMatch(i -> Subject.copiedBy(body, rule.key().get(i))
                                == atom.key().get(i))
                && rule.cells().stream()
                        .skip(1)
                        .allMatch(cell -> !cell.converts() && cell.carrier().column() == cell.column());
    }
}
