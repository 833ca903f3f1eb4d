package org.crosswalk.lab.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An unindented line of a scenario, with what belongs to it.
 *
 * @param head the line up to its first colon
 * @param body the rest of that line, and the indented lines below
 */
record Sentence(int line, String head, String body) {
    private static final Pattern LOOP = Pattern.compile("( *)for (\\w+) in (\\d+)\\.\\.(\\d+): (.*)");

    private record Line(int number, String text) {
        int indent() {
            return text.length() - text.stripLeading().length();
        }
    }

    static List<Sentence> readAll(List<String> texts) {
        List<Line> lines = new ArrayList<>();
        for (int i = 0; i < texts.size(); i++) {
            if (!texts.get(i).isBlank() && !texts.get(i).strip().startsWith("#")) {
                lines.add(new Line(i + 1, texts.get(i).stripTrailing()));
            }
        }
        List<Sentence> sentences = new ArrayList<>();
        for (List<Line> block : blocks(unroll(lines))) {
            String[] parts = block.getFirst().text().split(":", 2);
            StringBuilder body = new StringBuilder(parts.length > 1 ? parts[1] : "");
            block.stream()
                    .skip(1)
                    .forEach(line -> body.append('\n').append(line.text().strip()));
            sentences.add(new Sentence(
                    block.getFirst().number(), parts[0].strip(), body.toString().strip()));
        }
        return sentences;
    }

    /** The names in a list such as "north, south and east". */
    static List<String> names(String list) {
        return List.of(list.strip().split(", | and "));
    }

    /** Each line together with the lines that are indented below it. */
    private static List<List<Line>> blocks(List<Line> lines) {
        List<List<Line>> blocks = new ArrayList<>();
        for (Line line : lines) {
            if (blocks.isEmpty() || line.indent() <= blocks.getLast().getFirst().indent()) {
                blocks.add(new ArrayList<>());
            }
            blocks.getLast().add(line);
        }
        return blocks;
    }

    /** Repeats each block that starts with "for n in 1..9:", with the number in place of {n}, and the next for {n+1}. */
    private static List<Line> unroll(List<Line> lines) {
        List<Line> unrolled = new ArrayList<>();
        for (List<Line> block : blocks(lines)) {
            Line first = block.getFirst();
            List<Line> inner = unroll(block.subList(1, block.size()));
            Matcher loop = LOOP.matcher(first.text());
            if (!loop.matches()) {
                unrolled.add(first);
                unrolled.addAll(inner);
                continue;
            }
            inner.addFirst(new Line(first.number(), loop.group(1) + loop.group(5)));
            for (int n = Integer.parseInt(loop.group(3)); n <= Integer.parseInt(loop.group(4)); n++) {
                for (Line line : inner) {
                    String text = line.text()
                            .replace("{" + loop.group(2) + "}", Integer.toString(n))
                            .replace("{" + loop.group(2) + "+1}", Integer.toString(n + 1));
                    unrolled.add(new Line(line.number(), text));
                }
            }
        }
        return unrolled;
    }
}
