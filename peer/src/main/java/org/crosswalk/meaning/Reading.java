package org.crosswalk.meaning;

import java.util.*;
import org.crosswalk.meaning.Roles.Role;
import org.crosswalk.network.Mapping.Atom;
import org.crosswalk.network.Mapping.Term;
import org.crosswalk.network.Table;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Expression.Literal;
import org.crosswalk.value.Expression.Variable;

/** How one head atom reads a match: whose identity its row has, and a {@link Recipe} for each column. */
final class Reading {
    enum Identity {
        /** That of its anchor, so it stays one row whatever becomes of its key. */
        INHERITED,
        /** Many anchors state the row, which goes by its key. */
        GATHERED,
        /** It has no anchor, and goes by its key. */
        COMBINED
    }

    final Atlas atlas;
    final Descent descent;
    final Roles roles;
    final Identity identity;
    /** Not 0 if one anchor may give other rows of the table too, which need other identities. */
    final long variant;
    final boolean computesKey;
    final boolean copiesIds;
    /** Many matches may give the same claim. */
    final boolean isCounted;
    final boolean isRecursive;
    /** The anchor is one of several rows that only constants tell apart, as a written mark from an oral one. */
    final boolean picksByConstants;
    final long distrusted;
    /** The tables of the target are from the one number up to the other. */
    final int firstTargetTable;
    final int endOfTargetTables;
    /** The parents whose identities travel with the row, since a mapping further on may gather them again; and the guards that it may come to guard. */
    final int[] parents;
    final Recipe[] recipes;
    private final Plan plan;

    Reading(Descent descent, Body body, Plan plan) {
        this.descent = descent;
        this.plan = plan;
        atlas = plan.atlas;
        roles = new Roles(descent, body, atlas);
        identity = descent.combines ? Identity.COMBINED : inherits() ? Identity.INHERITED : Identity.GATHERED;
        copiesIds = atlas.invented.copies(descent.anchorTable, descent.table);
        computesKey = descent.key.stream().map(slot -> roles.spots.get(slot).atom())
                .anyMatch(a -> roles.of(a) == Role.SCALE || roles.of(a) == Role.PARENT && body.referrer(a) == null)
                || descent.identifying.stream().map(c -> Head.term(descent.atom, c)).anyMatch(term -> term != null && !term.operands().isEmpty());
        variant = variant();
        isCounted = identity != Identity.INHERITED || body.positions().anyMatch(a -> roles.of(a) == Role.OTHER);
        isRecursive = atlas.isRecursive(descent);
        picksByConstants = !constants(descent.anchorAtom()).isEmpty();
        distrusted = atlas.distrustedBy(descent.table);
        firstTargetTable = atlas.firstTable(atlas.owner(descent.table));
        endOfTargetTables = firstTargetTable + atlas.network.peer(atlas.owner(descent.table)).tables().size();
        parents = body.positions().filter(a -> a != roles.anchor && roles.tables[a] != descent.anchorTable && roles.of(a) != Role.OTHER)
                .filter(a -> roles.givesValues(a) ? roles.of(a) == Role.TWIN || atlas.mayBeGathered(roles.tables[a])
                        : isRecursive && roles.isGuard(a) && constants(roles.atom(a)).isEmpty()).toArray();
        Inventions.Id own = descent.inventions.idOf(descent.position);
        recipes = descent.atom.terms().stream().filter(term -> own == null || own.column() != term.column())
                .map(term -> new Recipe(this, term)).toArray(Recipe[]::new);
    }

    Descent sibling(int position) {
        return plan.descent(descent.id - descent.position + position);
    }

    Reading readingOf(Descent sibling) {
        return new Reading(sibling, roles.body, plan);
    }

    /**
     * A row stands for its anchor, although its key does not prove that, where anchors carry it back, where its name may be NULL, and
     * where it looks like a result: a key of several variables, some value, and no children.
     */
    private boolean inherits() {
        if (!descent.twins.isEmpty() || descent.isNameless) {
            return true;
        }
        boolean isShared = false;
        for (int h = 0; h < descent.inventions.mapping.head().size(); h++) {
            Descent other = sibling(h);
            isShared |= other.anchor == descent.anchor && !other.key.equals(descent.key) && (!other.twins.isEmpty() || other.key.containsAll(descent.key));
        }
        boolean mayLackName = descent.inventions.idOf(descent.position) != null
                && descent.identifying.stream().anyMatch(c -> !descent.atom.table().columns().get(c).notNull())
                && descent.key.stream().map(roles.spots::get).anyMatch(spot -> !roles.atom(spot.atom()).table().columns().get(spot.column()).notNull());
        boolean isLeaf = descent.key.size() > 1 && !descent.key.containsAll(descent.said) && atlas.network.peer(atlas.owner(descent.table)).tables()
                .values().stream().noneMatch(child -> refers(child, descent.atom.table()));
        return !isShared && (mayLackName || isLeaf || atlas.leadsBack(descent));
    }

    private long variant() {
        String own = keySignature(descent);
        boolean isFirst = plan.headsInto(descent.table).stream().filter(other -> other.anchorTable == descent.anchorTable)
                .findFirst().map(Reading::keySignature).orElseThrow().equals(own);
        boolean hasConstant = descent.identifying.stream().anyMatch(c -> Head.term(descent.atom, c) instanceof Literal);
        return copiesIds || isFirst && !computesKey && !hasConstant ? 0 : Rel.hash(own.getBytes());
    }

