package org.crosswalk.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Value;

/**
 * Makes the rules that take a patch or an erasure to its row at home, where a cycle brings it back under another key than the row has. The peer
 * recalls the row's key in the key columns of the row in which the patch has arrived.
 */
final class StrayRules {
    private StrayRules() {}

    static List<Rule> of(Drafts drafts, Lineage lineage, String peer) {
        List<Rule> rules = new ArrayList<>();
        for (Drafts.Draft draft : drafts.all) {
            for (Head head : draft.heads()) {
                if (head.relation().peer().equals(peer)
                        && rules.stream().noneMatch(rule -> Objects.equals(head.relation(), rule.target()))
                        && lineage.echoes(draft.body(), head).contains(Ids.of(peer))) {
                    rules.add(of(head.relation(), Ids.of(draft.mapping()), Rules.outline(drafts, draft.body(), head)));
                }
            }
        }
        return rules;
    }

    /** The first slots are the columns, and those of the recalled key follow. */
    private static Rule of(Relation table, int mapping, Rule back) {
        List<Integer> key = table.table().key();
        int width = table.table().columns().size();
        List<Integer> cells = IntStream.range(0, width)
                .filter(column -> !key.contains(column))
                .boxed()
                .toList();
        List<Rule.Read> recalled = key.stream()
                .map(column -> new Rule.Read(0, column, width + column))
                .toList();
        List<Body.Use> uses = Stream.concat(
                        cells.stream().map(column -> new Body.Use(column, column)),
                        recalled.stream().map(read -> new Body.Use(read.column(), read.slot())))
                .toList();
        Body body = new Body(List.of(new Body.Atom(table, key, uses)), List.of(), Arrays.asList(new Value[2 * width]));
        List<Term> home = recalled.stream().map(read -> copy(table, read)).toList();
        Rule.Cell existence = cell(
                new Rule.Read(0, Relation.EXISTS, -1), back.cells().getFirst().term(), recalled);
        Stream<Rule.Cell> values = cells.stream()
                .map(column -> new Rule.Read(0, column, column))
                .map(read -> cell(read, copy(table, read), recalled));
        return new Rule(
                table.id(),
                mapping,
                body,
                table,
                home,
                Stream.concat(Stream.of(existence), values).toList(),
                Rules.structural(body, home),
                List.of(),
                null,
                true,
                Rule.Carries.STRAY_PATCHES,
                Toll.NONE,
                Set.of());
    }

    private static Rule.Cell cell(Rule.Read carrier, Term term, List<Rule.Read> recalled) {
        List<Rule.Read> reads =
                Stream.concat(Stream.of(carrier), recalled.stream()).toList();
        return new Rule.Cell(
                carrier.column(),
                term,
                reads,
                Carriers.only(carrier),
                List.of(),
                recalled,
                false,
                false,
                false,
                false,
                Rule.Sharing.NONE);
    }

    private static Term copy(Relation table, Rule.Read read) {
        return new Term.Computed(new Expression.Variable(read.slot()), table.type(read.column()), 0);
    }
}
