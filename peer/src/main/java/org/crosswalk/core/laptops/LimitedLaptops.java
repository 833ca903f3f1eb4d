package org.crosswalk.core.laptops;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.delivery.Delivery;
import org.crosswalk.core.delivery.Link;
import org.crosswalk.core.delivery.Refusals;
import org.crosswalk.core.laptops.SentChanges.Place;
import org.crosswalk.core.laptops.Verdicts.Verdict;
import org.crosswalk.core.meaning.Access;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Replay;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** Stands between a campus's limited laptops and its rows. It lets a transaction's changes through while all of them are allowed. */
public final class LimitedLaptops implements Replay.Screen {
    private record Laptop(Link link, LaptopRights rights, Contact contact) {}

    private static final String EDITION = "edition of the limited laptops";

    public final Verdicts verdicts;

    private final Plan plan;
    private final Meta meta;
    private final Rows rows;
    private final Refusals refusals;
    private final SentChanges sent;
    private final Map<Integer, Laptop> byPeer = new HashMap<>();
    private final Map<Integer, Laptop> byFeed = new HashMap<>();
    /** What is to be judged, each with the changes that have just come. */
    private final NavigableMap<Tau, Map<Place, List<Change>>> due = new TreeMap<>();

    private final Set<Tau> refused = new HashSet<>();
    /** The transactions that may have to be listed, or no longer. */
    private final Set<Tau> toList = new TreeSet<>();

    /** By birth, where the refused transactions end rows. Null if it is to be read again. */
    private @Nullable ListMultimap<Tau, Place> refusedEnds;

    public LimitedLaptops(Plan plan, Rows rows, Meta meta, Delivery delivery) {
        this.meta = meta;
        verdicts = new Verdicts(plan, rows.batch, meta);
        this.plan = plan;
        this.rows = rows;
        refusals = delivery.refusals;
        sent = new SentChanges(rows.batch);
        for (Link link : delivery.links) {
            if (LaptopRights.of(plan, link.peer) instanceof LaptopRights rights) {
                open(new Laptop(link, rights, new Contact(rows.batch, link)));
            } else if (link.isClosed) {
                sent.forget(link.peer);
            }
        }
        if (!byPeer.isEmpty()) {
            rows.batch.setTau(EDITION, plan.network.since());
        }
        toList.addAll(refused);
    }

    private void open(Laptop laptop) {
        int peer = laptop.link.peer;
        byPeer.put(peer, laptop);
        byFeed.put(laptop.link.eventFeed(), laptop);
        refusals.keepTelling(laptop.link, refused::contains);
        sent.forbidden(peer).stream().filter(Place::isEdit).forEach(place -> refused.add(place.at()));
        if (!laptop.contact.wasEverNoted()) {
            keepVerdictsOfFormatEleven(laptop);
        }
        laptop.contact.note(false, meta.clock);
        if (!rows.batch.tau(EDITION).equals(plan.network.since())) {
            laptop.contact.changedAt(0);
            sent.forbidden(peer).forEach(this::judgeAgain);
        }
    }

    /** That format has logged none, and has noted no contact. */
    private void keepVerdictsOfFormatEleven(Laptop laptop) {
        for (Place place : Iterables.filter(sent.of(laptop.link.peer), each -> !sent.isForbidden(each))) {
            Set<Long> accepted =
                    changesAt(place).stream().map(LaptopChange::hash).collect(Collectors.toSet());
            verdicts.put(place, new Verdict(Tau.NEVER.clock(), 0, false, accepted));
        }
    }

    /** Whether an edition may have changed a verdict, so that something is to be applied although nothing has arrived. */
    public boolean hasWork() {
        return !due.isEmpty();
    }

    private void judgeAgain(Place place) {
        if (byPeer.containsKey(place.laptop())) {
            var _ = arrivals(place);
        }
    }

    private List<Change> arrivals(Place place) {
        return due.computeIfAbsent(place.at(), _ -> new LinkedHashMap<>())
                .computeIfAbsent(place, _ -> new ArrayList<>(1));
    }

