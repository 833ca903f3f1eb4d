package org.crosswalk.host.definition;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.crosswalk.host.definition.syntax.DefinitionParser;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Operator;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Type.Kind;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** Reads one mapping. What it gives is valid only if it has added no problem. */
final class MappingReader {
    static final int MAX_ATOMS = 64;

    private final Problems problems;
    private final Interner shared;
    private final Variables variables = new Variables();
    private final ExpressionReader expressions = new ExpressionReader(variables::operand);
    private final List<Expression> conditions = new ArrayList<>();

    private MappingReader(Problems problems, Interner shared) {
        this.problems = problems;
        this.shared = shared;
    }

    static Mapping read(
            DefinitionParser.MappingContext tree, Map<String, Schema> schemas, Problems problems, Interner shared) {
        AtomReader source = new AtomReader(schemas, problems, "body");
        AtomReader target = new AtomReader(schemas, problems, "head");
        List<AtomReader.Found> body = tree.bodyItem().stream()
                .filter(item -> item.atom() != null)
                .map(item -> source.find(item.atom()))
                .toList();
        List<AtomReader.Found> head = tree.atom().stream().map(target::find).toList();
        if (body.isEmpty() || body.size() > MAX_ATOMS || head.size() > MAX_ATOMS) {
            throw new Mistake(tree, "a body and a head each need 1 to " + MAX_ATOMS + " atoms, like peer.table(id: x)");
        }
        MappingReader reader = new MappingReader(problems, shared);
        body.forEach(atom -> atom.terms().forEach(term -> problems.attempt(() -> reader.bind(term))));
        List<Mapping.Atom> bodyAtoms = reader.atoms(body, reader::bodyTerm);
        tree.bodyItem().stream()
                .filter(item -> item.expression() != null)
                .forEach(item -> problems.attempt(() -> reader.condition(reader.expressions.read(item.expression()))));
        HeadReader headReader = new HeadReader(reader.variables, reader.expressions);
        List<Mapping.Atom> headAtoms = reader.atoms(head, headReader::term);
        head.forEach(atom -> headReader.checkKey(atom, problems));
        return new Mapping(
                Lexemes.spelling(tree.label()),
                source.peer(),
                target.peer(),
                shared.intern(reader.variables.names()),
                bodyAtoms,
                shared.intern(List.copyOf(reader.conditions)),
                headAtoms);
    }

    private List<Mapping.Atom> atoms(
            List<AtomReader.Found> found, BiConsumer<AtomReader.Term, List<Mapping.Term>> reader) {
        List<Mapping.Atom> atoms = new ArrayList<>();
        for (AtomReader.Found atom : found) {
            List<Mapping.Term> terms = new ArrayList<>();
            atom.terms().forEach(term -> problems.attempt(() -> reader.accept(term, terms)));
            if (atom.table() != null) {
                terms.replaceAll(shared::intern);
                atoms.add(new Mapping.Atom(atom.table(), shared.intern(List.copyOf(terms))));
            }
        }
        return List.copyOf(atoms);
    }

    /** All atoms bind their variables before any expression is read, so their order does not matter. */
    private void bind(AtomReader.Term term) {
        var name = Variables.alone(term.value());
        if (name != null && !Lexemes.name(name).equals(Variables.ANONYMOUS)) {
            variables.standIn(
                    name,
                    term.label(),
                    term.column() == null ? null : term.column().type(),
                    false);
        }
    }

    private void bodyTerm(AtomReader.Term term, List<Mapping.Term> terms) {
        var name = Variables.alone(term.value());
        if (name != null) {
            if (variables.isBound(name)) {
                terms.add(new Mapping.Term(
                        term.position(), variables.carried(name).expression()));
            }
            return;
        }
        Typed value = expressions.read(term.value());
        if (term.column() == null) {
            return;
        }
        Type type = term.column().type();
        value.expectToFit(type, term.label());
        if (value.isConstant()) {
            terms.add(new Mapping.Term(term.position(), new Expression.Literal(matched(value, type, term.label()))));
        } else {
            Typed column = variables.unnamed(type, term.value());
            terms.add(new Mapping.Term(term.position(), column.expression()));
            condition(Functions.apply(Operator.EQUAL, List.of(column, value), term.value()));
        }
    }

    private static Value matched(Typed constant, Type type, String column) {
        Value fitted = constant.constant(type);
        if (!fitted.isReal()) {
            throw new Mistake(constant.source(), "NULL matches no row; use a variable x and the condition x IS NULL");
        }
        if (type.kind() == Kind.DECIMAL && Values.compare(fitted, constant.constant(Type.of(Kind.DECIMAL))) != 0) {
            throw new Mistake(
                    constant.source(),
                    Lexemes.excerpt(constant.source()) + " matches no row, since " + column + " is " + type);
        }
        return fitted;
    }

    private void condition(Typed condition) {
        conditions.add(condition.expect(Kind.BOOLEAN));
    }
}
