package org.crosswalk.core.meaning;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.core.program.Atoms;
import org.crosswalk.core.program.FirstText;
import org.crosswalk.core.program.Inventions;
import org.crosswalk.core.program.Recursion;
import org.crosswalk.core.program.Rule;
import org.crosswalk.core.program.Spot;
import org.crosswalk.core.program.Target;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.network.Mapping.Atom;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Expression.Variable;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Computes a head's terms for one match, and invents its placeholders. They travel as they are spelled. */
final class Terms {
    private final Derivation derivation;
    private final Speaker speaker;
    private final Tables tables;
    private final Target target;
    private final Rule rule;
    private final Match match;
    private final List<Given> names = new ArrayList<>();
    private Value @Nullable [] inventions;

    Terms(Derivation derivation) {
        this.derivation = derivation;
        speaker = derivation.speaker();
        tables = derivation.tables();
        target = derivation.target();
        rule = derivation.target().rule;
        match = derivation.match();
    }

    /** What the placeholders that it has invented so far are names of. */
    List<Given> names() {
        return names;
    }

    List<Value> key() {
        List<Integer> columns = target.atom.table().key();
        Value[] key = new Value[columns.size()];
        for (int i = 0; i < key.length; i++) {
            key[i] = value(target.atom, columns.get(i), Map.of());
        }
        return List.of(key);
    }

    List<Value> subject() {
        Head head = speaker.plan.head(target.id);
        Value[] subject = new Value[head.subjectPlace() < 0 ? 0 : head.key.size()];
        for (int i = 0; i < subject.length; i++) {
            Expression term = head.terms.get(head.key.get(i));
            subject[i] = rule.isInvented(term) ? Value.NULL : Match.compute(term, match.slots());
        }
        return List.of(subject);
    }

    Value[] slots(Map<Spot, Cell> instead) {
        Value[] slots = instead.isEmpty() ? match.slots() : match.slots().clone();
        for (int slot = 0; !instead.isEmpty() && slot < slots.length; slot++) {
            if (target.spots[slot] != null && instead.get(target.spots[slot]) instanceof Cell cell) {
                slots[slot] = tables.binding.resolve(cell.value());
            }
        }
        return slots;
    }

    /** Placeholders travel as they are spelled. What they stand for follows by itself. */
    Value value(Atom atom, int column, Map<Spot, Cell> instead) {
        Expression term = Atoms.term(atom, column);
        Table.Column declared = atom.table().columns().get(column);
        if (term == null) {
            return declared.defaultValue();
        } else if (term instanceof Variable(int slot)) {
            if (target.spots[slot] == null) {
                inventions = inventions != null ? inventions : new Value[target.spots.length];
                if (inventions[slot] == null) {
                    inventions[slot] = speaker.plan.namedId(rule, slot) instanceof NamedId named
                            ? name(slot, named)
                            : invent(slot);
                }
                return inventions[slot];
            } else if (derivation.input(target.spots[slot], instead).value() instanceof Value.Placeholder spelled) {
                boolean isId = (atom.table().key().contains(column) || Rule.isReference(atom.table(), column))
                        && !speaker.plan.atlas.isIdOfANamedRow(rule.mapping.target(), atom.table(), column);
                speaker.tell(
                        new Said.Told(target.peer, tables.binding.local(spelled), isId), derivation.ghost() == null);
                return tables.binding.local(spelled);
            }
        }
        Value value = Match.compute(term, slots(instead));
        return value instanceof Value.Placeholder && !Unknown.ERROR.is(value)
                ? Unknown.BLANK.of(
                        speaker.plan.tags,
                        new Encoder().number(target.id).number(column).value(value))
                : declared.type().fitOrKeep(value);
    }

    /** An id with UNIQUE values is their code. If they may be NULL and the row is a copy, it stands for its source row instead. */
    private Value name(int slot, NamedId named) {
        Target owner = named.owner();
        Cell[] cells = new Cell[owner.formulas.length];
        List<Value> code = new ArrayList<>(1);
        boolean hasNull = false;
        for (int column : named.columns()) {
            cells[column] = Cell.bare(value(owner.atom, column, Map.of()), Tau.NONE, Route.EMPTY);
            code.add(Unknown.usual(cells[column].value()));
            hasNull |= cells[column].value() instanceof Value.Null;
        }
        Value id = !hasNull && !owner.standsForItsSource
                ? Unknown.CODE.like(speaker.plan.oldNames.ofCode(named.role(), code), 0)
                : oldName(slot, Stream.of(owner.anchor)) instanceof Value old
                        ? old
                        : Unknown.ID.of(speaker.plan.tags, identify(new Encoder().number(owner.table), owner.anchor));
        if (named.subject() instanceof List<Value> subject) {
            names.add(new Given(
                    owner.peer, owner.id, List.of(id), subject, 0, 0, Claim.patch(Tau.NONE, Claim.NAME, cells)));
            // Where a code may be NULL, an earlier release gave each child a name of its own for the parent.
            if (Unknown.CODE.is(id)
                    && match.rows()[0].life().birth.isOld()
                    && oldName(slot, rule.atoms()) instanceof Value old
                    && Unknown.SHARED.is(old)) {
                names.add(new Given(
                        owner.peer, owner.id, List.of(old), subject, 0, 0, Claim.patch(Tau.NONE, Claim.NAME, cells)));
            }
        }
        return id;
    }