    @Override
    public List<Change> pass(List<Change> arrived) {
        if (byPeer.isEmpty()) {
            return arrived;
        }
        List<Change> passed = new ArrayList<>(arrived.size());
        for (Change change : arrived) {
            if (byFeed.get(change.feed) instanceof Laptop laptop) {
                Row row = rows.get(change.rel, plan.open(change.row));
                // A walk through the stored rows must also come to one of which all is refused.
                rows.changed(row);
                laptop.contact.heard(change.tau);
                arrivals(Place.of(laptop.link.peer, change, row.id)).add(change);
            } else {
                passed.add(change);
            }
        }
        while (!due.isEmpty()) {
            Map.Entry<Tau, Map<Place, List<Change>>> next = due.pollFirstEntry();
            judgeTransaction(next.getKey(), Maps.filterKeys(next.getValue(), Place::isEdit), passed);
            Maps.filterKeys(next.getValue(), place -> !place.isEdit()).forEach((place, fresh) -> {
                boolean wasAllowed = !sent.isForbidden(place);
                List<Change> before = judge(place, fresh);
                follow(wasAllowed, !sent.isForbidden(place), before, fresh, passed);
            });
        }
        return passed;
    }

    private void judgeTransaction(Tau txn, Map<Place, List<Change>> places, List<Change> passed) {
        if (places.isEmpty()) {
            return;
        }
        Map<Place, List<Change>> before = new LinkedHashMap<>();
        places.forEach((place, fresh) -> before.put(place, judge(place, fresh)));
        if (sent.firstForbidden(txn).isPresent()) {
            // A row may have been judged before another of its transaction had come, which frees its UNIQUE value.
            Set<Place> early = new LinkedHashSet<>();
            places.keySet().forEach(place -> sent.forEachReader(place.topic(), txn.previous(), early::add));
            early.forEach(place -> before.putIfAbsent(place, judge(place, List.of())));
        }
        boolean isAllowed = sent.firstForbidden(txn).isEmpty();
        boolean turns = isAllowed ? refused.remove(txn) : refused.add(txn);
        if (turns) {
            sent.of(txn.origin(), txn).forEach(place -> before.computeIfAbsent(place, this::changesAt));
            sent.forEachReader(txn.hash(), txn, this::judgeAgain);
        }
        if (turns || !isAllowed) {
            toList.add(txn);
            refusedEnds = null;
            before.keySet().stream()
                    .flatMap(this::endsAt)
                    .forEach(birth -> sent.forEachReader(topicOfEnds(birth), txn, this::judgeAgain));
        }
        before.forEach((place, old) ->
                follow(isAllowed != turns, isAllowed, old, places.getOrDefault(place, List.of()), passed));
    }

    /** Adds what takes the rows from one verdict to the next. */
    private static void follow(
            boolean wasAllowed, boolean isAllowed, List<Change> before, List<Change> fresh, List<Change> passed) {
        if (isAllowed) {
            passed.addAll(wasAllowed ? fresh : sum(before, fresh));
        } else if (wasAllowed) {
            before.forEach(change -> passed.add(change.counted(-change.count)));
        }
    }

    /** A retraction need not say by which mapping its event came. */
    private static List<Change> sum(List<Change> before, List<Change> fresh) {
        List<Change> sum = new ArrayList<>(before);
        for (Change change : fresh) {
            int twin = Iterables.indexOf(
                    sum,
                    old -> old.count == -change.count
                            && old.tau.equals(change.tau)
                            && old.txn.equals(change.txn)
                            && old.source == change.source
                            && old.kind == change.kind
                            && old.body.equals(change.body));
            if (twin < 0) {
                sum.add(change);
            } else {
                sum.remove(twin);
            }
        }
        return sum;
    }

    private List<Change> changesAt(Place place) {
        int feed = requireNonNull(byPeer.get(place.laptop())).link.eventFeed();
        return sent.at(place).stream()
                .map(change -> change.at(change.landing(plan), feed, change.edit))
                .toList();
    }

    /** Stores the fresh changes and the verdict, and returns the changes that were there before. */
    private List<Change> judge(Place place, List<Change> fresh) {
        List<Change> before = changesAt(place);
        List<Change> now = sum(before, fresh);
        if (!fresh.isEmpty()) {
            sent.put(place, now);
            if (!refused.isEmpty()) {
                sent.of(place.laptop(), place.row()).stream()
                        .map(Place::at)
                        .filter(refused::contains)
                        .forEach(toList::add);
            }
        }
        Laptop laptop = requireNonNull(byPeer.get(place.laptop()));
        LaptopRights rights = laptop.rights;
        Past past = new Past(plan, rows, place.at()).since(rights.firstClock());
        Set<Tau> needed = now.stream()
                .flatMap(change -> Stream.concat(
                        madeFrom(change, refused.contains(change.body.root()) && rights.findsItsRow(change, past)),
                        earlierMoves(change, place, past)))
                .filter(txn -> txn.origin() == place.laptop() && txn.isBefore(place.at()))
                .collect(Collectors.toSet());
        needed.forEach(txn -> past.topics.add(txn.hash()));
        boolean isAllowed = Collections.disjoint(refused, needed) && allows(laptop, place, now, past);
        sent.noteVerdict(place, !isAllowed, past.topics);
        return before;
    }

