package org.crosswalk.exchange;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Offer;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.plan.Term;
import org.crosswalk.value.Value;
import org.crosswalk.value.ValueException;
import org.jspecify.annotations.Nullable;

/** Makes the derivation of one cell of a head from a combination of premises, and sends what is due of it. */
final class Conclusions {
    /** What the programs of a peer share. */
    record Context(Catalogue catalogue, Names names, Policy policy, Stops stops, Following following) {}

    /** A head's row. {@code failure} is the value of its failed existence, if its key could not be filled. */
    private record Key(RowId row, @Nullable Value failure) {}

    private final Program program;
    private final Context context;
    private final Contributions contributions;
    private final Premise[] structural;
    private Program.Head head;

    // What follows from the structural premises, which the cells of a head mostly share.
    private int structuralCount;
    private Program.Outcome outcome = Program.Outcome.REJECTS;
    private @Nullable Key key;
    private @Nullable RowId childRow;
    private long fingerprint;
    private long @Nullable [] shared;
    private long hash;

    private int[] routeBefore = {};
    private int[] route;

    Conclusions(Program program, Context context) {
        this.program = program;
        this.context = context;
        contributions = new Contributions(context.policy(), program);
        head = program.heads[0];
        structural = new Premise[program.listCount() + program.constants.length];
        route = new int[] {program.mapping};
    }

    void begin(Program.Head next) {
        head = next;
        structuralCount = -1;
    }

    void draw(Program.Cell cell, Combination combination, Program.Read[] reads, Value[] slots, Firing.Run run) {
        Premise[] chosen = combination.premises();
        int count = combination.count();
        Premise carrier = chosen[0];
        boolean isPlaced = false;
        for (int i = 0; i < count; i++) {
            carrier = reads[i] == cell.reads[cell.carrier] ? chosen[i] : carrier;
            isPlaced |= chosen[i].derivation.spelt != null;
        }
        if ((head.ignoresKey && isOfferedAtHome(chosen, count) && combination.isSpeltOneWay())
                || !carries(cell, carrier.fact(), chosen, reads, count)
                || !gives(test(chosen, reads, count, slots, isPlaced), cell, carrier.fact())) {
            return;
        }
        Value[] spelt = isPlaced ? spell(cell, carrier, chosen, reads, count) : slots;
        Relation table = head.rule.target();
        Fact fact = table == null ? carrier.fact() : fact(table, cell, carrier.fact(), chosen, reads, count, spelt);
        if (fact == null) {
            return;
        }
        if (table == null) {
            Value id = evaluate(cell.rule.term(), spelt);
            Value name = evaluate(head.rule.key().getFirst(), slots);
            Bindings.Pair pair = fact.is(Fact.FAILED | Fact.ERASURE) ? null : Bindings.unify(id, name);
            if (pair != null) {
                offer(cell.rule, pair, requireNonNull(id), spelt, fact.source(), run);
            }
            return;
        }
        RowId row = key(spelt).row();
        int introduces = introduces(cell, row, fact.value());
        boolean isSaid = (introduces == 0 && isEcho(cell, carrier, fact))
                || (isPlaced && isAlsoUnplaced(cell, chosen, reads, count, spelt) && combination.isSpeltOneWay());
        Derivation next = isSaid || !combination.derives()
                ? null
                : derive(fact, cell, carrier, chosen, reads, count, combination);
        if (!isSaid && (next == null || combination.isDue(next))) {
            RowId parent = head.rule.group() == null ? null : row;
            Delivery delivery = run.work()
                    .mail
                    .to(program.target, parent == null ? row : holder(parent, chosen, reads, count, spelt));
            if (next != null) {
                next.parent = parent;
                next.introduces = introduces;
                delivery.derivations.add(next);
                context.following().sent(next, row, program.target);
            }
            combination.sendEnds(delivery, parent);
        }
        if (isPlaced && outcome == Program.Outcome.HOLDS) {
            pairNames(cell, fact.source(), carrier, spelt, slots, run);
        }
    }

    /** An erasure is aimed at what its own input has carried. */
    private static boolean carries(Program.Cell cell, Fact carrier, Premise[] chosen, Program.Read[] reads, int count) {
        int place = cell.reads[cell.carrier].input();
        return place < 0 || carrier.is(Fact.ERASURE) || Precedence.first(cell.rule, chosen, reads, count) == place;
    }

