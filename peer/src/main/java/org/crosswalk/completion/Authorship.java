package org.crosswalk.completion;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Sightings;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.log.Log;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Subject;
import org.crosswalk.plan.Subjects;
import org.crosswalk.plan.Travels;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** Reads this peer's log as it grows, keeps a {@link Dossier} on each subject, and lists them among the {@link Authors}. */
final class Authorship {
    private static final String READ = "subjects listed up to";
    private static final String ROUND = "listing of subjects";
    private static final String COUNT = "subjects listed";
    private static final int WRITES_IN_A_TURN = 2_000;

    /** Every peer keeps the list, so one that has more lists {@link Authors#ANYBODY} and stops. */
    private static final int MOST_SUBJECTS = 250_000;

    private final Catalogue catalogue;
    private final Batch batch;
    private final Log log;
    private final Authors authors;
    private final Sightings tags;
    private final Subjects subjects;
    private final int own;
    private final long shape;
    private final boolean hasSubjects;

    /** What the present turn has read, by the dossiers' keys. A subject's key is its tag, and an id's is no int. */
    private final Map<Long, Dossier> found = new LinkedHashMap<>();

    Authorship(Exchange.Parts parts, Log log, Authors authors, Sightings tags) {
        this.log = log;
        this.authors = authors;
        this.tags = tags;
        catalogue = parts.catalogue();
        batch = parts.batch();
        subjects = catalogue.subjects();
        own = authors.indexOf(parts.policy().self());
        String name = catalogue.peer(parts.policy().self());
        shape = subjects.shapeOf(name);
        hasSubjects = !subjects.at(name).isEmpty();
        if (extent().last() != 0 && extent().shape() != shape) {
            startOver();
        }
    }

    /** For a log that has gained earlier transactions, or is read by other rules. */
    void startOver() {
        batch.setCounter(READ, 0);
        batch.setCounter(COUNT, 0);
        batch.count(ROUND, 1);
    }

    /** All that the log has said of the subject with this tag; null if that may also be known by another name. */
    @Nullable
    List<Dossier.Item> itemsOf(int subject) {
        Dossier dossier = Objects.requireNonNullElseGet(stored(subject), Dossier::new);
        List<Dossier.Item> items = new ArrayList<>(dossier.items);
        for (long link : dossier.links) {
            Dossier ofId = link == Dossier.UNCLEAR ? null : stored(link);
            if (ofId == null || ofId.links.size() > 1) {
                return null;
            }
            items.addAll(ofId.items);
        }
        return items;
    }

    boolean hasWork() {
        return batch.counter(READ) < log.last() || extent().due() > extent().last();
    }

    /** Returns whether the list has changed. */
    boolean work() {
        boolean isDone = read();
        List<Integer> fresh = new ArrayList<>();
        found.forEach((key, more) -> keep(key, more, fresh));
        found.clear();
        if (!fresh.isEmpty() && batch.count(COUNT, fresh.size()) >= MOST_SUBJECTS) {
            fresh.clear();
            fresh.add(Authors.ANYBODY);
        }
        Authors.Extent before = extent();
        boolean isDue = !fresh.isEmpty() || before.shape() != shape || (isDone && before.due() > before.last());
        if (isDue) {
            // By the clock, so that a disk that is put back does not use a number again.
            long number = Math.max(before.due() + 1, log.clock());
            authors.add(new Authors.Instalment(before.origin(), number, shape, fresh));
        }
        return (!isDone && authors.expect(before.origin(), extent().last() + 1)) || isDue;
    }

    /** Returns whether it has come to the end. */
    private boolean read() {
        int[] writes = {0};
        if (hasSubjects && batch.counter(COUNT) < MOST_SUBJECTS) {
            log.scan(batch.counter(READ), page -> {
                List<Transaction.Write> all = log.read(page).writes();
                all.stream().filter(write -> !write.isRecollection()).forEach(this::read);
                batch.setCounter(READ, page.clock());
                writes[0] += all.size();
                return writes[0] < WRITES_IN_A_TURN;
            });
        }
        if (writes[0] < WRITES_IN_A_TURN) {
            batch.setCounter(READ, log.last());
        }
        return batch.counter(READ) == log.last();
    }