    /**
     * What has been accepted is not judged again, unless an earlier row turns up that it would have met: then the order of arrival must
     * not matter. After a new edition it is not even then, since that may have made the past another.
     */
    private boolean allows(Laptop laptop, Place place, List<Change> changes, Past past) {
        List<Change> doubtful = changes.stream()
                .filter(change -> !laptop.rights.alwaysAllows(change))
                .toList();
        if (doubtful.isEmpty()) {
            return true;
        }
        long edition = plan.network.since().clock();
        long contact = place.isEdit() ? laptop.contact.before(place.at()) : 0;
        Verdict old = verdicts.of(place) instanceof Verdict known
                ? known
                : new Verdict(edition, contact, laptop.rights.haveRanksChangedSince(contact), Set.of());
        Set<Long> accepted = new HashSet<>(old.accepted());
        boolean isAllowed = true;
        for (Change whole : doubtful) {
            Change change = LaptopChange.withoutEchoes(whole, place.laptop(), past);
            List<Long> hashes = List.of(
                    LaptopChange.hash(whole),
                    LaptopChange.hash(change),
                    LaptopChange.hash(laptop.rights.withoutDefaults(change)));
            List<List<Long>> met = laptop.rights
                    .birthsMet(change, past)
                    .map(births -> births.stream().map(Tau::hash).toList())
                    .toList();
            if (!Collections.disjoint(old.accepted(), hashes)
                    && (old.edition() != edition
                            || met.stream().noneMatch(births -> Collections.disjoint(old.accepted(), births)))) {
                continue;
            }
            if (laptop.rights.isNoNews(whole, past) || laptop.rights.allows(change, past.asKnownAt(old))) {
                accepted.addAll(hashes);
                met.forEach(accepted::addAll);
            } else {
                hashes.forEach(accepted::remove);
                isAllowed = false;
            }
        }
        verdicts.put(
                place,
                new Verdict(
                        old.accepted().isEmpty() ? edition : old.edition(),
                        old.contact(),
                        old.hadOtherRanks(),
                        accepted));
        return isAllowed;
    }

    /** The transactions whose values a change carries, and the one that has inserted their row. One that gives a row another key enters all of it anew. */
    private static Stream<Tau> madeFrom(Change change, boolean isEnteredAnew) {
        if (change.kind == State.START
                && change.body.exists()
                && change.body.root().isOfSameTxn(change.tau)) {
            return Stream.of(change.tau.txn()).filter(_ -> change.count > 0);
        }
        List<Tau> authors = Arrays.stream(change.body.cells())
                .flatMap(first -> Stream.iterate(first, Objects::nonNull, Cell::next))
                .filter(cell -> !cell.equals(Cell.GONE))
                .map(Cell::author)
                .toList();
        return change.count < 0 || change.kind == State.END || (authors.isEmpty() && !change.body.exists())
                ? Stream.of()
                : Stream.concat(
                        authors.stream(), Stream.of(isEnteredAnew ? Tau.NONE : change.body.root(), change.tau.txn()));
    }

    /** The refused transactions that have taken a moved row from keys under which it therefore still is here. Without them it would be here twice. */
    private Stream<Tau> earlierMoves(Change change, Place place, Past past) {
        if (change.kind != State.START || change.count < 0 || !change.body.exists() || !change.body.is(Claim.MOVED)) {
            return Stream.of();
        }
        Tau birth = change.body.birth();
        past.topics.add(topicOfEnds(birth));
        return refusedEnds().get(birth).stream()
                .filter(end -> end.laptop() == place.laptop()
                        && !end.row().equals(place.row())
                        && rows.get(end.row()).rel.index == change.rel.index)
                .filter(end -> sent.of(end.laptop(), end.row()).stream()
                        .noneMatch(later -> later.isEdit()
                                && later.at().isAfter(end.at())
                                && later.at().isAtMost(place.at())))
                .filter(end -> past.lastState(change.rel, rows.get(end.row()).key).inputs().stream()
                        .anyMatch(input -> (int) (input.source() >> Integer.SIZE) == change.feed
                                && input.claim().exists()
                                && input.claim().birth().equals(birth)))
                .map(Place::at);
    }

    private ListMultimap<Tau, Place> refusedEnds() {
        if (refusedEnds == null) {
            ListMultimap<Tau, Place> ends = ArrayListMultimap.create();
            for (Tau txn : refused) {
                sent.of(txn.origin(), txn).forEach(place -> endsAt(place).forEach(birth -> ends.put(birth, place)));
            }
            refusedEnds = ends;
        }
        return refusedEnds;
    }

