package org.crosswalk.lab.rivals;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** PostgreSQL servers as the peers. A subclass carries the rows between them. */
abstract class PostgresChain implements Chain {
    final List<Postgres> servers = new ArrayList<>();

    PostgresChain(Yard yard, int peers, Postgres.Installation installation) throws IOException {
        while (servers.size() < peers) {
            servers.add(new Postgres(yard, installation));
        }
    }

    @Override
    public void commit(int peer, List<Exam> exams) throws IOException {
        servers.get(peer).commit(exams);
    }

    @Override
    public List<List<String>> query(int peer, String sql) throws IOException {
        return servers.get(peer).run(sql);
    }
}