    /** The same for heads that make their keys from the same cells in the same way. */
    private static String keySignature(Descent head) {
        return head.isNameless ? "head " + head.id : head.identifying.stream().map(c -> signature(Head.term(head.atom, c), head)).toList().toString();
    }

    private static String signature(Expression term, Descent head) {
        if (term instanceof Variable(int slot) && !head.inventions.bound.contains(slot)) {
            return head.inventions.ground(List.of(slot)).stream().map(each -> signature(new Variable(each), head)).sorted().toList().toString();
        } else if (term instanceof Variable) {
            List<Atom> atoms = new ArrayList<>(head.inventions.body.atoms());
            atoms.addFirst(head.anchorAtom());
            return atoms.stream().flatMap(atom -> atom.terms().stream().filter(read -> read.value().equals(term))
                    .map(read -> atom.table().name() + read.column())).findFirst().orElseThrow();
        }
        return term == null ? "" : term.toString().replaceAll("slot=\\d+", "") + term.slots().stream().map(slot -> signature(new Variable(slot), head)).toList();
    }

    /** The constants that say which row a body atom means: those in a key that it gives, or all if it gives none. */
    private static List<Term> constants(Atom atom) {
        List<Integer> key = Body.keys(atom.table()).stream().filter(columns -> Body.givesAll(atom, columns)).findFirst().orElse(null);
        return atom.terms().stream().filter(term -> term.value() instanceof Literal && (key == null || key.contains(term.column()))).toList();
    }

    /** Whether this head means another row than that home. */
    boolean contradicts(Support.Home home) {
        return home.via() > 0 && home.route().lastTable() == descent.table && constants(plan.descent(home.via()).anchorAtom()).stream()
                .anyMatch(picked -> Head.term(descent.atom, picked.column()) instanceof Literal given && !given.equals(picked.value()));
    }

    /** Whether deleting an atom's row deletes this head's. A twin is only a part if it refers to, or stands beside, others that give the row. */
    boolean isWhole(int position) {
        if (identity != Identity.INHERITED || roles.of(position) != Role.TWIN || roles.isGuard(position)) {
            return false;
        }
        Atom atom = roles.atom(position);
        for (Descent other : plan.headsInto(descent.table)) {
            List<Atom> twins = other.twins.stream().map(other.inventions.body.atoms()::get).toList();
            boolean isChild = twins.stream().anyMatch(twin -> twin.table() != atom.table() && refers(atom.table(), twin.table()));
            boolean isBeside = !twins.isEmpty() && !valueColumns(other).isEmpty() && Collections.disjoint(valueColumns(descent), valueColumns(other))
                    && twins.stream().noneMatch(twin -> refers(twin.table(), atom.table()) || twin.table() == atom.table() && constants(twin).equals(constants(atom)));
            if (isChild || isBeside) {
                return false;
            }
        }
        return true;
    }

    private static boolean refers(Table child, Table parent) {
        return child.foreignKeys().stream().anyMatch(key -> key.parent().equals(parent.name()));
    }

    private static List<Integer> valueColumns(Descent head) {
        return head.atom.terms().stream().map(Term::column).filter(c -> !head.atom.table().key().contains(c) && !head.identifying.contains(c)).toList();
    }

    boolean isSentAlone(Roles.Spot spot) {
        Table table = roles.atom(spot.atom()).table();
        return plan.headsInto(descent.table).stream().anyMatch(other -> other.inventions.body.atoms().stream().filter(atom -> atom.table() == table)
                .map(atom -> Head.term(atom, spot.column())).filter(Variable.class::isInstance)
                .anyMatch(read -> other.atom.terms().stream().anyMatch(term -> term.value().slots().equals(read.slots()))));
    }

    Support.Home homeOf(Support support) {
        return identity == Identity.COMBINED ? null : support.homeIn(descent.table, descent.anchorTable);
    }

    /**
     * The anchor's supports that give a claim: one for each insert that has not been in the target, and then one for each row there that
     * it has come from. A gathered support is silent beside an entered one, and a counted head states its row only once. So does
     * a head without a name, and not at all if the row has come from there, since nothing would merge the two.
     */
    List<Support> speakers(Claim row) {
        if (row.supports().size() == 1 && (row.support().taint() & distrusted) == 0) {
            return row.supports();
        }
        List<Support> trusted = row.supports().stream().filter(support -> (support.taint() & distrusted) == 0).toList();
        List<Support> speakers = new ArrayList<>(2);
        boolean isThere = descent.isNameless && trusted.stream().map(this::homeOf).anyMatch(home -> home != null && !contradicts(home));
        for (Support support : trusted) {
            boolean isSilent = isThere || homeOf(support) != null;
            for (Support other : trusted) {
                boolean standsFor = speakers.contains(other) && (other.firstId() == support.firstId() || isCounted && !copiesIds || descent.isNameless);
                isSilent |= (other.taint() & ~support.taint()) == 0 && (standsFor || support.root() == 0 && other.root() != 0 && !copiesIds);
            }
            if (!isSilent) {
                speakers.add(support);
            }
        }
        for (Support support : trusted) {
            if (homeOf(support) instanceof Support.Home home
                    && speakers.stream().noneMatch(other -> homeOf(other) instanceof Support.Home its ? its.id() == home.id() : other.id() == support.id())) {
                speakers.add(support);
            }
        }
        return speakers;
    }
}
