package org.crosswalk.tools.cli;

import java.io.PrintWriter;
import java.util.Collection;
import java.util.List;
import org.jline.utils.WCWidth;

/** Prints rows of text in columns that line up. */
final class Columns {
    private Columns() {}

    /** The first row is the heading, and no other is longer. */
    static void print(List<List<String>> rows, PrintWriter out) {
        int[] widths = new int[rows.getFirst().size()];
        for (List<String> row : rows) {
            for (int i = 0; i < row.size(); i++) {
                widths[i] = Math.max(widths[i], width(row.get(i)));
            }
        }
        for (List<String> row : rows) {
            StringBuilder line = new StringBuilder();
            for (int i = 0; i < row.size(); i++) {
                line.append(row.get(i)).repeat(' ', widths[i] - width(row.get(i)) + 2);
            }
            line(line.toString(), out);
        }
    }

    /** An accent may take no cell of the terminal, and a Chinese letter takes two. A control becomes a space. */
    private static int width(String text) {
        return text.codePoints()
                .map(letter -> Character.isISOControl(letter) ? 1 : WCWidth.wcwidth(letter))
                .sum();
    }

    /** The first few names, and how many more there are. */
    static String some(Collection<String> names, int most) {
        return String.join(", ", names.stream().limit(most).toList())
                + (names.size() > most ? " and " + (names.size() - most) + " more" : "");
    }

    /** Another peer's data must not be able to steer this terminal. */
    static void line(String text, PrintWriter out) {
        out.println(text.replaceAll("\\p{Cc}", " ").stripTrailing());
    }
}
