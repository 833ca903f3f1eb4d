package org.crosswalk.lab.term;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Drops lines, words and peers of a script, while it still has a breach of one kind. */
final class Shrinker {
    private final String kind;
    private final long endNanos;
    private Script script;
    private long seed;

    Shrinker(Script script, long seed, String kind, Duration patience) {
        this.script = script;
        this.seed = seed;
        this.kind = kind;
        endNanos = System.nanoTime() + patience.toNanos();
    }

    /** The seed of the delays under which the result fails. */
    long seed() {
        return seed;
    }

    Script shrink(long student) {
        var _ = keeps(about(String.valueOf(student)::equals));
        Script before;
        do {
            before = script;
            for (int part = Integer.highestOneBit(students().size()); part > 0; part /= 2) {
                for (List<String> some : Lists.partition(students(), part)) {
                    var _ = keeps(about(born -> !some.contains(born)));
                }
            }
            for (int part = Math.max(1, script.lines().size() / 4); part > 0; part /= 2) {
                dropLines(part);
            }
            dropWords();
            simplifyPeers();
        } while (!script.equals(before));
        return script;
    }

    private List<String> students() {
        return script.lines().stream()
                .filter(line -> line.deed().equals(Work.REGISTER.name()))
                .map(line -> line.words().getFirst())
                .toList();
    }

    /** A word names a student by the digits that it begins with. */
    private Script about(Predicate<String> stays) {
        List<Script.Line> lines = new ArrayList<>();
        for (Script.Line line : script.lines()) {
            List<String> words = line.words().stream()
                    .filter(word -> line.isFault() || !isOfAStudent(word) || stays.test(word.replaceAll("\\D.*", "")))
                    .toList();
            if (words.equals(line.words()) || words.stream().anyMatch(Shrinker::isOfAStudent)) {
                lines.add(line.with(words));
            }
        }
        return script.with(lines);
    }

    private static boolean isOfAStudent(String word) {
        return Character.isDigit(word.charAt(0));
    }

    private void dropLines(int part) {
        for (int end = script.lines().size(); end > 0; end -= part) {
            List<Script.Line> lines = new ArrayList<>(script.lines());
            lines.subList(Math.max(0, end - part), end).clear();
            var _ = keeps(script.with(lines));
        }
    }

    private void dropWords() {
        for (int at = 0; at < script.lines().size(); at++) {
            Script.Line line = script.lines().get(at);
            for (String word : line.isFault() || line.words().size() < 2 ? List.<String>of() : line.words()) {
                List<Script.Line> lines = new ArrayList<>(script.lines());
                lines.set(at, line.with(without(lines.get(at).words(), word)));
                var _ = keeps(script.with(lines));
            }
        }
    }

    private void simplifyPeers() {
        for (String laptop : script.registries().laptops()) {
            Registries now = script.registries();
            tryOn(now.with(now.campuses(), now.roads(), without(now.laptops(), laptop)));
        }
        for (String road : script.registries().roads()) {
            Registries now = script.registries();
            List<String> roads = without(now.roads(), road);
            Map<String, Keys> campuses = new TreeMap<>(now.campuses());
            campuses.keySet().removeIf(campus -> roads.stream().noneMatch(left -> left.contains(campus)));
            if (now.laptops().stream().map(Registries::campusOf).allMatch(campuses::containsKey)) {
                tryOn(now.with(campuses, roads, now.laptops()));
            }
        }
        for (String campus : script.registries().campuses().keySet()) {
            Registries now = script.registries();
            Map<String, Keys> campuses = new TreeMap<>(now.campuses());
            campuses.put(campus, Keys.CODES);
            tryOn(now.with(campuses, now.roads(), now.laptops()));
        }
    }

    private void tryOn(Registries registries) {
        Set<String> peers = Set.copyOf(registries.peers());
        List<String> gone = without(script.registries().peers(), peers::contains);
        List<Script.Line> lines = without(
                script.lines(),
                line -> gone.contains(line.peer()) || line.words().stream().anyMatch(gone::contains));
        var _ = !peers.isEmpty() && keeps(new Script(registries, lines));
    }

    private static List<String> without(List<String> all, String one) {
        return without(all, one::equals);
    }

    private static <T> List<T> without(List<T> all, Predicate<T> goes) {
        return all.stream().filter(goes.negate()).toList();
    }

    /** A short script is cheap, and so gets a second chance under other delays. */
    private boolean keeps(Script other) {
        if (other.equals(script) || System.nanoTime() - endNanos > 0) {
            return false;
        }
        for (long delays : Stream.of(seed, seed + 1)
                .limit(other.lines().size() < 20 ? 2 : 1)
                .toList()) {
            if (Term.play(other, delays).breaches.stream()
                    .anyMatch(breach -> breach.kind().equals(kind))) {
                script = other;
                seed = delays;
                return true;
            }
        }
        return false;
    }
}
