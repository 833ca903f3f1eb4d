package org.crosswalk.core.laptops;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Lists;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.laptops.SentChanges.Place;
import org.crosswalk.core.laptops.Verdicts.Verdict;
import org.crosswalk.core.meaning.Access;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.meaning.World;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** A peer's rows at each moment before some tau. It notes what is read, as <i>topics</i>: hashes of items, index entries and transactions. */
final class Past {
    final Set<Long> topics;

    private final Plan plan;
    private final Rows rows;
    /** The first moment is the one of this clock. */
    private final long start;

    private final @Nullable Verdict first;
    private final Tau end;

    Past(Plan plan, Rows rows, Tau end) {
        this(plan, rows, 0, null, end, new HashSet<>());
    }

    private Past(Plan plan, Rows rows, long start, @Nullable Verdict first, Tau end, Set<Long> topics) {
        this.plan = plan;
        this.rows = rows;
        this.start = start;
        this.first = first;
        this.end = end;
        this.topics = topics;
    }

    Past since(long clock) {
        return new Past(plan, rows, Math.max(start, clock), first, end, topics);
    }

    /** With what a verdict has noted of the laptop's knowledge. */
    Past asKnownAt(Verdict verdict) {
        return new Past(plan, rows, start, verdict, end, topics);
    }

    Past sinceContact() {
        return first == null ? this : since(first.contact());
    }

    Past fromTheStart() {
        return new Past(plan, rows, 0, first, end, topics);
    }

    boolean mayHaveHadOtherRanks() {
        return start < end.clock() && first != null && first.hadOtherRanks();
    }

    /** Whether the transaction at its end changes this row too. */
    boolean isEditedAtTheEnd(Image row) {
        SentChanges sent = new SentChanges(rows.batch);
        List<Place> places = row.parts().stream()
                .map(part -> new Place(end.origin(), end, rows.get(row.rel(), part.key()).id))
                .toList();
        places.forEach(place -> topics.add(place.topic()));
        return places.stream().anyMatch(place -> !sent.at(place).isEmpty());
    }

    /** Whether a laptop has entered a row of another birth under this one's key, and was refused. It then means that one. */
    boolean hasAnotherRowAs(int laptop, Image row, Set<Tau> births) {
        SentChanges sent = new SentChanges(rows.batch);
        return sent.of(laptop, rows.get(row.rel(), row.parts().getFirst().key()).id).stream()
                .filter(place -> place.isEdit() && place.at().isBefore(end))
                .flatMap(place -> sent.at(place).stream().sorted(Comparator.comparingInt(change -> change.kind)))
                .filter(change -> change.body.exists() && (change.kind == State.START || change.kind == State.END))
                .reduce((_, later) -> later)
                .filter(last -> last.kind == State.START && !births.contains(last.body.birth()))
                .isPresent();
    }

    /** Up to the last moment at which a row had its key, if it has had it. */
    Past whileThere(Image row) {
        return moments()
                .filter(moment -> new Tables(plan, moment).row(row.rel(), row.at(row.rel().key)) instanceof Image then
                        && then.life().births().has(row.life().birth()))
                .findFirst()
                .filter(moment -> !moment.tau.equals(end.previous()))
                .map(moment -> new Past(plan, rows, start, first, moment.tau.next(), topics))
                .orElse(this);
    }

    Past lastMoment() {
        return since(end.clock());
    }

    State lastState(Rel rel, List<Value> key) {
        return new Moment(end.previous()).state(rel, key);
    }

    static long topic(Access access, List<Value> values) {
        return Rel.hash(new Encoder().number(access.rel().index).tuple(values).toBytes());
    }

    /** The answers to a question, the latest first, at each moment at which they can differ. */
    <T> Stream<T> answers(Function<Tables, List<T>> question) {
        return moments().flatMap(moment -> question.apply(new Tables(plan, moment)).stream());
    }

    /** The rows that have had these values in a key or under a UNIQUE rule. */
    Stream<Image> versions(Rel rel, List<Integer> columns, List<Value> values) {
        return answers(tables -> find(tables, rel, columns, values));
    }

    /** Likewise for the key at which the row of a birth is edited. It may show under another, as when it has followed its parent. */
    Stream<Image> versionsStoredAt(Rel rel, List<Value> key, Tau birth) {
        return moments().flatMap(moment -> {
            Map<Integer, Value> corrected = moment.state(rel, key).correctedKey(rel, birth);
            List<Value> shown = IntStream.range(0, key.size())
                    .mapToObj(place -> corrected.getOrDefault(rel.key[place], key.get(place)))
                    .toList();
            return find(new Tables(plan, moment), rel, rel.table.key(), shown).stream();
        });
    }

    private Stream<Moment> moments() {
        return Stream.iterate(new Moment(end.previous()), Objects::nonNull, Moment::earlier);
    }