    /** An offer takes its id as spelt, so it gains nothing by reading the facts of one row in another that they are placed in. */
    private static boolean isOfferedAtHome(Premise[] chosen, int count) {
        RowId home = chosen[0].spelt();
        for (int i = 0; i < count; i++) {
            if (!chosen[i].spelt().equals(home) || mayHaveMovedWithKey(chosen[i])) {
                return false;
            }
        }
        return !home.equals(chosen[0].row.id);
    }

    /** A binding replaces a name in the key and the value at once. Each leads to a lower value, so that name lies on the way. */
    private static boolean mayHaveMovedWithKey(Premise premise) {
        for (Value name : premise.spelt().key()) {
            if (Names.isBindable(name)
                    && Policy.lower(name, premise.fact().value()) <= 0
                    && Policy.lower(premise.derivation.value, name) <= 0) {
                return true;
            }
        }
        return false;
    }

    /** If it cannot be decided whether to send a row, the receiver learns only that there is one. */
    private boolean gives(Program.Outcome found, Program.Cell cell, Fact carrier) {
        return found == Program.Outcome.FAILS
                ? cell.rule.column() == Relation.EXISTS
                        && !carrier.is(Fact.ERASURE)
                        && head.rule.ifPlaceholder().isEmpty()
                : found == Program.Outcome.HOLDS;
    }

    /** It forgets what it had worked out for other structural premises. */
    @SuppressWarnings("ReferenceEquality")
    private Program.Outcome test(Premise[] chosen, Program.Read[] reads, int count, Value[] slots, boolean isPlaced) {
        int found = 0;
        boolean isSame = !isPlaced;
        for (int i = 0; i < count; i++) {
            if (reads[i].isStructural()) {
                isSame &= structural[found] == chosen[i];
                structural[found++] = chosen[i];
            }
        }
        if (!isSame || found != structuralCount) {
            outcome = program.test(slots);
            key = null;
            childRow = null;
            shared = null;
            fingerprint = 0;
        }
        structuralCount = isPlaced ? -1 : found;
        return outcome;
    }

    /** The slots as the premises spell them. */
    private Value[] spell(Program.Cell cell, Premise carrier, Premise[] chosen, Program.Read[] reads, int count) {
        Value[] spelt = program.constants.clone();
        int first = cell.reads[cell.carrier].atom();
        for (int turn = -1; turn < program.body.atoms().size(); turn++) {
            int atom = turn < 0 ? first : turn;
            List<Integer> slots = program.body.atoms().get(atom).key();
            for (int i = 0; i < count; i++) {
                boolean spellsKey =
                        atom == first ? chosen[i] == carrier : reads[i].atom() == atom && reads[i].slot() < 0;
                for (int position = 0; spellsKey && position < slots.size(); position++) {
                    spellSlot(
                            spelt, slots.get(position), chosen[i].spelt().key().get(position));
                }
            }
            for (Rule.Read read : cell.rule.reads()) {
                for (int i = 0; i < count && read.atom() == atom && read.slot() >= 0; i++) {
                    if (reads[i].atom() == atom && reads[i].column() == read.column()) {
                        spellSlot(spelt, read.slot(), chosen[i].fact().value());
                    }
                }
            }
        }
        return spelt;
    }

    private void spellSlot(Value[] spelt, int slot, Value value) {
        if (spelt[slot] == null && !program.bind(spelt, slot, value)) {
            spelt[slot] = value;
        }
    }

    /** Whether the same facts match where they are spelt, and so give this conclusion without any binding. */
    private boolean isAlsoUnplaced(
            Program.Cell cell, Premise[] chosen, Program.Read[] reads, int count, Value[] spelt) {
        for (int i = 0; i < count; i++) {
            List<Integer> slots = program.body.atoms().get(reads[i].atom()).key();
            for (int position = 0; position < slots.size(); position++) {
                if (!program.bind(
                        spelt, slots.get(position), chosen[i].spelt().key().get(position))) {
                    return false;
                }
            }
            if (reads[i].slot() >= 0
                    && !program.bind(spelt, reads[i].slot(), chosen[i].fact().value())) {
                return false;
            }
        }
        return program.test(spelt) == outcome;
    }

