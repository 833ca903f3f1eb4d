package org.crosswalk.host.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** The rows that a client has seen under some keys. Its commit names them by their births, since a key may pass to a row with the same values. */
public final class SeenRows {
    /** A row's table and key. */
    public record Name(Table table, List<Value> key) {
        @Override
        public String toString() {
            return table.describe(table.key(), key);
        }
    }

    private final RemoteTables remote;

    /** It has 0 for a key whose row the peer has not named. */
    private final Map<Name, Long> births = new LinkedHashMap<>();

    public SeenRows(RemoteTables remote) {
        this.remote = remote;
    }

    /** Asks which rows have those of these keys that it does not know yet. */
    public void note(Collection<Name> names) throws IOException {
        Map<Table, List<List<Value>>> unknown = new LinkedHashMap<>();
        for (Name name : names) {
            if (!births.containsKey(name)) {
                unknown.computeIfAbsent(name.table, _ -> new ArrayList<>()).add(name.key);
            }
        }
        for (var keys : unknown.entrySet()) {
            Map<List<Value>, Long> found = remote.births(keys.getKey(), keys.getValue());
            keys.getValue().forEach(key -> births.put(new Name(keys.getKey(), key), found.getOrDefault(key, 0L)));
        }
    }

    /** One of its keys that had another row when those were seen. */
    public Optional<Name> passedOnSince(SeenRows earlier) {
        return births.keySet().stream()
                .filter(name ->
                        birthOf(name) != 0 && earlier.birthOf(name) != 0 && birthOf(name) != earlier.birthOf(name))
                .findFirst();
    }

    private long birthOf(Name name) {
        return births.getOrDefault(name, 0L);
    }

    /** With the birth in each expect of a row that it knows, and an expect for each of these others, as far as a transaction has room. */
    public List<Edit> namedIn(List<Edit> edits, Collection<Name> others) {
        Set<Name> unnamed = new LinkedHashSet<>(others);
        List<Edit> named = new ArrayList<>();
        for (Edit edit : edits) {
            if (edit instanceof Edit.Expect expect && expect.cells() != null) {
                Name name = new Name(expect.table(), expect.key());
                unnamed.remove(name);
                named.add(expect.withBirth(birthOf(name)));
            } else {
                named.add(edit);
            }
        }
        unnamed.stream()
                .filter(name -> birthOf(name) != 0)
                .limit(Math.max(
                        0,
                        RemoteTables.MAX_EDITS
                                - edits.stream()
                                        .filter(Edit.Expect.class::isInstance)
                                        .count()))
                .forEach(name -> named.add(new Edit.Expect(name.table, name.key, Map.of()).withBirth(birthOf(name))));
        return named;
    }
}