    /** The rows and ghosts under a change's key, and under each that a row of its birth has had, unless it meets another row. */
    List<Image> lastUnderEachKey(Change change) {
        Rel rel = change.rel;
        Tables last = last();
        boolean meetsAnother = last.row(rel, plan.open(change.row)) instanceof Image there
                && there.parts().stream().noneMatch(part -> part.life().births().has(change.body.birth()));
        return Stream.concat(Stream.of(plan.open(change.row)), meetsAnother ? Stream.of() : formerKeys(change).stream())
                .flatMap(key -> Stream.concat(
                        Stream.ofNullable(last.row(rel, key)),
                        last.ghosts(rel, key).stream().map(ghost -> last.ghost(rel, ghost))))
                .toList();
    }

    /** Of a row that a change moves: those under which it has been edited. */
    List<List<Value>> formerKeys(Change change) {
        return change.body.is(Claim.MOVED)
                ? new Moment(end.previous()).find(change.rel.byBirth, List.of(Rel.entryOfBirth(change.body.birth())))
                : List.of();
    }

    /** Those that had them last. */
    List<Image> rows(Rel rel, List<Integer> columns, List<Value> values) {
        return find(last(), rel, columns, values);
    }

    /** The same moments, with no topics yet. */
    Past apart() {
        return new Past(plan, rows, start, first, end, new HashSet<>());
    }

    /** The keys of at least the items that have ever had these values. They are read as they are asked for. */
    Iterable<List<Value>> itemsEverWith(Rel rel, List<Integer> columns, List<Value> values, int pageSize) {
        Access access = rel.access(columns);
        List<Value> probe = probe(access, columns, values);
        List<List<Value>> spellings = values.contains(Value.NULL)
                ? List.of()
                : answers(tables -> tables.spellings(rel, access.columns(), probe))
                        .distinct()
                        .toList();
        spellings.forEach(spelling -> topics.add(topic(access, spelling)));
        return access.isKey()
                ? spellings
                : FluentIterable.from(spellings)
                        .transformAndConcat(spelling -> pages(access, spelling, pageSize))
                        .transformAndConcat(page -> Lists.transform(page, row -> row.key));
    }

    private Iterable<List<Row>> pages(Access access, List<Value> values, int size) {
        return () -> Stream.iterate(
                        rows.find(access, values, null, size),
                        page -> !page.isEmpty(),
                        page -> rows.find(access, values, page.getLast().id, size))
                .iterator();
    }

    private static List<Value> probe(Access access, List<Integer> columns, List<Value> values) {
        return IntStream.of(access.columns())
                .mapToObj(c -> access.rel().table.columns().get(c).type().fitOrKeep(values.get(columns.indexOf(c))))
                .toList();
    }

    Tables last() {
        return new Tables(plan, new Moment(end.previous()));
    }

    /** The last moment, if this change alone had come. */
    Tables after(Change change) {
        List<Value> changed = plan.open(change.row);
        long source = (long) change.feed << Integer.SIZE | Integer.toUnsignedLong(change.source);
        State next = lastState(change.rel, changed).next(change.rel, change.tau, source, change.kind, change.body);
        return new Tables(plan, new Moment(end.previous()) {
            @Override
            public State state(Rel rel, List<Value> key) {
                return rel.index == change.rel.index && key.equals(changed) ? next : super.state(rel, key);
            }
        });
    }

    static List<Image> find(Tables tables, Rel rel, List<Integer> columns, List<Value> values) {
        Access access = rel.access(columns);
        if (values.contains(Value.NULL)) {
            return List.of();
        }
        List<Value> probe = probe(access, columns, values);
        // An index also lists a row under the values of earlier rows with its key.
        return tables.find(access, probe).stream()
                .filter(row -> access.isKey()
                        || row.at(access.columns())
                                .equals(probe.stream()
                                        .map(tables.binding::resolve)
                                        .toList()))
                .toList();
    }

    private class Moment implements World {
        private final Tau tau;
        private Tau lastWriter = Tau.NONE;

        Moment(Tau tau) {
            this.tau = tau;
        }

        @Nullable
        Moment earlier() {
            return lastWriter.clock() <= start ? null : before(lastWriter);
        }

        private State seen(Row row) {
            topics.add(row.id.hash());
            rows.reach(row, tau);
            State state = row.stateAt(tau);
            lastWriter = Tau.max(lastWriter, state.txn());
            return state;
        }

        @Override
        public State state(Rel rel, List<Value> key) {
            return seen(rows.get(rel, key));
        }

        @Override
        public List<List<Value>> find(Access access, List<Value> values) {
            topics.add(topic(access, values));
            return rows.keys(access, values, this::seen);
        }

        @Override
        public Moment before(Tau txn) {
            return new Moment(Tau.min(tau, txn.txn().previous()));
        }
    }
}
