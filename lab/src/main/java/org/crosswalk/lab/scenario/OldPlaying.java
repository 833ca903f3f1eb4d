package org.crosswalk.lab.scenario;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/** Plays a scenario in the lab of a build of an earlier release, and records it. */
final class OldPlaying {
    private final ClassLoader release;
    private final Foreign backend;
    private final Foreign cluster;
    private final Foreign story;
    private final Foreign phrases;

    private OldPlaying(ClassLoader release, Scenario scenario) {
        this.release = release;
        Foreign network = type(layered("host", "definition.NetworkReader")).call("read", scenario.virtualFiles());
        Foreign history = type("lab.scenario.History").make();
        backend = type("lab.scenario.EngineBackend").make(network, UpgradePoint.SEED, history);
        cluster = backend.field("cluster");
        story = type("lab.scenario.Story").make(network);
        phrases = type("lab.scenario.Phrases").make();
        type("lab.scenario.Actions").call("teach", phrases, backend, story);
        type("lab.scenario.StateExpectations").make(phrases, backend, story).call("teach");
    }

    /** @param checkout one in which {@code bin/crosswalk-lab} has been run */
    static URLClassLoader load(Path checkout) throws IOException {
        Path target = checkout.resolve("lab/target");
        List<URL> jars = new ArrayList<>(
                List.of(target.resolve("crosswalk-lab.jar").toRealPath().toUri().toURL()));
        try (DirectoryStream<Path> libraries = Files.newDirectoryStream(target.resolve("lib"), "*.jar")) {
            for (Path library : libraries) {
                jars.add(library.toUri().toURL());
            }
        }
        return new URLClassLoader(jars.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    }

    /** Sentences about steps are left out, and so are those that the release did not know. It has no points up to the given line. */
    static Recording record(ClassLoader release, String name, List<String> text, int afterLine) throws IOException {
        Scenario scenario = new Scenario(Path.of(name), text);
        List<Sentence> plot = scenario.plot();
        List<Integer> wanted = UpgradePoint.sentencesOf(plot);
        List<Recording.Point> points = new ArrayList<>();
        int passed = 0;
        try {
            OldPlaying playing = new OldPlaying(release, scenario);
            playing.start(scenario.peersThatStart());
            for (; passed < plot.size(); passed++) {
                if (wanted.contains(passed) && plot.get(passed).line() > afterLine) {
                    points.add(playing.point(passed));
                }
                playing.play(plot.get(passed));
            }
        } catch (AssertionError _) {
            // The points up to here stand. The rest are not judged.
        }
        return new Recording(name, text, passed, points);
    }

    /** 0487a0a had its packages in no layers. */
    private String layered(String layer, String name) {
        return release.getResource("org/crosswalk/" + name.replace('.', '/') + ".class") != null
                ? name
                : layer + "." + name;
    }

    private Foreign type(String name) {
        try {
            return new Foreign(release.loadClass("org.crosswalk." + name));
        } catch (ClassNotFoundException e) {
            throw new LinkageError("this is not a build of a release since 0487a0a", e);
        }
    }

    private void start(List<String> peers) {
        backend.call("befall", peers, type("lab.scenario.Backend$Event").field("START"));
        cluster.call("runUntilQuiet");
    }

    private void play(Sentence sentence) {
        phrases.call(
                        "understand",
                        type("lab.scenario.Sentence").make(sentence.line(), sentence.head(), sentence.body()))
                .items()
                .forEach(deed -> deed.call("run"));
    }

    private Recording.Point point(int sentence) {
        play(new Sentence(0, "things settle", ""));
        Map<String, Foreign> up =
                Maps.filterValues(cluster.field("hosts").entries(host -> host), host -> host.is("isUp"));
        Map<String, List<byte[]>> disks = cluster.field("hosts").entries(host -> bytes(host.call("disk")));
        Contents contents = new Contents();
        up.forEach((peer, host) -> read(peer, host, contents));
        return new Recording.Point(
                sentence,
                cluster.number("nowMs"),
                up.size() == disks.size() && up.values().stream().allMatch(OldPlaying::isWell),
                new TreeSet<>(up.keySet()),
                new TreeSet<>(Maps.filterValues(up, host -> host.is("isPaused")).keySet()),
                disks,
                backend.field("backups").entries(OldPlaying::bytes),
                story.field("commits")
                        .entries(commit -> List.of(
                                commit.call("answer").text("transaction"),
                                commit.call("answer").text("stamp"))),
                story.field("notations")
                        .entries(notation -> notation.call("placeholders")
                                .entries(name -> List.of(name.number("high"), name.number("low")))),
                contents);
    }

    private static boolean isWell(Foreign host) {
        Foreign status = host.call("engine").call("status");
        return !host.is("isPaused")
                && !status.is("offline")
                && status.text("state").equals("ready")
                && status.call("links").items().stream().allMatch(link -> link.is("connected"));
    }

    private void read(String peer, Foreign host, Contents contents) {
        Foreign tables = host.call("tables");
        Foreign values = type(layered("model", "value.Values"));
        for (String table :
                tables.call("peer").call("tables").entries(one -> one).keySet()) {
            for (Object row : ((Map<?, ?>) tables.call("rows", table).target()).values()) {
                contents.addRow(
                        peer,
                        table,
                        ((List<?>) row)
                                .stream().map(cell -> values.text("text", cell)).toList());
            }
        }
        backend.call("held", peer).items().forEach(hold -> contents.addHold(peer, hold.text("transaction")));
    }

    private static List<byte[]> bytes(Foreign store) {
        List<byte[]> bytes = new ArrayList<>();
        BiConsumer<byte[], byte[]> visitor = (key, value) -> bytes.addAll(List.of(key, value));
        store.call("forEach", visitor);
        return bytes;
    }
}
