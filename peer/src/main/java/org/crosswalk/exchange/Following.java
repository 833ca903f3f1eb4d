package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.plan.Homes;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Once a placeholder has been sent to a neighbour, its bindings follow, for good and in one message a link.
 *
 * <p>A late transaction may show that it was sent in vain. The sender cannot tell without remembering every row, so the receiver
 * decides: it keeps what has followed apart, and counts it from the first birth of a derivation that introduced the placeholder.
 *
 * <p>The receiver also knows which table the placeholder is an id of. If that has a distrust of its own it is the introduction's
 * judge, and is named by its reference. A binding to another placeholder passes that on.
 */
final class Following {
    /** The cell of an alias that has the bindings which have followed. Their reference names the sender. */
    static final int FOLLOWED = 1;

    /** The cell that says from when each neighbour has introduced the placeholder. */
    static final int INTRODUCED = 2;

    private static final long STEP = 4;

    private static final Candidates.Likeness SAME_JUDGE =
            (a, b) -> a.fact().reference().equals(b.fact().reference());

    private static final Candidates.Likeness SAME_BINDING = (a, b) -> Bindings.SAME_VALUE_AND_SOURCE.areAlike(a, b)
            && a.fact().is(Fact.REPLACING) == b.fact().is(Fact.REPLACING);

    private record Name(Value placeholder, int neighbour) {}

    private final Exchange.Parts parts;
    private final Rows rows;
    private final Picker picker;
    private final Bindings bindings;
    private final FormerBindings former;

    /** With the first transaction in which it has been sent by the present work. */
    private final SequencedMap<Name, Stamp> sent = new LinkedHashMap<>();

    Following(Exchange.Parts parts, Picker picker, Bindings bindings) {
        this.parts = parts;
        this.picker = picker;
        this.bindings = bindings;
        rows = parts.rows();
        former = new FormerBindings(parts);
    }

    /** Takes note of a derivation for a row of a neighbour. */
    void sent(Derivation derivation, RowId row, int neighbour) {
        if (derivation.introduces != 0) {
            names(derivation, row)
                    .forEach(name -> sent.merge(new Name(name, neighbour), derivation.bornIn(), Stamp::min));
        }
    }

    void forget() {
        sent.clear();
    }

    /** Sends an alias's fresh bindings and ends to the neighbours that have its placeholder. */
    void send(Row alias, Firing.Run run, IntPredicate isChosen) {
        for (Row.Introduction introduction : alias.introductions) {
            if (isChosen.test(introduction.neighbour())) {
                send(alias, introduction.neighbour(), run);
            }
        }
    }

    /** Sends all bindings of the placeholders that this work is the first to send, or sends for an earlier time than before. */
    void introduce(Work work) {
        while (!sent.isEmpty()) {
            Name name = sent.firstEntry().getKey();
            Stamp from = sent.pollFirstEntry().getValue();
            Row alias = rows.get(RowId.alias(name.placeholder()));
            Row.Introduction earlier = alias.introductions.stream()
                    .filter(each -> each.neighbour() == name.neighbour())
                    .findAny()
                    .orElse(null);
            if (earlier != null && !alias.places.isEmpty()) {
                work.rely(new Stamp[] {earlier.carrier()}, alias.id);
            }
            if (earlier == null || (!alias.places.isEmpty() && former.isEarlier(alias, name.neighbour(), from))) {
                alias.introductions = new ArrayList<>(alias.introductions);
                alias.introductions.remove(earlier);
                alias.introductions.add(new Row.Introduction(name.neighbour(), work.carrier));
                rows.touch(alias);
                rows.thaw(alias);
                former.noteFirstSent(alias, name.neighbour(), from);
                send(alias, name.neighbour(), new Firing.Run(work, -1, false));
            }
        }
    }

    private void send(Row alias, int neighbour, Firing.Run run) {
        if (!parts.catalogue().hasPeer(neighbour)) {
            return;
        }
        String peer = parts.catalogue().peer(neighbour);
        List<Premise> premises = new ArrayList<>();
        for (Derivation binding : alias.derivations) {
            boolean isEcho = binding.echo != 0 && binding.sender == neighbour && binding.value.isReal();
            if (binding.isPickedFor(Fact.BINDING)
                    && !isEcho
                    && !parts.policy().distrusts(peer, binding.fact.source())) {
                premises.add(Premise.carrying(alias, binding, run));
            }
        }
        Choice.Step step = combination -> {
            if (former.withholds(combination, alias, neighbour)) {
                return;
            }
            Delivery delivery = run.work().mail.to(neighbour, alias.id);
            if (combination.derives()) {
                Derivation binding = combination.premises()[0].derivation;
                Stamp sender = new Stamp(0, parts.policy().self());
                Fact fact = new Fact(
                        FOLLOWED,
                        binding.value,
                        binding.fact.source(),
                        sender,
                        binding.fact.flags() & Fact.REPLACING,
                        0,
                        0);
                Derivation next = combination.conclude(fact, Tokens.mix(Tokens.mix(STEP, sender), neighbour));
                if (!combination.isDue(next)) {
                    return;
                }
                delivery.derivations.add(next);
                if (Names.isBindable(binding.value)) {
                    sent.merge(new Name(binding.value, neighbour), next.bornIn(), Stamp::min);
                }
            }
            combination.sendEnds(delivery, null);
        };
        bindings.take(step, alias.id, run, new Candidates(premises, SAME_BINDING));
    }

