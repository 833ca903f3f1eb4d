package org.crosswalk.tools.postgres;

import java.sql.SQLException;
import java.util.Map;
import java.util.UUID;

/** Transactions that one side has made, and the other has yet to take. */
interface Lane {
    /** Oldest first. */
    Map<UUID, Changes> waiting();

    /** Also where it is stored. The caller commits. */
    void replace(UUID id, Changes changes) throws SQLException;
}
