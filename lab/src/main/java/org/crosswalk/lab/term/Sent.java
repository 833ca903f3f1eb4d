package org.crosswalk.lab.term;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.jspecify.annotations.Nullable;

/** A clerk's transaction, and its answer. */
final class Sent {
    final String peer;
    final Work work;
    final long atMs;
    final List<Edit> edits = new ArrayList<>();
    final Map<Cell, Long> writes = new LinkedHashMap<>();
    final Set<Long> students = new TreeSet<>();
    /** What its clerk has chosen, or is to choose. See {@link Script}. */
    final List<String> words = new ArrayList<>();

    boolean isScripted;
    /** What it is about besides its writes, for the reader of a failure. */
    String about = "";
    /** Tells the model, once it is committed. */
    Runnable then = () -> {};

    @Nullable
    Outcome answer;

    Sent(String peer, Work work, long atMs) {
        this.peer = peer;
        this.work = work;
        this.atMs = atMs;
    }

    boolean isCommitted() {
        return answer instanceof Outcome.Committed;
    }

    String id() {
        return answer instanceof Outcome.Committed done ? done.transaction() : peer + " (not committed)";
    }

    String stamp() {
        return answer instanceof Outcome.Committed done ? done.stamp() : "";
    }

    boolean isBefore(Sent other) {
        return stamp().compareTo(other.stamp()) < 0;
    }

    @Override
    public String toString() {
        return "%d ms %s %s %s %s".formatted(atMs, id(), work, about, writes);
    }
}