    /** Looks at what a row has got from neighbours, before the picker does. */
    void settle(Change change, Work work) {
        Row row = change.row;
        List<End> fresh = row.endsSince(change.settledAt);
        for (int i = 0; i < row.derivations.size(); i++) {
            Derivation next = row.derivations.get(i);
            if (next.isNew
                    && row.id.kind() == RowId.Kind.ALIAS
                    && next.fact.column() == FOLLOWED
                    && (isFirstToFollow(row, next) || introduction(row, next.sender) == null)) {
                search(row, next.sender, work);
            }
            if (next.introduces == 0) {
                continue;
            }
            if (next.isNew || fresh.stream().anyMatch(end -> next.restsOn(end.token))) {
                for (Value name : names(next, next.parent == null ? row.id : next.parent)) {
                    if (next.isNew && next.parent != null) {
                        parts.index().addName(row.id, name);
                    }
                    Row alias = rows.get(RowId.alias(name));
                    if (hasFollowed(alias, next.sender) && !weigh(alias, row, next, work)) {
                        search(alias, next.sender, work);
                    }
                }
            }
        }
    }

    /** Makes bindings of what has followed. */
    void accept(Row alias, Firing.Run run) {
        Map<Integer, List<Premise>> bySender = new TreeMap<>();
        for (Derivation next : alias.derivations) {
            if (next.isPickedFor(FOLLOWED)) {
                bySender.computeIfAbsent(next.sender, _ -> new ArrayList<>()).add(Premise.carrying(alias, next, run));
            }
        }
        Choice.Step step = combination -> {
            Derivation followed = combination.premises()[0].derivation;
            Stamp source = followed.fact.source();
            Stamp judge = combination.premises()[1].fact().reference();
            if (distrustedBy(judge).contains(parts.catalogue().peer(source.origin()))) {
                return;
            }
            Stamp reference = judge.equals(Stamp.FIRST) || followed.value.isReal() ? source : judge;
            Fact fact = new Fact(
                    Fact.BINDING, followed.value, source, reference, followed.fact.flags() & Fact.REPLACING, 0, 0);
            Derivation binding = bindings.send(alias.id, fact, STEP, combination, run);
            if (binding != null) {
                binding.sender = followed.sender;
                binding.echo = alias.fingerprint();
                binding.introduces = Names.isBindable(binding.value) ? 1 : 0;
            }
        };
        bySender.forEach((sender, followed) -> {
            List<Premise> introductions = alias.derivations.stream()
                    .filter(next -> next.isPickedFor(INTRODUCED) && next.sender == sender)
                    .map(next -> Premise.carrying(alias, next, run))
                    .toList();
            bindings.take(
                    step,
                    alias.id,
                    run,
                    new Candidates(followed, SAME_BINDING),
                    new Candidates(introductions, SAME_JUDGE));
        });
    }

    /** Whether an introduction stays whatever this peer's trust has become. */
    boolean needsNoJudge(Derivation introduction) {
        return introduction.fact.reference().equals(Stamp.FIRST)
                && !parts.policy().distrustsByTable();
    }

    /** Finds a placeholder's introductions again, since its tables may distrust others now. Those that it does not find are left over. */
    void reconsider(Row alias, Work work) {
        if (alias.derivations.stream().allMatch(next -> next.fact.column() != INTRODUCED || needsNoJudge(next))) {
            return;
        }
        int[] senders = alias.derivations.stream()
                .filter(next -> next.fact.column() == FOLLOWED)
                .mapToInt(next -> next.sender)
                .distinct()
                .toArray();
        for (int sender : senders) {
            search(alias, sender, work);
        }
    }

    private Set<String> distrustedBy(Stamp judge) {
        return judge.equals(Stamp.FIRST) || !parts.catalogue().hasRelation(judge.origin())
                ? Set.of()
                : parts.policy().distrustedIn(parts.catalogue().relation(judge.origin()));
    }

