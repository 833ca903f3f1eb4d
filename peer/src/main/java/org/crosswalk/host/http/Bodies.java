package org.crosswalk.host.http;

import java.io.IOException;
import java.util.List;
import org.crosswalk.host.json.Json;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;

/** What the API reads and writes for each transaction, for a caller that has no connection. */
public final class Bodies {
    private Bodies() {}

    public static List<Edit> editsOf(byte[] commit, Peer peer) throws IOException {
        return CommitBody.read(commit, peer).edits();
    }

    public static byte[] eventOf(Step step) {
        return Json.bytes(out -> ReportsInJson.event(out, step.transactions(), step.changes()));
    }
}
