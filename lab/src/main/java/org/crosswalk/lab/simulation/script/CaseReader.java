package org.crosswalk.lab.simulation.script;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** Reads a case as the simulator prints it. Unlike its seed, the text outlasts changes to the engine and to what is drawn. */
public final class CaseReader {
    private static final String VALUE = "placeholder \\w+|'[^']*'|[-\\w.]+";
    private static final Pattern CELL = Pattern.compile("(\\w+)=(" + VALUE + ")");

    private final List<Draft> members = new ArrayList<>();
    private final List<Text> mappings = new ArrayList<>();
    private final List<Action> script = new ArrayList<>();
    private long seed;

    private record Draft(String name, boolean isLaptop, List<Text> schema, List<Text> trust) {
        Blueprint.Member member() {
            return new Blueprint.Member(name, isLaptop, Text.lines(schema), Text.lines(trust));
        }
    }

    private CaseReader() {}

    /**
     * Skips lines that start with {@code #}, and all from the answers on.
     *
     * @throws IllegalArgumentException if a line is none that the simulator prints
     */
    public static Case read(String text) {
        CaseReader reader = new CaseReader();
        text.lines()
                .map(String::strip)
                .takeWhile(line -> !line.startsWith("answers:"))
                .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                .forEach(reader::add);
        Blueprint blueprint =
                new Blueprint(reader.members.stream().map(Draft::member).toList(), Text.lines(reader.mappings));
        return new Case(reader.seed, Set.of(), blueprint, reader.script);
    }

    private void add(String line) {
        String[] words = line.split(" ");
        if (words.length < 2) {
            throw unknown(line);
        }
        switch (words[0]) {
            case "Seed" -> seed = Long.parseLong(words[1]);
            case "peer", "laptop" ->
                members.add(new Draft(words[1], words[0].equals("laptop"), new ArrayList<>(), new ArrayList<>()));
            case "mapping" -> mappings.add(Text.of(line));
            case ">" -> script.add(action(line.substring(2)));
            default -> {
                if (members.isEmpty()) {
                    throw unknown(line);
                }
                Draft last = members.getLast();
                (words[0].equals("CREATE") ? last.schema() : last.trust()).add(Text.of(line));
            }
        }
    }

    private static Action action(String text) {
        return match("settle", text)
                .<Action>map(_ -> new Action.Settle())
                .or(() -> match("wait (\\d+) ms", text).map(m -> new Action.Wait(Long.parseLong(m.group(1)))))
                .or(() -> match("set the clock of (\\w+) (\\S+) ms wrong", text)
                        .map(m -> new Action.Skew(m.group(1), Long.parseLong(m.group(2)))))
                .or(() -> match("(\\w+) (\\w+)(?: (?:to|and) (\\w+))? for (\\d+) ms", text)
                        .map(CaseReader::fault))
                .or(() -> match("(\\w+): undo (all|one row) of its transaction (\\d+) from the last", text)
                        .map(m -> new Action.Undo(
                                m.group(1),
                                Integer.parseInt(m.group(3)),
                                m.group(2).equals("all"))))
                .or(() -> match("(\\w+): ?(.*)", text).map(m -> commit(m.group(1), m.group(2))))
                .orElseThrow(() -> unknown(text));
    }

    private static Action fault(MatchResult fault) {
        return new Action.Fault(
                Harm.valueOf(fault.group(1).toUpperCase(Locale.ROOT)),
                fault.group(2),
                Objects.requireNonNullElse(fault.group(3), fault.group(2)),
                Long.parseLong(fault.group(4)));
    }

    private static Action commit(String peer, String edits) {
        List<Change> changes = new ArrayList<>();
        Mark mark = null;
        for (String edit : edits.isEmpty() ? List.<String>of() : List.of(edits.split("; "))) {
            MatchResult marked =
                    match("mark (\\d+)( deleting the dial)? on (.+)", edit).orElse(null);
            if (marked == null) {
                changes.add(change(edit));
            } else {
                mark = new Mark(
                        Integer.parseInt(marked.group(1)),
                        List.of(marked.group(3).split(" and ")),
                        marked.group(2) != null);
            }
        }
        return new Action.Commit(peer, changes, mark);
    }

    private static Change change(String text) {
        MatchResult edit = match("(\\w+) (\\w+)\\(([^)]*)\\)(.*)", text).orElseThrow(() -> unknown(text));
        List<Value> key = Pattern.compile(VALUE)
                .matcher(edit.group(3))
                .results()
                .map(part -> value(part.group()))
                .toList();
        Map<String, Value> cells = new TreeMap<>();
        CELL.matcher(edit.group(4)).results().forEach(cell -> cells.put(cell.group(1), value(cell.group(2))));
        return new Change(Change.Op.valueOf(edit.group(1).toUpperCase(Locale.ROOT)), edit.group(2), key, cells);
    }

    private static Value value(String text) {
        if (text.startsWith("'")) {
            return new Value.Text(text.substring(1, text.length() - 1));
        } else if (text.startsWith("placeholder ")) {
            return Values.placeholder(text.substring(text.indexOf(' ') + 1));
        } else if (text.equals("NULL")) {
            return Value.NULL;
        }
        return text.contains(".") ? Values.number(text) : new Value.Int(Long.parseLong(text));
    }

    private static Optional<MatchResult> match(String pattern, String text) {
        return Optional.of(Pattern.compile(pattern).matcher(text))
                .filter(Matcher::matches)
                .map(Matcher::toMatchResult);
    }

    private static IllegalArgumentException unknown(String text) {
        return new IllegalArgumentException("a case has no such line or edit: " + text);
    }
}
