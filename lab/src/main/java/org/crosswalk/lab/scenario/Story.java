package org.crosswalk.lab.scenario;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;

/** What one playing of a scenario remembers from sentence to sentence. */
final class Story {
    record Commit(List<Edit> edits, Outcome.Committed answer) {}

    private final Network network;
    private final Map<String, Notation> notations = new HashMap<>();
    private final Map<String, Commit> commits = new HashMap<>();
    private final Map<String, String> namesById = new HashMap<>();

    Story(Network network) {
        this.network = network;
    }

    Notation at(String peer) {
        return notations.computeIfAbsent(peer, _ -> new Notation(network.peer(peer)));
    }

    void committed(String peer, String name, Commit commit) {
        String id = commit.answer().transaction();
        if (!id.startsWith(peer + ":")) {
            throw new AssertionError("the id " + id + " does not start with its origin");
        }
        if (namesById.putIfAbsent(id, name) != null) {
            throw new AssertionError("the id " + id + " was already given to " + namesById.get(id));
        }
        commits.put(name, commit);
    }

    Commit commit(String name) {
        return Objects.requireNonNull(commits.get(name), () -> "no transaction is called " + name);
    }

    String id(String name) {
        return commit(name).answer().transaction();
    }

    /** What the scenario calls a transaction. */
    String name(String id) {
        return namesById.getOrDefault(id, id);
    }
}
