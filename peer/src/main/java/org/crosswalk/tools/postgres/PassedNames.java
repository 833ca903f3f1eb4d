package org.crosswalk.tools.postgres;

import static org.crosswalk.tools.postgres.Pairing.each;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.crosswalk.model.value.Type;

/**
 * Stops a comparison that finds one row's values under another name, and other values under its own. Either the name has passed on or the
 * values have, and a wrong guess would put other campuses' edits on the wrong person.
 */
record PassedNames(Outbox outbox, PeerRows peer, KeyTrail trail) implements Differences.Check {
    /** Values stand for a person only if no other row has just those, and a text is among them. */
    @Override
    public void require(SharedTable shared, String pairs) throws SQLException, IOException {
        Session session = outbox.session();
        Naming naming = shared.naming();
        List<Integer> name = naming.isNamedByKey() || naming.names().isEmpty()
                ? shared.key()
                : naming.names().getFirst();
        List<Integer> references = shared.table().foreignKeys().stream()
                .flatMap(key -> key.columns().stream())
                .toList();
        List<Integer> rest = shared.all().stream()
                .filter(i -> !shared.key().contains(i) && !name.contains(i) && !references.contains(i))
                .toList();
        List<Integer> texts = rest.stream()
                .filter(i -> shared.table().columns().get(i).type().kind() == Type.Kind.TEXT)
                .toList();
        if (trail.certainty(shared.table().name()) != KeyTrail.Certainty.NONE
                || texts.isEmpty()
                || !Collections.disjoint(name, references)) {
            return;
        }
        String query = """
                WITH p AS MATERIALIZED (SELECT ROW(%s)::text AS old_name, ROW(%s)::text AS new_name,
                  ROW(%s)::text AS old_rest, ROW(%s)::text AS new_rest, concat(%s) AS old_text FROM %s p)
                SELECT a.old_name, b.name, count(*) OVER () FROM p a
                  JOIN (SELECT new_rest, min(new_name) AS name FROM p GROUP BY 1 HAVING count(*) = 1) b ON b.new_rest = a.old_rest
                WHERE a.old_name = a.new_name AND a.old_name <> b.name AND a.old_text <> '' AND a.old_rest <> a.new_rest
                  AND a.old_rest IN (SELECT ROW(%s)::text FROM %s GROUP BY 1 HAVING count(*) = 1)
                ORDER BY 1 LIMIT 1""".formatted(
                        each(name, i -> "v" + i),
                        each(name, i -> "t" + i),
                        each(rest, i -> "v" + i),
                        each(rest, i -> "t" + i),
                        each(texts, i -> "v" + i),
                        pairs,
                        shared.names(rest),
                        shared.base());
        List<List<String>> passed = session.withoutNestedLoops(() -> session.rows(query));
        if (!passed.isEmpty() && !hasForgottenChangesOf(shared)) {
            List<String> found = passed.getFirst();
            throw new IllegalArgumentException("""
                    %1$s has the values of %2$s under %3$s, and others under %2$s; rows like that: %4$s. No log says which row is which. \
                    Give each its former %5$s again, or its former values, as %6$s has them. Then start attach, and repeat the change by UPDATE""".formatted(
                    shared.name(), found.get(0), found.get(1), found.get(2), shared.names(name), shared.base()));
        }
    }

    /** Then it is a restored database, and the peer's steps tell which row is which. */
    private boolean hasForgottenChangesOf(SharedTable shared) throws SQLException, IOException {
        List<String> latestOwn = new ArrayList<>();
        peer.historySince(shared, LaterRows.lastSeen(outbox.session()), past -> {
            if (peer.isOwn(past.transaction()) && past.change().before() != null) {
                latestOwn.clear();
                latestOwn.add(past.transaction());
            }
        });
        return !latestOwn.isEmpty() && !outbox.knows(latestOwn.getFirst());
    }
}
