package org.crosswalk.lab.register;

import java.util.List;

/** A row as a registrar names it: {@code student R1}, or {@code exam R1/LAW}. */
record Name(Kind kind, List<String> codes) {
    static Name parse(Kind kind, String text) {
        return new Name(kind, List.of(text.split("/")));
    }

    /** An exam's student and course. */
    List<Name> parents() {
        return kind != Kind.EXAM
                ? List.of()
                : List.of(parse(Kind.STUDENT, codes.getFirst()), parse(Kind.COURSE, codes.getLast()));
    }

    boolean isOrIsUnder(Name other) {
        return equals(other) || parents().contains(other);
    }

    /** What it is called once it, or one of its parents, has another name. */
    Name after(Name old, Name renamed) {
        if (!parents().contains(old)) {
            return equals(old) ? renamed : this;
        }
        return new Name(
                kind,
                parents().stream()
                        .map(parent -> parent.after(old, renamed).codes.getFirst())
                        .toList());
    }

    String key() {
        return String.join("/", codes);
    }

    @Override
    public String toString() {
        return kind + " " + key();
    }
}
