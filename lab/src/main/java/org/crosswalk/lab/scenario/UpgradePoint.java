package org.crosswalk.lab.scenario;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.crosswalk.core.lineage.DiskState;
import org.crosswalk.core.migration.Migrations;
import org.crosswalk.core.storage.Format;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Store;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Value;
import org.crosswalk.upgrade.picture.Picture;
import org.jspecify.annotations.Nullable;

/** One playing of a scenario that begins with the disks that an old release had before some sentence. */
final class UpgradePoint {
    enum Moment {
        /** All peers are connected, and the scenario goes on once they have come to rest. */
        AT_REST,
        /** All are connected, but the next transactions do not wait for them. */
        AT_ONCE,
        /** Some peer is away. Only what the scenario says once the upgrade is over counts. */
        DURING_FAULTS;

        boolean takes(Recording.Point point, Sentence next) {
            return point.isWhole() == (this != DURING_FAULTS) && (this != AT_ONCE || isEdit(next));
        }
    }

    /** Both releases draw the keys of the network and of its peers from it. */
    static final long SEED = 0;

    private final Scenario scenario;
    private final Recording.Point point;
    private final History history = new History();
    private final EngineBackend backend;
    private final Story story;
    private final Map<String, List<byte[]>> oldBackups;
    private @Nullable Contents upgraded;
    private final Moment moment;
    private int reached;
    private boolean isHurried;

    UpgradePoint(Scenario scenario, Network network, Recording.Point point, Moment moment) {
        this.moment = moment;
        isHurried = moment == Moment.AT_ONCE;
        this.scenario = scenario;
        this.point = point;
        backend = new EngineBackend(network, SEED, history);
        story = new Story(network);
        oldBackups = new HashMap<>(point.backups());
    }

    /** The positions of the sentences at which a run of transactions begins or ends, or which follow a fault. A loop has only one. */
    static List<Integer> sentencesOf(List<Sentence> plot) {
        Set<Integer> lines = new HashSet<>();
        return IntStream.range(1, plot.size())
                .filter(i -> commits(plot.get(i)) != commits(plot.get(i - 1))
                        || (isFault(plot.get(i - 1)) && !isFault(plot.get(i))))
                .filter(i -> plot.subList(0, i).stream().anyMatch(UpgradePoint::commits))
                .filter(i -> lines.add(plot.get(i).line()))
                .boxed()
                .toList();
    }

    private static boolean commits(Sentence sentence) {
        return sentence.head().matches("\\w+ (commits|undoes)\\b.*");
    }

    private static boolean isEdit(Sentence sentence) {
        return sentence.head().matches("\\w+ commits\\b.*");
    }

    /** It gives no placeholder a name either. */
    private static boolean onlyExpects(Sentence sentence) {
        return !commits(sentence)
                && !isFault(sentence)
                && !sentence.head().matches("the clock .*|a moment passes")
                && !sentence.body().matches("(?s).*\\?\\w.*");
    }

    private static boolean isFault(Sentence sentence) {
        return sentence.head().startsWith("the line ")
                || Arrays.stream(Backend.Event.values())
                        .anyMatch(event -> !befallen(sentence, event).isEmpty());
    }

    private static List<String> befallen(Sentence sentence, Backend.Event event) {
        Matcher head = Pattern.compile(Phrases.NAMES + " " + event.words).matcher(sentence.head());
        return head.matches() ? Sentence.names(head.group(1)) : List.of();
    }

    /** What the network held when the scenario went on, if it got that far. */
    @Nullable
    Contents upgraded() {
        return upgraded;
    }

    EngineBackend backend() {
        return backend;
    }

    /** The position of the last sentence that it has begun. */
    int reached() {
        return reached;
    }

    /** Whether some peer still shows its old rows, and none of the others' edits. */
    boolean isUnderWay() {
        return backend.cluster().hosts().stream().anyMatch(host -> Picture.isIn(host.disk()));
    }

