package org.crosswalk.lab.rivals;

import java.io.IOException;
import java.util.List;

/** Running peers, numbered from 0, each of which passes its table {@code exam} on to the next. */
interface Chain {
    /** One whose first link can be taken down. */
    interface Severable extends Chain {
        void setFirstLinkDown(boolean down) throws IOException;
    }

    /** Returns once the exams are on that peer's disk, as one transaction. */
    void commit(int peer, List<Exam> exams) throws IOException;

    /** The answer's rows, with each cell as text. */
    List<List<String>> query(int peer, String sql) throws IOException;
}