    /** One for each place in which a derivation for this row introduces a placeholder. */
    private Set<Stamp> judges(Derivation naming, RowId row, Value name) {
        Fact fact = naming.fact;
        if (!row.isOfTable()
                || !parts.policy().distrustsByTable()
                || !parts.catalogue().hasRelation(row.owner())) {
            return Set.of(row.isOfTable() || fact.reference().equals(fact.source()) ? Stamp.FIRST : fact.reference());
        }
        Relation table = parts.catalogue().relation(row.owner());
        List<Integer> columns = new ArrayList<>(fact.value().equals(name) ? List.of(fact.column()) : List.of());
        IntStream.range(0, row.key().size())
                .filter(position -> row.key().get(position).equals(name))
                .forEach(position -> columns.add(table.table().key().get(position)));
        return columns.stream()
                .map(column -> Homes.ownerOf(table, column, parts.catalogue()))
                .map(this::asJudge)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** With another distrust it is another judge, so that what it has accepted ends. */
    private Stamp asJudge(Relation table) {
        Set<String> distrusted = parts.policy().distrustedIn(table);
        return distrusted.isEmpty()
                ? Stamp.FIRST
                : new Stamp(Integer.toUnsignedLong(distrusted.hashCode()), table.id());
    }

    private static boolean hasFollowed(Row alias, int sender) {
        return alias.archived.segments() > 0
                || alias.derivations.stream().anyMatch(any -> any.fact.column() == FOLLOWED && any.sender == sender);
    }

    /** What came before it has not been weighed, and may be older than what has come with it. */
    private static boolean isFirstToFollow(Row alias, Derivation followed) {
        return alias.derivations.stream()
                .takeWhile(other -> !other.equals(followed))
                .noneMatch(other -> other.fact.column() == FOLLOWED && other.sender == followed.sender);
    }

    private static @Nullable Derivation introduction(Row alias, int sender) {
        return alias.derivations.stream()
                .filter(any -> any.fact.column() == INTRODUCED && any.sender == sender && alias.isLiving(any))
                .findAny()
                .orElse(null);
    }

    private void search(Row alias, int sender, Work work) {
        Value name = alias.id.key().getFirst();
        for (RowId id : parts.index().naming(name)) {
            Row row = rows.get(id);
            rows.thaw(row);
            for (Derivation next : List.copyOf(row.derivations)) {
                if (next.introduces != 0
                        && next.sender == sender
                        && names(next, next.parent == null ? id : next.parent).contains(name)) {
                    weigh(alias, row, next, work);
                }
            }
        }
    }

    /** Offers the alias an introduction, or revises the one that it has. Returns false if that takes one back. */
    private boolean weigh(Row alias, Row row, Derivation naming, Work work) {
        boolean keepsAll = true;
        for (Stamp judge : judges(
                naming,
                naming.parent == null ? row.id : naming.parent,
                alias.id.key().getFirst())) {
            keepsAll &= weigh(alias, row, naming, judge, work);
        }
        return keepsAll;
    }

    private boolean weigh(Row alias, Row row, Derivation naming, Stamp judge, Work work) {
        Ends ends = row.endsOf(naming).only(end -> end.token != naming.token || end.version != 0);
        End killer = ends.killer();
        boolean isVoid = killer != null && !naming.born.isBefore(killer.time);
        long hash = Tokens.mix(Tokens.mix(naming.token, STEP), alias.fingerprint());
        long token = Tokens.of(judge.equals(Stamp.FIRST) ? hash : Tokens.mix(hash, judge), INTRODUCED);
        int inventory = (int) parts.batch().counter(Inventory.HERE);
        rows.thaw(alias, naming.born.stamp());
        Derivation known = alias.find(token, null);
        if (known != null && known.inventory < inventory) {
            known.inventory = inventory;
            rows.touch(alias);
        }
        if (known != null && alias.isLiving(known) == isVoid) {
            alias.endsOf(token).forEach(end -> work.rely(end.needs, alias.id));
            ends.forEach(end -> work.rely(end.needs, alias.id));
            work.add(
                    alias,
                    End.issue(token, isVoid ? naming.born : Time.NEVER, naming.bornIn(), work.needs, parts.batch()));
            return !isVoid;
        }
        if (killer != null && isVoid) {
            work.rely(killer.needs, alias.id);
        } else if (known == null) {
            Fact fact = new Fact(INTRODUCED, new Value.Int(naming.sender), Stamp.FIRST, judge, 0, 0, 0);
            Derivation introduction =
                    new Derivation(fact, token, naming.born, Tokens.NONE, Tokens.NONE, work.with(naming.needs));
            introduction.sender = naming.sender;
            introduction.inventory = inventory;
            introduction.state = Derivation.LOCAL;
            picker.offer(alias, introduction, Ends.NONE, !naming.isNew, work);
        }
        return true;
    }

    static List<Value> names(Derivation derivation, RowId row) {
        List<Value> names = new ArrayList<>(2);
        if ((derivation.introduces & 1) != 0) {
            names.add(derivation.fact.value());
        }
        for (int i = 0; i < row.key().size(); i++) {
            if ((derivation.introduces & 2 << i) != 0) {
                names.add(row.key().get(i));
            }
        }
        return names;
    }
}
