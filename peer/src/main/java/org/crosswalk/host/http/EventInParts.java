package org.crosswalk.host.http;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.crosswalk.host.json.Json;
import org.crosswalk.model.api.Step;
import org.jspecify.annotations.Nullable;

/** Writes the data of one event from the parts of its step, a part at a time. */
final class EventInParts {
    private enum State {
        /** The event is left out unless the client wants one of its changes. */
        SEARCHING,
        TRANSACTIONS,
        CHANGES,
        DONE
    }

    private final ChangeFilter filter;
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private final JsonGenerator out;
    private State state = State.SEARCHING;
    private byte @Nullable [] place;

    EventInParts(ChangeFilter filter) {
        this.filter = filter;
        try {
            out = Json.FACTORY.createGenerator(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Where the part begins that it needs next. */
    byte @Nullable [] place() {
        return place;
    }

    boolean isDone() {
        return state == State.DONE;
    }

    /** Returns what there is to send of that part, which may be nothing. */
    byte[] take(Step.Part part) {
        List<Step.Change> wanted = part.changes().stream().filter(filter::wants).toList();
        place = part.next();
        try {
            if (state != State.SEARCHING) {
                write(part.transactions(), wanted);
            } else if (!wanted.isEmpty()) {
                out.writeStartObject();
                out.writeArrayFieldStart("transactions");
                state = State.TRANSACTIONS;
                place = null;
            } else if (place == null) {
                state = State.DONE;
            }
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        byte[] written = bytes.toByteArray();
        bytes.reset();
        return written;
    }

    private void write(List<String> transactions, List<Step.Change> changes) throws IOException {
        for (String transaction : transactions) {
            out.writeString(transaction);
        }
        if (state == State.TRANSACTIONS && !changes.isEmpty()) {
            out.writeEndArray();
            out.writeArrayFieldStart("changes");
            state = State.CHANGES;
        }
        for (Step.Change change : changes) {
            ReportsInJson.change(out, filter.send(change));
        }
        if (place == null) {
            out.writeEndArray();
            out.writeEndObject();
            state = State.DONE;
        }
    }
}