    private void read(Transaction.Write write) {
        RowId row = write.row();
        if (row.isOfTable() && catalogue.hasRelation(row.owner())) {
            Relation table = catalogue.relation(row.owner());
            Subject subject = subjects.of(table);
            if (subject != null) {
                read(write, table, subject);
            }
        } else if (!row.isOfTable() && Names.tagsId(tags.tag(row.key().getFirst()))) {
            // To fill an id in joins its subject with whatever rows have that value.
            link(keyOf(row.key().getFirst(), true), Dossier.UNCLEAR);
        }
    }

    private void read(Transaction.Write write, Relation table, Subject subject) {
        Value named = write.row().key().get(table.keyPosition(subject.column()));
        boolean isRealId = subject.role() != 0 && named.isReal();
        long key = isRealId
                ? ((RowId.alias(named).fingerprint() ^ subject.role()) & Long.MAX_VALUE) | (1L << Integer.SIZE)
                : keyOf(named, subject.role() != 0);
        Dossier dossier = found.computeIfAbsent(key, _ -> new Dossier());
        dossier.add(table, Relation.EXISTS, Travels.ANY);
        Subjects.Register register = subjects.registerOf(table);
        for (Entry entry : write.entries()) {
            if (entry.column() == Relation.EXISTS) {
                dossier.routes |= subjects.routes(table);
                addKey(table, write.row(), dossier);
            } else if (!(entry.value() instanceof Value.Null)) {
                if (subjects.steers(table, entry.column())) {
                    dossier.routes = true;
                    dossier.add(table, entry.column(), entry.value());
                }
                if (new Subjects.Register(table, entry.column()).equals(register)) {
                    long name = keyOf(entry.value(), false);
                    link(name, isRealId ? key : Dossier.UNCLEAR);
                    link(key, isRealId ? name : Dossier.UNCLEAR);
                }
            }
        }
    }

    private void addKey(Relation table, RowId row, Dossier dossier) {
        for (int position = 0; position < row.key().size(); position++) {
            int column = table.table().key().get(position);
            if (subjects.steers(table, column)) {
                dossier.routes = true;
                dossier.add(table, column, row.key().get(position));
            }
        }
    }

    /** The rows of a real id are not listed, so whoever gives it a subject counts as routing that. */
    private void link(long from, long to) {
        Dossier dossier = found.computeIfAbsent(from, _ -> new Dossier());
        dossier.routes = true;
        dossier.links.add(to);
    }

    /** A placeholder that is not the subject's own id may turn out to be anybody. */
    private long keyOf(Value named, boolean isId) {
        int tag = tags.tag(named);
        return tag == Names.NO_TAG || Names.tagsId(tag) != isId ? Authors.ANYBODY : Names.subjectOf(tag);
    }

    private void keep(long key, Dossier more, List<Integer> fresh) {
        Dossier known = stored(key);
        Dossier all = Objects.requireNonNullElseGet(known, Dossier::new);
        boolean isNews = known == null || (more.routes && !known.routes);
        if (all.addAll(more)) {
            batch.put(key(key), all.write(new Encoder().number(batch.counter(ROUND))));
        }
        if (isNews && key == (int) key) {
            fresh.add((int) key | (all.routes ? Authors.ROUTES : 0));
        }
    }

    private @Nullable Dossier stored(long key) {
        byte[] bytes = batch.get(key(key));
        Decoder in = bytes == null ? null : new Decoder(bytes);
        return in == null || in.number() != batch.counter(ROUND) ? null : Dossier.read(in);
    }

    private Authors.Extent extent() {
        return authors.extent(own);
    }

    private static Encoder key(long key) {
        return Space.AUTHOR.key().octet(Authors.DOSSIER).fixed64(key);
    }
}
