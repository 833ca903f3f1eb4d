package org.crosswalk.cli;

import java.io.PrintWriter;
import java.util.List;

/** Prints rows of text in columns that line up. */
final class Columns {
    private Columns() {}

    /** The first row is the heading, and no other is longer. */
    static void print(List<List<String>> rows, PrintWriter out) {
        int[] widths = new int[rows.getFirst().size()];
        for (List<String> row : rows) {
            for (int i = 0; i < row.size(); i++) {
                widths[i] = Math.max(widths[i], row.get(i).length());
            }
        }
        for (List<String> row : rows) {
            StringBuilder line = new StringBuilder();
            for (int i = 0; i < row.size(); i++) {
                line.append(row.get(i)).repeat(' ', widths[i] - row.get(i).length() + 2);
            }
            line(line.toString(), out);
        }
    }

    /** Another peer's data must not be able to steer this terminal. */
    static void line(String text, PrintWriter out) {
        out.println(text.replaceAll("\\p{Cc}", " ").stripTrailing());
    }
}
