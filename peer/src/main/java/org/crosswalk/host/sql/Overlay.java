package org.crosswalk.host.sql;

import static java.util.stream.Collectors.groupingBy;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.crosswalk.host.sql.layout.Layout;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Table;

/** Lets one connection see changes that nobody has committed, until it rolls back. They lie in temporary tables. */
final class Overlay {
    private Overlay() {}

    static void lay(Connection connection, List<Step.Change> pending) throws SQLException {
        for (List<Step.Change> changes : pending.stream()
                .collect(groupingBy(change -> change.table().name()))
                .values()) {
            Table table = changes.getFirst().table();
            for (String statement : Layout.createOverlay(table)) {
                Sqlite.execute(connection, statement);
            }
            try (PreparedStatement hide = connection.prepareStatement(Layout.hide(table));
                    PreparedStatement show = connection.prepareStatement(Layout.putPending(table))) {
                for (Step.Change change : changes) {
                    Sqlite.update(hide, change.key());
                    if (change.row() != null) {
                        Sqlite.update(show, change.row());
                    }
                }
            }
        }
    }
}