    private @Nullable Fact fact(
            Relation table,
            Program.Cell cell,
            Fact carrier,
            Premise[] chosen,
            Program.Read[] reads,
            int count,
            Value[] spelt) {
        Rule rule = head.rule;
        boolean restates = (cell.flags & Fact.RESTATED) != 0 && !carrier.is(Fact.PATCH);
        Stamp source = restates ? carrier.reference() : carrier.source();
        boolean returnsErasure = carrier.is(Fact.ERASURE)
                && source.origin() == program.target
                && program.target != context.policy().self();
        Contributors others = contributions.of(carrier, restates, rule.standsIn(cell.rule), chosen, reads, count);
        // The peers between a row's origin and where its key was lost have had the patch under the wrong key only.
        boolean retraces = source.origin() != program.target
                && carrier.hasStrayedTo(rule.tableOf(cell.rule).id());
        if (returnsErasure
                || (cell.rule.carriers().cycle().stopped().contains(source.origin()) && !retraces)
                || context.policy().distrusts(table, source, others)
                || contributions.hasDistrustedGuard(table, chosen, reads, count)
                || !isWanted(spelt)) {
            return null;
        }
        int depth = 0;
        boolean hasFailed = false;
        // A parent's patch that is sent with a recalled child becomes a patch of that.
        Fact patched = carrier;
        for (int i = 0; i < count; i++) {
            patched = reads[i].recalls() && reads[i].slot() < 0 && reads[i].atom() == rule.driver()
                    ? chosen[i].fact()
                    : patched;
            depth = Math.max(depth, chosen[i].fact().depth());
            hasFailed |= chosen[i].fact().is(Fact.FAILED);
        }
        depth += rule.toll().forMatch(spelt);
        int column = cell.rule.column();
        Value value = hasFailed ? null : evaluate(cell.rule.term(), spelt);
        boolean isErasure = carrier.is(Fact.ERASURE);
        if ((value instanceof Value.Null && (isErasure || carrier.is(Fact.STOPGAP))) || (value == null && isErasure)) {
            return null;
        }
        Value failure = column == Relation.EXISTS && !isErasure ? key(spelt).failure() : null;
        failure = failure == null && value == null ? rule.failure(context.catalogue()) : failure;
        boolean converts = cell.rule.converts() || source.origin() == program.target;
        int conversions = carrier.conversions() + (converts ? 1 : 0);
        boolean isEcho = depth > 0
                && (column == Relation.EXISTS || cell.rule.isStopgap())
                && rule.echoes().contains(source.origin());
        if (isEcho || depth > Rule.MAX_DEPTH || conversions > Fact.MAX_CONVERSIONS) {
            // The parent mostly comes by its own rule. If it does not, its child is held, and says what it lacks.
            if (!program.isFallback(rule)) {
                context.stops().add(program.mapping);
            }
            return null;
        }
        boolean isGuess = carrier.is(Fact.COMBINED)
                && cell.rule.carriers().cycle().withParts().contains(source.origin());
        int flags = (carrier.flags() & ~(Fact.STOPGAP | Fact.FAILED | Fact.OWN_UPDATE | Fact.UNDER_DERIVED_PARENT))
                | cell.flags
                | (isGuess ? Fact.DEFAULT : 0)
                | (rule.carries() == Rule.Carries.STRAY_PATCHES ? Fact.STRAYED : 0)
                | (cell.asksParent && carrier.isUpdate() ? Fact.LOOKED_UP : 0)
                | (failure != null ? Fact.FAILED : 0);
        // The head's existence says nothing of a joined row, so the firing has seen to it that the patch is not stale.
        boolean isVouchedFor = carrier.is(Fact.PATCH) && !isErasure && rule.isJoinedIn(cell.rule);
        return new Fact(
                column,
                failure != null ? failure : requireNonNull(value),
                source,
                isVouchedFor ? Stamp.LAST : patched.reference(),
                flags,
                conversions,
                depth,
                restates || isVouchedFor
                        ? OriginRow.NONE
                        : cell.isCarriedByGuard && !carrier.is(Fact.PATCH) ? OriginRow.MENTIONED : patched.row(),
                others,
                column == Relation.EXISTS ? carrier.ages().after(rule, cell.rule) : Ages.NONE);
    }

    /** Whether a rule for a placeholder parent has a placeholder to make one for. */
    private boolean isWanted(Value[] spelt) {
        List<Term> terms = head.rule.ifPlaceholder();
        for (int i = 0; i < terms.size(); i++) {
            if (evaluate(terms.get(i), spelt) instanceof Value.Placeholder) {
                return true;
            }
        }
        return terms.isEmpty();
    }

    private Key key(Value[] spelt) {
        key = key == null ? key(head.rule, spelt) : key;
        return key;
    }