    /** The births of the rows that end there. */
    private Stream<Tau> endsAt(Place place) {
        return sent.at(place).stream()
                .filter(change -> change.kind == State.END && change.body.exists())
                .map(change -> change.body.birth());
    }

    private static long topicOfEnds(Tau birth) {
        return ~birth.hash();
    }

    @Override
    public void applied(List<Change> changes) {
        if (byPeer.isEmpty()) {
            return;
        }
        changedAt(changes.stream().map(change -> change.tau).reduce(Tau.NEVER, Tau::min));
        for (Change change : changes) {
            if (change.tau.isBefore(sent.latest())) {
                topics(rows.get(change.rel, plan.open(change.row)), change.tau)
                        .forEach(topic -> sent.forEachReader(topic, change.tau, this::judgeAgain));
            }
        }
    }

    /** The laptops have yet to hear of what has happened to the rows at this tau. */
    public void changedAt(Tau tau) {
        byPeer.values().forEach(laptop -> laptop.contact.changedAt(tau.clock()));
    }

    /** @param isAllQueued this peer has no work left that could send something */
    public void noteContacts(boolean isAllQueued) {
        byPeer.values().forEach(laptop -> laptop.contact.note(isAllQueued, meta.clock));
    }

    /** Whoever has found the row in an earlier state has read the row itself. */
    private static Set<Long> topics(Row row, Tau from) {
        Set<Long> topics = new HashSet<>(Set.of(row.id.hash()));
        for (Event event : Iterables.filter(row.events, each -> each.tau.isAtLeast(from))) {
            for (Access access : Iterables.filter(row.rel.accesses, each -> !each.isKey())) {
                access.entries(row.key, row.stateAt(event.tau))
                        .forEach(values -> topics.add(Past.topic(access, values)));
            }
        }
        return topics;
    }

    @Override
    public void retractRefused(Row row, int feed, List<Change> changes) {
        if (byFeed.get(feed) instanceof Laptop laptop) {
            sent.of(laptop.link.peer, row.id).stream()
                    .filter(place -> refused.contains(place.at()) || sent.isForbidden(place))
                    .forEach(place -> follow(true, false, changesAt(place), List.of(), changes));
        }
    }

    /** Brings the list of refusals up to date. It has a transaction until the laptop has undone or replaced all of it. */
    public void list() {
        for (Tau txn : toList) {
            refusals.remove(txn);
            sent.firstForbidden(txn)
                    .filter(_ -> sent.of(txn.origin(), txn).stream().anyMatch(this::stillCounts))
                    .map(place -> changesAt(place).getFirst())
                    .ifPresent(change -> refusals.add(txn, change.rel.table.name(), change.row));
        }
        toList.clear();
        refusals.tell();
    }

    private boolean stillCounts(Place place) {
        List<Change> later = sent.of(place.laptop(), place.row()).stream()
                .filter(other -> other.at().isAfter(place.at()) && other.isEdit())
                .flatMap(other -> changesAt(other).stream())
                .toList();
        return changesAt(place).stream()
                .anyMatch(change -> !isReplaced(change, later)
                        && !isIgnored(change, place.laptop())
                        && !(change.kind == State.END && hasComeByARefusedMove(place)));
    }

    /** Such a row has never been under this key here, so its end takes nothing away. */
    private boolean hasComeByARefusedMove(Place place) {
        return sent.of(place.laptop(), place.row()).stream()
                .filter(other -> other.at().isBefore(place.at()) && other.isEdit())
                .reduce((_, later) -> later)
                .filter(last -> refused.contains(last.at())
                        && sent.at(last).stream()
                                .anyMatch(change -> change.kind == State.START && change.body.is(Claim.MOVED)))
                .isPresent();
    }

    /** Nothing tells of the undo of a delete that this peer would not have accepted. */
    private boolean isIgnored(Change change, int laptop) {
        return change.kind == State.ERASE
                && !plan.network
                        .peer(plan.peerName(plan.self))
                        .trust()
                        .acceptsDeletes(change.rel.table.name(), plan.peerName(laptop));
    }

    private static boolean isReplaced(Change change, List<Change> later) {
        if (later.stream().anyMatch(other -> other.kind != State.CHANGE)) {
            return true;
        }
        boolean isClearing = change.kind == State.ERASE && change.body.cells().length > 0;
        return (isClearing || !change.body.exists())
                && !later.isEmpty()
                && IntStream.range(0, change.body.cells().length)
                        .allMatch(c -> change.body.cell(c) == null
                                || later.stream().anyMatch(other -> other.body.cell(c) != null));
    }
}
