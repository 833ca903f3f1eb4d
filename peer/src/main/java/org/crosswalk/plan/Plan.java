package org.crosswalk.plan;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.network.Mapping;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Value;
import org.crosswalk.value.ValueException;

/**
 * The rules that one peer runs.
 *
 * @param identifiers how its rows with a placeholder in the key are recognised
 * @param merging those of them by which two rows can become one
 * @param nullable for each table, the columns in which a rule has to see a NULL
 */
public record Plan(
        List<Rule> rules,
        List<Identifier> identifiers,
        List<Identifier> merging,
        Map<Relation, Set<Integer>> nullable,
        Distinctions distinctions) {
    public static Plan of(Catalogue catalogue, String peer) {
        Drafts drafts = catalogue.drafts();
        Flows flows = drafts.flows;
        Echoes echoes = new Echoes(flows, drafts.inventedKeys);
        drafts.inventedKeys.stream()
                .filter(key -> key.relation().peer().equals(peer))
                .forEach(echoes::rename);
        Lineage lineage = new Lineage(drafts.byBody, flows);
        List<Rule> rules = new ArrayList<>();
        List<Mapping> own = catalogue.network().mappings().stream()
                .filter(m -> m.source().equals(peer))
                .toList();
        for (Mapping mapping : own) {
            Body body = Body.of(mapping, catalogue);
            List<Head> heads = Heads.of(mapping, body, catalogue, echoes);
            for (int i = 0; i < heads.size(); i++) {
                Head head = heads.get(i);
                if (flows.fires(body, head)) {
                    rules.add(Rules.compile(
                            drafts,
                            Ids.of(mapping.name() + "#" + i),
                            Ids.of(mapping),
                            body,
                            head,
                            Toll.of(body, head, flows, own.size(), lineage.translatesOnCycle(body, head)),
                            lineage.echoes(body, head)));
                }
            }
        }
        rules.addAll(rules.stream()
                .flatMap(rule -> Stream.concat(PatchRules.of(rule, rules).stream(), OwnRowRules.of(rule).stream()))
                .toList());
        rules.addAll(new Copies(catalogue, peer).sending(rules));
        rules.addAll(StrayRules.of(drafts, lineage, peer));
        List<Identifier> identifiers = identifiers(catalogue.relationsOf(peer), flows, echoes);
        Identities identities = drafts.identities;
        identifiers.forEach(identifier -> rules.add(Offer.of(
                identifier,
                identities.isSecondary(identifier)
                        ? Offer.SOLE_BID
                        : identities.isInventedBy(identifier) ? Offer.SHARED_BID : Offer.BINDING)));
        drafts.byBody.values().stream()
                .flatMap(List::stream)
                .filter(head -> head.relation().peer().equals(peer))
                .flatMap(head -> head.key().stream())
                .map(name -> Offer.nested(name, identifiers))
                .filter(Objects::nonNull)
                .distinct()
                .forEach(rules::add);
        echoes.rooted().stream()
                .filter(id -> id.relation().peer().equals(peer))
                .forEach(id -> rules.add(
                        Rules.offer(Body.ofKey(id.relation()), id.column(), echoes.echoOf(id), Offer.BINDING)));
        rules.addAll(new Siblings(drafts, echoes).offers(peer));
        return new Plan(
                List.copyOf(rules),
                identifiers,
                identifiers.stream()
                        .filter(each -> identities.isInventedBy(each) || !identities.isSecondary(each))
                        .toList(),
                nullable(rules),
                new Distinctions(rules, catalogue.relationsOf(peer), flows));
    }

    /** For each table, the columns by whose values its rows offer their ids to placeholders. */
    public SetMultimap<Relation, Integer> namingColumns() {
        return rules.stream()
                .filter(rule -> rule.target() == null)
                .flatMap(offer -> offer.body().atoms().stream())
                .collect(ImmutableSetMultimap.flatteningToImmutableSetMultimap(
                        Body.Atom::relation, atom -> atom.cells().stream().map(Body.Use::column)));
    }

    private static List<Identifier> identifiers(List<Relation> relations, Flows flows, Echoes echoes) {
        Set<Identifier> found = new LinkedHashSet<>();
        for (Relation relation : relations) {
            for (int id : relation.table().key()) {
                relation.table().uniques().stream()
                        .filter(unique -> flows.mayBeBindable(relation, id)
                                && !unique.contains(id)
                                && Identifier.mayIdentify(relation, id))
                        .forEach(unique -> found.add(new Identifier(relation, id, unique)));
            }
        }
        echoes.identifiers().stream()
                .filter(id -> relations.contains(id.relation()))
                .forEach(found::add);
        return List.copyOf(found);
    }

    /** Elsewhere a NULL is simply the lack of an entry, and what is made from it is lacking too. */
    private static Map<Relation, Set<Integer>> nullable(List<Rule> rules) {
        Map<Relation, Set<Integer>> nullable = new HashMap<>();
        for (Rule rule : rules.stream().filter(rule -> rule.target() != null).toList()) {
            Body body = rule.body();
            Set<Integer> slots = new HashSet<>(rule.ifPlaceholder().isEmpty() ? Term.slotsOf(rule.key()) : List.of());
            body.conditions().stream().filter(c -> survivesNull(body, c)).forEach(c -> slots.addAll(c.slots()));
            for (Rule.Cell cell : rule.cells()) {
                if (cell.term() instanceof Term.Computed term
                        && (isLookedUp(cell) || survivesNull(body, term.expression()))) {
                    slots.addAll(term.slots());
                }
                if (rule.carries().needsCurrentValues()) {
                    // Or what was recalled would count again in a cell that has been cleared.
                    cell.recalled().stream()
                            .map(Rule.Read::slot)
                            .filter(slot -> slot >= 0)
                            .forEach(slots::add);
                }
            }
            slots.stream()
                    .filter(body::mayBeNull)
                    .flatMap(slot -> Flows.sources(body, slot).stream())
                    .forEach(c -> nullable.computeIfAbsent(c.relation(), _ -> new HashSet<>())
                            .add(c.column()));
        }
        return nullable;
    }

    /** A look-up that gives NULL still answers the cell that asked, so a correction that comes to nothing can be reported. */
    private static boolean isLookedUp(Rule.Cell cell) {
        return cell.carrier().slot() >= 0
                && !cell.term().slots().contains(cell.carrier().slot());
    }

    private static boolean survivesNull(Body body, Expression expression) {
        Value[] nulls = new Value[body.constants().size()];
        Arrays.fill(nulls, Value.NULL);
        try {
            return expression.slots().size() > 1 || !(expression.evaluate(nulls) instanceof Value.Null);
        } catch (ValueException e) {
            return true;
        }
    }
}