    private Key key(Rule rule, Value[] spelt) {
        Value[] values = new Value[rule.key().size()];
        boolean isUndecided = outcome == Program.Outcome.FAILS;
        Value failure = isUndecided ? rule.failure(context.catalogue()) : null;
        for (int i = 0; i < values.length; i++) {
            Term term = rule.key().get(i);
            Value value = isUndecided && !term.slots().isEmpty() ? null : evaluate(term, spelt);
            if (value == null || value instanceof Value.Null) {
                failure = value == null ? rule.failure(context.catalogue()) : failure == null ? Value.NULL : failure;
                List<Value> arguments = Term.slotsOf(rule.key()).stream()
                        .map(slot -> spelt[slot])
                        .toList();
                value = context.names().name(Names.Sort.LOOSE, rule.id(), arguments);
            }
            values[i] = value;
        }
        return new Key(RowId.of(requireNonNull(rule.target()), List.of(values)), failure);
    }

    /** Matches that start from the same entries have the same holder, whichever neighbour sends them. */
    private RowId holder(RowId parent, Premise[] chosen, Program.Read[] reads, int count, Value[] spelt) {
        Program.Head child = head.child;
        if (child != null) {
            childRow = childRow == null ? key(child.rule, spelt).row() : childRow;
            return childRow;
        }
        long sum = 0;
        int lastAtom = -1;
        for (int i = 0; i < count; i++) {
            // A patch reads no existence, so its carrier stands for its row.
            if (reads[i].namesHolder() && reads[i].atom() != lastAtom && head.varying.get(reads[i].atom())) {
                sum += Tokens.writeOf(chosen[i].derivation.root());
                lastAtom = reads[i].atom();
            }
        }
        return holder(parent, sum);
    }

    private static RowId holder(RowId parent, long roots) {
        return new RowId(RowId.Kind.HOLDER, 0, List.of(new Value.Int(Tokens.mix(parent.fingerprint(), roots))));
    }

    private int introduces(Program.Cell cell, RowId row, Value value) {
        int bits = cell.copies && Names.isBindable(value) ? 1 : 0;
        for (int i = 0; i < row.key().size() && i < Integer.SIZE - 2; i++) {
            bits |= Names.isBindable(row.key().get(i))
                            && !head.rule.key().get(i).converts()
                    ? 2 << i
                    : 0;
        }
        return program.target == context.policy().self() ? 0 : bits;
    }

    /** Whether the carrier was made from the very cell that this would go to, where something better is as long as this lives. */
    private boolean isEcho(Program.Cell cell, Premise carrier, Fact fact) {
        Derivation from = carrier.derivation;
        boolean isStopgap = cell.rule.isStopgap();
        if (from.echo == 0 || from.sender != program.target || !keepsFamily(from.fact, fact, isStopgap)) {
            return false;
        }
        fingerprint = fingerprint == 0 ? requireNonNull(key).row().fingerprint() : fingerprint;
        return from.echo == Tokens.of(fingerprint, isStopgap ? Relation.EXISTS : fact.column());
    }

    private static boolean keepsFamily(Fact carrier, Fact fact, boolean ignoresKind) {
        return carrier.source().equals(fact.source())
                && fact.ages().isEmpty()
                && carrier.reference().equals(fact.reference())
                && (ignoresKind
                        || (((carrier.flags() ^ fact.flags()) & Fact.KIND) == 0 && carrier.row() == fact.row()));
    }

    @SuppressWarnings("ReferenceEquality")
    private Derivation derive(
            Fact fact,
            Program.Cell cell,
            Premise carrier,
            Premise[] chosen,
            Program.Read[] reads,
            int count,
            Combination combination) {
        long[] common = shared;
        if (common == null) {
            hash = head.hash;
            for (int i = 0; i < count; i++) {
                if (reads[i].isStructural()) {
                    hash = Tokens.mix(hash, chosen[i].hash());
                    combination.add(chosen[i], Tokens.NONE);
                }
            }
            common = combination.take();
            shared = common;
        }
        int place = cell.reads[cell.carrier].input();
        long own = place > 0 ? Tokens.mix(hash, place) : hash;
        // Format 8 has the same fact without that flag, and a token is never given to another fact.
        own = cell.asksParent && fact.is(Fact.LOOKED_UP) ? Tokens.mix(own, Fact.LOOKED_UP) : own;
        long existence = 0;
        combination.add(carrier.derivation.root());
        for (int i = 0; i < count; i++) {
            if (reads[i].slot() < 0) {
                existence = Tokens.mix(chosen[i].hash(), reads[i].atom());
            } else if (!reads[i].isStructural()) {
                // A cell that came with its row adds nothing, so the cells of a firing have one hash all along their
                // way.
                long cellHash = Tokens.mix(chosen[i].hash(), reads[i].atom());
                own = cellHash == existence ? own : Tokens.mix(Tokens.mix(own, cellHash), i);
                combination.add(chosen[i], common);
            }
        }
        Derivation next = new Derivation(
                fact,
                Tokens.of(fact.others().mixedInto(own), fact.column()),
                combination.born(),
                common,
                combination.take(),
                combination.needs());
        next.route = route(carrier.derivation.route);
        next.lives = combination.lives();
        if (fact.column() == Relation.EXISTS && (cell.flags & Fact.RESTATED) != 0) {
            next.insertedIn = carrier.fact().source();
        }
        Program.Read read = cell.reads[cell.carrier];
        if (program.mayEcho[read.atom()]
                && outcome == Program.Outcome.HOLDS
                && carrier.derivation.spelt == null
                && keepsFamily(carrier.fact(), fact, false)
                && isTold(read.atom(), carrier.row.id)) {
            next.echo = Tokens.of(carrier.row.fingerprint(), read.column());
        }
        return next;
    }

