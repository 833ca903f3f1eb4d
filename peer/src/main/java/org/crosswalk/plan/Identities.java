package org.crosswalk.plan;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which of a table's UNIQUE rules says who a row is. Two students with one address are still two if their numbers name them, so
 * only one rule may make rows with different ids one.
 */
final class Identities {
    private final Map<Body, List<Head>> mappings;
    private final Set<Long> invented;
    private final Map<Relation, List<Integer>> namingColumns = new HashMap<>();

    Identities(Map<Body, List<Head>> mappings) {
        this.mappings = mappings;
        invented = mappings.values().stream()
                .flatMap(List::stream)
                .flatMap(head -> head.key().stream())
                .filter(Term.Invented.class::isInstance)
                .map(Term::role)
                .collect(Collectors.toSet());
    }

    /** Whether a mapping names ids by it. */
    boolean isInventedBy(Identifier identifier) {
        return invented.contains(identifier.role());
    }

    /** See {@link Catalogue#namingColumns}. */
    synchronized List<Integer> namingColumns(Relation relation) {
        return namingColumns.computeIfAbsent(
                relation,
                _ -> relation.table().key().stream()
                        .flatMap(id -> identifiers(relation, id).stream())
                        .filter(identifier -> namesIds(identifier) && !isSecondary(identifier))
                        .flatMap(identifier -> identifier.columns().stream())
                        .filter(column -> relation.keyPosition(column) < 0)
                        .distinct()
                        .toList());
    }

    private static List<Identifier> identifiers(Relation relation, int id) {
        return relation.table().uniques().stream()
                .filter(unique -> !unique.contains(id))
                .map(unique -> new Identifier(relation, id, unique))
                .toList();
    }

    /** Whether rows may clash in it and yet be two, since another rule says who they are. */
    boolean isSecondary(Identifier identifier) {
        List<Identifier> all = identifiers(identifier.relation(), identifier.id());
        return all.size() > 1
                && all.contains(identifier)
                && Stream.<Predicate<Identifier>>of(
                                this::isInventedBy,
                                this::namesIds,
                                each -> comesWithAnother(each, all)
                                        && !holdsAtSource(this::joinsInventedIds, identifier, new HashSet<>()))
                        .flatMap(test -> all.stream().filter(test))
                        .findFirst()
                        .filter(first -> !first.equals(identifier))
                        .isPresent();
    }

    private boolean namesIds(Identifier identifier) {
        return holdsAtSource(this::isInventedBy, identifier, new HashSet<>());
    }

    /** Whether it is all that the mappings which invent the ids say of who a row is. A copy that brings the other columns adds nothing to that. */
    private boolean joinsInventedIds(Identifier identifier) {
        List<Identifier> all = identifiers(identifier.relation(), identifier.id());
        List<Head> inventing = mappings.values().stream()
                .flatMap(List::stream)
                .filter(head ->
                        gives(head, identifier) && !(head.terms().get(identifier.id()) instanceof Term.Computed))
                .toList();
        return !inventing.isEmpty() && inventing.stream().noneMatch(head -> givesSeveral(head, all));
    }

    /** Whether a test holds of its columns here, or of those that they are made from where the ids are copied from. */
    private boolean holdsAtSource(Predicate<Identifier> test, Identifier identifier, Set<Identifier> seen) {
        return test.test(identifier)
                || (seen.add(identifier)
                        && mappings.entrySet().stream()
                                .flatMap(mapping -> mapping.getValue().stream()
                                        .filter(head -> gives(head, identifier))
                                        .flatMap(head -> sources(identifier, mapping.getKey(), head)))
                                .anyMatch(source -> holdsAtSource(test, source, seen)));
    }

    private static Stream<Identifier> sources(Identifier identifier, Body body, Head head) {
        List<Integer> id = Term.slotsOf(head.termsOf(List.of(identifier.id())));
        Set<Integer> values = Set.copyOf(Term.slotsOf(head.termsOf(identifier.columns())));
        return body.atoms().stream()
                .filter(atom -> id.size() == 1 && atom.key().containsAll(id))
                .flatMap(atom -> atom.relation().table().uniques().stream()
                        .filter(unique ->
                                values.equals(unique.stream().map(atom::slotOf).collect(Collectors.toSet())))
                        .map(unique -> new Identifier(atom.relation(), atom.columnOf(id.getFirst()), unique)));
    }

    private boolean comesWithAnother(Identifier identifier, List<Identifier> all) {
        return mappings.values().stream()
                .flatMap(List::stream)
                .anyMatch(head -> gives(head, identifier) && givesSeveral(head, all));
    }

    private static boolean givesSeveral(Head head, List<Identifier> all) {
        return all.stream().filter(each -> gives(head, each)).count() > 1;
    }

    private static boolean gives(Head head, Identifier identifier) {
        return head.relation().equals(identifier.relation())
                && head.ifPlaceholder().isEmpty()
                && identifier.columns().stream()
                        .allMatch(column -> head.terms().containsKey(column) && !head.isStopgap(column));
    }
}
