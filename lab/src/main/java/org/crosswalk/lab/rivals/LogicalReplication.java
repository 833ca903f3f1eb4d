package org.crosswalk.lab.rivals;

import java.io.IOException;
import java.util.List;
import org.crosswalk.lab.process.Patience;

/** Each server subscribes to the one before it. It cannot rename a column, so all have the same table. */
final class LogicalReplication extends PostgresChain implements Chain.Severable {
    /** By default a subscriber shows rows before they are on its disk, which a Crosswalk peer never does. */
    static final String OPTIONS = "binary = true, streaming = parallel, synchronous_commit = on";

    /** Without the second, a subscription that is enabled again may take five seconds to start. */
    private static final List<String> SETTINGS = List.of("wal_level = logical", "wal_retrieve_retry_interval = 10ms");

    LogicalReplication(Yard yard, int peers, Postgres.Installation installation, String options) throws IOException {
        super(yard, peers, installation.with(SETTINGS));
        for (int peer = 0; peer < peers; peer++) {
            query(peer, Exam.table("grade") + "CREATE PUBLICATION exams FOR TABLE exam");
            if (peer > 0) {
                query(peer, """
                    CREATE SUBSCRIPTION exams CONNECTION 'host=127.0.0.1 port=%d user=%s dbname=postgres'
                    PUBLICATION exams WITH (copy_data = false, %s)
                    """.formatted(servers.get(peer - 1).port, Postgres.USER, options));
            }
        }
    }

    @Override
    public void setFirstLinkDown(boolean down) throws IOException {
        query(1, "ALTER SUBSCRIPTION exams " + (down ? "DISABLE" : "ENABLE"));
        if (down) {
            Patience.await(
                    "the link is down",
                    () -> query(0, "SELECT pid FROM pg_stat_replication").isEmpty());
        }
    }
}