    /** What is invented for rows of an earlier release keeps the name that it had there. Null for any others. */
    private @Nullable Value oldName(int slot, Stream<Integer> atoms) {
        if (!atoms.allMatch(atom -> match.rows()[atom].life().birth.isOld())
                || !(rule.firstText(slot) instanceof FirstText first)) {
            return null;
        }
        Value name = speaker.plan.oldNames.ofVariable(
                first.mapping(),
                first.variable(),
                (atom, column) -> tables.binding.local(derivation
                        .read(new Spot(first.atoms().get(atom), column))
                        .getFirst()
                        .value()));
        return Unknown.NAMED.is(name)
                ? (rule.naming(slot).isEmpty() ? name : Unknown.CODE.like(name, 0))
                : name instanceof Value.Null ? null : name;
    }

    private Encoder identify(Encoder out, int atom) {
        Image row = match.rows()[atom];
        row.parts().getFirst().key().forEach(value -> out.value(tables.binding.local(value)));
        return out.number(row.rel().id).tau(row.life().birth);
    }

    private Value invent(int slot) {
        Encoder parts = new Encoder().signed(-1 - rule.number).number(rule.placeOfInvention(slot));
        List<Atom> head = rule.mapping.head();
        Recursion recursion = speaker.plan.atlas.recursion;
        boolean isAround = rule.targets.stream().anyMatch(one -> recursion.isAround(one.table));
        int mark = isAround ? recursion.inventions().mark(rule, slot) : Inventions.FINITE;
        List<Value> shared = rule.sharedKey(slot).stream().map(this::spelled).toList();
        boolean isShared = !shared.isEmpty() && !shared.contains(Value.NULL);
        // An old name has no room for a mark, without which an endless cycle is not cut.
        boolean mayBeOld = mark == Inventions.FINITE;
        if (rule.isInAKey(slot)) {
            if (isShared) {
                parts.tuple(shared);
            } else if (recursion.deduces(target.id) || (isAround && standsForAnInvention(slot))) {
                requireNonNull(rule.frontiers().get(slot)).forEach(known -> parts.value(spelled(known)));
            } else {
                List<Integer> sources = rule.sourcesOf(slot);
                if (mayBeOld && oldName(slot, sources.stream()) instanceof Value old) {
                    return old;
                }
                sources.forEach(atom -> identify(parts, atom));
            }
            return (rule.owner(slot) != null ? Unknown.ID : Unknown.SHARED).of(speaker.plan.tags, parts, mark);
        }
        Atom atom = rule.holder(slot);
        parts.tuple(
                isShared
                        ? shared
                        : atom.table().key().stream()
                                .map(column -> value(atom, column, Map.of()))
                                .toList());
        long uses = head.stream()
                .flatMap(one -> one.terms().stream())
                .filter(term -> term.value().slots().contains(slot))
                .count();
        boolean isCopied = atom.terms().stream()
                .anyMatch(term -> term.value().slots().contains(slot)
                        && speaker.plan.atlas.isCopiedWithinItsPeer(rule.targetOf(atom).table, term.column()));
        if (mayBeOld && oldName(slot, rule.atoms()) instanceof Value old && !(isCopied && Unknown.BLANK.is(old))) {
            return old;
        }
        return (uses > 1 || isCopied || rule.owner(slot) == null ? Unknown.SHARED : Unknown.BLANK)
                .of(speaker.plan.tags, parts, mark);
    }

    /** A recursion forgets routes. An id for each row with an invented key would there make the next such row, without end. */
    private boolean standsForAnInvention(int slot) {
        return rule.sourcesOf(slot).stream()
                .flatMap(atom -> match.rows()[atom].parts().getFirst().key().stream())
                .anyMatch(value -> Unknown.markOf(value) != 0);
    }

    private Value spelled(int slot) {
        return tables.binding.local(
                derivation.read(target.spots[slot]).getFirst().value());
    }

    /** Whether this head needs an invention for a placeholder that the same endless cycle has invented. */
    boolean inventsFromItsLike() {
        for (Map.Entry<Integer, Set<Integer>> frontier : rule.frontiers().entrySet()) {
            int mark = speaker.plan.atlas.recursion.inventions().mark(rule, frontier.getKey());
            if (mark != Inventions.FINITE
                    && frontier.getValue().stream().anyMatch(slot -> Unknown.markOf(spelled(slot)) == mark)) {
                return !rule.bound.containsAll(Atoms.slots(target.atom));
            }
        }
        return false;
    }
}