    /** Fails as the scenario does. Steps begin anew at an upgrade, so what is said of them is left out. */
    void play() throws IOException {
        List<Sentence> plot = scenario.plot();
        Predicate<Sentence> isOfSteps = isOfSteps(backend, story);
        scenario.play(story, backend, history, "upgraded", i -> {
            reached = i;
            Sentence sentence = plot.get(i);
            if (i < point.sentence()) {
                return sentence.head().matches("the (line|clock) .*");
            }
            if (i == point.sentence()) {
                recall(plot.subList(0, i));
                upgrade();
            }
            if (isHurried && !isEdit(sentence)) {
                isHurried = false;
                backend.cluster().runUntilQuiet();
            }
            if (moment == Moment.DURING_FAULTS && onlyExpects(sentence) && isUnderWay()) {
                backend.cluster().runUntilQuiet();
                return !isUnderWay() && !isOfSteps.test(sentence);
            }
            return !restoresOldBackups(sentence) && !isOfSteps.test(sentence);
        });
    }

    /** What this release derives from the old logs alone, with none of the rows that the old one had stored. */
    Contents derivedAfresh() {
        Cluster cluster = backend.cluster();
        cluster.runFor(point.nowMs());
        point.disks().forEach((peer, disk) -> {
            upgrade(cluster.host(peer), store(disk));
            DiskState.markRestored(cluster.host(peer).disk());
        });
        cluster.startAll();
        cluster.runUntilQuiet();
        return Contents.of(backend);
    }

    static Predicate<Sentence> isOfSteps(Backend backend, Story story) {
        Phrases phrases = new Phrases();
        new HistoryExpectations(phrases, backend, story, new History()).teach();
        return sentence -> phrases.understand(sentence).isPresent();
    }

    /** Clients remember the placeholders that they have seen, and the answers that they have had. */
    private void recall(List<Sentence> past) {
        point.placeholders()
                .forEach((peer, names) -> names.forEach((name, halves) -> story.at(peer)
                        .placeholders()
                        .put(name, new Value.Placeholder(halves.getFirst(), halves.getLast()))));
        for (Sentence sentence : past) {
            Matcher head = Pattern.compile("(\\w+) commits (\\w+)").matcher(sentence.head());
            if (head.matches() && point.answers().get(head.group(2)) instanceof List<String> answer) {
                story.committed(
                        head.group(1),
                        head.group(2),
                        new Story.Commit(
                                story.at(head.group(1)).edits(sentence.body()),
                                new Outcome.Committed(answer.getFirst(), answer.getLast())));
            }
        }
    }

    private void upgrade() {
        Cluster cluster = backend.cluster();
        cluster.hosts().forEach(Host::kill);
        cluster.runFor(point.nowMs() - cluster.nowMs());
        point.disks().forEach((peer, disk) -> {
            if (disk.isEmpty()) {
                cluster.host(peer).wipe();
            } else {
                upgrade(cluster.host(peer), store(disk));
            }
        });
        backend.befall(point.up().stream().sorted().toList(), Backend.Event.START);
        backend.befall(point.frozen().stream().sorted().toList(), Backend.Event.FREEZE);
        if (!isHurried) {
            cluster.runUntilQuiet();
        }
        upgraded = Contents.of(backend);
    }

    /** A store that names its meaning is of a format that is migrated in place. */
    private static void upgrade(Host host, MemoryStore old) {
        if (new Batch(old).hasNone(Format.MEANING_OF_STORE)) {
            host.upgrade(old);
        } else {
            Migrations.run(old);
            old.sync();
            host.restore(old);
        }
    }

    private boolean restoresOldBackups(Sentence sentence) {
        befallen(sentence, Backend.Event.BACK_UP).forEach(oldBackups::remove);
        List<String> peers = befallen(sentence, Backend.Event.RESTORE);
        if (peers.isEmpty() || !oldBackups.keySet().containsAll(peers)) {
            return false;
        }
        peers.forEach(peer -> upgrade(backend.cluster().host(peer), store(requireNonNull(oldBackups.get(peer)))));
        return true;
    }

    private static MemoryStore store(List<byte[]> keysAndValues) {
        MemoryStore store = new MemoryStore();
        store.write(Lists.partition(keysAndValues, 2).stream()
                .map(pair -> new Store.Write(pair.getFirst(), pair.getLast()))
                .toList());
        store.sync();
        return store;
    }
}
