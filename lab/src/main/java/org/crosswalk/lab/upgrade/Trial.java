package org.crosswalk.lab.upgrade;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.meaning.Plan;
import org.crosswalk.plan.Ids;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Hold;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Meta;
import org.crosswalk.store.Space;
import org.crosswalk.upgrade.FormatFour;
import org.crosswalk.upgrade.OldPage;
import org.crosswalk.upgrade.Translator;
import org.crosswalk.value.Tau;
import org.crosswalk.value.Value;

/** One dump of the second core, on the engines of this one. */
final class Trial {
    private record Page(String peer, OldPage page) {
        String id() {
            return peer + ":" + page.stamp().clock();
        }
    }

    final Dumped dump;
    /** Of the last run: the corrections that are listed as orphans, and the typed transactions that were refused. */
    long orphans;
    final List<String> refusals = new ArrayList<>();
    /** Pages that follow each other in the old order, and not in the new one. */
    long swapped;
    long changes, keyed;
    /** Peers whose repair ended while a peer further off had yet to send its rows. */
    long readyTooEarly;
    private final SortedMap<Stamp, Page> pages = new TreeMap<>();
    /** By any id that a transaction has had: its origin and its number there. */
    private final Map<String, String> places = new HashMap<>();
    /** The ids of the transactions that were typed again. */
    private final Map<String, String> ids = new HashMap<>();
    private Cluster cluster;

    Trial(Dumped dump) {
        this.dump = dump;
        dump.pages.forEach((peer, all) -> {
            int number = 0;
            for (byte[] bytes : all) {
                OldPage page = Boolean.getBoolean("crosswalk.format4") ? FormatFour.read(bytes) : OldPage.read(bytes);
                pages.put(page.stamp(), new Page(peer, page));
                String id = peer + ":" + page.stamp().clock();
                places.put(id, peer + "#" + (dump.typed.containsKey(id) || dump.typed.isEmpty() ? ++number : number + "+"));
            }
        });
    }

    int pages() {
        return pages.size();
    }

    Picture before() {
        return Picture.of(dump.rows, dump.holds, id -> places.getOrDefault(id, id));
    }

    /** Gives each peer a disk with nothing but its translated log, and starts them in a random order. Each then makes the usual repair. */
    Picture upgraded(boolean isStateOnly) {
        StateOnly.forgetHistory(isStateOnly ? pages.values().stream().map(Page::page).toList() : List.of());
        cluster = cluster();
        Map<String, Translator> translators = new HashMap<>();
        Tau last = Tau.NONE;
        for (Page next : pages.values()) {
            Host host = cluster.host(next.peer);
            Translator.Logged logged = translators
                    .computeIfAbsent(next.peer, _ -> new Translator(new Plan(dump.network, next.peer, dump.networkKey, host.peerKey())))
                    .next(next.page);
            changes += logged.changes().size();
            keyed += logged.changes().stream().filter(change -> change.rel.table == null).count();
            swapped += logged.stamp().isBefore(last) ? 1 : 0;
            last = logged.stamp();
            Batch batch = new Batch(host.disk());
            batch.put(Space.LOG.key().tau(logged.stamp()), logged.bytes());
            batch.commit();
        }
        return repaired();
    }

    /** Stops every peer, and starts one after the other with nothing that is derived. */
    Picture repaired() {
        List<Host> hosts = new ArrayList<>(cluster.hosts());
        hosts.forEach(Host::kill);
        Collections.shuffle(hosts, new Random(pages.size()));
        Map<Host, Long> early = new HashMap<>();
        for (Host host : hosts) {
            hosts.stream().filter(other -> other.isUp() && other.engine().status().state().equals("ready")).forEach(ready -> early.putIfAbsent(ready, size(ready)));
            Batch batch = new Batch(host.disk());
            Meta meta = new Meta(batch);
            meta.isRecovering = true;
            meta.save(batch);
            batch.commit();
            host.start();
            cluster.runFor(3_000);
        }
        Picture picture = picture();
        readyTooEarly = early.keySet().stream().filter(host -> early.get(host) < size(host)).count();
        return picture;
    }

    private static long size(Host host) {
        return host.tables().peer().tables().keySet().stream().mapToLong(table -> host.tables().rows(table).size()).sum();
    }

    /** After the upgrade: for each old request with an id, whether it gets its first answer again. */
    List<Boolean> repeatRequests() {
        return pages.values().stream().filter(old -> old.page.memo() != null && dump.typed.containsKey(old.id()))
                .map(old -> cluster.host(old.peer).engine().answerTo(old.page.memo().id(), dump.typed.get(old.id())).orElse(null)
                        instanceof Outcome.Committed again && again.transaction().equals(old.id())).toList();
    }

