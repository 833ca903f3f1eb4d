package org.crosswalk.host.process;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.model.api.Status;

/**
 * The former neighbours that a recovery need not wait for, since the whole log has been left with others. The list is kept with the
 * peer's credentials, where it outlasts the data. Without it, all are waited for.
 */
final class Released {
    private final Path file;
    private final Set<String> formers;
    private Set<String> released;

    /** One that is a neighbour again is taken off the list before it can be given anything. */
    Released(Credentials credentials, Set<String> formers) throws IOException {
        this.formers = formers;
        file = credentials.folder().resolve(".released");
        released = Files.exists(file) ? Set.copyOf(Files.readAllLines(file)) : Set.of();
        write(Sets.intersection(released, formers));
    }

    Set<String> names() {
        return released;
    }

    void note(Status status) throws IOException {
        if (status.state().equals("ready") && status.onOneDisk() == 0) {
            write(formers);
        }
    }

    private void write(Set<String> names) throws IOException {
        if (!names.equals(released)) {
            PrivateFiles.write(file, draft -> Files.write(draft, new TreeSet<>(names)));
            released = Set.copyOf(names);
        }
    }
}
