package org.crosswalk.tools.postgres;

import java.io.IOException;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * The peer's steps that could not be written at once. They are stored as the changes that they make here, so that they can be written one
 * by one, also across a restart. The caller commits.
 */
final class Inbox implements Lane {
    private final Session session;
    private final Map<UUID, Changes> steps = new LinkedHashMap<>();

    Inbox(Session session, Installation installation) throws SQLException, IOException {
        this.session = session;
        for (List<String> row : session.rows("SELECT id, changes FROM crosswalk.inbox ORDER BY number")) {
            steps.put(
                    UUID.fromString(row.get(0)),
                    ChangeJson.read(row.get(1), installation).getFirst());
        }
    }

    void add(Changes step) throws SQLException {
        UUID id = UUID.randomUUID();
        steps.put(id, step);
        session.run("INSERT INTO crosswalk.inbox (id, changes) VALUES (?, ?)", id, session.json(List.of(step)));
    }

    @Override
    public Map<UUID, Changes> waiting() {
        return steps;
    }

    @Override
    public void replace(UUID id, Changes step) throws SQLException {
        steps.put(id, step);
        session.run("UPDATE crosswalk.inbox SET changes = ? WHERE id = ?", session.json(List.of(step)), id);
    }

    void remove(List<UUID> ids) throws SQLException {
        ids.forEach(steps::remove);
        session.run("DELETE FROM crosswalk.inbox WHERE id = ANY (?::uuid[])", (Object)
                ids.stream().map(UUID::toString).toArray(String[]::new));
    }
}