    /** After the upgrade: what each key with a placeholder finds, as a client had read it before. */
    List<String> useOldKeys() {
        List<String> found = new ArrayList<>();
        dump.network.peers().forEach((peer, its) -> its.tables().forEach((name, table) -> {
            for (List<Value> row : dump.rows.get(peer + "." + name)) {
                List<Value> key = table.key().stream().map(row::get).toList();
                if (!key.stream().allMatch(Value::isReal)) {
                    found.add(!(cluster.host(peer).engine().find(table, key) instanceof List<Value> now) ? "no row"
                            : Picture.text(now, _ -> "").equals(Picture.text(row, _ -> "")) ? "their row" : "another row");
                }
            }
        }));
        return found;
    }

    /** Types the same edits again, one transaction at a time. The clocks are set back, so that placeholders get their old names. */
    Picture retyped() {
        cluster = cluster();
        cluster.hosts().forEach(host -> host.skewClock(-Tau.FIRST_NEW_CLOCK / 1000));
        cluster.startAll();
        return type(this, dump.typed);
    }

    /** After the upgrade: types what the old clients went on to type in a longer run. */
    Picture goneOnAs(Trial longer) {
        return type(longer, Maps.filterKeys(longer.dump.typed, id -> !dump.typed.containsKey(id)));
    }

    private Picture type(Trial run, Map<String, List<Edit>> transactions) {
        refusals.clear();
        Maps.filterKeys(transactions, run.places::containsKey).forEach((id, edits) -> {
            cluster.runFor(pages.size() < 1_000 ? 10_000 : 500);
            List<Edit> again = edits.stream().map(edit -> edit instanceof Edit.Undo undo
                    ? new Edit.Undo(ids.getOrDefault(undo.transaction(), undo.transaction()), undo.table(), undo.key()) : edit).toList();
            Outcome outcome = cluster.commit(id.split(":")[0], null, again);
            if (outcome instanceof Outcome.Committed done) {
                ids.put(id, done.transaction());
                places.put(done.transaction(), run.places.get(id));
            } else {
                refusals.add(run.places.get(id) + " " + outcome);
            }
        });
        return picture();
    }

    private Cluster cluster() {
        long mostBytes = 3_000_000 + 1_000 * dump.pages.values().stream().flatMap(List::stream).mapToLong(page -> page.length).sum();
        return new Cluster(dump.network, 0, dump.networkKey, Timing.USUAL, new Observer() {
            private long bytes;

            @Override
            public void sent(String from, String to, byte[] frame) {
                if ((bytes += frame.length) > mostBytes) {
                    throw new AssertionError("runaway");
                }
            }
        });
    }

    private Picture picture() {
        cluster.runUntilQuiet();
        Map<String, List<List<Value>>> rows = new TreeMap<>();
        Map<String, List<String>> holds = new TreeMap<>();
        orphans = 0;
        for (Host host : cluster.hosts()) {
            host.tables().peer().tables().keySet().forEach(table -> rows.put(host.name() + "." + table, List.copyOf(host.tables().rows(table).values())));
            holds.put(host.name(), host.engine().held(null, 1_000_000).stream().map(Hold::transaction).toList());
            orphans += host.engine().status().orphans().count();
        }
        return Picture.of(rows, holds, id -> places.getOrDefault(id, id));
    }

    /** The old log, for reading. */
    List<String> story() {
        List<String> lines = new ArrayList<>();
        for (Page next : pages.values()) {
            dump.typed.getOrDefault(next.peer + ":" + next.page.stamp().clock(), List.of()).stream().filter(Trial::updatesKey).map(Edit.Update.class::cast)
                    .forEach(update -> lines.add("typed: update " + update.table().name() + Picture.text(update.key(), Picture::shortName)
                            + update.cells().keySet() + Picture.text(List.copyOf(update.cells().values()), Picture::shortName)));
            for (OldPage.Write write : next.page.writes()) {
                String table = dump.network.peer(next.peer).tables().keySet().stream().filter(name -> Ids.of(next.peer + "." + name) == write.table()).findFirst().orElse("fill");
                List<String> entries = write.entries().stream().map(entry -> text(entry, next.page.stamp())).filter(text -> !text.contains("RECALLED")).toList();
                if (!entries.isEmpty()) {
                    lines.add(place(next.page.stamp()) + " " + table + Picture.text(write.key(), Picture::shortName) + " " + String.join("; ", entries));
                }
            }
        }
        return lines;
    }

    private static boolean updatesKey(Edit edit) {
        return edit instanceof Edit.Update update && !Collections.disjoint(update.cells().keySet(), update.table().key());
    }

    private String text(OldPage.Entry entry, Stamp stamp) {
        return (entry.column() < 0 ? "row" : entry.column()) + " " + entry.kind().name().replace("VALUE", "=")
                + (entry.column() < 0 || entry.value() instanceof Value.Null ? "" : Picture.text(List.of(entry.value()), Picture::shortName))
                + (entry.isPatch() ? " patch" : "") + (entry.reference().equals(stamp) ? "" : " " + place(entry.reference()))
                + (entry.row() >>> 2 == 0 ? entry.row() == 0 ? "" : " r" + entry.row() : " r%02x".formatted(entry.row() & 255));
    }

    private String place(Stamp stamp) {
        return pages.get(stamp) instanceof Page page ? places.get(page.peer + ":" + stamp.clock()) : "?";
    }
}
