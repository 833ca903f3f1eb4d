package org.crosswalk.plan;

import static org.crosswalk.plan.Relation.EXISTS;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.crosswalk.plan.Rule.Read;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Type;
import org.crosswalk.value.Value;

/** Compiles one head row to a {@link Rule}. */
final class Rules {
    private static final Term TRUE =
            new Term.Computed(new Expression.Literal(new Value.Bool(true)), Type.of(Type.Kind.BOOLEAN), 0);

    private final Body body;
    private final Inputs inputs;
    private final BitSet structural;
    private final boolean isOneToOne;

    private Rules(Body body, Head head) {
        this.body = body;
        inputs = new Inputs(body, head);
        structural = structural(body, head.key());
        Term.slotsOf(head.ifPlaceholder()).forEach(structural::set);
        isOneToOne = IntStream.range(0, body.atoms().size()).allMatch(inputs::isDetermined);
    }

    /** For those who only ask what it reads. */
    static Rule outline(Drafts drafts, Body body, Head head) {
        return compile(drafts, 0, 0, body, head, Toll.NONE, Set.of(), false);
    }

    static Rule compile(Drafts drafts, int id, int mapping, Body body, Head head, Toll toll, Set<Integer> echoes) {
        return compile(drafts, id, mapping, body, head, toll, echoes, !drafts.parts.isPart(body, head));
    }

    private static Rule compile(
            Drafts drafts, int id, int mapping, Body body, Head head, Toll toll, Set<Integer> echoes, boolean isWhole) {
        Rules rules = new Rules(body, head);
        boolean computes = toll.fromRealValues() > 0;
        boolean leavesOut = head.terms().keySet().stream().anyMatch(head::isStopgap);
        Read driver = new Read(rules.inputs.driver, EXISTS, -1);
        Rule.Cell existence = rules.cell(EXISTS, TRUE, Carriers.only(driver), driver, computes || leavesOut);
        List<Rule.Cell> cells = new ArrayList<>(List.of(existence));
        head.terms().forEach((column, term) -> {
            if (head.isStopgap(column)) {
                boolean isDefault = head.defaults().contains(column);
                cells.add(new Rule.Cell(
                        column,
                        term,
                        existence.reads(),
                        existence.carriers(),
                        List.of(),
                        List.of(),
                        false,
                        isDefault,
                        true,
                        true,
                        existence.sharing()));
            } else if (head.relation().keyPosition(column) < 0) {
                Carriers carriers = drafts.inputFlows.carriers(
                        rules.inputs, new Flows.Column(head.relation(), column), term, !echoes.isEmpty());
                boolean converts = computes || Subject.copiedBy(body, term) < 0;
                carriers.inputs()
                        .forEach(input -> cells.add(rules.cell(column, term, carriers, input.read(), converts)));
            }
        });
        List<Integer> group = rules.isOneToOne ? null : Term.slotsOf(head.key());
        boolean erases = isWhole
                && rules.inputs.isDetermined(driver.atom())
                && head.ifPlaceholder().isEmpty();
        return new Rule(
                id,
                mapping,
                body,
                head.relation(),
                head.key(),
                cells,
                rules.structural,
                head.ifPlaceholder(),
                group,
                erases,
                Rule.Carries.ALL,
                toll,
                echoes);
    }

    /** The body row that the head row stands for, and whose source its existence inherits. */
    static Body.Atom driver(Body body, Head head) {
        return body.atoms().get(new Inputs(body, head).driver);
    }

    /** Each row of the first atom offers the value of its key column {@code id} to the placeholder {@code name}. */
    static Rule offer(Body body, int id, Term name, int makes) {
        Relation relation = body.atoms().getFirst().relation();
        Term value = new Term.Computed(new Expression.Variable(id), relation.type(id), 0);
        BitSet structural = structural(body, List.of(name));
        Read row = new Read(0, EXISTS, -1);
        Rule.Cell cell = new Rule.Cell(
                makes,
                value,
                reads(body, structural, row, value),
                Carriers.only(row),
                List.of(),
                List.of(),
                false,
                false,
                false,
                true,
                Rule.Sharing.NONE);
        return new Rule(
                0,
                0,
                body,
                null,
                List.of(name),
                List.of(cell),
                structural,
                List.of(),
                null,
                false,
                Rule.Carries.ALL,
                Toll.NONE,
                Set.of());
    }

    static BitSet structural(Body body, List<Term> key) {
        BitSet structural = new BitSet();
        Term.slotsOf(key).forEach(structural::set);
        body.conditions().forEach(condition -> condition.slots().forEach(structural::set));
        body.atoms().forEach(atom -> atom.key().forEach(structural::set));
        IntStream.range(0, body.constants().size()).filter(body::isJoined).forEach(structural::set);
        return structural;
    }

    private Rule.Cell cell(int column, Term term, Carriers carriers, Read carrier, boolean converts) {
        Rule.Sharing sharing = isOneToOne
                ? Rule.Sharing.NONE
                : inputs.isDetermined(carrier.atom()) ? Rule.Sharing.SAME_SOURCE : Rule.Sharing.ANY_SOURCE;
        boolean isLookedUp = carrier.slot() >= 0 && !term.slots().contains(carrier.slot());
        boolean changes = converts || isLookedUp || sharing != Rule.Sharing.NONE;
        List<Read> operands = column == EXISTS ? List.of() : inputs.operands(term);
        boolean needsWinner = operands.size() > 1
                || (term instanceof Term.Computed computed && Distinctions.mentionsNull(computed.expression()));
        return new Rule.Cell(
                column,
                term,
                reads(body, structural, carrier, term),
                carriers,
                term instanceof Term.Computed ? operands : List.of(),
                List.of(),
                needsWinner,
                false,
                false,
                changes,
                sharing);
    }

    static List<Read> reads(Body body, BitSet structural, Read carrier, Term term) {
        Set<Read> reads = new LinkedHashSet<>(List.of(carrier));
        for (int i = 0; i < body.atoms().size(); i++) {
            reads.add(new Read(i, EXISTS, -1));
            for (Body.Use use : body.atoms().get(i).cells()) {
                if (structural.get(use.slot()) || term.slots().contains(use.slot())) {
                    reads.add(new Read(i, use.column(), use.slot()));
                }
            }
        }
        return List.copyOf(reads);
    }
}