    /** A hash of a row may leave only if its key does anyway. */
    private boolean isTold(int atom, RowId row) {
        List<Integer> slots = program.body.atoms().get(atom).key();
        for (int i = 0; i < slots.size(); i++) {
            if (!program.told.get(slots.get(i)) && row.key().get(i).isReal()) {
                return false;
            }
        }
        return true;
    }

    private int[] route(int[] before) {
        if (!Arrays.equals(before, routeBefore)) {
            routeBefore = before;
            route = Arrays.copyOf(before, before.length + 1);
            route[before.length] = program.mapping;
        }
        return route;
    }

    /** What is made from a placeholder is the same as what is made from its binding. */
    private void pairNames(
            Program.Cell cell, Stamp source, Premise carrier, Value[] spelt, Value[] slots, Firing.Run run) {
        List<Term> terms = new ArrayList<>(head.rule.key());
        terms.add(cell.rule.term());
        for (int i = 0; i < terms.size(); i++) {
            Term term = terms.get(i);
            Bindings.Pair pair = term.converts() ? Bindings.unify(evaluate(term, spelt), evaluate(term, slots)) : null;
            if (pair != null) {
                bind(pair.high(), Fact.binding(pair.low(), source), term, carrier.derivation, run);
            }
        }
    }

    private void offer(Rule.Cell cell, Bindings.Pair pair, Value id, Value[] spelt, Stamp source, Firing.Run run) {
        Value name = pair.high().equals(id) ? pair.low() : pair.high();
        boolean isRenamed = cell.column() == Offer.SHARED_BID
                && Names.isBindable(id)
                && !Policy.isLinked(id)
                && Term.slotsOf(head.rule.key()).stream().allMatch(slot -> spelt[slot].isReal());
        if (isRenamed) {
            bind(id, Fact.inAlias(Offer.SHARED_BID, Entry.TRUE, source), cell.term(), null, run);
        }
        if (isRenamed || cell.column() == Offer.SOLE_BID) {
            bind(name, Fact.inAlias(cell.column(), id, source), cell.term(), null, run);
        } else {
            bind(pair.high(), Fact.binding(pair.low(), source), cell.term(), null, run);
        }
    }

    /** Sends a fact to a placeholder's alias. With a carrier, it is one of many matches that may give that. */
    private void bind(Value placeholder, Fact fact, Term term, @Nullable Derivation carrier, Firing.Run run) {
        RowId alias = RowId.alias(placeholder);
        RowId parent = carrier == null ? null : alias;
        RowId keeper = carrier == null ? alias : holder(alias, Tokens.writeOf(carrier.root()));
        if (run.combination().derives()) {
            // The heads and cells of a firing mostly give the same pairs, and then the same derivation.
            long step = Tokens.mix(
                    Tokens.mix(
                            Tokens.mix(program.mapping, alias.fingerprint()),
                            // A token travels further than a real id may, so it covers only how that was made.
                            fact.value().isReal()
                                    ? Hashing.komihash5_0().hashCharsToLong(term.toString())
                                    : RowId.alias(fact.value()).fingerprint()),
                    fact.source());
            Derivation next = run.combination().conclude(fact, step);
            if (!run.combination().isDue(next)) {
                return;
            }
            next.parent = parent;
            next.route = carrier == null ? next.route : route(carrier.route);
            Delivery delivery = run.work().mail.to(program.target, keeper);
            if (delivery.derivations.stream().noneMatch(other -> other.token == next.token)) {
                delivery.derivations.add(next);
            }
        }
        run.combination().sendEnds(run.work().mail.to(program.target, keeper), parent);
    }

    private @Nullable Value evaluate(Term term, Value[] slots) {
        try {
            return term.evaluate(slots, context.names());
        } catch (ValueException e) {
            return null;
        }
    }
}
